package org.bilbrook.tools.run;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.bilbrook.checker.HostDelay;
import org.bilbrook.checker.report.Report;
import org.bilbrook.local.LocalNode;
import org.bilbrook.server.node.affinity.CpuAssignment;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.tools.fault.FaultInjector;
import org.bilbrook.tools.fault.FaultPlan;
import org.bilbrook.tools.fault.NodeControl;
import org.bilbrook.tools.fault.NodeFaults;
import org.bilbrook.tools.load.ClientStatus;
import org.bilbrook.tools.load.LoadGenerator;
import org.bilbrook.tools.load.LoadStatus;
import org.bilbrook.tools.load.TrueClock;
import org.bilbrook.tools.scenario.Scenario.Fault;
import org.bilbrook.tools.scenario.Workload;
import org.jspecify.annotations.Nullable;

/** One process's part of a run: logon, load with faults and progress, and the final drain. */
public final class LoadSession {
  private static final long SECOND_NS = 1_000_000_000;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration LOGON_TIMEOUT = Duration.ofMinutes(2);

  /** Draining ends without success after this long without a new outcome or delivery. */
  private static final Duration DRAIN_IDLE_TIMEOUT = Duration.ofSeconds(20);

  /** Draining ends after this long in any case, so that a collapsed run gives a report. */
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(90);

  /** Tells a draining process what the other load processes have reached. */
  @FunctionalInterface
  public interface DrainTarget {
    /** Returns whether the whole run has drained, given this process's {@code status}. */
    boolean isDrained(LoadStatus status);

    /** Returns a count that changes with every outcome and delivery of the whole run. */
    default long getProgressCount(LoadStatus status) {
      return status.getProgressCount();
    }
  }

  private final Workload workload;
  private final TrueClock clock;
  private final LoadGenerator load;
  private final @Nullable NodeControl nodeControl;
  private final List<LocalNode> nodes;
  private final PrintWriter output;
  private final Set<String> problems = new LinkedHashSet<>();
  private final List<String> summaryLines = new ArrayList<>();
  private long measurementStartNs;
  private final List<HostDelay> hostDelays = new CopyOnWriteArrayList<>();
  private Consumer<HostDelay> hostDelayListener = hostDelays::add;
  private Map<Long, TailAnalysis.LeaderTrace> leaderTraces = Map.of();
  private Map<String, ReplicaSampler.Sample> replicaBaseline = Map.of();

  /** {@code output} receives the progress. {@code nodeControl} is null without the cluster file. */
  public LoadSession(
      Workload workload,
      TrueClock clock,
      LoadGenerator load,
      @Nullable NodeControl nodeControl,
      PrintWriter output) {
    this.workload = workload;
    this.clock = clock;
    this.load = load;
    if (nodeControl != null && !nodeControl.nodes().isEmpty()) {
      String host = nodeControl.nodes().getFirst().getConfig().host();
      load.setCpuAssignment(CpuAssignment.forReservedCpus(nodeControl.config(), host));
    }
    this.nodeControl = nodeControl;
    this.output = output;
    nodes = nodeControl == null ? List.of() : nodeControl.nodes();
  }

