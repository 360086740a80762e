package org.bilbrook.log.consensus;

import org.bilbrook.log.storage.LogTail;
import org.bilbrook.log.storage.Snapshot;
import org.bilbrook.protocol.sbe.log.ProbeReplyDecoder;
import org.bilbrook.protocol.sbe.log.ProbeResult;
import org.jspecify.annotations.Nullable;

/** The leader's stream of records to one follower, for one term and connection. */
final class Replicator {
  /** Stands for a follower that has not replied yet, or that precedes 0.5.0. */
  static final long UNKNOWN_SNAPSHOT_NUMBER = -1;

  /**
   * A follower gets a snapshot that is this many segments ahead of its own. The rest of its tail
   * takes the records that arrive until it has stored that snapshot.
   */
  private static final int MAX_SNAPSHOT_LAG = LogTail.SEGMENT_COUNT / 2;

  private enum Phase {
    IDLE,
    PROBING,
    /** The follower's gate is closed, and a marker must be appended for it. */
    GATED,
    /** That marker is not committed yet. */
    ADMITTING,
    STREAMING
  }

  private final ConsensusContext context;
  private final LogTail tail;
  private final Peer peer;
  private final RecordRange range;

  private Phase phase = Phase.IDLE;
  private long incarnation;
  private long admissionPosition;
  private long gatedSinceNs;
  private long sentPosition;
  private long limit;
  private long matchPosition;

  /** The segment of the latest snapshot that the follower has reported, or has been sent since. */
  private long snapshotNumber = UNKNOWN_SNAPSHOT_NUMBER;

  private boolean hasRecentCommit;

  /** The commit position at {@link #targetTimeNs}, which the follower is to reach next; or -1. */
  private long targetPosition = -1;

  private long targetTimeNs;
  private long lastSendNs;
  private long lastReplyNs;

  Replicator(ConsensusContext context, Peer peer) {
    this.context = context;
    this.peer = peer;
    tail = context.tail();
    range = new RecordRange(tail);
  }

  Peer getPeer() {
    return peer;
  }

  /** Returns the boundary up to which the follower's disk equals the leader's log. */
  long getMatchPosition() {
    return matchPosition;
  }

  long getLastReplyNs() {
    return lastReplyNs;
  }

  boolean isStreaming() {
    return phase == Phase.STREAMING;
  }

  /** Returns for how long the follower has waited for its admission marker to commit. */
  long getAdmissionDelayNs() {
    return phase == Phase.GATED || phase == Phase.ADMITTING
        ? context.clock().getNowNs() - gatedSinceNs
        : 0;
  }

  void startTerm() {
    resetStream();
    lastReplyNs = context.clock().getNowNs();
  }

  /** Forgets the follower's confirmations, because its next connection may have an older disk. */
  void resetStream() {
    phase = Phase.IDLE;
    matchPosition = 0;
    snapshotNumber = UNKNOWN_SNAPSHOT_NUMBER;
    hasRecentCommit = false;
    targetPosition = -1;
    limit = 0;
    admissionPosition = 0;
  }

  /** Measures how long the follower takes to reach a commit position. */
  void checkProgress() {
    long nowNs = context.clock().getNowNs();
    boolean isReached = matchPosition >= targetPosition;
    if (targetPosition >= 0) {
      boolean isInTime = nowNs - targetTimeNs <= context.clock().getBaseTimeoutNs();
      hasRecentCommit = isInTime && (isReached || hasRecentCommit);
    }
    if (isReached) {
      targetPosition = tail.getCommitPosition();
      targetTimeNs = nowNs;
    }
  }

  /** Returns whether the follower lags behind the commits by at most the election timeout. */
  boolean isCurrent() {
    return isStreaming() && hasRecentCommit;
  }

  /** Sends no record beyond the boundary {@code endPosition}. */
  int doWork(long endPosition) {
    StripedSender stream = peer.outbound;
    if (stream == null) {
      return 0;
    }
    if (phase != Phase.STREAMING && !isReadyForProbe(peer.report)) {
      resetStream();
      return 0;
    }
    return switch (phase) {
      case IDLE -> sendProbe(stream);
      case PROBING -> 0;
      case GATED -> appendAdmissionMarker();
      case ADMITTING -> tail.getCommitPosition() >= admissionPosition ? sendProbe(stream) : 0;
      case STREAMING ->
          stream.hasCapacity(RecordRange.MAX_LENGTH) ? sendNext(stream, endPosition) : 0;
    };
  }

