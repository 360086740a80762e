package org.bilbrook.server.replica.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.agrona.concurrent.NanoClock;
import org.bilbrook.core.health.PeerHealth;
import org.bilbrook.log.LogStatus;
import org.bilbrook.log.replica.LogReplica;
import org.bilbrook.server.node.NodeContext;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.node.release.ReleaseSettings;
import org.bilbrook.server.node.time.PeerTable;
import org.bilbrook.transport.IdlePolicy;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.ScheduledAgent;
import org.bilbrook.transport.TimeoutClock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Transfers the leadership when this replica leads and is much slower than a follower, and lets it
 * stand against a slow leader that has not done so. Every replica compares all of them all the
 * time, so a new leader knows which ones to avoid. See journal/leader-health.md.
 */
public final class LeaderMonitor implements ScheduledAgent {
  /** The status section that names the ingresses and root relays without a connection. */
  public static final String DISCONNECTED_SECTION = "disconnected_nodes";

  private static final Logger LOG = LoggerFactory.getLogger(LeaderMonitor.class);
  private static final long LAG_WINDOW_NS = MILLISECONDS.toNanos(500);
  private static final long HOLD_DOWN_NS = SECONDS.toNanos(5);
  private static final List<HealthMeasure> MEASURES = List.of(HealthMeasure.values());

  /** A leader whose probes are this late may be unable to transfer, or even to report. */
  private static final long CONGESTED_DELAY_NS = MILLISECONDS.toNanos(100);

  /** A follower that is further behind could not catch up before the transfer times out. */
  private static final long MAX_TARGET_LAG_BYTES = 4 << 20;

  /** A round trip can meet a stall at each end, and a stall is several times the mean wait. */
  private static final int NOISE_PER_PROCESSOR_WAIT = 8;

  private final NanoClock clock;
  private final LogReplica log;
  private final PeerTable peers;
  private final HealthSampler sampler;
  private final Map<HealthMeasure, PeerHealth> comparisons = new EnumMap<>(HealthMeasure.class);
  private final TimeoutClock slowLeaderClock;
  private final TransferHoldDown holdDown = new TransferHoldDown();
  private final ReplicaHealth ownHealth;
  private final Map<String, ReplicaHealth> healthByPeerName = new HashMap<>();
  private final AtomicLong transferCount = new AtomicLong();
  private long sampleTimeNs;
  private long warnedTerm;
  private String currentLeaderName = "";
  private String previousLeaderName = "";
  private volatile String slowMeasures = "";

  private LeaderMonitor(NodeContext context, LogReplica log, NanoClock clock) {
    this.clock = clock;
    this.log = log;
    peers = context.getPeerTable();
    sampleTimeNs = clock.nanoTime();
    slowLeaderClock = new TimeoutClock(sampleTimeNs);
    sampler = new HealthSampler(context, sampleTimeNs);
    // The spread target is the operator's statement of how noisy the hosts and the network are.
    long minToleranceNs = context.getSettings(ReleaseSettings.DEFAULTS).spreadTargetNs() * 5 / 2;
    for (HealthMeasure measure : HealthMeasure.values()) {
      long toleranceNs = Math.max(minToleranceNs, measure.getToleranceNs());
      comparisons.put(measure, new PeerHealth(toleranceNs, LAG_WINDOW_NS, HOLD_DOWN_NS));
    }
    ownHealth = new ReplicaHealth();
    for (NodeConfig replica : context.getCluster().getNodes(NodeRole.REPLICA)) {
      if (!replica.equals(context.getNode())) {
        healthByPeerName.put(replica.name(), new ReplicaHealth());
      }
    }
  }

  /** Starts the monitor on a thread of its own, which no load on the replica can delay. */
  public static void start(NodeContext context, LogReplica log) {
    Network network = context.createNetwork();
    var monitor = new LeaderMonitor(context, log, network.getClock());
    context.startEventLoop(monitor.roleName(), network, IdlePolicy.BLOCKING, List.of(monitor));
    context.addStatus(DISCONNECTED_SECTION, monitor.sampler::listDisconnectedNames);
    context.addStatus("slow_measures", () -> monitor.slowMeasures);
    context
        .getMetrics()
        .addGauge(
            "replica_slow",
            "1 while this replica is too slow to lead, compared with the others",
            () -> monitor.slowMeasures.isEmpty() ? 0 : 1);
    context
        .getMetrics()
        .addCounter(
            "replica_leadership_transfers",
            "Terms in which this replica has tried to replace a slow leader, itself or another",
            monitor.transferCount::get);
  }

