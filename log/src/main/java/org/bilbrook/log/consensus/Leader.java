package org.bilbrook.log.consensus;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.bilbrook.log.Configuration;
import org.bilbrook.log.LogStatus;
import org.bilbrook.log.MemberRequest;
import org.bilbrook.log.storage.Epoch;
import org.bilbrook.log.storage.LogTail;
import org.bilbrook.protocol.sbe.log.AppendReplyDecoder;
import org.bilbrook.protocol.sbe.log.ProbeReplyDecoder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Leads one term: replicates, commits, and resigns. The local write runs in parallel with
 * replication, and counts as one confirmation like any other.
 */
final class Leader {
  private static final Logger LOGGER = LoggerFactory.getLogger(Leader.class);

  /** The leader resigns after this many election timeouts without replies from a majority. */
  private static final int QUORUM_TIMEOUT_FACTOR = 2;

  private final ConsensusContext context;
  private final LogTail tail;
  private final ConsensusClock clock;
  private final List<Replicator> replicators = new ArrayList<>();
  private final Quorum quorum;
  private final Reconfigurer reconfigurer;

  private boolean isActive;

  /** The end of the term's first record; 0 until it is appended. */
  private long termStartPosition;

  /** The commit position a heartbeat interval ago; a follower that has it can catch up at once. */
  private long previousCommitPosition;

  private long idleEndPosition;
  private long idleMarkerEndPosition;
  private @Nullable Replicator transferTarget;
  private boolean isTimeoutNowSent;
  private boolean isTransferUrgent;
  private long transferDeadlineNs;

  Leader(ConsensusContext context, Supplier<RetentionPlanner> retentionPlanners) {
    this.context = context;
    tail = context.tail();
    clock = context.clock();
    quorum = new Quorum(context, replicators);
    reconfigurer = new Reconfigurer(context, quorum, replicators, retentionPlanners);
  }

  void addPeer(Peer peer) {
    replicators.add(new Replicator(context, peer));
    replicators.getLast().startTerm();
  }

  void removePeer(Peer peer) {
    replicators.removeIf(replicator -> replicator.getPeer().equals(peer));
  }

  boolean isActive() {
    return isActive;
  }

  /** Returns false before the term's first record, and during a transfer. */
  boolean canAppendMarker() {
    return isActive && termStartPosition > 0 && transferTarget == null;
  }

  /** See {@link Consensus#pollRequest}. */
  String pollRequest(MemberRequest request) {
    if (!canAppendMarker()) {
      return context.getLocalName() + " does not lead";
    }
    String obstacle = reconfigurer.pollRequest(request);
    if (obstacle.equals(ChangePlanner.TRANSFER_OBSTACLE)
        && replicators.stream().anyMatch(this::canLead)) {
      startTransfer("");
    }
    return obstacle;
  }

  /** See {@link Consensus#pollLoss}. */
  String pollLoss(long segmentNumber) {
    return canAppendMarker()
        ? reconfigurer.pollLoss(segmentNumber)
        : context.getLocalName() + " does not lead";
  }

  String describePendingChange() {
    return isActive ? reconfigurer.describePendingChange() : "";
  }

  /** Returns the committed configuration, or null unless this replica has committed as leader. */
  @Nullable Configuration getCommittedConfiguration() {
    return isActive && termStartPosition > 0 && tail.getCommitPosition() >= termStartPosition
        ? context.getConfigurationAt(tail.getCommitPosition())
        : null;
  }

