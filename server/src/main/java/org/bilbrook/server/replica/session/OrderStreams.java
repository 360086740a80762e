package org.bilbrook.server.replica.session;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.FragmentWriter;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.protocol.sbe.sequencer.CloseReason;
import org.bilbrook.protocol.sbe.sequencer.FragmentDecoder;
import org.bilbrook.protocol.sbe.sequencer.RunHeaderDecoder;
import org.bilbrook.protocol.sbe.sequencer.RunKind;
import org.bilbrook.server.replica.merge.OrderMerger;
import org.bilbrook.server.replica.state.Session;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Joins the runs of each client's sessions into one stream for the merger, and makes every change
 * of a session. The log names a session's predecessor until all its orders have outcomes, so the
 * next leader waits for them too. See journal/order-streams.md.
 */
final class OrderStreams {
  private static final Logger LOG = LoggerFactory.getLogger(OrderStreams.class);

  private final RunHeaderDecoder run = new RunHeaderDecoder();
  private final RunHeaderDecoder bufferedRun = new RunHeaderDecoder();
  private final ResendHold hold = new ResendHold();
  private final @Nullable SessionOverlap[] overlapsByGateway =
      new SessionOverlap[Limits.MAX_GATEWAY_COUNT];
  private final BitSet overlappingGatewayIds = new BitSet();

  /** The gateways whose open session has delivered its last order. */
  private final BitSet disconnectedGatewayIds = new BitSet();

  /** By disconnected gateway, the time that its source holds open for a possible handover, or 0. */
  private final long[] heldTimesNs = new long[Limits.MAX_GATEWAY_COUNT];

  private final LeaderSessions sessions;
  private final OrderMerger merger;
  private final OutcomeDispatcher dispatcher;
  private final OutageTimes outages;
  private final Consumer<Runnable> releaseActions;
  private long bufferedLength;
  private boolean isHalted;

  OrderStreams(
      LeaderSessions sessions,
      OrderMerger merger,
      OutcomeDispatcher dispatcher,
      OutageTimes outages,
      Consumer<Runnable> releaseActions) {
    this.outages = outages;
    this.sessions = sessions;
    this.merger = merger;
    this.dispatcher = dispatcher;
    this.releaseActions = releaseActions;
    for (int gatewayId = 0; gatewayId < Limits.MAX_GATEWAY_COUNT; gatewayId++) {
      startOverlap(gatewayId);
    }
  }

  ResendHold getHold() {
    return hold;
  }

  /** Returns the length of the runs that wait for a predecessor. */
  long getBufferedLength() {
    return bufferedLength;
  }

  /** Returns whether the predecessor of the gateway's session may still deliver orders. */
  boolean isOverlapping(int gatewayId) {
    return findOpenOverlap(gatewayId) != null;
  }

  /** Returns whether the gateway's session need not repeat what its predecessor has received. */
  boolean canSkipOrders(int gatewayId) {
    SessionOverlap overlap = findOpenOverlap(gatewayId);
    return overlap != null && !overlap.isResent;
  }

  /** Returns whether {@code source} still waits for the gateway, whose connection has closed. */
  boolean isAwaitedAfterDisconnect(int gatewayId, Source source) {
    return source.getCompleteThroughNs() < heldTimesNs[gatewayId];
  }

  /** Records that the gateway's session repeats its predecessor's pending orders. */
  void markResent(int gatewayId) {
    SessionOverlap overlap = findOpenOverlap(gatewayId);
    if (overlap != null) {
      overlap.isResent = true;
    }
  }

  /** Returns the gateways of the sessions whose runs the leader accepts from {@code source}. */
  Map<Long, Integer> findGatewayIdsBySession(Source source) {
    var gatewayIdsBySession = new LinkedHashMap<Long, Integer>();
    sessions
        .findGatewayIds(source)
        .forEach(id -> gatewayIdsBySession.put(sessions.getSession(id).sessionId(), id));
    findOpenOverlaps(source)
        .forEach(it -> gatewayIdsBySession.put(it.predecessor.sessionId(), it.gatewayId));
    return gatewayIdsBySession;
  }

