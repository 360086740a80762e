package org.bilbrook.tools.run;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.bilbrook.checker.FaultTimeline;
import org.bilbrook.checker.PromiseChecker;
import org.bilbrook.checker.RunDescription;
import org.bilbrook.checker.recording.DeferredRecording;
import org.bilbrook.checker.report.Report;
import org.bilbrook.client.Credentials;
import org.bilbrook.local.LocalCluster;
import org.bilbrook.local.LocalNode;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.tools.fault.FaultPlan;
import org.bilbrook.tools.fault.NodeControl;
import org.bilbrook.tools.fault.SimulatedHost;
import org.bilbrook.tools.load.ClientStatus;
import org.bilbrook.tools.load.LoadGenerator;
import org.bilbrook.tools.load.LoadStatus;
import org.bilbrook.tools.load.ThreadedClientProcess;
import org.bilbrook.tools.load.TrueClock;
import org.bilbrook.tools.misbehaviour.MisbehavingClients;
import org.bilbrook.tools.probe.EarlyRequestProbe;
import org.bilbrook.tools.scenario.Scenario;
import org.bilbrook.tools.scenario.Workload;

/** Runs a scenario against a new cluster on this machine, and leaves no process or data behind. */
public final class LocalRun {
  /** Time to set up the checker and the fault threads before the first order. */
  private static final long START_DELAY_NS = 700_000_000;

  /** Each gateway opens its standby connection after its logon, and that handshake is not load. */
  private static final long START_DELAY_PER_GATEWAY_NS = 3_000_000;

  private static final long FIRST_SEQUENCE = 1;

  private final Scenario scenario;
  private final Workload workload;
  private final RunOptions options;
  private final PrintWriter output;
  private final RecordingPlan recordingPlan;
  private final ThreadLayout layout;

  /** {@code output} receives the progress. */
  public LocalRun(Scenario scenario, RunOptions options, PrintWriter output) {
    this.scenario = scenario;
    this.options = options;
    this.output = output;
    workload = new Workload(scenario);
    int coreCount = Runtime.getRuntime().availableProcessors();
    recordingPlan = RecordingPlan.createForHost(scenario);
    layout =
        options
            .layoutOverride()
            .apply(
                ThreadLayout.computeLayout(
                    workload, coreCount, recordingPlan.isCheckedDuringLoad()));
  }

  /**
   * Runs the scenario. An interrupt ends the run early, with the same clean-up.
   *
   * @throws IOException if the cluster does not start or a fault cannot be injected
   */
  public RunResult run() throws IOException, InterruptedException {
    try (var directory = new WorkDirectory(options.keptDirectory());
        LocalCluster cluster = startCluster(directory.getPath())) {
      for (LocalNode node : cluster.getNodes()) {
        SimulatedHost.writeFile(workload, cluster.getConfig(), node.getName());
      }
      if (LoadWarmUp.isNeeded(layout, Runtime.getRuntime().availableProcessors())) {
        printLine("Warming up the load generator on a separate cluster");
        RunResult warmUpResult = LoadWarmUp.runWarmUp(scenario);
        if (warmUpResult.report().hasSafetyViolation()) {
          return warmUpResult;
        }
        for (String failure : warmUpResult.report().failures()) {
          printLine("Failure in the warm-up: " + failure);
        }
      }
      List<Credentials> credentials = cluster.addFirms(ScenarioFirms.createSpecs(workload));
      try (var misbehavingClients =
          new MisbehavingClients(scenario.misbehaviour(), cluster, directory.getPath())) {
        return runLoad(cluster, createClients(credentials), misbehavingClients);
      }
    }
  }

  private LocalCluster startCluster(Path directory) throws IOException {
    var planner =
        new TopologyPlanner(scenario, layout, Files.getFileStore(directory).getUsableSpace());
    LocalTopology topology = planner.createTopology();
    options.settings().forEach(topology::withSetting);
    printLine(
        "Scenario %s, seed %d: starting %s in %s"
            .formatted(scenario.name(), scenario.seed(), planner.describeTopology(), directory));
    if (!options.settings().isEmpty()) {
      printLine("Settings that replace the defaults and the plan: " + options.settings());
    }
    return LocalCluster.start(directory, topology);
  }

  private LoadGenerator.Clients createClients(List<Credentials> credentials) {
    int gatewayCount = scenario.load().gatewayCount();
    Map<Integer, Credentials> gateways = new HashMap<>();
    Map<Integer, Credentials> participants = new HashMap<>();
    for (int index = 0; index < credentials.size(); index++) {
      if (index < gatewayCount) {
        gateways.put(index, credentials.get(index));
      } else {
        participants.put(index - gatewayCount, credentials.get(index));
      }
    }
    List<String> relayNames =
        participants.values().stream().map(firm -> firm.relays().getFirst().node()).toList();
    return new LoadGenerator.Clients(
        gateways,
        participants,
        FaultPlan.drawNamedParticipants(workload),
        FaultPlan.drawFaultyRelays(workload, relayNames),
        FIRST_SEQUENCE);
  }

