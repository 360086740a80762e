package org.bilbrook.tools.command;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.bilbrook.checker.report.Report;
import org.bilbrook.cli.CommandProcess;
import org.bilbrook.cli.CommandResult;
import org.bilbrook.cli.Polling;
import org.bilbrook.cli.ProcessOutputs;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.server.setup.PortAllocator;
import org.bilbrook.tools.scenario.Misbehaviour;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the benchmark on real processes. It asserts promises and clean-up, never a latency. */
class BenchCommandTest {
  private static final Path EVERY_FAULT = Path.of("../scenarios/every-fault.toml");
  private static final Path DISTRIBUTED =
      Path.of("src/test/resources/org/bilbrook/tools/command/distributed.toml");
  private static final Path LONG_FAULTS =
      Path.of("src/test/resources/org/bilbrook/tools/command/long-faults.toml");
  private static final Path MISBEHAVING =
      Path.of("src/test/resources/org/bilbrook/tools/command/misbehaving.toml");
  private static final int SIGTERM_EXIT_STATUS = 143;

  @TempDir private Path directory;

  @Test
  void keepsEveryPromiseUnderEveryFault() throws Exception {
    Path report = directory.resolve("report.json");
    Path sample = directory.resolve("sample.csv");
    String output;

    try (var bench =
        new CommandProcess(
            ToolsMain.class,
            directory,
            "bench",
            EVERY_FAULT,
            "--report",
            report,
            "--sample",
            sample)) {
      assertExitStatusMatchesReport(bench, report);
      output = bench.readOutput();
      assertCleanRun(report, output);
      assertEquals(18, output.lines().filter(l -> l.contains("fault ends:")).count());
    }

    JsonNode figures = new ObjectMapper().readTree(report.toFile());
    // The leader is partitioned, paused and disconnected.
    assertTrue(figures.at("/automatic_actions/leader_changes").asLong() >= 2, output);
    double feedBytes = figures.at("/bytes_per_order/feed").asDouble();
    assertTrue(feedBytes > 0 && figures.at("/bytes_per_order/log").asDouble() > feedBytes);
    assertTrue(figures.at("/bytes_per_order/leader_sent").isNull());

    assertTrue(Files.readAllLines(sample).getFirst().startsWith("sequence,gateway_id,"));
    assertNoTemporaryFile();
  }

  /** Each fault outlasts the longest timeout of the action that it requires. */
  @Test
  void countsLeaderChangesAndEvictions() throws Exception {
    Path report = directory.resolve("report.json");

    try (var bench =
        new CommandProcess(ToolsMain.class, directory, "bench", LONG_FAULTS, "--report", report)) {
      assertExitStatusMatchesReport(bench, report);
      String output = bench.readOutput();
      JsonNode figures = new ObjectMapper().readTree(report.toFile());
      // No gateway counts as healthy, because every ingress is killed.
      assertCleanTotals(figures, output);
      JsonNode actions = figures.get("automatic_actions");
      assertTrue(actions.get("leader_changes").asLong() >= 2, output);
      assertTrue(actions.get("evictions").asLong() >= 1, output);
    }
  }

  @Test
  void keepsEveryPromiseBesideMisbehavingFirms() throws Exception {
    Path report = directory.resolve("report.json");

    try (var bench =
        new CommandProcess(ToolsMain.class, directory, "bench", MISBEHAVING, "--report", report)) {
      assertExitStatusMatchesReport(bench, report);
      String output = bench.readOutput();
      assertCleanRun(report, output);
      assertTrue(output.contains("RATE_LIMITED="), output);
      for (Misbehaviour.Kind kind : Misbehaviour.Kind.values()) {
        assertTrue(output.contains("Responses to " + kind.getKey() + " {"), output);
      }
      assertFalse(output.contains("acknowledged="), output);
    }
    JsonNode slowestBatches = new ObjectMapper().readTree(report.toFile()).path("slowest_batches");
    assertTrue(
        slowestBatches.valueStream().anyMatch(batch -> batch.at("/stages_us/commit").asLong() > 0),
        slowestBatches::toString);
  }

  @Test
  void leavesNoProcessAndNoDataAfterASignal() throws Exception {
    try (var bench = new CommandProcess(ToolsMain.class, directory, "bench", EVERY_FAULT)) {
      Polling.waitUntil("the clients log on", () -> bench.readOutput().contains("Logging on"));
      List<ProcessHandle> children = bench.getHandle().descendants().toList();

      bench.getHandle().destroy();

      bench.assertExitStatus(SIGTERM_EXIT_STATUS);
      assertTrue(children.size() >= 7, children::toString);
      Polling.waitUntil(
          "every child has ended", () -> children.stream().noneMatch(ProcessHandle::isAlive));
    }
    assertNoTemporaryFile();
  }

  @Test
  void namesAnUnknownKeyAndExitsWith2() throws IOException {
    Path scenario = directory.resolve("scenario.toml");
    Files.writeString(scenario, Files.readString(EVERY_FAULT) + "severity = 3\n");

    CommandResult result =
        CommandResult.runWithSubcommands(ToolsMain.SUBCOMMANDS, "bench", scenario);

    assertEquals(2, result.exitStatus());
    assertTrue(result.output().contains("faults.severity: unknown key"), result.output());
  }

