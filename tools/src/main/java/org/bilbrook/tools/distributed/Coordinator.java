package org.bilbrook.tools.distributed;

import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.bilbrook.checker.PromiseChecker;
import org.bilbrook.checker.RunDescription;
import org.bilbrook.checker.recording.RecordingSet;
import org.bilbrook.client.Credentials;
import org.bilbrook.server.node.admin.AdminClient;
import org.bilbrook.server.node.admin.CertificateStore;
import org.bilbrook.server.node.admin.FirmManager;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.tools.distributed.CoordinationCodec.Logons;
import org.bilbrook.tools.distributed.CoordinatorServer.Upload;
import org.bilbrook.tools.fault.FaultPlan;
import org.bilbrook.tools.load.TrueClock;
import org.bilbrook.tools.run.HarnessSettings;
import org.bilbrook.tools.run.HostReport;
import org.bilbrook.tools.run.RunActivity;
import org.bilbrook.tools.run.RunDescriptionBuilder;
import org.bilbrook.tools.run.RunPlan;
import org.bilbrook.tools.run.RunResult;
import org.bilbrook.tools.run.ScenarioFirms;
import org.bilbrook.tools.run.WorkDirectory;
import org.bilbrook.tools.scenario.Scenario;
import org.bilbrook.tools.scenario.Workload;
import org.bilbrook.transport.Security;
import org.jspecify.annotations.Nullable;

/** The reference for true time in a distributed run, and the merger of its recordings. */
public final class Coordinator {
  private static final long START_DELAY_NS = 2_000_000_000;

  private final Workload workload;
  private final Scenario scenario;
  private final ClusterConfig cluster;
  private final PrintWriter output;

  /** {@code output} receives the progress. */
  public Coordinator(Scenario scenario, ClusterConfig cluster, PrintWriter output) {
    this.workload = new Workload(scenario);
    this.scenario = scenario;
    this.cluster = cluster;
    this.output = output;
  }

  /**
   * Registers the scenario's firms, serves {@code processCount} load processes at {@code address},
   * and checks their recordings.
   */
  public RunResult runScenario(
      InetSocketAddress address, int processCount, @Nullable Path sampleFile)
      throws IOException, InterruptedException {
    if (!scenario.misbehaviour().isEmpty()) {
      throw new IOException("[misbehaviour] requires the local cluster of bilbrook bench");
    }
    output.println("Waiting for the cluster, and registering the scenario's firms");
    List<Credentials> credentials;
    try (AdminClient adminClient = AdminClient.open(cluster)) {
      credentials =
          ScenarioFirms.registerFirms(
              workload, new FirmManager(adminClient, Futures.START_TIMEOUT));
    }
    var clock = new TrueClock();
    Security security =
        Security.forMutualServer(
            new CertificateStore(cluster).loadMaterial(CertificateStore.ADMIN_NAME));
    try (var directory = new WorkDirectory(null);
        var marketTime = new MarketTimeFollower(cluster, clock)) {
      marketTime.awaitLock();
      try (var server =
          new CoordinatorServer(
              address,
              security,
              processCount,
              clock,
              directory.getPath(),
              assignment -> assignment.selectFirms(credentials, scenario.load().gatewayCount()))) {
        output.println("Waiting for " + processCount + " load processes");
        List<Logons> logons =
            Futures.awaitResult(server.getAllLogons(), Futures.START_TIMEOUT, "the load processes");
        RunPlan plan = createPlan(logons, clock);
        // The uploads congest this host's link, but no recorded time is that late.
        var _ = server.getFirstUpload().thenRun(marketTime::close);
        marketTime.startMeasurement();
        server.publishPlan(plan);
        output.println("Running " + scenario.name() + "; the load processes print the progress");
        Duration runDuration = Duration.ofNanos(scenario.warmupNs() + scenario.durationNs());
        List<Upload> uploads =
            Futures.awaitResult(
                server.getAllUploads(), runDuration.plus(Futures.UPLOAD_TIMEOUT), "the recordings");
        output.println("Checking the recordings");
        return checkRecordings(
            plan, uploads, server.getFailures(), marketTime.getUncertaintyNs(), sampleFile);
      }
    }
  }

  private RunPlan createPlan(List<Logons> logons, TrueClock clock) throws IOException {
    if (logons.stream().anyMatch(process -> process.scenarioHash() != hashScenario(scenario))) {
      throw new IOException("a load process has another scenario or seed than the coordinator");
    }
    var plan =
        new RunPlan(
            clock.nanoTime() + START_DELAY_NS + scenario.warmupNs(),
            mergeNodeNames(logons, Logons::ingressNames, scenario.load().gatewayCount(), "gateway"),
            mergeNodeNames(
                logons, Logons::relayNames, scenario.participants().count(), "participant"));
    checkVictimsHosted(
        plan.drawFaultPlan(workload),
        logons.stream()
            .flatMap(process -> process.hostedNodeNames().stream())
            .collect(Collectors.toSet()));
    return plan;
  }

