package org.bilbrook.log;

import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.agrona.LangUtil;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.bilbrook.log.consensus.ConsensusLimits;
import org.bilbrook.log.consensus.ConsensusProbe;
import org.bilbrook.log.history.Retention;
import org.bilbrook.log.history.SegmentExporter;
import org.bilbrook.log.replica.LogReplica;
import org.bilbrook.log.storage.Fence;
import org.bilbrook.log.storage.FenceWriter;
import org.bilbrook.log.storage.LogWriter;
import org.bilbrook.log.storage.Metadata;
import org.bilbrook.log.storage.SegmentAllocator;
import org.bilbrook.transport.MemoryDisk;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.SimulatedNetwork;
import org.bilbrook.transport.Simulation;

/**
 * The real log of one host in a {@link Simulation}, on a {@link MemoryDisk}. Each {@link #start}
 * creates a new {@link LogReplica}. It stops by itself when its disk fails or loses power.
 */
public final class SimulatedReplica {
  public static final int LOG_PORT = 7101;
  static final int HISTORY_PORT = 7102;

  private final Simulation simulation;
  private final Random random;
  private LogSettings settings;
  private final int segmentLength;
  private final List<SimulatedNetwork> networks = new ArrayList<>();

  /** Outside the data disk, so it survives its loss. */
  private final MemoryDisk fenceDisk;

  private UnaryOperator<String> hostLookup = UnaryOperator.identity();
  private LogMembership membership;
  private ConsensusLimits limits;
  private NanoClock monotonicClock;
  private MemoryDisk disk;
  private MemoryDisk exportDisk;
  private LogReplica replica;
  private RuntimeException failure;
  private long maxDiskDelayNs = 400_000;
  private boolean isDiskHung;
  private boolean isPaused;
  private String hungAgentName = "";
  private long writeLatencyNs;
  private long wallClockOffsetMs;

  /**
   * Creates the empty log of a new cluster on the host {@code name}.
   *
   * @param segmentLength a power of two, at least four times the largest entry
   */
  public SimulatedReplica(
      Simulation simulation,
      String name,
      List<String> replicaNames,
      LogSettings settings,
      int segmentLength) {
    this.simulation = simulation;
    this.settings = settings;
    this.segmentLength = segmentLength;
    random = simulation.getRandom();
    monotonicClock = simulation.getClock();
    limits =
        new ConsensusLimits(
            2,
            Math.min(segmentLength / 8, ConsensusLimits.DEFAULTS.fragmentLength()),
            ConsensusLimits.DEFAULTS.demotionTimeoutNs());
    membership = createMembership(name, replicaNames, hostLookup);
    disk = createNewLogDisk();
    fenceDisk = new MemoryDisk(new Random(0), this::getTimeMs);
  }

  private static LogMembership createMembership(
      String name, List<String> replicaNames, UnaryOperator<String> hostLookup) {
    List<LogMembership.Member> members =
        replicaNames.stream()
            .map(
                it ->
                    new LogMembership.Member(
                        it,
                        InetSocketAddress.createUnresolved(hostLookup.apply(it), LOG_PORT),
                        InetSocketAddress.createUnresolved(hostLookup.apply(it), HISTORY_PORT)))
            .toList();
    return new LogMembership(
        "simulated",
        members.get(replicaNames.indexOf(name)),
        members,
        Security.PLAIN,
        _ -> Security.PLAIN);
  }

  /** Gives a stopped replica a cluster file with other hosts, by replica name. */
  void setHosts(UnaryOperator<String> lookup) {
    hostLookup = lookup;
    List<String> names = membership.members().stream().map(LogMembership.Member::name).toList();
    membership = createMembership(getName(), names, lookup);
  }

  /** Loads the disk and starts the log. */
  public LogReplica start() {
    SimulatedNetwork consensusNetwork = createNetwork();
    SimulatedNetwork diskNetwork = createNetwork();
    SegmentExporter exporter =
        exportDisk == null
            ? null
            : new SegmentExporter(disk, () -> exportDisk, getName(), segmentLength);
    var fenceWriter =
        new FenceWriter(
            Fence.load(fenceDisk, getName()), () -> fenceDisk, getName(), monotonicClock);
    var started =
        new LogReplica(
            membership,
            settings,
            new LogReplica.Environment(
                disk,
                fenceWriter,
                segmentLength,
                consensusNetwork,
                diskNetwork,
                limits,
                new Retention(settings, exporter),
                new Random(random.nextLong()),
                () -> {},
                () -> {}));
    consensusNetwork.addAgent(new GuardedAgent(started.getConsensus(), false));
    var writer = new GuardedAgent(started.getWriter(), true);
    // The threads that would run while another one waits for the disk.
    disk.setWriteHook(
        () -> {
          consensusNetwork.poll();
          started.getConsensus().doWork();
          while (!writer.isRunning && !Thread.holdsLock(disk) && random.nextInt(4) > 0) {
            writer.runAgent();
          }
        });
    diskNetwork.addAgent(writer);
    diskNetwork.addAgent(new GuardedAgent(started.getHistoryAgent(), true));
    started.getMaintenanceAgents().forEach(a -> diskNetwork.addAgent(new GuardedAgent(a, true)));
    diskNetwork.addAgent(new GuardedAgent(fenceWriter, false));
    if (exporter != null) {
      diskNetwork.addAgent(new GuardedAgent(exporter, true));
    }
    replica = started;
    failure = null;
    isPaused = false;
    isDiskHung = false;
    return started;
  }

