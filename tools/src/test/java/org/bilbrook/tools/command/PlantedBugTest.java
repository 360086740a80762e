package org.bilbrook.tools.command;

import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;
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
    for (String className : List.of(INGRESS + "OrderAdmission", REPLICA + "merge.RunScanner")) {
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

  /** All settings are the defaults, so the delays are at the scale of {@code spread_target}. */
  @Test
  void reportsWideSpreadWrongRefusalsWrongFlagsAndWrongCorrections() throws Exception {
    var mutator = new ClassMutator(classDirectory);
    // The relay sleeps for 2 ms after each write, and the client omits the late mark.
    mutator.mutateValue(
        RELAY + "SendPlan",
        "sendNextKey",
        "flush",
        code ->
            loadWriteDelayNs(code)
                .invokestatic(
                    ClassDesc.of(LockSupport.class.getName()),
                    "parkNanos",
                    MethodTypeDesc.ofDescriptor("(J)V")));
    mutator.mutateValue(
        "org.bilbrook.client.participant.Delivery",
        "isLate",
        "isLate",
        code -> code.pop().iconst_0());
    mutator.mutateValue(
        "org.bilbrook.core.clock.ClockStatus",
        "isFlagged",
        "isDegraded",
        code -> code.iconst_1().ixor());
    // Gateway 1 is refused, and each correction is wrong by 200 µs times the gateway's identifier.
    mutator.mutateValue(
        INGRESS + "OrderAdmission",
        "admitOrders",
        "isBeyondWindow",
        code -> loadGatewayId(code.iconst_2()).ishr().iconst_1().iand().ior());
    mutator.mutateValue(
        INGRESS + "OrderAdmission",
        "admitOrders",
        "getCorrectionNs",
        code -> loadGatewayId(code).loadConstant(200_000).imul().i2l().lsub());

    JsonNode report = runScenario(SCENARIO.resolveSibling("degrading-clock.toml"), _ -> {});

    assertReported(report, "on_time_spread", "without the late mark");
    assertReportedUnlessHostStalled(report, "spread", "exceeded spread_target");
    assertReportedUnlessHostStalled(report, "punctual_refusal", "CLOCK_OUT_OF_RANGE");
    assertReportedUnlessHostStalled(report, "clock_flag", "gateway 0 degraded");
    assertReportedUnlessHostStalled(report, "false_flag", "was flagged");
    assertReportedUnlessHostStalled(report, "reported_bound", "both reported bounds");
  }

  /** Loads 2 ms, or 0 in the warm-up, whose 36,000 writes would use up the start's timeout. */
  private static CodeBuilder loadWriteDelayNs(CodeBuilder code) {
    ClassDesc thread = ClassDesc.of(Thread.class.getName());
    return code.invokestatic(thread, "currentThread", MethodTypeDesc.of(thread))
        .invokevirtual(thread, "getName", MethodTypeDesc.of(ConstantDescs.CD_String))
        .loadConstant("warm-up")
        .invokevirtual(
            ConstantDescs.CD_String,
            "equals",
            MethodTypeDesc.of(ConstantDescs.CD_boolean, ConstantDescs.CD_Object))
        .iconst_1()
        .ixor()
        .i2l()
        .loadConstant(2_000_000L)
        .lmul();
  }

  /** Loads the identifier from the session that is the mutated method's first parameter. */
  private static CodeBuilder loadGatewayId(CodeBuilder code) {
    return code.aload(1)
        .getfield(ClassDesc.of(INGRESS + "GatewaySession"), "gatewayId", ConstantDescs.CD_int);
  }

  /** The promise must not count as held. Whether stalls explain its misses depends on the host. */
  private static void assertReportedUnlessHostStalled(
      JsonNode report, String key, String expectedText) {
    if (!report.get("unjudged").has(key)) {
      assertReported(report, key, expectedText);
    }
  }

  /** The settings make relays hold keys for tens of milliseconds, far beyond scheduling delays. */
  private JsonNode runBenchmark(Consumer<CommandProcess> action) throws Exception {
    return runScenario(
        SCENARIO,
        action,
        "--set=release.spread_target='100ms'",
        "--set=release.max_path_compensation='50ms'",
        "--set=release.max_release_delay='300ms'");
  }

  private JsonNode runScenario(Path scenario, Consumer<CommandProcess> action, String... options)
      throws Exception {
    Path report = directory.resolve("report.json");
    Stream<String> arguments =
        Stream.of(
            "bench",
            scenario.toString(),
            "--report=" + report,
            "--keep=" + directory.resolve("cluster"));
    try (var bench =
        new CommandProcess(
            List.of(classDirectory),
            ToolsMain.class,
            directory,
            Stream.concat(arguments, Stream.of(options)).toArray())) {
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
    for (ProcessHandle node : bench.getHandle().children().toList()) {
      if (readCommandLine(node).endsWith("ingress-2\0")) {
        node.destroyForcibly();
        return;
      }
    }
    throw new AssertionError("the benchmark has no child process for ingress-2");
  }

  /** {@link ProcessHandle.Info} truncates a command line at the page size. */
  private static String readCommandLine(ProcessHandle process) {
    try {
      return Files.readString(Path.of("/proc/" + process.pid() + "/cmdline"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
