package org.bilbrook.log.consensus;

import java.util.List;
import org.agrona.DirectBuffer;
import org.bilbrook.log.storage.Epoch;
import org.bilbrook.log.storage.LogDelivery;
import org.bilbrook.log.storage.LogTail;
import org.bilbrook.log.storage.LogVersion;
import org.bilbrook.log.storage.RecordView;
import org.bilbrook.log.storage.Snapshot;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.sbe.log.AdoptSnapshotDecoder;
import org.bilbrook.protocol.sbe.log.AppendDecoder;
import org.bilbrook.protocol.sbe.log.ProbeDecoder;
import org.bilbrook.protocol.sbe.log.ProbeResult;
import org.bilbrook.transport.Connection;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows a leader. A probe makes the local log a prefix of the leader's, once for each connection
 * and term. After that the connection is an ordered stream of records, and what is durable here is
 * confirmed.
 */
final class Follower {
  private static final Logger LOGGER = LoggerFactory.getLogger(Follower.class);

  private final ConsensusContext context;
  private final LogTail tail;
  private final ConsensusState state;
  private final ConsensusClock clock;
  private final LogDelivery delivery;

  private @Nullable Peer leader;
  private @Nullable Connection connection;
  private boolean isMatched;
  private long lastMessageNs;
  private long lastReplyNs;
  private long repliedInboundOffset;
  private long confirmedPosition;
  private long announcedLimit;

  Follower(ConsensusContext context, LogDelivery delivery) {
    this.context = context;
    this.delivery = delivery;
    tail = context.tail();
    state = context.state();
    clock = context.clock();
  }

  /** Returns the leader if it is connected and was heard within the election timeout. */
  @Nullable Peer getLiveLeader() {
    return clock.getNowNs() - lastMessageNs < clock.getElectionTimeoutNs() ? leader : null;
  }

  void forgetLeader() {
    leader = null;
    connection = null;
    isMatched = false;
  }

  int doWork() {
    if (leader == null || connection == null || !isMatched) {
      return 0;
    }
    long nowNs = clock.getNowNs();
    long durablePosition = tail.getDurablePosition();
    // The leader detects a stalled flow by the absence of replies.
    boolean isHeartbeatDue =
        nowNs - lastReplyNs >= clock.getHeartbeatIntervalNs()
            && leader.inboundOffset != repliedInboundOffset;
    if (durablePosition == confirmedPosition
        && tail.getLimit() == announcedLimit
        && !isHeartbeatDue) {
      return 0;
    }
    repliedInboundOffset = leader.inboundOffset;
    confirmedPosition = durablePosition;
    announcedLimit = tail.getLimit();
    lastReplyNs = nowNs;
    context
        .messages()
        .sendAppendReply(
            connection,
            state.getTerm(),
            confirmedPosition,
            announcedLimit,
            tail.getSnapshot().getSegmentNumber());
    return 1;
  }

  void onDisconnected(Connection closed, String reason) {
    if (closed.equals(connection)) {
      LOGGER.info("The leader's connection closed in term {}: {}", state.getTerm(), reason);
      forgetLeader();
    }
  }

  void onProbe(
      Peer peer, Connection source, ProbeDecoder probe, Epoch epoch, List<LogVersion> termEnds) {
    if (state.getEpoch().excludesEpoch(epoch.id())) {
      return;
    }
    long term = probe.term();
    if (context.gate().getState() == RecoveryGate.State.CLOSED) {
      if (probe.admissionPosition() == 0 || probe.admittedIncarnation() != context.incarnation()) {
        sendProbeReply(source, term, ProbeResult.GATED);
        return;
      }
      if (rejectUnknownEpoch(source, epoch)) {
        return;
      }
      context.gate().admitReplica(new LogVersion(term, probe.admissionPosition()));
    }
    if (rejectStaleTerm(source, term)) {
      return;
    }
    state.observeTerm(term);
    state.spendVote();
    if (tail.getCommitPosition() > 0 && tail.getLogId() != probe.logId()) {
      throw createDivergenceError(peer);
    }
    if (state.getEpoch().id() != 0 && state.getEpoch().id() != epoch.id()) {
      tail.truncate(tail.getCommitPosition()); // The terms of two epochs cannot be compared.
    }
    state.setEpoch(state.getEpoch().isCommitted() ? epoch.asCommitted() : epoch);
    LOGGER.info("Following {} in term {} from {}", peer.name, term, tail.getVersion());
    leader = peer;
    connection = source;
    lastMessageNs = clock.getNowNs();
    announcedLimit = 0;
    // Records of this term came from this leader, and may be newer than the probe.
    long boundary =
        tail.getVersion().lastTerm() == term
            ? tail.getEndPosition()
            : tail.findCommonBoundary(termEnds);
    isMatched = boundary >= probe.firstBoundary();
    if (isMatched) {
      if (boundary < tail.getCommitPosition()) {
        throw createDivergenceError(peer);
      }
      tail.truncate(boundary);
    }
    sendProbeReply(source, term, isMatched ? ProbeResult.MATCHED : ProbeResult.NEEDS_SNAPSHOT);
  }