  /** Replaces the gateway's open session by {@code session}, which names it as its predecessor. */
  void continueSession(int gatewayId, Session session) {
    removeOverlap(gatewayId);
    hold.remove(gatewayId);
    heldTimesNs[gatewayId] = 0;
    sessions.setSession(gatewayId, session);
    startOverlap(gatewayId);
    if (disconnectedGatewayIds.get(gatewayId)) {
      disconnectedGatewayIds.clear(gatewayId);
      abandonPredecessor(gatewayId);
    }
  }

  /** Takes no more orders from the predecessor, because the client resends them. */
  void abandonPredecessor(int gatewayId) {
    SessionOverlap overlap = findOpenOverlap(gatewayId);
    if (overlap != null) {
      finishOverlap(overlap);
    }
  }

  /** Takes no more orders from the predecessors on {@code source} that it has lost. */
  void abandonPredecessors(Source source, Predicate<Session.Predecessor> isLost) {
    for (SessionOverlap overlap : findOpenOverlaps(source)) {
      if (isLost.test(overlap.predecessor)) {
        overlap.gapReason = RefusalReason.OVERLOADED;
        finishOverlap(overlap);
      }
    }
  }

  /** Makes the predecessor's source close it, and so report its end. */
  void closePredecessor(int gatewayId) {
    SessionOverlap overlap = overlapsByGateway[gatewayId];
    if (overlap != null && !overlap.isCloseRequested) {
      overlap.isCloseRequested = true;
      sendClose(overlap.source, gatewayId, overlap.predecessor.sessionId(), CloseReason.STALE);
    }
  }

  /** Repeats the closes that the previous link of {@code source} may have lost. */
  void repeatPredecessorCloses(Source source) {
    for (SessionOverlap overlap : findOpenOverlaps(source)) {
      if (overlap.isCloseRequested) {
        sendClose(source, overlap.gatewayId, overlap.predecessor.sessionId(), CloseReason.STALE);
      }
    }
  }

  /** Closes a gateway's session, if it has one. Its queued orders remain. */
  void closeSession(int gatewayId, CloseReason reason) {
    Source source = sessions.getSourceOf(gatewayId);
    if (source != null) {
      Session session = sessions.getSession(gatewayId);
      closePredecessor(gatewayId);
      continueSession(gatewayId, session.toClosed());
      sendClose(source, gatewayId, session.sessionId(), reason);
    }
  }

  /** Queues the runs of a fragment, which end at {@code limit}. */
  void addRuns(Source source, FragmentDecoder fragment, int limit, boolean isNowHalted) {
    isHalted = isNowHalted;
    DirectBuffer buffer = fragment.buffer();
    long fragmentNumber = fragment.fragmentNumber();
    for (int offset = fragment.limit(); offset < limit; ) {
      int recordsOffset = offset + FragmentWriter.RUN_HEADER_LENGTH;
      run.wrap(buffer, offset, RunHeaderDecoder.BLOCK_LENGTH, RunHeaderDecoder.SCHEMA_VERSION);
      if (recordsOffset > limit
          || run.recordsLength() < 0
          || run.recordsLength() > limit - recordsOffset) {
        throw new FormatException("a run exceeds fragment " + fragmentNumber);
      }
      if (sessions.isCurrent(run.gatewayId(), source, run.sessionId())) {
        addCurrentRun(source, fragmentNumber);
      } else {
        addPredecessorRun(source, fragmentNumber);
      }
      offset = recordsOffset + run.recordsLength();
    }
  }

  /** Call it after each fragment, before the horizon can pass the buffered orders. */
  void finishDueOverlaps() {
    for (int id = overlappingGatewayIds.nextSetBit(0);
        id >= 0;
        id = overlappingGatewayIds.nextSetBit(id + 1)) {
      SessionOverlap overlap = findOpenOverlap(id);
      if (overlap != null && overlap.canFinish(merger.getNextInputSequence(id))) {
        finishOverlap(overlap);
      }
    }
  }

