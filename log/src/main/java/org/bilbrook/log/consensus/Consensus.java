package org.bilbrook.log.consensus;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.agrona.concurrent.Agent;
import org.bilbrook.log.Configuration;
import org.bilbrook.log.LogMembership;
import org.bilbrook.log.LogSettings;
import org.bilbrook.log.LogStatus;
import org.bilbrook.log.MemberRequest;
import org.bilbrook.log.RetentionState;
import org.bilbrook.log.history.History;
import org.bilbrook.log.history.Retention;
import org.bilbrook.log.history.RetentionReport;
import org.bilbrook.log.storage.Epoch;
import org.bilbrook.log.storage.FenceWriter;
import org.bilbrook.log.storage.LogDelivery;
import org.bilbrook.log.storage.LogTail;
import org.bilbrook.log.storage.LogVersion;
import org.bilbrook.log.storage.LogWriter;
import org.bilbrook.log.storage.Metadata;
import org.bilbrook.log.storage.SnapshotWriter;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.Network;
import org.jspecify.annotations.Nullable;

/** The duty cycle of one replica's consensus. Methods are not thread-safe unless they say so. */
public final class Consensus implements Agent {
  /**
   * The parts of the replica that run on other threads.
   *
   * @param writerWakeup tells the writer's thread that it has work
   * @param deliveryWakeup tells the application's thread that it has events
   */
  public record Storage(
      LogTail tail,
      LogWriter writer,
      SnapshotWriter snapshotWriter,
      FenceWriter fenceWriter,
      LogDelivery delivery,
      History history,
      Retention retention,
      Supplier<StorageHealth> health,
      Runnable writerWakeup,
      Runnable deliveryWakeup) {}

  /**
   * The consensus part of {@link LogStatus}.
   *
   * @param detail why the replica cannot vote or confirm; empty if it can
   * @param configuration the committed one; null unless this replica has committed as leader
   * @param pendingChange what a change of the core members waits for on the leader; or empty
   */
  public record Summary(
      LogStatus.Role role,
      long term,
      @Nullable String leaderName,
      boolean isIntact,
      boolean isSpaceExhausted,
      long electionCount,
      String detail,
      List<LogStatus.Follower> followers,
      List<String> unreachableNames,
      @Nullable Configuration configuration,
      String pendingChange) {}

  private final Storage storage;
  private final LogTail tail;
  private final ConsensusContext context;
  private final ConsensusClock clock;
  private final Leader leader;
  private final Follower follower;
  private final Election election;
  private final Forwarder forwarder;
  private final Recovery recovery;
  private final MarkerRequests markerRequests;
  private final PeerNetwork peerNetwork;
  private final PeerDirectory directory;
  private final StallMonitor stalls;
  private final AtomicLong observedPosition = new AtomicLong();
  private final AtomicReference<String> requestedTargetName = new AtomicReference<>("");

  private volatile Summary summary;
  private volatile Set<String> unfitNames = Set.of();
  private volatile long lostCommitEpochId;
  private volatile long leaderlessNs;
  private volatile boolean isCommitMissingFromMajority;
  private @Nullable Configuration peerConfiguration;
  private long observedEpochId;
  private long nextStatusNs;
  private long lastLeaderNs;
  private long signalledCommitPosition;
  private long signalledWritableTerm;

  /** Starts to listen on {@code network}, whose thread must then call {@link #doWork}. */
  public Consensus(
      Network network,
      LogMembership membership,
      LogSettings settings,
      ConsensusLimits limits,
      Storage storage,
      RandomGenerator random) {
    this.storage = storage;
    tail = storage.tail();
    stalls = new StallMonitor(storage, TimeUnit.MILLISECONDS.toNanos(settings.diskTimeoutMs()));
    long electionTimeoutNs = TimeUnit.MILLISECONDS.toNanos(settings.electionTimeoutMs());
    boolean isNewCluster = storage.writer().getDurableMetadata().equals(Metadata.CREATED);
    clock = new ConsensusClock(network.getClock(), electionTimeoutNs, isNewCluster);
    context =
        new ConsensusContext(
            membership,
            limits,
            Configuration.createInitial(membership.members()),
            random.nextLong(),
            new ArrayList<>(),
            tail,
            new ConsensusState(storage, membership.getClusterIdentity(), this::endRoles),
            new RecoveryGate(),
            clock,
            new MessageWriter(),
            random,
            storage.writerWakeup());
    leader = new Leader(context, this::createRetentionPlanner);
    follower = new Follower(context, storage.delivery());
    election = new Election(context, leader, follower);
    forwarder =
        new Forwarder(
            context, leader, follower, election, storage.delivery(), this::getReportedBoundary);
    recovery = new Recovery(context, follower, this::createReport);
    markerRequests = new MarkerRequests(context, leader, follower);
    peerNetwork = new PeerNetwork(network, context, new Receiver());
    directory = new PeerDirectory(context, peerNetwork, leader);
    directory.updatePeers();
    observedEpochId = context.state().getEpoch().id();
    summary = createSummary();
  }

