package org.bilbrook.log.consensus;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.agrona.concurrent.Agent;
import org.bilbrook.log.LogMembership;
import org.bilbrook.log.LogSettings;
import org.bilbrook.log.LogStatus;
import org.bilbrook.log.storage.LogDelivery;
import org.bilbrook.log.storage.LogTail;
import org.bilbrook.log.storage.LogWriter;
import org.bilbrook.log.storage.Metadata;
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
      LogDelivery delivery,
      Supplier<StorageHealth> health,
      Runnable writerWakeup,
      Runnable deliveryWakeup) {}

  /**
   * The consensus part of {@link LogStatus}.
   *
   * @param isClusterCold whether the replicas have started together in the last few seconds
   * @param recoveryDetail why the recovery gate is not open; empty if it is
   */
  public record Summary(
      LogStatus.Role role,
      long term,
      @Nullable String leaderName,
      boolean isIntact,
      boolean isSpaceExhausted,
      boolean isClusterCold,
      long electionCount,
      String recoveryDetail,
      List<LogStatus.Follower> followers) {}

  private final Storage storage;
  private final LogTail tail;
  private final ConsensusContext context;
  private final ConsensusClock clock;
  private final Leader leader;
  private final Follower follower;
  private final Election election;
  private final Recovery recovery;
  private final PeerNetwork peerNetwork;
  private final long stallTimeoutNs;
  private final StallDetector diskStall = new StallDetector();
  private final StallDetector deliveryStall = new StallDetector();
  private final AtomicLong observedPosition = new AtomicLong();

  private volatile Summary summary;
  private long nextStatusNs;
  private long signalledCommitPosition;
  private long signalledWritableTerm;

  /** Starts to listen on {@code network}, whose thread must then call {@link #doWork}. */
  public Consensus(
      Network network,
      LogMembership membership,
      LogSettings settings,
      Storage storage,
      RandomGenerator random) {
    this.storage = storage;
    tail = storage.tail();
    stallTimeoutNs = TimeUnit.MILLISECONDS.toNanos(settings.diskTimeoutMs());
    long electionTimeoutNs = TimeUnit.MILLISECONDS.toNanos(settings.electionTimeoutMs());
    boolean isNewCluster = storage.writer().getDurableMetadata().equals(Metadata.CREATED);
    clock = new ConsensusClock(network.getClock(), electionTimeoutNs, isNewCluster);
    var peers = new ArrayList<Peer>();
    membership.getPeers().forEach(member -> peers.add(new Peer(member.name(), peers.size())));
    context =
        new ConsensusContext(
            membership.localName(),
            random.nextLong(),
            peers,
            membership.getQuorumSize(),
            tail,
            new ConsensusState(storage.writer(), storage.writerWakeup(), this::endRoles),
            new RecoveryGate(peers.size(), membership.getQuorumSize()),
            clock,
            new MessageWriter(),
            random,
            storage.writerWakeup());
    leader = new Leader(context);
    follower = new Follower(context, storage.delivery());
    election = new Election(context, leader, follower);
    recovery = new Recovery(context, follower, this::createReport);
    peerNetwork = new PeerNetwork(network, membership, peers, electionTimeoutNs, new Receiver());
    summary = createSummary();
  }

  /** Thread-safe; at most one heartbeat interval old. */
  public Summary getSummary() {
    return summary;
  }

  /** Returns the position up to which other nodes have seen the log committed. Thread-safe. */
  public long getObservedPosition() {
    return observedPosition.get();
  }

  /** Records that another node has seen the record at {@code position} committed. Thread-safe. */
  public void reportObservedCommit(long position) {
    if (position > 0 && position >= observedPosition.get()) {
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
      throw new IllegalArgumentException(context.localName() + " is not the leader");
    }
    leader.startTransfer(targetName);
  }

  /**
   * Lets this replica vote for the best reachable log, although a better one may have been lost.
   *
   * @throws IllegalArgumentException if there is a leader or fewer than a majority are reachable
   */
  public void forceRecovery() {
    recovery.forceRecovery();
  }

  @Override
  public int doWork() {
    clock.advanceTime();
    long nowNs = clock.getNowNs();
    int workCount = peerNetwork.doWork();
    tail.releaseSegments();
    workCount += leader.doWork() + follower.doWork();
    signalDelivery();
    LogWriter writer = storage.writer();
    long deliveredPosition = storage.delivery().getDeliveredPosition();
    diskStall.updateProgress(nowNs, writer.hasPendingWrites(), writer.getWriteCount());
    deliveryStall.updateProgress(
        nowNs, deliveredPosition < tail.getCommitPosition(), deliveredPosition);
    long stallNs = Math.max(diskStall.getStallNs(), deliveryStall.getStallNs());
    boolean isHealthy = storage.delivery().isPolled() && stallNs < clock.getBaseTimeoutNs() / 2;
    workCount += recovery.doWork() + election.doWork(isHealthy);
    if (nowNs >= nextStatusNs) {
      nextStatusNs = nowNs + clock.getHeartbeatIntervalNs();
      for (Peer peer : context.peers()) {
        context.messages().sendStatusRequest(peer.outbound, context.gate().getRound());
      }
      if (leader.isActive()) {
        superviseLeadership();
      }
      summary = createSummary();
    }
    return workCount;
  }

  @Override
  public String roleName() {
    return "consensus";
  }

  RecoveryGate getGate() {
    return context.gate();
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
    // A positive lag shows that the followers' disks work. Two segments of it mean that the
    // tail is about to fill, since no snapshot can be stored.
    long diskLag = tail.getCommitPosition() - tail.getDurablePosition();
    if (diskLag > 2L * tail.getSegmentLength()
        || (diskLag > 0 && diskStall.getStallNs() >= stallTimeoutNs)) {
      leader.resignLeadership("the local disk has stalled");
    } else if (deliveryStall.getStallNs() >= stallTimeoutNs) {
      leader.resignLeadership("the application has stalled");
    } else {
      leader.recordIdleCommit();
      leader.sealSegment(storage.health().get().damagedSegmentNumber());
      for (Peer peer : context.peers()) {
        if (peer.report != null) {
          leader.sealSegment(peer.report.storage().damagedSegmentNumber());
        }
      }
    }
  }

  private void endRoles(long newTerm) {
    leader.endTerm("term " + newTerm + " has begun");
    follower.forgetLeader();
    election.onTermChanged();
  }

  private ReplicaReport createReport() {
    return new ReplicaReport(
        context.incarnation(),
        context.state().getTerm(),
        tail.getVersion(),
        observedPosition.get(),
        context.state().isIntact(),
        leader.isActive(),
        context.gate().isOpen(),
        storage.health().get());
  }

  private Summary createSummary() {
    Peer liveLeader = follower.getLiveLeader();
    String followedName = liveLeader == null ? null : liveLeader.name;
    int lowSpaceCount = 0;
    for (Peer peer : context.peers()) {
      if (peer.report != null && peer.report.storage().isSpaceLow()) {
        lowSpaceCount++;
      }
    }
    // An unreachable replica has no usable space either.
    long usableCount =
        1 + context.peers().stream().filter(peer -> peer.report != null).count() - lowSpaceCount;
    return new Summary(
        getRole(),
        context.state().getTerm(),
        leader.isActive() ? context.localName() : followedName,
        context.state().isIntact(),
        storage.health().get().isSpaceLow()
            || (lowSpaceCount > 0 && usableCount < context.quorumSize()),
        recovery.isClusterCold(),
        election.getElectionCount(),
        context.gate().isOpen() ? "" : recovery.describeWait(),
        leader.describeFollowers());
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
    public void onStatusRequest(Connection connection, long round) {
      context.messages().sendStatusReport(connection, round, createReport());
    }

    @Override
    public void onStatusReport(Peer peer, long round, ReplicaReport report) {
      peer.report = report;
      context.gate().addReport(peer.index, round, report);
    }
  }
}
