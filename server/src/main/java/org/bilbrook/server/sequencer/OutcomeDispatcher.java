package org.bilbrook.server.sequencer;

import java.util.BitSet;
import java.util.List;
import org.bilbrook.protocol.EntryView;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.OutcomeBlock;

/**
 * Sends committed outcomes to the source of each gateway's session, but only once their batch is
 * released, because an acknowledgement reveals a position.
 */
final class OutcomeDispatcher {
  private final ReplicatedState state;
  private final SessionTable sessions;
  private final long[] sentPositions = new long[Limits.MAX_GATEWAY_COUNT];
  private final BitSet unsentGatewayIds = new BitSet(Limits.MAX_GATEWAY_COUNT);
  private final OutcomeBlock block = new OutcomeBlock();

  OutcomeDispatcher(ReplicatedState state, SessionTable sessions) {
    this.state = state;
    this.sessions = sessions;
  }

  /** Notes the gateways that have outcomes in an entry that the state has applied. */
  void onEntryApplied(EntryView entry) {
    int limit = entry.getControlOffset();
    for (int offset = entry.getOutcomesOffset(); offset < limit; offset += block.getLength()) {
      unsentGatewayIds.set(block.wrap(entry.getBuffer(), offset).getGatewayId());
    }
  }

  /** Schedules all unconfirmed outcomes of a gateway to be sent again. */
  void rewindGateway(int gatewayId) {
    sentPositions[gatewayId] = 0;
    unsentGatewayIds.set(gatewayId);
  }

  void dispatchOutcomes(long releasedBatchNumber) {
    for (int gatewayId = unsentGatewayIds.nextSetBit(0);
        gatewayId >= 0;
        gatewayId = unsentGatewayIds.nextSetBit(gatewayId + 1)) {
      Source source = sessions.getSourceOf(gatewayId);
      SourceLink link = source == null ? null : source.getOpenLink();
      // Without a link there is nothing to do, since a logon or a resumption rewinds the gateway.
      if (link == null || sendHistory(gatewayId, link, releasedBatchNumber)) {
        unsentGatewayIds.clear(gatewayId);
      }
    }
    List<Source> sources = sessions.getSources();
    for (int i = 0; i < sources.size(); i++) {
      SourceLink link = sources.get(i).getOpenLink();
      if (link != null) {
        link.flushOutcomes();
      }
    }
  }

  /** Returns whether the whole history has been sent. */
  private boolean sendHistory(int gatewayId, SourceLink link, long releasedBatchNumber) {
    OutcomeHistory history = state.getHistory(gatewayId);
    long position = Math.max(sentPositions[gatewayId], history.getStartPosition());
    while (position < history.getEndPosition()
        && history.getGateBatchNumber(position) <= releasedBatchNumber
        && link.canAddOutcomes()) {
      link.addOutcomeBlock(
          history.getBuffer(), history.getBlockOffset(position), history.getBlockLength(position));
      position = history.getNextPosition(position);
    }
    sentPositions[gatewayId] = position;
    return position == history.getEndPosition();
  }
}