  @Override
  public int doWork() {
    long nowNs = clock.nanoTime();
    long elapsedNs = nowNs - sampleTimeNs;
    if (elapsedNs < HealthSampler.SAMPLE_INTERVAL_NS) {
      return 0;
    }
    sampleTimeNs = nowNs;
    LogStatus status = log.getStatus();
    // Pauses of this thread are what PROCESSOR measures, so they count, but one does not suffice.
    comparisons.values().forEach(it -> it.updateNodes(Math.min(elapsedNs, LAG_WINDOW_NS / 4)));
    slowMeasures = ownHealth.describeExclusions();
    exchangeReports(sampler.sampleDelaysNs(status, nowNs, elapsedNs), nowNs);
    log.setUnfitNames(
        healthByPeerName.entrySet().stream()
            .filter(entry -> !entry.getValue().isFit())
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet()));

    boolean isLeader = status.role() == LogStatus.Role.LEADER;
    boolean isReplacementDue = checkLeader(status, nowNs, elapsedNs);
    // A slow follower may have the only log that can win against a leader that has failed.
    boolean canStand = ownHealth.isFit() || isLeaderUnreachable(status, nowNs);
    updateSuspicion(isReplacementDue && !isLeader && canStand, status, nowNs);
    if (isReplacementDue && isLeader) {
      status.followers().stream()
          .filter(
              it ->
                  isFitToLead(it) && it.matchIndex() >= status.commitIndex() - MAX_TARGET_LAG_BYTES)
          .max(
              Comparator.comparing((LogStatus.Follower it) -> !it.spaceLow())
                  .thenComparingLong(LogStatus.Follower::matchIndex))
          .ifPresent(follower -> transferLeadership(follower.name(), status.term()));
    }
    return 0;
  }

  @Override
  public long getIdleTimeoutNs() {
    return Math.max(0, sampleTimeNs + HealthSampler.SAMPLE_INTERVAL_NS - clock.nanoTime());
  }

  @Override
  public String roleName() {
    return "leader-monitor";
  }

  private void exchangeReports(List<Long> delaysNs, long nowNs) {
    ownHealth.report = new PeerTable.Report(delaysNs, !slowMeasures.isEmpty());
    peers.publishReport(ownHealth.report);
    long commonWaitNs = ownHealth.getReportedDelayNs(HealthMeasure.PROCESSOR);
    for (Map.Entry<String, ReplicaHealth> entry : healthByPeerName.entrySet()) {
      ReplicaHealth health = entry.getValue();
      health.report =
          peers.getDelayNs(entry.getKey(), nowNs) < PeerTable.MAX_DELAY_NS
              ? peers.getReport(entry.getKey())
              : PeerTable.Report.NONE;
      if (health.hasReport()) {
        commonWaitNs = Math.min(commonWaitNs, health.getReportedDelayNs(HealthMeasure.PROCESSOR));
      }
    }
    long noiseNs = NOISE_PER_PROCESSOR_WAIT * commonWaitNs;
    ownHealth.updateDelays(noiseNs);
    healthByPeerName.values().forEach(health -> health.updateDelays(noiseNs));
  }

  /** Returns whether the present leader should be replaced. */
  private boolean checkLeader(LogStatus status, long nowNs, long elapsedNs) {
    String leaderName = status.leaderName();
    if (leaderName == null) {
      return false;
    }
    boolean isLeader = status.role() == LogStatus.Role.LEADER;
    PeerTable.Report report = isLeader ? ownHealth.report : peers.getReport(leaderName);
    long linkDelayNs = isLeader ? 0 : peers.getDelayNs(leaderName, nowNs);
    long ownDelayNs = ownHealth.getReportedDelayNs(HealthMeasure.REPLICAS);
    boolean isSlow = report.isSlow() || linkDelayNs > 2 * ownDelayNs + CONGESTED_DELAY_NS;
    boolean hasFailed = isLeader ? ownHealth.hasFailed() : isLeaderUnreachable(status, nowNs);
    ReplicaHealth leader = isLeader ? ownHealth : healthByPeerName.get(leaderName);
    holdDown.recordLeader(
        status.term(), isSlow, leader == null ? Set.of() : leader.findLaggingMeasures(), elapsedNs);
    if (!leaderName.equals(currentLeaderName)) {
      previousLeaderName = currentLeaderName;
      currentLeaderName = leaderName;
    }
    ReplicaHealth predecessor = healthByPeerName.get(previousLeaderName);
    if (predecessor != null && predecessor.report.isSlow()) {
      holdDown.recordSlowPredecessor(predecessor.findLaggingMeasures());
    }
    return isSlow && (hasFailed || !holdDown.forbidsTransfer());
  }

  private boolean isLeaderUnreachable(LogStatus status, long nowNs) {
    String leaderName = status.leaderName();
    return leaderName != null
        && status.role() != LogStatus.Role.LEADER
        && peers.getDelayNs(leaderName, nowNs) >= PeerTable.MAX_DELAY_NS;
  }

  /** Suspects a leader that has been slow or congested for a whole window without a transfer. */
  private void updateSuspicion(boolean isLeaderSlow, LogStatus status, long nowNs) {
    if (!isLeaderSlow) {
      slowLeaderClock.restartAt(nowNs);
    }
    long term = slowLeaderClock.checkExpiry(nowNs, LAG_WINDOW_NS) ? status.term() : 0;
    if (term != 0 && term != warnedTerm) {
      warnedTerm = term;
      transferCount.incrementAndGet();
      LOG.warn(
          "Seeking another leader: {} is slow and has not transferred the leadership; its probes"
              + " take {} us, and it reports {}",
          currentLeaderName,
          peers.getDelayNs(currentLeaderName, nowNs) / 1000,
          healthByPeerName.getOrDefault(currentLeaderName, ownHealth).describeDelays(ownHealth));
    }
    log.setSuspectedTerm(term);
  }

  private boolean isFitToLead(LogStatus.Follower follower) {
    ReplicaHealth health = healthByPeerName.get(follower.name());
    return follower.connected() && follower.restored() && health != null && health.isFit();
  }

  private void transferLeadership(String targetName, long term) {
    if (term != warnedTerm) {
      warnedTerm = term;
      transferCount.incrementAndGet();
      LOG.warn(
          "Handing the leadership to {}; much longer here than on the other replicas: {}",
          targetName,
          ownHealth.describeDelays(healthByPeerName.getOrDefault(targetName, ownHealth)));
    }
    log.requestTransfer(targetName);
  }

  /** One replica's entries in all comparisons. */
  private final class ReplicaHealth {
    private final Map<HealthMeasure, PeerHealth.Node> nodes = new EnumMap<>(HealthMeasure.class);
    PeerTable.Report report = PeerTable.Report.NONE;

    ReplicaHealth() {
      comparisons.forEach((measure, comparison) -> nodes.put(measure, comparison.addNode()));
    }

    boolean hasReport() {
      return report.delaysNs().size() == nodes.size();
    }

    long getReportedDelayNs(HealthMeasure measure) {
      return report.delaysNs().get(MEASURES.indexOf(measure));
    }

    /** Passes the report to the comparisons, in which delays below {@code noiseNs} are equal. */
    void updateDelays(long noiseNs) {
      if (!hasReport()) {
        nodes.values().forEach(PeerHealth.Node::clearDelay);
        return;
      }
      nodes.forEach(
          (measure, node) -> {
            long minDelayNs = measure == HealthMeasure.PROCESSOR ? 0 : noiseNs;
            node.setDelayNs(Math.max(minDelayNs, getReportedDelayNs(measure)));
          });
    }

    /** A replica that finds itself slow would hand the leadership on at once. */
    boolean isFit() {
      return !report.isSlow() && nodes.values().stream().noneMatch(PeerHealth.Node::isExcluded);
    }

    /** Returns whether it is excluded for a delay that no load explains. */
    boolean hasFailed() {
      return nodes.entrySet().stream()
          .anyMatch(
              it ->
                  it.getValue().isExcluded()
                      && getReportedDelayNs(it.getKey()) >= PeerTable.MAX_DELAY_NS);
    }

    Set<HealthMeasure> findLaggingMeasures() {
      return nodes.entrySet().stream()
          .filter(entry -> entry.getValue().isLagging() || entry.getValue().isExcluded())
          .map(Map.Entry::getKey)
          .collect(Collectors.toSet());
    }

    /** Returns each lagging measure with its value, and that of {@code other}. */
    List<String> describeDelays(ReplicaHealth other) {
      return findLaggingMeasures().stream()
          .filter(_ -> hasReport() && other.hasReport())
          .sorted()
          .map(
              measure ->
                  "%s, %d against %d us"
                      .formatted(
                          measure.getDescription(),
                          getReportedDelayNs(measure) / 1000,
                          other.getReportedDelayNs(measure) / 1000))
          .toList();
    }

    String describeExclusions() {
      return nodes.entrySet().stream()
          .filter(entry -> entry.getValue().isExcluded())
          .map(entry -> entry.getKey().getDescription())
          .collect(Collectors.joining(", "));
    }
  }
}