  /** Thread-safe; at most one heartbeat interval old. */
  public Summary getSummary() {
    return summary;
  }

  public MarkerRequests getMarkerRequests() {
    return markerRequests;
  }

  /** Returns the other replicas that this one connects to. Thread-safe. */
  public List<LogMembership.Member> getContacts() {
    return directory.getContacts();
  }

  /** Returns the time since this replica started, led or had a live leader. Thread-safe. */
  public long getLeaderlessNs() {
    return summary.leaderName() == null ? leaderlessNs : 0;
  }

  /**
   * Returns the position up to which other nodes have seen the log committed. A lost commit counts
   * as beyond the end, however far the log has grown. Thread-safe.
   */
  public long getObservedPosition() {
    return Math.max(observedPosition.get(), hasLostCommit() ? tail.getEndPosition() + 1 : 0);
  }

  /**
   * Returns whether a commit is known beyond the end of this log, which then must not lead.
   * Thread-safe.
   */
  public boolean lacksObservedCommit() {
    return hasLostCommit() || observedPosition.get() > tail.getEndPosition();
  }

  /** See {@link org.bilbrook.log.ReplicatedLog#isCommitLost}. Thread-safe. */
  public boolean isCommitLost() {
    return hasLostCommit() || isCommitMissingFromMajority;
  }

  /** See {@link org.bilbrook.log.ReplicatedLog#reportLostCommit}. Thread-safe. */
  public void reportLostCommit(long epochId) {
    lostCommitEpochId = epochId;
  }

  /** Records that another node has seen the record at {@code position} committed. Thread-safe. */
  public void reportObservedCommit(long position) {
    if (position > 0
        && !storage.delivery().getEpoch().isRestoring()
        && position >= observedPosition.get()) {
      observedPosition.accumulateAndGet(position + 1, Math::max);
    }
  }

  /**
   * Starts to hand the leadership to {@code targetName}, or to any follower if that is empty.
   *
   * @throws IllegalArgumentException if this replica does not lead or the target cannot
   */
  public void transferLeadership(String targetName) {
    if (!leader.isActive()) {
      throw new IllegalArgumentException(context.membership().localName() + " is not the leader");
    }
    if (!summary.isSpaceExhausted()
        && context.peers().stream()
            .anyMatch(peer -> peer.name.equals(targetName) && peer.isSpaceLow())) {
      throw new IllegalArgumentException(
          targetName
              + " has less free space than reserved_space_bytes, so it would hand the leadership"
              + " on");
    }
    leader.startTransfer(targetName);
  }

  /** Names the replicas that are too slow to take over from a leader without space. Thread-safe. */
  public void setUnfitNames(Set<String> names) {
    unfitNames = names;
  }

  /**
   * Hands the leadership to {@code targetName} within a heartbeat interval, and resigns if that
   * times out. Does nothing during another transfer, or unless this replica leads and the target
   * can. Thread-safe.
   */
  public void requestTransfer(String targetName) {
    requestedTargetName.set(targetName);
  }

  /**
   * Lets this follower stand and grant pre-votes although it hears the leader of {@code term}; 0
   * for none. Thread-safe.
   */
  public void setSuspectedTerm(long term) {
    election.setSuspectedTerm(term);
  }

  /**
   * Lets this replica vote for the best reachable log, although a better one may have been lost.
   *
   * @param epochId identifies the new epoch; random, not 0, and the same for every replica
   * @throws IllegalArgumentException if there is a leader or fewer than a majority are reachable
   */
  public void forceRecovery(long epochId) {
    forceRecovery(epochId, LogVersion.EMPTY);
  }