  void onInstallSnapshot(Connection source, long term, Snapshot snapshot) {
    if (!acceptMessage(source, term) || leader == null) {
      return;
    }
    if (snapshot.getEndPosition() <= tail.getCommitPosition()) {
      throw createDivergenceError(leader);
    }
    LOGGER.info("Installing the snapshot at segment {}", snapshot.getSegmentNumber());
    delivery.installSnapshot(snapshot);
    isMatched = true;
    context.writerWakeup().run();
  }

  void onAdoptSnapshot(Connection source, AdoptSnapshotDecoder message, Snapshot snapshot) {
    if (!acceptMessage(source, message.term())) {
      return;
    }
    long commitPosition = Math.min(message.commitPosition(), tail.getEndPosition());
    if (!isMatched || commitPosition <= snapshot.getSegmentNumber() * tail.getSegmentLength()) {
      throw new FormatException(
          "the snapshot at segment %d is not below the commit position %d"
              .formatted(snapshot.getSegmentNumber(), commitPosition));
    }
    LOGGER.info("Adopting the leader's snapshot at segment {}", snapshot.getSegmentNumber());
    tail.advanceCommit(commitPosition);
    delivery.adoptSnapshot(snapshot);
  }

  void onAppend(Connection source, AppendDecoder append, DirectBuffer buffer, int endOffset) {
    if (!acceptMessage(source, append.term())) {
      return;
    }
    if (!isMatched) {
      throw new FormatException("an append arrived before the snapshot");
    }
    appendRecords(buffer, append.limit(), endOffset, append.commitPosition());
  }

  /** Appends records of a log that the local one is a prefix of, and adopts its commit position. */
  void appendRecords(DirectBuffer buffer, int startOffset, int endOffset, long commitPosition) {
    for (int offset = startOffset; offset < endOffset; ) {
      int remaining = endOffset - offset;
      if (remaining < RecordView.HEADER_LENGTH
          || RecordView.peekLength(buffer, offset) > remaining) {
        throw new FormatException("an append ends inside a record");
      }
      tail.appendReplicated(buffer, offset);
      offset += RecordView.peekLength(buffer, offset);
    }
    if (startOffset < endOffset) {
      context.writerWakeup().run();
    }
    tail.advanceCommit(Math.min(commitPosition, tail.getEndPosition()));
  }

  private boolean acceptMessage(Connection source, long term) {
    if (rejectStaleTerm(source, term)) {
      return false;
    }
    if (!source.equals(connection) || term != state.getTerm()) {
      source.close("replication continued without a probe");
      return false;
    }
    clock.recordGap(clock.getNowNs() - lastMessageNs);
    lastMessageNs = clock.getNowNs();
    return true;
  }

  /**
   * A log without a final epoch would follow the leader of a restored copy, which has the same
   * certificates. So a replica that this one has dialed must report the leader's epoch.
   */
  private boolean rejectUnknownEpoch(Connection source, Epoch epoch) {
    if (state.getEpoch().id() == epoch.id()
        || context.listPeerReports().stream().anyMatch(it -> it.epoch().id() == epoch.id())) {
      return false;
    }
    source.close("no replica that this one reaches has epoch " + epoch.id());
    return true;
  }

  private boolean rejectStaleTerm(Connection source, long term) {
    if (term >= state.getTerm()) {
      return false;
    }
    context.messages().sendAppendReply(source, state.getTerm(), 0, 0, 0);
    return true;
  }

  private void sendProbeReply(Connection source, long term, ProbeResult result) {
    context
        .messages()
        .sendProbeReply(source, term, result, context.incarnation(), tail.getEndPosition());
  }

  private IllegalStateException createDivergenceError(Peer peer) {
    return new IllegalStateException(
        "the log here, committed to position "
            + tail.getCommitPosition()
            + ", is not a prefix of the log of leader "
            + peer.name
            + ". It is from another cluster or from before a forced recovery; move it aside");
  }
}