  /** Waits until every gateway is logged on and every participant is live. */
  public LoadStatus awaitLogons() throws IOException, InterruptedException {
    long deadlineNs = System.nanoTime() + LOGON_TIMEOUT.toNanos();
    while (true) {
      LoadStatus status = load.getStatus();
      collectProblems();
      if (!problems.isEmpty()) {
        throw new IOException("the run cannot start: " + problems.iterator().next());
      }
      if (status.isEveryClientReady()) {
        // This precedes the choice of the start time, so it delays no fault.
        replicaBaseline = ReplicaSampler.fetchBaseline(listReplicas());
        return status;
      }
      if (System.nanoTime() - deadlineNs > 0) {
        throw new IOException(
            "after " + LOGON_TIMEOUT.toSeconds() + " s, only " + describeReadiness(status));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Runs the load and the faults, and then waits for the last outcomes and deliveries. */
  public HostReport runLoad(
      RunPlan plan, DrainTarget drainTarget, FaultInjector.StartListener faultListener)
      throws IOException, InterruptedException {
    Path dataDirectory =
        nodeControl == null || nodes.isEmpty() ? null : nodeControl.config().getDirectory();
    try (var delayMonitor =
        new HostDelayMonitor(
            clock,
            load,
            plan.measurementStartNs() - workload.getScenario().warmupNs(),
            dataDirectory,
            hostDelayListener)) {
      HostReport report = runAndDrainLoad(plan, drainTarget, faultListener);
      delayMonitor.finishSampling();
      return report;
    }
  }

  /** Returns how much this host delayed {@link #runLoad}. */
  public List<HostDelay> getHostDelays() {
    return List.copyOf(hostDelays);
  }

  /** Passes each measurement of {@link #runLoad} to {@code listener} instead of keeping it. */
  void setHostDelayListener(Consumer<HostDelay> listener) {
    hostDelayListener = listener;
  }

  private HostReport runAndDrainLoad(
      RunPlan plan, DrainTarget drainTarget, FaultInjector.StartListener faultListener)
      throws IOException, InterruptedException {
    measurementStartNs = plan.measurementStartNs();
    NodeFaults nodeFaults = nodeControl == null ? null : new NodeFaults(workload, nodeControl);
    LoadStatus startStatus = load.getStatus();
    load.startLoad(measurementStartNs);
    HostMonitor monitor;
    HostActivity activity;
    try (var replicas = new ReplicaSampler(listReplicas(), replicaBaseline);
        var injector =
            new FaultInjector(
                plan.drawFaultPlan(workload),
                clock,
                measurementStartNs,
                load,
                nodeFaults,
                faultListener,
                this::printEvent)) {
      reportProgress(-workload.getScenario().warmupNs(), 0, _ -> {});
      monitor = new HostMonitor(nodeControl, FaultPlan.drawNamedParticipants(workload));
      reportProgress(
          0,
          workload.getScenario().durationNs(),
          status -> monitor.addSample(status, clock.nanoTime()));
      summaryLines.addAll(monitor.finishMeasurement(load.getFrameLateness()));
      LoadStatus endStatus = load.getStatus();
      activity = HostActivity.computeActivity(replicas.sampleReplicas(), startStatus, endStatus);
      awaitFaults(injector);
    }
    drainClients(drainTarget);
    collectProblems();
    leaderTraces = monitor.fetchTraces();
    return monitor.createReport(load.getStatus(), activity);
  }

  private List<NodeConfig> listReplicas() {
    return nodes.stream()
        .map(LocalNode::getConfig)
        .filter(node -> node.role() == NodeRole.REPLICA)
        .toList();
  }

  /** Attributes the slowest batches of {@code report}, if this process ran the whole market. */
  List<TailAnalysis.Attribution> attributeSlowestBatches(Report report) {
    var analysis =
        new TailAnalysis(
            leaderTraces,
            gatewayId -> load.getThreadName(Fault.Target.GATEWAY, gatewayId),
            index -> load.getThreadName(Fault.Target.PARTICIPANT, index),
            measurementStartNs);
    return report.details().slowestBatches().stream().map(analysis::attributeBatch).toList();
  }

  /** Returns lines about processor use and the service's stages. */
  public List<String> getSummaryLines() {
    return List.copyOf(summaryLines);
  }

  /** Returns the nodes and clients that failed by themselves. */
  public List<String> getFailures() {
    return List.copyOf(problems);
  }

  /** Prints the status, and passes it to {@code listener}, at each second of scenario time. */
  private void reportProgress(long startNs, long endNs, Consumer<LoadStatus> listener)
      throws IOException, InterruptedException {
    LoadStatus previous = load.getStatus();
    long previousNs = startNs;
    while (previousNs < endNs) {
      long timeNs = Math.min((Math.floorDiv(previousNs, SECOND_NS) + 1) * SECOND_NS, endNs);
      clock.sleepUntil(measurementStartNs + timeNs);
      LoadStatus status = load.getStatus();
      listener.accept(status);
      long lagMs = status.findFeedLagMs(_ -> true, clock.nanoTime()).orElse(0);
      printProgress(
          previous,
          status,
          timeNs - previousNs,
          ", lag " + lagMs + " ms" + (timeNs <= 0 ? " (warm-up)" : ""));
      collectProblems();
      previous = status;
      previousNs = timeNs;
    }
  }

  /** A fault fails if the cluster has collapsed, for example if it has no leader to hit. */
  private void awaitFaults(FaultInjector injector) throws InterruptedException {
    try {
      while (!injector.isFinished()) {
        Thread.sleep(POLL_INTERVAL);
      }
    } catch (IOException e) {
      problems.add(String.valueOf(e.getMessage()));
    }
  }

  private void drainClients(DrainTarget target) throws InterruptedException {
    LoadStatus status = load.getStatus();
    long progressCount = target.getProgressCount(status);
    long deadlineNs = System.nanoTime() + DRAIN_IDLE_TIMEOUT.toNanos();
    long finalDeadlineNs = System.nanoTime() + DRAIN_TIMEOUT.toNanos();
    LoadStatus printedStatus = status;
    long printTimeNs = clock.nanoTime();
    while (!target.isDrained(status)) {
      Thread.sleep(POLL_INTERVAL);
      status = load.getStatus();
      long elapsedNs = clock.nanoTime() - printTimeNs;
      if (elapsedNs >= SECOND_NS) {
        printProgress(printedStatus, status, elapsedNs, " (draining)");
        printedStatus = status;
        printTimeNs += elapsedNs;
      }
      if (target.getProgressCount(status) != progressCount) {
        progressCount = target.getProgressCount(status);
        deadlineNs = System.nanoTime() + DRAIN_IDLE_TIMEOUT.toNanos();
      }
      if (System.nanoTime() > Math.min(deadlineNs, finalDeadlineNs)) {
        // After the loss of a majority of the disks, the service halts by design.
        (workload.getScenario().destroysMajority() ? summaryLines : problems)
            .add(
                "timeout after the load: %d orders have no outcome, %d participants lack the last batch, %s"
                    .formatted(
                        status.sumGateways(ClientStatus::outstandingCount),
                        status.countParticipantsBefore(status.getLastSequence()),
                        describeReadiness(status)));
        return;
      }
    }
  }

  private void collectProblems() throws IOException {
    List<String> found = new ArrayList<>(load.getClientErrors());
    for (LocalNode node : nodes) {
      var exitStatus = node.getUnexpectedExitStatus();
      if (exitStatus.isPresent()) {
        found.add(
            "%s exited with status %d: %s"
                .formatted(node.getName(), exitStatus.getAsInt(), node.describeExit()));
      }
    }
    for (String problem : found) {
      if (problems.add(problem) && measurementStartNs != 0) {
        printEvent(problem);
      }
    }
  }

  private void printProgress(LoadStatus previous, LoadStatus status, long elapsedNs, String phase) {
    long acknowledgedCount =
        status.sumGateways(ClientStatus::acknowledgedCount)
            - previous.sumGateways(ClientStatus::acknowledgedCount);
    printEvent(
        String.format(
            Locale.ROOT,
            "%,.0f acknowledged/s, %,d refused, %,d outstanding, %s%s",
            acknowledgedCount * 1e9 / elapsedNs,
            status.sumGateways(ClientStatus::refusedCount),
            status.sumGateways(ClientStatus::outstandingCount),
            describeReadiness(status),
            phase));
  }

  private static String describeReadiness(LoadStatus status) {
    return "%d/%d gateways on, %d/%d participants live"
        .formatted(
            status.getReadyGatewayCount(),
            status.gateways().size(),
            status.getReadyParticipantCount(),
            status.participants().size());
  }

  private void printEvent(String message) {
    output.println(
        String.format(
            Locale.ROOT, "%6.1f s  %s", (clock.nanoTime() - measurementStartNs) / 1e9, message));
    output.flush();
  }
}