  /**
   * Like {@link #forceRecovery(long)}, but votes only for a log that reaches {@code keptVersion},
   * even if no connected replica has one.
   */
  public void forceRecovery(long epochId, LogVersion keptVersion) {
    recovery.forceRecovery(epochId, keptVersion);
  }

  /**
   * Starts or continues {@code request}, which expires unless it is polled again.
   *
   * @return what the request waits for; empty once it is committed, and every voter is fenced
   * @throws IllegalArgumentException if the request is refused
   */
  public String pollRequest(MemberRequest request) {
    return leader.pollRequest(request);
  }

  /**
   * Starts or continues to release every segment up to the lost {@code segmentNumber}.
   *
   * @return what the request waits for; empty once it is committed
   * @throws IllegalArgumentException if a replica may have an intact copy
   */
  public String pollLoss(long segmentNumber) {
    return leader.pollLoss(segmentNumber);
  }

  @Override
  public int doWork() {
    clock.advanceTime();
    long nowNs = clock.getNowNs();
    followConfiguration();
    int workCount = peerNetwork.doWork();
    tail.releaseSegments();
    workCount += leader.doWork() + follower.doWork() + forwarder.doWork();
    updateEpoch();
    signalDelivery();
    stalls.updateProgress(nowNs);
    boolean isHealthy =
        stalls.hasProgressWithin(clock.getBaseTimeoutNs() / 2) && !lacksObservedCommit();
    workCount += recovery.doWork() + election.doWork(isHealthy);
    if (nowNs >= nextStatusNs) {
      nextStatusNs = nowNs + clock.getHeartbeatIntervalNs();
      directory.updatePeers();
      raiseFence();
      for (Peer peer : context.peers()) {
        context.messages().sendStatusRequest(peer.outbound, context.gate().getRound());
      }
      updateHistory();
      leader.startUrgentTransfer(requestedTargetName.getAndSet(""));
      if (leader.isActive()) {
        superviseLeadership();
      }
      markerRequests.sendOpenRequest();
      summary = createSummary();
      lastLeaderNs = summary.leaderName() == null ? lastLeaderNs : nowNs;
      leaderlessNs = nowNs - lastLeaderNs;
      isCommitMissingFromMajority =
          summary.leaderName() == null
              && lacksObservedCommit()
              && new ReportSet(createReport(), context.listPeerReports()).isCommitMissing();
    }
    return workCount;
  }

  @Override
  public String roleName() {
    return "consensus";
  }

  ConsensusContext getContext() {
    return context;
  }

  private boolean hasLostCommit() {
    return lostCommitEpochId != 0 && lostCommitEpochId == storage.delivery().getEpoch().id();
  }

  @SuppressWarnings("ReferenceEquality") // Each record has its own instance.
  private void followConfiguration() {
    if (context.getConfiguration() != peerConfiguration) {
      peerConfiguration = context.getConfiguration();
      directory.updatePeers();
    }
  }

  private void raiseFence() {
    Configuration committed = context.getConfigurationAt(tail.getCommitPosition());
    if (context.state().getEpoch().isCommitted() && committed.fenceNumber() <= committed.number()) {
      storage.fenceWriter().raiseFence(context.state().getEpoch(), committed.fenceNumber());
    }
  }

  private void updateEpoch() {
    Epoch epoch = context.state().getEpoch();
    if (!epoch.isCommitted()
        && epoch.id() != 0
        && tail.getCommittedTerm() > epoch.inheritedTerm()) {
      context.state().setEpoch(epoch.asCommitted());
    }
    if (epoch.id() != observedEpochId) {
      observedEpochId = epoch.id();
      observedPosition.set(0);
    }
  }

  private void signalDelivery() {
    if (tail.getCommitPosition() != signalledCommitPosition
        || tail.getWritableTerm() != signalledWritableTerm) {
      signalledCommitPosition = tail.getCommitPosition();
      signalledWritableTerm = tail.getWritableTerm();
      storage.deliveryWakeup().run();
    }
  }

  private void superviseLeadership() {
    if (lacksObservedCommit()) {
      leader.resignLeadership("another node has seen a commit beyond this log");
      return;
    }
    StorageHealth health = storage.health().get();
    leader.sealSegment(health.damagedSegmentNumber());
    for (ReplicaReport report : context.listPeerReports()) {
      leader.sealSegment(report.storage().damagedSegmentNumber());
    }
    if (health.isSpaceLow() && !summary.isSpaceExhausted()) {
      leader.transferToFollowerWithSpace(unfitNames);
    }
    leader.superviseTerm(stalls);
  }