  /** Returns a value that differs between scenarios, and is equal in all processes. */
  static int hashScenario(Scenario scenario) {
    return scenario.toString().hashCode();
  }

  private static List<String> mergeNodeNames(
      List<Logons> logons,
      Function<Logons, Map<Integer, String>> getter,
      int clientCount,
      String clientKind)
      throws IOException {
    Map<Integer, List<String>> namesByClient =
        logons.stream()
            .flatMap(process -> getter.apply(process).entrySet().stream())
            .collect(
                Collectors.groupingBy(
                    Map.Entry::getKey,
                    Collectors.mapping(Map.Entry::getValue, Collectors.toList())));
    List<String> nodeNames = new ArrayList<>();
    for (int index = 0; index < clientCount; index++) {
      List<String> names = namesByClient.getOrDefault(index, List.of());
      if (names.size() != 1) {
        throw new IOException(
            "%s %d is driven by %d load processes instead of 1"
                .formatted(clientKind, index, names.size()));
      }
      nodeNames.add(names.getFirst());
    }
    return nodeNames;
  }

  /** A fault that no process can apply would be silently missing from the run. */
  private void checkVictimsHosted(FaultPlan plan, Set<String> hostedNames) throws IOException {
    for (FaultPlan.Entry entry : plan.entries()) {
      List<String> candidates =
          entry.fault().target().isReplica()
              ? cluster.getNodes(NodeRole.REPLICA).stream().map(NodeConfig::name).toList()
              : entry.nodeNames();
      if (!hostedNames.containsAll(candidates)) {
        throw new IOException(
            "the fault \"%s\" needs load processes that run %s with --node"
                .formatted(entry.getDescription(), String.join(", ", candidates)));
      }
    }
  }

  private RunResult checkRecordings(
      RunPlan plan,
      List<Upload> uploads,
      List<String> failures,
      long marketUncertaintyNs,
      @Nullable Path sampleFile)
      throws IOException, InterruptedException {
    if (uploads.stream().allMatch(upload -> upload.files().isEmpty())) {
      throw new IOException("no recording has arrived: " + failures);
    }
    List<Long> uncertaintiesNs =
        uploads.stream()
            .filter(upload -> !upload.files().isEmpty())
            .map(upload -> upload.summary().timeUncertaintyNs())
            .sorted(Comparator.reverseOrder())
            .toList();
    // A comparison involves two load processes, or one load process and market time.
    long secondNs = uncertaintiesNs.size() > 1 ? uncertaintiesNs.get(1) : 0;
    long uncertaintyNs = uncertaintiesNs.getFirst() + Math.max(secondNs, marketUncertaintyNs);
    RunDescription description =
        new RunDescriptionBuilder(workload, plan)
            .describeRun(RunDescriptionBuilder.readSettings(cluster), 0, uncertaintyNs);
    try (var checker = new PromiseChecker(description, sampleFile)) {
      uploads.forEach(upload -> checker.addHostDelays(upload.hostDelays()));
      RecordingSet.replayRecordings(
          uploads.stream().flatMap(upload -> upload.files().stream()).toList(), checker);
      uploads.forEach(upload -> upload.summary().failures().forEach(checker::reportFailure));
      failures.forEach(checker::reportFailure);
      List<String> lines = new ArrayList<>();
      Map<String, HostReport> hosts = new LinkedHashMap<>();
      for (Upload upload : uploads.stream().sorted(Comparator.comparing(Upload::host)).toList()) {
        String host = InetAddress.getByName(upload.host()).getHostName();
        String name = hosts.containsKey(host) ? host + "/" + hosts.size() : host;
        hosts.put(name, upload.summary().host());
        lines.add(
            "%s: %s, true time known to %s"
                .formatted(
                    name,
                    upload.summary().host().formatLine(),
                    formatMicroseconds(upload.summary().timeUncertaintyNs())));
      }
      lines.add("Market time is known to " + formatMicroseconds(marketUncertaintyNs));
      RunActivity activity = RunActivity.mergeHosts(hosts.values(), description);
      lines.addAll(activity.formatLines());
      Map<String, Object> extraKeys = new TreeMap<>(activity.getReportKeys());
      extraKeys.put("hosts", hosts);
      extraKeys.put("harness", HarnessSettings.collectSettings(workload, cluster, null));
      SlowestStage.findSlowest(hosts)
          .ifPresent(
              slowest -> {
                lines.add(slowest.formatLine());
                extraKeys.put("slowest", slowest);
              });
      List<String> bottlenecks = SlowestStage.findTreeBottlenecks(hosts);
      lines.addAll(bottlenecks);
      extraKeys.put("tree_bottlenecks", bottlenecks);
      return new RunResult(scenario, checker.finish(), lines, extraKeys);
    }
  }

  private static String formatMicroseconds(long durationNs) {
    return String.format(Locale.ROOT, "%.0f us", durationNs / 1e3);
  }
}
