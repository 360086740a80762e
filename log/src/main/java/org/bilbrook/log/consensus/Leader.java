package org.bilbrook.log.consensus;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.bilbrook.log.LogStatus;
import org.bilbrook.log.storage.LogTail;
import org.bilbrook.protocol.sbe.log.AppendReplyDecoder;
import org.bilbrook.protocol.sbe.log.ProbeReplyDecoder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Leads one term: replicates, commits, and gives up the leadership. The local write runs in
 * parallel with replication, and counts as one confirmation like any other.
 */
final class Leader {
  private static final Logger LOGGER = LoggerFactory.getLogger(Leader.class);

  /** The leader resigns after this many election timeouts without replies from a majority. */
  private static final int QUORUM_TIMEOUT_FACTOR = 2;

  private final ConsensusContext context;
  private final LogTail tail;
  private final ConsensusClock clock;
  private final Replicator[] replicators;
  private final long[] matchPositions;

  private boolean isActive;

  /** The end of the term's first record; 0 until it is appended. */
  private long termStartPosition;

  private long idleEndPosition;
  private long idleMarkerEndPosition;
  private @Nullable Replicator transferTarget;
  private boolean isTimeoutNowSent;
  private long transferDeadlineNs;

  Leader(ConsensusContext context) {
    this.context = context;
    tail = context.tail();
    clock = context.clock();
    replicators =
        context.peers().stream().map(p -> new Replicator(context, p)).toArray(Replicator[]::new);
    matchPositions = new long[replicators.length + 1];
  }

  boolean isActive() {
    return isActive;
  }

  void startTerm() {
    LOGGER.info("Leading term {} from {}", context.state().getTerm(), tail.getVersion());
    isActive = true;
    termStartPosition = 0;
    tail.setWritableTerm(context.state().getTerm());
    for (Replicator replicator : replicators) {
      replicator.startTerm();
    }
  }

  void endTerm(String reason) {
    if (isActive) {
      LOGGER.info("Leadership of term {} ended: {}", tail.getWritableTerm(), reason);
      isActive = false;
      transferTarget = null;
      tail.setWritableTerm(0);
    }
  }

  /** Ends the term, and closes the connections so that followers need not wait for a timeout. */
  void resignLeadership(String reason) {
    endTerm(reason);
    for (Peer peer : context.peers()) {
      if (peer.outbound != null) {
        peer.outbound.close("the leader resigned: " + reason);
      }
    }
  }

  /**
   * Suspends appends until a follower has the whole log, then lets it start an election. Appends
   * resume if that takes longer than the election timeout.
   *
   * @param targetName empty for the most complete follower
   * @throws IllegalArgumentException if no such follower is connected and may vote
   */
  void startTransfer(String targetName) {
    transferTarget =
        Arrays.stream(replicators)
            .filter(r -> targetName.isEmpty() || r.getPeer().name.equals(targetName))
            .filter(r -> r.isStreaming() && isVoter(r.getPeer()))
            .max(Comparator.comparingLong(Replicator::getMatchPosition))
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        (targetName.isEmpty() ? "no follower is" : "'" + targetName + "' is not")
                            + " a connected follower that has caught up"));
    isTimeoutNowSent = false;
    transferDeadlineNs = clock.getNowNs() + clock.getElectionTimeoutNs();
    tail.setSuspended(true);
  }

  /** Ends the segment if it is the current one, since only whole segments are repaired. */
  void sealSegment(long segmentNumber) {
    long endPosition = tail.getEndPosition();
    if (termStartPosition > 0
        && (endPosition - 1) / tail.getSegmentLength() == segmentNumber
        && tail.getSnapshot().getSegmentNumber() == segmentNumber
        && tail.appendMarker(true)) {
      context.writerWakeup().run();
    }
  }

  /**
   * Appends a marker once the log has been idle since the previous call. Its header records the
   * commit position, so that the files alone show the last entry to be committed.
   */
  void recordIdleCommit() {
    long endPosition = tail.getEndPosition();
    if (endPosition == idleEndPosition
        && endPosition != idleMarkerEndPosition
        && endPosition == tail.getCommitPosition()
        && transferTarget == null
        && tail.appendMarker(false)) {
      idleMarkerEndPosition = tail.getEndPosition();
      context.writerWakeup().run();
    }
    idleEndPosition = endPosition;
  }

  int doWork() {
    if (!isActive) {
      return 0;
    }
    if (!hasQuorum()) {
      resignLeadership("a majority has not replied");
      return 1;
    }
    if (termStartPosition == 0) {
      if (!tail.appendMarker(false)) {
        return 0;
      }
      termStartPosition = tail.getEndPosition();
      context.writerWakeup().run();
    }
    int workCount = advanceCommit();
    for (Replicator replicator : replicators) {
      workCount += replicator.doWork();
    }
    if (transferTarget != null) {
      continueTransfer(transferTarget);
    }
    return workCount;
  }

  void onDisconnected(Peer peer) {
    replicators[peer.index].resetStream();
  }

  void onProbeReply(Peer peer, ProbeReplyDecoder reply) {
    if (isActive && reply.term() == context.state().getTerm()) {
      replicators[peer.index].onProbeReply(reply);
    }
  }

  void onAppendReply(Peer peer, AppendReplyDecoder reply) {
    context.state().observeTerm(reply.term());
    if (isActive && reply.term() == context.state().getTerm()) {
      replicators[peer.index].onAppendReply(reply.durablePosition(), reply.limitPosition());
    }
  }

  List<LogStatus.Follower> describeFollowers() {
    var followers = new ArrayList<LogStatus.Follower>();
    for (Replicator replicator : isActive ? replicators : new Replicator[0]) {
      Peer peer = replicator.getPeer();
      followers.add(
          new LogStatus.Follower(
              peer.name,
              peer.outbound != null,
              replicator.getMatchPosition(),
              peer.report != null && peer.report.isRestored()));
    }
    return followers;
  }

  private int advanceCommit() {
    for (int index = 0; index < replicators.length; index++) {
      matchPositions[index] = replicators[index].getMatchPosition();
    }
    matchPositions[replicators.length] = tail.getDurablePosition();
    Arrays.sort(matchPositions);
    long position = matchPositions[matchPositions.length - context.quorumSize()];
    // Records of earlier terms commit only through one of this term (Raft, section 5.4.2).
    if (position < termStartPosition || position <= tail.getCommitPosition()) {
      return 0;
    }
    tail.advanceCommit(position);
    return 1;
  }

  private boolean hasQuorum() {
    long oldestReplyNs = clock.getNowNs() - QUORUM_TIMEOUT_FACTOR * clock.getElectionTimeoutNs();
    int liveCount = 1;
    for (Replicator replicator : replicators) {
      if (replicator.getLastReplyNs() > oldestReplyNs) {
        liveCount++;
      }
    }
    return liveCount >= context.quorumSize();
  }

  private void continueTransfer(Replicator target) {
    long endPosition = tail.getEndPosition();
    if (clock.getNowNs() >= transferDeadlineNs) {
      LOGGER.warn("The leadership transfer to {} timed out", target.getPeer().name);
      transferTarget = null;
      tail.setSuspended(false);
    } else if (!isTimeoutNowSent
        && target.getMatchPosition() == endPosition
        && tail.getCommitPosition() == endPosition) {
      isTimeoutNowSent = true;
      context.messages().sendTimeoutNow(target.getPeer().outbound, context.state().getTerm());
    }
  }

  private static boolean isVoter(Peer peer) {
    return peer.report != null && peer.report.isVoter();
  }
}