  void onProbeReply(ProbeReplyDecoder reply) {
    if (phase != Phase.PROBING) {
      return;
    }
    if (reply.result() == ProbeResult.GATED) {
      incarnation = reply.incarnation();
      gatedSinceNs = context.clock().getNowNs();
      phase = Phase.GATED;
    } else {
      sentPosition = reply.result() == ProbeResult.MATCHED ? reply.endPosition() : -1;
      lastReplyNs = context.clock().getNowNs();
      phase = Phase.STREAMING;
    }
  }

  void onAppendReply(long durablePosition, long followerLimit, long followerSnapshotNumber) {
    if (phase == Phase.STREAMING) {
      matchPosition = Math.max(matchPosition, durablePosition);
      limit = Math.max(limit, followerLimit);
      snapshotNumber = Math.max(snapshotNumber, followerSnapshotNumber);
      lastReplyNs = context.clock().getNowNs();
    }
  }

  /**
   * A replica of another epoch ignores a probe, but a forced recovery can move it to this one. One
   * with a full disk must first delete its expired segments.
   */
  private boolean isReadyForProbe(@Nullable ReplicaReport report) {
    return report != null
        && !report.epoch().excludesEpoch(context.state().getEpoch().id())
        && !(report.isStalled() && report.storage().isSpaceLow());
  }

  private int sendProbe(StripedSender stream) {
    long term = context.state().getTerm();
    context
        .messages()
        .sendProbe(stream, context.state().getEpoch(), term, tail, incarnation, admissionPosition);
    phase = Phase.PROBING;
    return 1;
  }

  /** The marker follows the news of the incarnation, so only other replicas can commit it. */
  private int appendAdmissionMarker() {
    if (!tail.appendMarker(false)) {
      return 0;
    }
    admissionPosition = tail.getEndPosition();
    phase = Phase.ADMITTING;
    context.writerWakeup().run();
    return 1;
  }

  private int sendNext(StripedSender stream, long endPosition) {
    long term = context.state().getTerm();
    long nowNs = context.clock().getNowNs();
    if (sentPosition < tail.getFirstBoundary()) {
      Snapshot snapshot = tail.getSnapshot();
      context.messages().sendInstallSnapshot(stream, term, snapshot.encode());
      sentPosition = snapshot.getEndPosition();
      limit = (snapshot.getSegmentNumber() + LogTail.SEGMENT_COUNT) * tail.getSegmentLength();
      lastSendNs = nowNs;
      return 1;
    }
    if (trySendConfirmedSnapshot(stream, term)) {
      return 1;
    }
    sentPosition = range.selectRecords(sentPosition, Math.max(sentPosition, endPosition), limit);
    if (range.getLength() == 0 && nowNs - lastSendNs < context.clock().getHeartbeatIntervalNs()) {
      return 0;
    }
    long commitPosition = tail.getCommitPosition();
    context.messages().sendAppend(stream, term, commitPosition, range);
    lastSendNs = nowNs;
    return 1;
  }

  /** Only a snapshot frees the follower's tail, so its application would limit the commit rate. */
  private boolean trySendConfirmedSnapshot(StripedSender stream, long term) {
    long minNumber = snapshotNumber + MAX_SNAPSHOT_LAG;
    if (snapshotNumber == UNKNOWN_SNAPSHOT_NUMBER
        || matchPosition <= minNumber * tail.getSegmentLength()) {
      return false;
    }
    Snapshot snapshot = tail.findSnapshotBefore(matchPosition);
    if (snapshot == null || snapshot.getSegmentNumber() < minNumber) {
      return false;
    }
    context.messages().sendAdoptSnapshot(stream, term, tail.getCommitPosition(), snapshot.encode());
    snapshotNumber = snapshot.getSegmentNumber();
    return true;
  }
}
