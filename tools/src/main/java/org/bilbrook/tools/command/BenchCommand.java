package org.bilbrook.tools.command;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.bilbrook.tools.run.LocalRun;
import org.bilbrook.tools.run.RunOptions;
import org.bilbrook.tools.run.ThreadLayout;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code bilbrook bench}. */
@Command(
    name = "bench",
    description = "Run a scenario on a new local cluster and check every promise.",
    footer =
        "%nExit status: 0, no promise broken; 1, a promise broken, or a node or client"
            + " that failed by itself; 2, bad input or a void run.",
    sortOptions = false)
final class BenchCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec spec;
  @Mixin private final ScenarioOptions scenarioOptions = new ScenarioOptions();
  @Mixin private final ReportOptions reportOptions = new ReportOptions();

  @Option(
      names = "--keep",
      paramLabel = "DIRECTORY",
      description = "Run in this new directory, and keep the nodes' logs and data.")
  private @Nullable Path keptDirectory;

  @Option(
      names = "--set",
      paramLabel = "TABLE.KEY=VALUE",
      description = "Change a service setting, for experiments, such as ingress.slot=1ms.")
  private Map<String, String> settings = new LinkedHashMap<>();

  @Option(
      names = "--allow-overload",
      description =
          "The load exceeds this machine on purpose, so OVERLOADED does not fail the run.")
  private boolean isOverloadAllowed;

  @Option(names = "--gateway-threads", paramLabel = "N", description = "Default: from the load.")
  private @Nullable Integer gatewayThreadCount;

  @Option(names = "--ingress-workers", paramLabel = "N", description = "Default: from the load.")
  private @Nullable Integer ingressWorkerCount;

  @Option(names = "--relay-workers", paramLabel = "N", description = "Default: from the load.")
  private @Nullable Integer relayWorkerCount;

  @Option(
      names = "--participant-threads",
      paramLabel = "N",
      description = "Default: from the load.")
  private @Nullable Integer participantThreadCount;

  @Override
  public Integer call() throws Exception {
    PrintWriter output = Objects.requireNonNull(spec).commandLine().getOut();
    var options =
        new RunOptions(
            reportOptions.getSampleFile(),
            keptDirectory,
            this::overrideLayout,
            settings,
            isOverloadAllowed,
            true);
    var run = new LocalRun(scenarioOptions.readScenario(), options, output);
    return reportOptions.runAndReport(run::run, output);
  }

  private ThreadLayout overrideLayout(ThreadLayout layout) {
    return new ThreadLayout(
        Objects.requireNonNullElse(gatewayThreadCount, layout.gatewayThreadCount()),
        Objects.requireNonNullElse(ingressWorkerCount, layout.ingressWorkerCount()),
        Objects.requireNonNullElse(relayWorkerCount, layout.relayWorkerCount()),
        Objects.requireNonNullElse(participantThreadCount, layout.participantThreadCount()));
  }
}
