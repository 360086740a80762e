package org.bilbrook.tools.command;

import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Consumer;
import org.bilbrook.cli.CommandProcess;
import org.bilbrook.cli.Polling;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the benchmark on real processes of a service with planted bugs, and expects it to report
 * each. The system simulation plants those that need a simulated disk or an exact interleaving.
 */
class PlantedBugTest {
  private static final Path SCENARIO =
      Path.of("src/test/resources/org/bilbrook/tools/command/planted-bugs.toml");
  private static final String INGRESS = "org.bilbrook.server.ingress.";
  private static final String REPLICA = "org.bilbrook.server.replica.";
  private static final String RELAY = "org.bilbrook.server.relay.";
  private static final long SECOND_NS = 1_000_000_000;

  @TempDir private Path directory;
  @TempDir private Path classDirectory;

  @Test
  void reportsLateOrderUnderWideBoundAndReplayBeforeRelease() throws Exception {
    var mutator = new ClassMutator(classDirectory);
    for (String className : List.of(INGRESS + "OrderAdmission", REPLICA + "RunScanner")) {
      mutator.mutateValue(
          className, "findRefusalReason", "WINDOW_CLOSED", code -> code.pop().aconst_null());
    }
    mutator.mutateValue(
        RELAY + "FeedStream",
        "sendReleasedBatches",
        "getReleasedBatchNumber",
        code -> code.loadConstant(100L).ladd());

    JsonNode report = runBenchmark(_ -> {});
    assertReported(report, "late_accepted", "follows an order");
    assertReported(report, "early_release", "delivered to");
    assertTrue(report.at("/details/probe_key_count").asLong() > 0);
  }

  @Test
  void reportsEarlyKeysUnderWideClockBoundMissingReplayAndCrash() throws Exception {
    var mutator = new ClassMutator(classDirectory);
    mutator.mutateValue(
        RELAY + "KeyReleaser",
        "sendDueKeys",
        "releaseTimeNs",
        code -> code.loadConstant(SECOND_NS).lsub());
    mutator.mutateValue(
        RELAY + "FeedWriter",
        "encodeKey",
        "getBoundNs",
        code -> code.loadConstant(SECOND_NS).ladd());
    mutator.mutateValue(
        RELAY + "FeedStream", "sendReleasedBatches", "readBatch", code -> code.pop().aconst_null());

    JsonNode report = runBenchmark(PlantedBugTest::killIngressWhileDraining);

    assertReported(report, "early_release", "delivered to");
    assertReported(report, "gap", "got sequences");
    assertTrue(
        report.get("failures").toString().contains("ingress-2 exited"),
        report.get("failures").toString());
  }

  /** The settings make relays hold keys for tens of milliseconds, far beyond scheduling delays. */
  private JsonNode runBenchmark(Consumer<CommandProcess> action) throws Exception {
    Path report = directory.resolve("report.json");
    try (var bench =
        new CommandProcess(
            List.of(classDirectory),
            ToolsMain.class,
            directory,
            "bench",
            SCENARIO,
            "--report=" + report,
            "--keep=" + directory.resolve("cluster"),
            "--set=release.spread_target='100ms'",
            "--set=release.max_path_compensation='50ms'",
            "--set=release.max_release_delay='300ms'")) {
      action.accept(bench);
      bench.assertExitStatus(1, () -> bench.readOutput() + readNodeWarnings());
    }
    return new ObjectMapper().readTree(report.toFile());
  }

  private String readNodeWarnings() {
    var warnings = new StringJoiner("\n");
    try (var files = Files.newDirectoryStream(directory.resolve("cluster/logs"))) {
      for (Path file : files) {
        Files.readAllLines(file).stream()
            .filter(line -> line.contains(" WARN ") || line.contains(" ERROR "))
            .forEach(line -> warnings.add(file.getFileName() + ": " + line));
      }
    } catch (IOException e) {
      warnings.add("cannot read the nodes' logs: " + e);
    }
    return warnings.toString();
  }

  private static void assertReported(JsonNode report, String key, String expectedText) {
    JsonNode examples = report.at("/details/violation_examples");
    assertTrue(
        examples.path(key).toString().contains(expectedText), key + " is not in " + examples);
  }

  private static void killIngressWhileDraining(CommandProcess bench) {
    Polling.waitUntil("the benchmark drains", () -> bench.readOutput().contains("(draining)"));
    bench
        .getHandle()
        .children()
        .filter(node -> node.info().commandLine().orElse("").endsWith("ingress-2"))
        .forEach(ProcessHandle::destroyForcibly);
  }
}
