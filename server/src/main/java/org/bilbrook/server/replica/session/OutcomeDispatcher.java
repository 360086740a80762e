package org.bilbrook.server.replica.session;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.bilbrook.protocol.EntryView;
import org.bilbrook.protocol.OutcomeBlocks;
import org.bilbrook.server.replica.outcome.OutcomeQueue;
import org.bilbrook.server.replica.outcome.OutcomeQuota;
import org.bilbrook.server.replica.outcome.OutcomeStore;
import org.bilbrook.server.replica.state.ReplicatedState;

/**
 * Sends committed outcomes to the source of each gateway's session, but only once their batch is
 * released, because an acknowledgement reveals a position.
 */
public final class OutcomeDispatcher {
  private static final int RESEND_STEP_LENGTH = 32 * 1024;

  private final OutcomeStore store;
  private final LeaderSessions sessions;
  private final long inheritedBatchNumber;
  private final OutcomeQueue unsent = new OutcomeQueue();
  private final BitSet rewoundGatewayIds = new BitSet();
  private final BitSet limitedGatewayIds = new BitSet();
  private final Map<Integer, LongConsumer> preambles = new HashMap<>();
  private final Int2ObjectHashMap<OutcomeResend> resendsByGateway = new Int2ObjectHashMap<>();

  public OutcomeDispatcher(ReplicatedState state, LeaderSessions sessions) {
    this.store = state.getOutcomes();
    this.sessions = sessions;
    inheritedBatchNumber = state.getNextBatchNumber() - 1;
  }

  OutcomeQuota getQuota() {
    return store.getQuota();
  }

  public void onEntryApplied(EntryView entry) {
    DirectBuffer blocks = entry.getOutcomes();
    unsent.appendSection(entry.getNextBatchNumber() - 1, blocks.byteArray(), 0, blocks.capacity());
  }

  /** Schedules all unconfirmed outcomes of a gateway to be sent again. */
  void rewindGateway(int gatewayId) {
    rewoundGatewayIds.set(gatewayId);
  }

  /**
   * Rewinds a gateway, and runs {@code preamble} before anything is resent, with the first gateway
   * sequence number that is resent or {@link Long#MAX_VALUE}.
   */
  void rewindGateway(int gatewayId, LongConsumer preamble) {
    rewindGateway(gatewayId);
    // Each logon needs its acceptance, since a worker answers it if the session has ended.
    preambles.merge(gatewayId, preamble, LongConsumer::andThen);
  }

  public void dispatchOutcomes(long releasedBatchNumber) {
    while (unsent.getFirstGateBatchNumber() <= releasedBatchNumber) {
      sendFirstSection();
    }
    // The outcomes of earlier terms are not in the live queue, so a rewind must cover them all.
    if (!rewoundGatewayIds.isEmpty() && inheritedBatchNumber <= releasedBatchNumber) {
      resendOutcomes(releasedBatchNumber);
    }
    List<Source> sources = sessions.getSources();
    for (int i = 0; i < sources.size(); i++) {
      SourceLink link = sources.get(i).link;
      if (link != null) {
        link.flushOutcomes();
      }
    }
  }

  /** Tells the sources which gateways get a sequence limit. */
  public void sendLimitedGateways() {
    boolean wasEmpty = limitedGatewayIds.isEmpty();
    getQuota().findLimitedGateways(limitedGatewayIds);
    if (wasEmpty && limitedGatewayIds.isEmpty()) {
      return;
    }
    byte[] encodedIds = limitedGatewayIds.toByteArray();
    for (Source source : sessions.getSources()) {
      SourceLink link = source.getOpenLink();
      if (link != null) {
        link.sendLimitedGateways(encodedIds);
      }
    }
  }

  /** Returns the gateway sequence number that the leader must confirm for a gateway, or 0. */
  long findForcedConfirmation(int gatewayId, long unconfirmedCount) {
    return getQuota().mustEvictOutcomes(gatewayId, unconfirmedCount)
        ? store.getNextGatewaySequence(gatewayId) - 1
        : 0;
  }

  /** Divides one step equally among the unfinished resends. */
  public void continueResends() {
    for (OutcomeResend resend : resendsByGateway.values()) {
      resend.sendQueuedBlocks(RESEND_STEP_LENGTH / resendsByGateway.size());
    }
    removeDrainedResends();
  }

  private void removeDrainedResends() {
    for (var resends = resendsByGateway.values().iterator(); resends.hasNext(); ) {
      if (resends.next().isDrained()) {
        resends.remove();
      }
    }
  }

  private void restartResend(int gatewayId) {
    resendsByGateway.remove(gatewayId);
    Source source = sessions.getSourceOf(gatewayId);
    if (source != null && source.link != null) {
      resendsByGateway.put(gatewayId, new OutcomeResend(source.link));
    }
  }

  private void resendOutcomes(long releasedBatchNumber) {
    rewoundGatewayIds.stream().forEach(this::restartResend);
    store.forEachUnconfirmed(
        (blocks, offset, gateBatchNumber) -> {
          int gatewayId = OutcomeBlocks.getGatewayId(blocks, offset);
          if (rewoundGatewayIds.get(gatewayId) && gateBatchNumber <= releasedBatchNumber) {
            LongConsumer preamble = preambles.remove(gatewayId);
            if (preamble != null) {
              preamble.accept(OutcomeBlocks.getFirstGatewaySequence(blocks, offset));
            }
            OutcomeResend resend = resendsByGateway.get(gatewayId);
            if (resend != null) {
              resend.addBlock(blocks, offset);
            }
          }
        });
    removeDrainedResends();
    preambles.values().forEach(preamble -> preamble.accept(Long.MAX_VALUE));
    preambles.clear();
    rewoundGatewayIds.clear();
  }

  private void sendFirstSection() {
    byte[] blocks = unsent.getArray();
    int limit = unsent.getFirstSectionLimit();
    boolean isAnyResent = !rewoundGatewayIds.isEmpty() || !resendsByGateway.isEmpty();
    for (int offset = unsent.getFirstOffset(), length; offset < limit; offset += length) {
      length = OutcomeBlocks.getLength(blocks, offset);
      int gatewayId = OutcomeBlocks.getGatewayId(blocks, offset);
      if (isAnyResent && addToResend(gatewayId, blocks, offset, length)) {
        continue;
      }
      // Without a link nothing is lost, since a logon or a resumption rewinds the gateway.
      Source source = sessions.getSourceOf(gatewayId);
      if (source != null && source.link != null) {
        source.link.addOutcomeBlock(blocks, offset, length);
      }
    }
    unsent.removeBlocksBefore(limit);
  }

  /** Returns whether a running or scheduled resend of the gateway covers the live block. */
  private boolean addToResend(int gatewayId, byte[] blocks, int offset, int length) {
    if (rewoundGatewayIds.get(gatewayId)) {
      return true;
    }
    OutcomeResend resend = resendsByGateway.get(gatewayId);
    if (resend != null) {
      // The queue must not grow, or a resend to a fast gateway would never end.
      resend.addBlock(blocks, offset);
      resend.sendQueuedBlocks(length);
    }
    return resend != null;
  }
}