  /** Tells the history what it needs to know from the other replicas. */
  private void updateHistory() {
    storage
        .history()
        .setCurrent(
            context.gate().getState() != RecoveryGate.State.CLOSED && !isOtherEpochLeading());
    RetentionState committed = RetentionState.INITIAL;
    RetentionState proposed = committed;
    long expiredNumber = 0;
    long loggedNumber = 0;
    List<RetentionReport> reports = List.of();
    if (context.state().getEpoch().isCommitted() && !isOtherEpochLeading()) {
      committed = context.getConfigurationAt(tail.getCommitPosition()).retention();
      RetentionPlanner planner = createRetentionPlanner();
      proposed = planner.selectState();
      expiredNumber = planner.findMajorityExpiredNumber();
      loggedNumber = planner.findMaxLoggedNumber();
      reports = planner.streamReports().toList();
      // A full disk cannot store the records with which the others have released more.
      if (loggedNumber != Long.MAX_VALUE && loggedNumber > proposed.firstRetainedNumber()) {
        proposed = proposed.releaseBelow(loggedNumber);
      }
    }
    storage.retention().setDecision(committed, proposed, expiredNumber, loggedNumber, reports);
  }

  private RetentionPlanner createRetentionPlanner() {
    return new RetentionPlanner(
        context.getConfiguration(),
        Stream.concat(
                Stream.of(createReport()),
                context.listPeerReports().stream().filter(report -> !hasOtherEpoch(report)))
            .toList());
  }

  private boolean isOtherEpochLeading() {
    return context.listPeerReports().stream()
        .anyMatch(report -> report.isLeader() && hasOtherEpoch(report));
  }

  private boolean hasOtherEpoch(ReplicaReport report) {
    Epoch epoch = context.state().getEpoch();
    return !epoch.equals(Epoch.NONE) && report.epoch().excludesEpoch(epoch.id());
  }

  /** Returns the state of the files of the connected core members in this epoch. */
  private List<StorageHealth> listStorageHealth() {
    List<String> coreNames = context.getConfiguration().coreNames();
    return Stream.concat(
            Stream.of(storage.health().get())
                .filter(_ -> coreNames.contains(context.getLocalName())),
            context.listPeerReports().stream()
                .filter(report -> !hasOtherEpoch(report) && coreNames.contains(report.name()))
                .map(ReplicaReport::storage))
        .toList();
  }

  private int getQuorumSize() {
    return context.getConfiguration().newVoters().quorumSize();
  }

  private void endRoles(long newTerm) {
    leader.endTerm("term " + newTerm + " has begun");
    follower.forgetLeader();
    election.onTermChanged();
  }

  /**
   * Returns the end of the records whose commit can depend on this replica. A leader can still
   * commit any of its records, and so can a candidate. A follower confirms only what is durable.
   */
  private long getReportedBoundary() {
    return leader.isActive() || election.isCandidate()
        ? tail.getEndPosition()
        : Math.max(tail.getCommitPosition(), tail.getDurablePosition());
  }

  @SuppressWarnings("ReferenceEquality") // A logged configuration can equal the initial one.
  private ReplicaReport createReport() {
    long boundary = getReportedBoundary();
    Configuration configuration = context.getConfigurationAt(boundary);
    return new ReplicaReport(
        context.getLocalName(),
        context.incarnation(),
        context.state().getEpoch(),
        tail.getLogId(),
        context.state().getTerm(),
        tail.getVersionAt(boundary),
        configuration,
        configuration != context.initialConfiguration(),
        context.initialConfiguration().coreNames(),
        context.state().getFence(),
        getObservedPosition(),
        context.state().isIntact(),
        leader.isActive(),
        context.gate().isOpen(),
        !stalls.describeStall().isEmpty() || storage.retention().isFreeingSpace(),
        hasLostCommit(),
        storage.health().get());
  }