  /**
   * Closes the predecessors older than {@code timeoutNs}, and restarts the moves of failed ones.
   */
  void reviewOverlaps(long elapsedNs, long timeoutNs) {
    for (int id = overlappingGatewayIds.nextSetBit(0);
        id >= 0;
        id = overlappingGatewayIds.nextSetBit(id + 1)) {
      SessionOverlap overlap = findOpenOverlap(id);
      if (overlap == null) {
        continue;
      }
      overlap.ageNs += elapsedNs;
      if (overlap.source.hasFailed() && overlap.isResent) {
        finishOverlap(overlap);
      } else if (overlap.source.hasFailed()) {
        // The client's next logon is a handover from the failed source.
        Session session = sessions.getSession(id);
        closePredecessor(id);
        sendClose(
            sessions.getSource(session.sourceId()), id, session.sessionId(), CloseReason.EVICTED);
        revertMove(id);
        overlap.source.recordInterruptedMove();
      } else if (overlap.ageNs > timeoutNs) {
        closePredecessor(id);
      }
    }
  }

  /**
   * Call it after an entry's outcomes are written. It removes the predecessors whose orders all
   * have one, and retains the fragments that the next leader would need to repeat the other moves.
   */
  void settleOverlaps() {
    for (int id = overlappingGatewayIds.nextSetBit(0);
        id >= 0;
        id = overlappingGatewayIds.nextSetBit(id + 1)) {
      SessionOverlap overlap = requireNonNull(overlapsByGateway[id]);
      if (overlap.isFinished && merger.getNextOutcomeSequence(id) >= overlap.endSequence) {
        removeOverlap(id);
        sessions.setSession(id, sessions.getSession(id).withoutPredecessor());
      } else {
        requireNonNull(sessions.getSourceOf(id))
            .progress
            .retainFragment(overlap.getFirstFragmentNumber());
      }
    }
  }

  private void addCurrentRun(Source source, long fragmentNumber) {
    int gatewayId = run.gatewayId();
    SessionOverlap overlap = overlapsByGateway[gatewayId];
    if (run.kind() == RunKind.HANDOVER_END) {
      hold.remove(gatewayId);
    } else if (run.kind() == RunKind.DISCONNECT) {
      recordDisconnect(gatewayId, overlap);
    } else if (overlap == null) {
      queueRun(run, source, fragmentNumber);
    } else {
      int previousLength = overlap.getBufferedLength();
      if (overlap.tryBufferRun(run, fragmentNumber)) {
        bufferedLength += overlap.getBufferedLength() - previousLength;
      } else {
        queueRun(run, source, fragmentNumber);
      }
    }
  }

  private void recordDisconnect(int gatewayId, @Nullable SessionOverlap overlap) {
    Session session = sessions.getSession(gatewayId);
    if (overlap != null
        && !overlap.isFinished
        && !overlap.isCloseRequested
        && overlap.getBufferedLength() == 0) {
      // The client has abandoned its move, and still uses the predecessor.
      revertMove(gatewayId);
      return;
    }
    if (overlap == null && sessions.getPublishers().isPublisher(gatewayId)) {
      // The log must show that it is absent. Its results have no window, and are already queued.
      closeSession(gatewayId, CloseReason.STALE);
      return;
    }
    // A worker that never received the acceptance sends no HANDOVER_END.
    hold.remove(gatewayId);
    disconnectedGatewayIds.set(gatewayId);
    heldTimesNs[gatewayId] = run.baseStampNs();
    if (session.endState() == Session.EndState.CONNECTED) {
      sessions.setSession(gatewayId, session.toDisconnected());
    }
  }

  private void revertMove(int gatewayId) {
    continueSession(gatewayId, sessions.getSession(gatewayId).revertToPredecessor());
    dispatcher.rewindGateway(gatewayId);
  }

  /** Ignores a run of any earlier session. */
  private void addPredecessorRun(Source source, long fragmentNumber) {
    SessionOverlap overlap = findOpenOverlap(run.gatewayId());
    if (overlap == null
        || overlap.predecessor.sessionId() != run.sessionId()
        || !overlap.source.equals(source)) {
      return;
    }
    if (run.kind() == RunKind.DISCONNECT) {
      overlap.isCloseRequested = true;
      finishOverlap(overlap);
    } else if (run.kind() != RunKind.HANDOVER_END) {
      queueRun(run, source, fragmentNumber);
    }
  }