  void startTerm() {
    Epoch epoch = context.state().getEpoch();
    if (epoch.id() == 0) {
      epoch = new Epoch(context.random().nextLong(1, Long.MAX_VALUE), epoch.inheritedTerm(), false);
      context.state().setEpoch(epoch);
    }
    LOGGER.info(
        "Leading term {} of epoch {} from {}",
        context.state().getTerm(),
        epoch.id(),
        tail.getVersion());
    isActive = true;
    termStartPosition = 0;
    previousCommitPosition = tail.getCommitPosition();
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
   * Blocks appends until a follower has the whole log, then lets it start an election. Appends
   * resume if that takes longer than the election timeout.
   *
   * @param targetName empty for the most complete follower, preferably one with free space
   * @throws IllegalArgumentException if no such follower is connected and may vote
   */
  void startTransfer(String targetName) {
    transferTarget =
        replicators.stream()
            .filter(r -> targetName.isEmpty() || r.getPeer().name.equals(targetName))
            .filter(this::canLead)
            .max(
                Comparator.comparing((Replicator r) -> !r.getPeer().isSpaceLow())
                    .thenComparingLong(Replicator::getMatchPosition))
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        (targetName.isEmpty() ? "no follower is" : "'" + targetName + "' is not")
                            + " a connected follower that has caught up"));
    isTimeoutNowSent = false;
    isTransferUrgent = false;
    transferDeadlineNs = clock.getNowNs() + clock.getElectionTimeoutNs();
    tail.setAppendBlocked(true);
  }

  /** Starts a transfer if one is possible now, and resigns if it times out. */
  void startUrgentTransfer(String targetName) {
    for (Replicator replicator : replicators) {
      if (isActive
          && transferTarget == null
          && replicator.getPeer().name.equals(targetName)
          && canLead(replicator)) {
        startTransfer(targetName);
        isTransferUrgent = true;
      }
    }
  }

  /** Resigns if others can do better, and otherwise appends what is due. */
  void superviseTerm(StallMonitor stalls) {
    replicators.forEach(Replicator::checkProgress);
    previousCommitPosition = tail.getCommitPosition();
    long durablePosition = tail.getDurablePosition();
    long bestMatchPosition =
        replicators.stream()
            .mapToLong(Replicator::getMatchPosition)
            .reduce(tail.getCommitPosition(), Math::max);
    // A positive lag shows that a follower's disk works. Two segments of it mean that the tail is
    // about to fill, since no snapshot can be stored.
    long diskLag = bestMatchPosition - durablePosition;
    if (diskLag > 2L * tail.getSegmentLength() || (diskLag > 0 && stalls.isDiskStalled())) {
      resignLeadership("the local disk has stalled");
      // Records that no disk is known to hold would be a floor that no electable log reaches.
      tail.truncate(bestMatchPosition);
    } else if (stalls.isApplicationStalled()) {
      resignLeadership("the application has stalled");
    } else if (stalls.isSnapshotStalled()) {
      resignLeadership("no snapshot can be stored");
    } else if (replicators.stream()
        .anyMatch(r -> r.getAdmissionDelayNs() >= stalls.getTimeoutNs())) {
      resignLeadership(
          "a restarted replica is needed for a majority, and can join only without a leader");
    } else if (termStartPosition > 0
        && stalls.isDiskStalled()
        && durablePosition == tail.getEndPosition()) {
      tail.appendMarker(false); // Shows whether the followers' disks work.
    } else if (canAppendMarker()) {
      reconfigurer.updateConfiguration();
      recordIdleCommit();
    }
  }

  /** Starts a transfer to a follower that has free space and can lead well, if there is one. */
  void transferToFollowerWithSpace(Set<String> unfitNames) {
    for (Replicator replicator : replicators) {
      if (transferTarget == null
          && canLead(replicator)
          && !replicator.getPeer().isSpaceLow()
          && !unfitNames.contains(replicator.getPeer().name)
          && replicator.getMatchPosition() >= previousCommitPosition) {
        LOGGER.warn(
            "Free space is below the reserve; handing the leadership to {}",
            replicator.getPeer().name);
        startTransfer(replicator.getPeer().name);
      }
    }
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
  private void recordIdleCommit() {
    long endPosition = tail.getEndPosition();
    if (endPosition == idleEndPosition
        && endPosition != idleMarkerEndPosition
        && endPosition == tail.getCommitPosition()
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
    if (termStartPosition == 0 && reconfigurer.startTerm()) {
      termStartPosition = tail.getEndPosition();
    }
    if (!quorum.hasRepliedSince(
        clock.getNowNs() - QUORUM_TIMEOUT_FACTOR * clock.getElectionTimeoutNs())) {
      resignLeadership("a majority has not replied");
      return 1;
    }
    if (termStartPosition == 0) {
      return 0;
    }
    int workCount = advanceCommit();
    for (int index = 0; index < replicators.size(); index++) {
      Replicator replicator = replicators.get(index);
      workCount += replicator.doWork(reconfigurer.getSendLimit(replicator.getPeer()));
    }
    if (transferTarget != null) {
      continueTransfer(transferTarget);
    }
    return workCount;
  }

  void onDisconnected(Peer peer) {
    if (!peer.isRemoved) {
      getReplicator(peer).resetStream();
    }
  }

  void onProbeReply(Peer peer, ProbeReplyDecoder reply) {
    if (isActive && reply.term() == context.state().getTerm()) {
      getReplicator(peer).onProbeReply(reply);
    }
  }

  void onAppendReply(Peer peer, AppendReplyDecoder reply, long snapshotNumber) {
    context.state().observeTerm(reply.term());
    if (isActive && reply.term() == context.state().getTerm()) {
      getReplicator(peer)
          .onAppendReply(reply.durablePosition(), reply.limitPosition(), snapshotNumber);
    }
  }

  List<LogStatus.Follower> describeFollowers() {
    var followers = new ArrayList<LogStatus.Follower>();
    for (Replicator replicator : isActive ? replicators : List.<Replicator>of()) {
      Peer peer = replicator.getPeer();
      followers.add(
          new LogStatus.Follower(
              peer.name,
              peer.outbound != null,
              replicator.getMatchPosition(),
              peer.report != null
                  && peer.report.isRestored()
                  && !context.getConfiguration().listDemotedNames().contains(peer.name),
              peer.isSpaceLow()));
    }
    return followers;
  }

  private Replicator getReplicator(Peer peer) {
    int index = 0;
    while (!replicators.get(index).getPeer().equals(peer)) {
      index++;
    }
    return replicators.get(index);
  }

  private int advanceCommit() {
    long position = quorum.findDurablePosition();
    // Records of earlier terms commit only through one of this term (Raft, section 5.4.2).
    if (position < termStartPosition || position <= tail.getCommitPosition()) {
      return 0;
    }
    tail.advanceCommit(position);
    return 1;
  }

  private void continueTransfer(Replicator target) {
    long endPosition = tail.getEndPosition();
    if (clock.getNowNs() >= transferDeadlineNs) {
      LOGGER.warn("The leadership transfer to {} timed out", target.getPeer().name);
      transferTarget = null;
      tail.setAppendBlocked(false);
      context.messages().sendCancelTransfer(target.getPeer().outbound, context.state().getTerm());
      if (isTransferUrgent && canLead(target)) {
        resignLeadership("an urgent transfer timed out");
      }
    } else if (!isTimeoutNowSent
        && target.getMatchPosition() == endPosition
        && tail.getCommitPosition() == endPosition) {
      isTimeoutNowSent = true;
      context.messages().sendTimeoutNow(target.getPeer().outbound, context.state().getTerm());
    }
  }

  private boolean canLead(Replicator replicator) {
    Peer peer = replicator.getPeer();
    return replicator.isStreaming()
        && context.getConfiguration().isCandidate(peer.name)
        && peer.report != null
        && peer.report.canLead();
  }
}