  private Summary createSummary() {
    Peer liveLeader = follower.getLiveLeader();
    String followedName = liveLeader == null ? null : liveLeader.name;
    String leaderName = leader.isActive() ? context.membership().localName() : followedName;
    // An unreachable replica has no usable space either.
    List<StorageHealth> reachable = listStorageHealth();
    long lowSpaceCount = reachable.stream().filter(StorageHealth::isSpaceLow).count();
    return new Summary(
        getRole(),
        context.state().getTerm(),
        leaderName,
        context.state().isIntact(),
        lowSpaceCount > 0 && reachable.size() - lowSpaceCount < getQuorumSize(),
        election.getElectionCount(),
        describeProblem(leaderName != null),
        leader.describeFollowers(),
        listUnreachableNames(),
        leader.getCommittedConfiguration(),
        leader.describePendingChange());
  }

  private List<String> listUnreachableNames() {
    return context.peers().stream()
        .filter(peer -> peer.report == null && context.getConfiguration().hasMember(peer.name))
        .map(peer -> peer.name)
        .toList();
  }

  private String describeProblem(boolean hasLeader) {
    for (Peer peer : hasLeader ? List.<Peer>of() : context.peers()) {
      if (!peer.refusal.isEmpty()) {
        return peer.refusal;
      }
      if (peer.report != null && hasOtherEpoch(peer.report)) {
        long epochId = context.state().getEpoch().id();
        return "the log of %s is from epoch %d, but this one from %s; move the log aside that is from another cluster, or from before a restore or forced recovery"
            .formatted(
                peer.name,
                peer.report.epoch().id(),
                epochId == 0 ? "a backup" : "epoch " + epochId);
      }
    }
    if (!stalls.describeStall().isEmpty()) {
      return stalls.describeStall();
    }
    if (!context.gate().isOpen()) {
      return recovery.describeWait();
    }
    if (!hasLeader && hasLostCommit()) {
      return "a node or gateway has seen a commit that this log has lost; see 'bilbrook log"
          + " recover'";
    }
    if (!hasLeader && lacksObservedCommit()) {
      return "a node or gateway has seen a commit at position "
          + (observedPosition.get() - 1)
          + (isCommitMissingFromMajority
              ? ", which a majority of replicas lacks; see 'bilbrook log recover'"
              : ", which this replica has not received");
    }
    Configuration configuration = context.getConfiguration();
    List<String> demotedNames = configuration.listDemotedNames();
    List<String> absentNames =
        listUnreachableNames().stream().filter(configuration.listVoterNames()::contains).toList();
    String remedy =
        hasLeader || absentNames.isEmpty()
            ? ""
            : "start " + absentNames + ", on an empty disk if need be: ";
    if (demotedNames.contains(context.getLocalName())) {
      return remedy + "demoted until a majority of the other replicas promotes it";
    }
    if (!configuration.hasMember(context.getLocalName())) {
      return "not a replica of configuration " + configuration.number();
    }
    return hasLeader || demotedNames.isEmpty()
        ? ""
        : remedy
            + "waiting for a majority without "
            + demotedNames.getFirst()
            + ", which is demoted";
  }

  private LogStatus.Role getRole() {
    if (leader.isActive()) {
      return LogStatus.Role.LEADER;
    }
    if (!context.gate().isOpen()) {
      return LogStatus.Role.RECOVERING;
    }
    return election.isCandidate() ? LogStatus.Role.CANDIDATE : LogStatus.Role.FOLLOWER;
  }

  private final class Receiver implements PeerNetwork.Receiver {
    @Override
    public Election getElection() {
      return election;
    }

    @Override
    public Leader getLeader() {
      return leader;
    }

    @Override
    public Follower getFollower() {
      return follower;
    }

    @Override
    public Forwarder getForwarder() {
      return forwarder;
    }

    @Override
    public MarkerRequests getMarkerRequests() {
      return markerRequests;
    }

    @Override
    public void onStatusRequest(Peer peer, Connection connection, long round) {
      context.messages().sendStatusReport(connection, round, createReport());
    }

    @Override
    public void onStatusReport(Peer peer, long round, ReplicaReport report) {
      // A replica that has started from a later snapshot cannot detect the loss by itself.
      if (report.hasLostCommit() && report.epoch().id() == context.state().getEpoch().id()) {
        reportLostCommit(report.epoch().id());
      }
      peer.report = report;
      peer.lastReportNs = clock.getNowNs();
      peer.lastProgressNs = report.isStalled() ? peer.lastProgressNs : peer.lastReportNs;
      recovery.onReport(round, report);
    }
  }
}