  @Test
  void mergesTheResultsOfSeveralLoadProcesses() throws Exception {
    Path report = directory.resolve("report.json");
    try (var ports = new PortAllocator()) {
      ClusterConfig cluster =
          LocalTopology.createDefault().initializeCluster(directory.resolve("cluster"), ports);
      String config = "--config=" + cluster.getFile();
      String address = "127.0.0.1:" + ports.allocatePorts(1);
      try (var coordinator =
              new CommandProcess(
                  ToolsMain.class,
                  directory,
                  "bench-coordinator",
                  DISTRIBUTED,
                  config,
                  "--listen=" + address,
                  "--processes=2",
                  "--report=" + report);
          var first = startLoad(config, address, 0, "replica-1", "replica-2", "ingress-1");
          var second = startLoad(config, address, 1, "replica-3", "ingress-2")) {
        assertExitStatusMatchesReport(coordinator, report);
        for (CommandProcess process : List.of(first, second)) {
          process.assertExitStatus(0, () -> ProcessOutputs.readAll(directory));
        }
        assertCleanRun(report, coordinator.readOutput());
        assertTrue((first.readOutput() + second.readOutput()).contains("fault: kill leader"));
      }
    }
    assertNoTemporaryFile();
  }

  @Test
  void loadProcessNamesHostedNodeThatCannotStart() throws Exception {
    try (var ports = new PortAllocator()) {
      ClusterConfig cluster =
          LocalTopology.createDefault().initializeCluster(directory.resolve("cluster"), ports);
      int busyPort = cluster.getNode("relay-1").ports().getAdminPort();
      try (var _ = new ServerSocket(busyPort, 1, InetAddress.getLoopbackAddress());
          var load =
              startLoad(
                  "--config=" + cluster.getFile(), "127.0.0.1:" + ports.allocatePorts(1), 0)) {
        load.assertExitStatus(2);
        assertTrue(load.readOutput().contains("relay-1 exited with status 2"), load.readOutput());
      }
    }
  }

  private CommandProcess startLoad(String config, String address, int index, String... nodeNames)
      throws IOException {
    String relayName = "relay-" + (index + 1);
    Stream<String> arguments =
        Stream.of(
            "bench-load",
            DISTRIBUTED.toString(),
            config,
            "--coordinator=" + address,
            "--gateways=" + index + "/2",
            "--participants-of=" + relayName,
            "--threads=1",
            "--create-cluster",
            "--node=" + relayName);
    return new CommandProcess(
        ToolsMain.class,
        directory,
        Stream.concat(arguments, Stream.of(nodeNames).map(name -> "--node=" + name)).toArray());
  }

  /** A slow host may break the promises that depend on its speed, or make the run void. */
  private void assertExitStatusMatchesReport(CommandProcess process, Path reportFile)
      throws Exception {
    process.awaitExit(() -> ProcessOutputs.readAll(directory));
    assertTrue(Files.exists(reportFile), () -> ProcessOutputs.readAll(directory));
    JsonNode report = new ObjectMapper().readTree(reportFile.toFile());
    int unbrokenStatus = report.hasNonNull("void_reason") ? 2 : 0;
    process.assertExitStatus(
        listBrokenKeys(report).isEmpty() ? unbrokenStatus : 1,
        () -> ProcessOutputs.readAll(directory));
  }

  private static List<String> listBrokenKeys(JsonNode report) {
    return report
        .get("violations")
        .propertyStream()
        .filter(entry -> entry.getValue().asLong() > 0)
        .map(Map.Entry::getKey)
        .toList();
  }

  private static void assertCleanRun(Path reportFile, String output) throws IOException {
    JsonNode report = new ObjectMapper().readTree(reportFile.toFile());
    assertCleanTotals(report, output);
    assertFalse(report.at("/details/gateways").isEmpty(), output);
    for (JsonNode gateway : report.at("/details/gateways")) {
      assertTrue(
          gateway.get("refusal_count").asLong() < gateway.get("outcome_count").asLong(), output);
    }
  }

  private static void assertCleanTotals(JsonNode report, String output) {
    assertTrue(Report.CAPACITY_DEPENDENT_KEYS.containsAll(listBrokenKeys(report)), output);
    assertEquals(0, report.at("/orders/unresolved").asLong(), output);
    // The checker's limits on refusals depend on the host's speed, unlike these.
    assertTrue(report.path("offered_share").asDouble() > 0.5, output);
    long permittedCount =
        report.at("/orders/submitted").asLong()
            - report.at("/orders/refused_by_reason/RATE_LIMITED").asLong();
    assertTrue(report.at("/orders/acknowledged").asLong() > permittedCount / 2, output);
    assertEquals(0, report.get("failures").size(), output);
  }

  private void assertNoTemporaryFile() throws IOException {
    try (Stream<Path> files = Files.list(directory.resolve("tmp"))) {
      assertEquals(List.of(), files.toList());
    }
  }
}
