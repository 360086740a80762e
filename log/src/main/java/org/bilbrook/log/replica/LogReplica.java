package org.bilbrook.log.replica;

import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.Agent;
import org.bilbrook.log.Configuration;
import org.bilbrook.log.LogListener;
import org.bilbrook.log.LogMembership;
import org.bilbrook.log.LogReader;
import org.bilbrook.log.LogSettings;
import org.bilbrook.log.LogStatus;
import org.bilbrook.log.ReplicatedLog;
import org.bilbrook.log.consensus.Consensus;
import org.bilbrook.log.consensus.ConsensusLimits;
import org.bilbrook.log.consensus.StorageHealth;
import org.bilbrook.log.history.History;
import org.bilbrook.log.history.HistoryAgent;
import org.bilbrook.log.history.Retention;
import org.bilbrook.log.history.RetentionReport;
import org.bilbrook.log.storage.Epoch;
import org.bilbrook.log.storage.FenceWriter;
import org.bilbrook.log.storage.LogDelivery;
import org.bilbrook.log.storage.LogFiles;
import org.bilbrook.log.storage.LogLoader;
import org.bilbrook.log.storage.LogTail;
import org.bilbrook.log.storage.LogVersion;
import org.bilbrook.log.storage.LogWriter;
import org.bilbrook.log.storage.Metadata;
import org.bilbrook.log.storage.SegmentAllocator;
import org.bilbrook.log.storage.SegmentReader;
import org.bilbrook.log.storage.SnapshotWriter;
import org.bilbrook.protocol.Limits;
import org.bilbrook.transport.Disk;
import org.bilbrook.transport.Network;
import org.jspecify.annotations.Nullable;

/**
 * One replica of the log as a set of agents, which starts no thread. {@link LogService} gives each
 * agent its thread, and a simulation runs them all on one.
 */
public final class LogReplica implements ReplicatedLog {
  /**
   * Everything nondeterministic that a replica touches.
   *
   * @param fenceWriter writes outside {@code disk}
   * @param segmentLength {@link LogFiles#SEGMENT_LENGTH}, or a smaller power of two in tests
   * @param consensusNetwork belongs to the thread of {@link #getConsensus}
   * @param historyNetwork belongs to the thread of {@link #getHistoryAgent}
   * @param random must be unpredictable in production
   * @param writerWakeup wakes the thread of {@link #getWriter}
   * @param deliveryWakeup wakes the thread that calls {@link #poll}
   */
  public record Environment(
      Disk disk,
      FenceWriter fenceWriter,
      int segmentLength,
      Network consensusNetwork,
      Network historyNetwork,
      ConsensusLimits limits,
      Retention retention,
      RandomGenerator random,
      Runnable writerWakeup,
      Runnable deliveryWakeup) {}

  /** Space is low until it exceeds the reserve by this fraction, so that a halt does not flap. */
  private static final double SPACE_HYSTERESIS = 0.125;

  private final Environment environment;
  private final long reservedSpaceBytes;
  private final int maxEntryLength;
  private final LogTail tail;
  private final LogWriter writer;
  private final SnapshotWriter snapshotWriter;
  private final SegmentAllocator allocator;
  private final LogDelivery delivery;
  private final History history;
  private final HistoryAgent historyAgent;
  private final Consensus consensus;
  private boolean isSpaceLow;

  /** Loads the disk and starts to listen. */
  public LogReplica(LogMembership membership, LogSettings settings, Environment environment) {
    this.environment = environment;
    reservedSpaceBytes = settings.reservedSpaceBytes();
    Disk disk = environment.disk();
    int segmentLength = environment.segmentLength();
    maxEntryLength = Math.min(Limits.MAX_ENTRY_LENGTH, segmentLength / 4);
    Network network = environment.consensusNetwork();
    tail = new LogTail(segmentLength, () -> environment.random().nextLong(1, Long.MAX_VALUE));
    String storedIdentity = Metadata.load(disk).clusterIdentity();
    checkIdentity(
        storedIdentity.isEmpty() || storedIdentity.startsWith(membership.describeCluster()),
        disk,
        membership);
    LogLoader.Result loaded = LogLoader.recoverLog(disk, tail);
    // The cluster file must name the voters of a log that has records but no configuration.
    checkIdentity(
        storedIdentity.isEmpty()
            || tail.getEndPosition() == 0
            || tail.getLastConfiguration() != null
            || storedIdentity.equals(membership.getClusterIdentity()),
        disk,
        membership);
    writer = new LogWriter(disk, tail, loaded.metadata(), network::wakeup);
    snapshotWriter = new SnapshotWriter(disk, tail);
    allocator = new SegmentAllocator(disk, tail, network.getClock());
    delivery = new LogDelivery(tail, snapshotWriter);
    history = new History(disk, tail);
    historyAgent =
        new HistoryAgent(
            environment.historyNetwork(),
            membership,
            this::getContacts,
            settings,
            disk,
            segmentLength,
            history,
            environment.retention(),
            () -> {
              snapshotWriter.requestScrub();
              // A probe stores the metadata again, which must not create it on a wiped disk.
              if (writer.getDurableMetadata().isIntact()) {
                writer.requestProbe();
              }
            });
    var storage =
        new Consensus.Storage(
            tail,
            writer,
            snapshotWriter,
            environment.fenceWriter(),
            delivery,
            history,
            environment.retention(),
            this::checkStorageHealth,
            environment.writerWakeup(),
            environment.deliveryWakeup());
    consensus =
        new Consensus(
            network, membership, settings, environment.limits(), storage, environment.random());
    consensus.reportObservedCommit(loaded.observedPosition() - 1);
  }