  private RunResult runLoad(
      LocalCluster cluster, LoadGenerator.Clients clients, MisbehavingClients misbehavingClients)
      throws IOException, InterruptedException {
    printLine(
        "Logging on %d gateways (%d threads) and %d participants (%d threads)"
            .formatted(
                clients.gateways().size(),
                layout.gatewayThreadCount(),
                clients.participants().size(),
                layout.participantThreadCount()));
    var clock = new TrueClock();
    ThreadedSelection selection = ThreadedSelection.selectClients(workload);
    try (var recording =
            new DeferredRecording(clock, recordingPlan.maxBytes(), recordingPlan.reservedBytes());
        var load =
            new LoadGenerator(
                workload,
                clock,
                selection.selectEmbedded(clients),
                new ThreadedClientProcess(
                    scenario, clock, selection.selectThreaded(clients), cluster.getConfig()),
                layout.gatewayThreadCount(),
                layout.participantThreadCount())) {
      var control =
          new NodeControl(cluster.getConfig(), cluster.getAdminClient(), cluster.getNodes());
      var session = new LoadSession(workload, clock, load, control, output);
      LoadStatus status = session.awaitLogons();
      misbehavingClients.startClients();
      var plan =
          new RunPlan(
              clock.nanoTime()
                  + START_DELAY_NS
                  + START_DELAY_PER_GATEWAY_NS * clients.gateways().size()
                  + scenario.warmupNs(),
              status.gateways().stream().map(ClientStatus::nodeName).toList(),
              status.participants().stream().map(ClientStatus::nodeName).toList());
      RunDescription description =
          new RunDescriptionBuilder(workload, plan)
              .describeRun(RunDescriptionBuilder.readSettings(cluster.getConfig()), 0, 0);
      var faults = new FaultTimeline(description.faults());
      try (var checker = new PromiseChecker(description.withFaults(faults), options.sampleFile())) {
        recording.startReplay(checker, recordingPlan.getCheckDelayNs());
        HostReport hostReport;
        NavigableMap<Long, Long> marketTimeLeadsNs;
        // The probe's logons load the relays, so it ends with the warm-up.
        try (load;
            var marketTime =
                new MarketTimeSampler(
                    cluster.getAdminClient(),
                    scenario.service().hasSeparateClocks()
                        ? cluster.getConfig().getNodes(NodeRole.REPLICA)
                        : List.of(),
                    clock);
            var _ =
                new EarlyRequestProbe(
                    Objects.requireNonNull(clients.participants().get(0)),
                    clock,
                    recording.getRecorder().createDeliveryRecorder(),
                    plan.measurementStartNs())) {
          session.setHostDelayListener(delay -> checker.addHostDelays(List.of(delay)));
          load.startRecording(recording.getRecorder());
          hostReport = session.runLoad(plan, LocalRun::isDrained, faults::recordStart);
          marketTimeLeadsNs = marketTime.finishSampling();
        }
        checker.setMarketTimeLeadsNs(marketTimeLeadsNs);
        checker.setOverloadAllowed(options.isOverloadAllowed());
        checker.setSpeedJudged(options.isSpeedJudged());
        session.getFailures().forEach(checker::reportFailure);
        List<String> summaryLines = createSummaryLines(session);
        if (!marketTimeLeadsNs.isEmpty()) {
          summaryLines.add(
              "Market time led true time by at most "
                  + Collections.max(marketTimeLeadsNs.values()) / 1000
                  + " us");
        }
        summaryLines.addAll(misbehavingClients.stopClients());
        printLine("Checking the recording");
        boolean hasFilledMemory = recording.finish();
        summaryLines.add(
            "The recording took %d of %d MiB, and was checked %s the load%s"
                .formatted(
                    recording.getMaxUsedBytes() >> 20,
                    recordingPlan.maxBytes() >> 20,
                    recordingPlan.isCheckedDuringLoad() || hasFilledMemory ? "during" : "after",
                    hasFilledMemory ? ", which the checker can have delayed" : ""));
        RunActivity activity = RunActivity.mergeHosts(List.of(hostReport), description);
        summaryLines.addAll(activity.formatLines());
        Map<String, Object> extraKeys = new TreeMap<>(activity.getReportKeys());
        extraKeys.put("hosts", Map.of("localhost", hostReport));
        extraKeys.put(
            "harness", HarnessSettings.collectSettings(workload, cluster.getConfig(), layout));
        Report report = checker.finish();
        List<TailAnalysis.Attribution> slowestBatches = session.attributeSlowestBatches(report);
        summaryLines.addAll(TailAnalysis.formatLines(slowestBatches));
        extraKeys.put("slowest_batches", slowestBatches);
        return new RunResult(scenario, report, summaryLines, extraKeys);
      }
    }
  }

  private static boolean isDrained(LoadStatus status) {
    return status.isEveryOrderResolved()
        && status.countParticipantsBefore(status.getLastSequence()) == 0;
  }

  private List<String> createSummaryLines(LoadSession session) {
    List<String> lines = new ArrayList<>(session.getSummaryLines());
    if (!options.settings().isEmpty()) {
      lines.add("Settings that differ from the defaults: " + options.settings());
    }
    if (options.keptDirectory() != null) {
      lines.add("Logs and data are kept in " + options.keptDirectory());
    }
    return lines;
  }

  private void printLine(String line) {
    output.println(line);
    output.flush();
  }
}