  private void queueRun(RunHeaderDecoder header, Source source, long fragmentNumber) {
    int gatewayId = header.gatewayId();
    if (header.kind() == RunKind.SWITCH) {
      SessionOverlap overlap = overlapsByGateway[gatewayId];
      RefusalReason reason = overlap == null ? RefusalReason.WINDOW_CLOSED : overlap.gapReason;
      merger.refuseMissingOrders(
          gatewayId, header.firstGatewaySequence(), reason, source.progress, fragmentNumber);
      return;
    }
    merger.confirmOutcomes(gatewayId, header.confirmedGatewaySequence());
    long unconfirmedCount = merger.getUnconfirmedCount(gatewayId);
    merger.confirmOutcomes(
        gatewayId, dispatcher.findForcedConfirmation(gatewayId, unconfirmedCount));
    int recordsOffset = header.offset() + FragmentWriter.RUN_HEADER_LENGTH;
    if (!merger.addRun(header, recordsOffset, source.progress, fragmentNumber, isHalted)) {
      // An earlier leader had queued the missing orders. The client resends them after a logon.
      LOG.warn(
          "Closing the session of gateway {}: source {} sent gateway sequence {}, expected {}",
          gatewayId,
          source.sourceId,
          header.firstGatewaySequence(),
          merger.getNextInputSequence(gatewayId));
      outages.recordLostOrders(gatewayId);
      closeSession(gatewayId, CloseReason.EVICTED);
    }
  }

  private void startOverlap(int gatewayId) {
    Session.Predecessor predecessor = sessions.getSession(gatewayId).predecessor();
    if (!predecessor.equals(Session.Predecessor.NONE)) {
      Source source = sessions.getSource(predecessor.sourceId());
      source.sessionCount++;
      source.predecessorCount++;
      overlapsByGateway[gatewayId] = new SessionOverlap(gatewayId, source, predecessor);
      overlappingGatewayIds.set(gatewayId);
    }
  }

  private void finishOverlap(SessionOverlap overlap) {
    int gatewayId = overlap.gatewayId;
    stopAwaiting(overlap);
    closePredecessor(gatewayId);
    overlap.endSequence = merger.getNextInputSequence(gatewayId);
    Source source = requireNonNull(sessions.getSourceOf(gatewayId));
    overlap.drainRuns(
        (buffer, offset, fragmentNumber) -> {
          bufferedRun.wrap(
              buffer, offset, RunHeaderDecoder.BLOCK_LENGTH, RunHeaderDecoder.SCHEMA_VERSION);
          if (sessions.isCurrent(gatewayId, source, bufferedRun.sessionId())) {
            queueRun(bufferedRun, source, fragmentNumber);
          }
        });
  }

  private void removeOverlap(int gatewayId) {
    SessionOverlap overlap = findOpenOverlap(gatewayId);
    if (overlap != null) {
      stopAwaiting(overlap);
    }
    overlapsByGateway[gatewayId] = null;
    overlappingGatewayIds.clear(gatewayId);
  }

  private void stopAwaiting(SessionOverlap overlap) {
    overlap.isFinished = true;
    overlap.source.sessionCount--;
    overlap.source.predecessorCount--;
    bufferedLength -= overlap.getBufferedLength();
  }

  private @Nullable SessionOverlap findOpenOverlap(int gatewayId) {
    SessionOverlap overlap = overlapsByGateway[gatewayId];
    return overlap == null || overlap.isFinished ? null : overlap;
  }

  private List<SessionOverlap> findOpenOverlaps(Source source) {
    return overlappingGatewayIds.stream()
        .mapToObj(this::findOpenOverlap)
        .filter(overlap -> overlap != null && overlap.source.equals(source))
        .toList();
  }

  private void sendClose(Source source, int gatewayId, long sessionId, CloseReason reason) {
    releaseActions.accept(
        () -> {
          SourceLink link = source.getOpenLink();
          if (link != null) {
            link.sendSessionClosed(gatewayId, sessionId, reason);
          }
        });
  }
}