  /** Returns the agent that replicates and elects. It never blocks. */
  public Consensus getConsensus() {
    return consensus;
  }

  /** Returns the state of the epoch whose identifier {@link #getEpoch} returns. */
  public Epoch getEpochState() {
    return delivery.getEpoch();
  }

  /** Returns the committed configuration, or null unless this replica has committed as leader. */
  public @Nullable Configuration getConfiguration() {
    return consensus.getSummary().configuration();
  }

  /** Returns what a change of the core members waits for on the leader; empty if nothing. */
  public String describePendingChange() {
    return consensus.getSummary().pendingChange();
  }

  /** Returns the names of the replicas that this one cannot reach. */
  public List<String> getUnreachableNames() {
    return consensus.getSummary().unreachableNames();
  }

  public RetentionReport getRetentionReport() {
    return environment.retention().getReport();
  }

  /** Returns the agent that writes records. */
  public LogWriter getWriter() {
    return writer;
  }

  /** Returns the agents that prepare segment files and store snapshots. */
  public List<Agent> getMaintenanceAgents() {
    return List.of(snapshotWriter, allocator);
  }

  /** Returns the agent that backfills, repairs and expires segments. */
  public HistoryAgent getHistoryAgent() {
    return historyAgent;
  }

  /** See {@link Consensus#setSuspectedTerm}. */
  public void setSuspectedTerm(long term) {
    consensus.setSuspectedTerm(term);
  }

  /** See {@link Consensus#requestTransfer}. */
  public void requestTransfer(String targetName) {
    consensus.requestTransfer(targetName);
  }

  /** See {@link Consensus#setUnfitNames}. */
  public void setUnfitNames(Set<String> names) {
    consensus.setUnfitNames(names);
  }

  @Override
  public boolean append(long term, DirectBuffer buffer, int offset, int length) {
    if (length < 1 || length > maxEntryLength) {
      throw new IllegalArgumentException(
          "entry length " + length + " is not between 1 and " + maxEntryLength);
    }
    if (consensus.lacksObservedCommit() || !tail.appendEntry(term, buffer, offset, length)) {
      return false;
    }
    environment.consensusNetwork().wakeup();
    environment.writerWakeup().run();
    return true;
  }

  @Override
  public int poll(LogListener listener) {
    return delivery.poll(listener);
  }

  @Override
  public long getDeliveredPosition() {
    return delivery.getDeliveredPosition();
  }

  @Override
  public long getEndPosition(long term) {
    LogVersion version = tail.getVersion();
    // A log that ends in an earlier term may have been discarded for another epoch's.
    return version.lastTerm() >= term ? version.endPosition() : Long.MAX_VALUE;
  }

  @Override
  public long getEpoch() {
    return delivery.getEpoch().id();
  }

  @Override
  public boolean isEpochDerived() {
    return getEpoch() == Epoch.deriveFromLogId(tail.getLogId()).id();
  }

  @Override
  public boolean isFirstEpoch() {
    return delivery.getEpoch().inheritedTerm() == 0;
  }

  @Override
  public boolean isSpaceExhausted() {
    return consensus.getSummary().isSpaceExhausted();
  }

  @Override
  public void reportObservedCommit(long index) {
    consensus.reportObservedCommit(index);
  }

  @Override
  public void reportLostCommit(long epoch) {
    consensus.reportLostCommit(epoch);
  }

  @Override
  public boolean isCommitLost() {
    return consensus.isCommitLost();
  }

  /** See {@link Consensus#getLeaderlessNs}. */
  public long getLeaderlessNs() {
    return consensus.getLeaderlessNs();
  }

  @Override
  public LogStatus getStatus() {
    Consensus.Summary summary = consensus.getSummary();
    LogVersion version = tail.getVersion();
    Epoch epoch = delivery.getEpoch();
    String detail = summary.detail().isEmpty() ? history.describeDefect() : summary.detail();
    return new LogStatus(
        summary.role(),
        getEpoch(),
        summary.term(),
        summary.leaderName(),
        history.getFirstPosition(),
        version.lastTerm(),
        version.endPosition(),
        tail.getDurablePosition(),
        tail.getCommitPosition(),
        consensus.getObservedPosition(),
        tail.getSnapshot().getEndPosition(),
        epoch.isCommitted() && epoch.inheritedTerm() >= Math.max(1, version.lastTerm()),
        summary.isIntact(),
        detail.isEmpty(),
        historyAgent.isScrubbing(),
        allocator.getFreeBytes(),
        summary.electionCount(),
        detail,
        summary.followers());
  }

  @Override
  public LogReader openReader() {
    return new SegmentReader(environment.disk(), environment.segmentLength(), history);
  }

  private List<LogMembership.Member> getContacts() {
    return consensus.getContacts();
  }

  private static void checkIdentity(boolean isMatching, Disk disk, LogMembership membership) {
    if (!isMatching) {
      throw new IllegalArgumentException(
          "the log in %s belongs to %s, but the cluster file describes %s"
              .formatted(
                  disk, Metadata.load(disk).clusterIdentity(), membership.getClusterIdentity()));
    }
  }

  private StorageHealth checkStorageHealth() {
    double threshold = reservedSpaceBytes * (isSpaceLow ? 1 + SPACE_HYSTERESIS : 1);
    isSpaceLow = allocator.getFreeBytes() < threshold || environment.retention().isFreeingSpace();
    return new StorageHealth(
        history.isComplete(), isSpaceLow, history.getDamagedSegmentNumber(), getRetentionReport());
  }
}