  /** Kills the process and cuts the disk's power. */
  public void crash() {
    networks.forEach(SimulatedNetwork::close);
    networks.clear();
    disk.setWriteHook(() -> {});
    disk.cutPower();
    replica = null;
  }

  /** Creates a network on this host that pauses and crashes with the log. */
  public SimulatedNetwork createNetwork() {
    networks.add(simulation.createNetwork(hostLookup.apply(getName()), getName(), monotonicClock));
    return networks.getLast();
  }

  /** Sets the clock of the networks that are created from now on. */
  public void setMonotonicClock(NanoClock monotonicClock) {
    this.monotonicClock = monotonicClock;
  }

  public void setPaused(boolean isPaused) {
    this.isPaused = isPaused;
    networks.forEach(network -> network.setPaused(isPaused));
  }

  /** Drops all output of the last replication flow to {@code peer}. */
  void blockLastFlow(SimulatedReplica peer) {
    networks
        .getFirst()
        .blockNewestConnection(InetSocketAddress.createUnresolved(peer.getName(), LOG_PORT));
  }

  /** Stops or resumes all disk work, while heartbeats go on. */
  public void setDiskHung(boolean isDiskHung) {
    this.isDiskHung = isDiskHung;
  }

  /** Makes each step of disk work wait for a random time up to {@code maxDiskDelayNs}. */
  public void setMaxDiskDelayNs(long maxDiskDelayNs) {
    this.maxDiskDelayNs = maxDiskDelayNs;
  }

  /** Replaces the disk of a stopped replica, with an empty one or an old copy. */
  public void setDisk(MemoryDisk disk) {
    this.disk = disk;
  }

  /** Stops only the disk agent with this role name; empty for none. */
  public void setHungAgentName(String hungAgentName) {
    this.hungAgentName = hungAgentName;
  }

  /** Makes every write of records or metadata take at least {@code writeLatencyNs}. */
  public void setWriteLatencyNs(long writeLatencyNs) {
    this.writeLatencyNs = writeLatencyNs;
  }

  void setWallClockOffsetMs(long wallClockOffsetMs) {
    this.wallClockOffsetMs = wallClockOffsetMs;
  }

  /** Applies from the next start. */
  public void setLimits(ConsensusLimits limits) {
    this.limits = limits;
  }

  /** Takes effect at the next start. */
  void setSettings(LogSettings settings) {
    this.settings = settings;
  }

  /** Changes the replica set in this host's cluster file, from the next start. */
  void setReplicaNames(List<String> replicaNames) {
    membership = createMembership(getName(), replicaNames, hostLookup);
  }

  /** Returns a disk as {@code bilbrook log create} leaves it. */
  public MemoryDisk createNewLogDisk() {
    MemoryDisk created = createEmptyDisk();
    SegmentAllocator.createFirstSegment(created, segmentLength);
    Metadata.CREATED.store(created);
    return created;
  }

  public void setExportDisk(MemoryDisk exportDisk) {
    this.exportDisk = exportDisk;
  }

  MemoryDisk getExportDisk() {
    return exportDisk;
  }

  public MemoryDisk createEmptyDisk() {
    return new MemoryDisk(random, this::getTimeMs);
  }

  public MemoryDisk getDisk() {
    return disk;
  }

  public String getName() {
    return membership.localName();
  }

  /** Returns the running log, or null. */
  public LogReplica getLog() {
    return replica;
  }

  ConsensusProbe getProbe() {
    return new ConsensusProbe(replica.getConsensus());
  }

  public LogMembership.Member getMember() {
    return membership.local();
  }

  public boolean isRunning() {
    return replica != null;
  }

  public boolean isPaused() {
    return isPaused;
  }

  /** Returns the exception that stopped the replica, or null. */
  public RuntimeException getFailure() {
    return failure;
  }

  private long getTimeMs() {
    return TimeUnit.NANOSECONDS.toMillis(simulation.getTimeNs()) + wallClockOffsetMs;
  }

  /** Adds disk delays, and ends the process where an event loop's error handler would. */
  private final class GuardedAgent implements Agent {
    private final Agent agent;
    private final boolean usesDisk;
    private long nextRunNs;
    private boolean isRunning;

    GuardedAgent(Agent agent, boolean usesDisk) {
      this.agent = agent;
      this.usesDisk = usesDisk;
    }

    @Override
    public int doWork() {
      if (agent.roleName().equals(hungAgentName)) {
        return 0;
      }
      if (usesDisk) {
        if (agent instanceof LogWriter writer && writeLatencyNs > 0 && !writer.hasPendingWrites()) {
          nextRunNs = simulation.getTimeNs() + writeLatencyNs;
        }
        if (isDiskHung || simulation.getTimeNs() < nextRunNs) {
          return 0;
        }
        nextRunNs =
            simulation.getTimeNs()
                + random.nextLong(maxDiskDelayNs + 1)
                + (agent instanceof LogWriter ? writeLatencyNs : 0);
      }
      try {
        return runAgent();
      } catch (MemoryDisk.PowerLoss | UncheckedIOException e) {
        failure = e;
        crash();
        return 1;
      }
    }

    int runAgent() {
      isRunning = true;
      try {
        return agent.doWork();
      } catch (Exception e) {
        LangUtil.rethrowUnchecked(e);
        return 0;
      } finally {
        isRunning = false;
      }
    }

    @Override
    public String roleName() {
      return agent.roleName();
    }
  }
}
