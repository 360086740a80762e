package org.bilbrook.tools.command;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.bilbrook.tools.distributed.DeployedHost;
import org.bilbrook.tools.run.InterruptOnShutdown;
import org.bilbrook.tools.scenario.Scenario;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code bilbrook bench-host}. */
@Command(
    name = "bench-host",
    description = "Run this host's part of a scenario, on a new cluster from bench-deploy.",
    footer = "%nThe coordinator's host writes the reports, and has the exit status of bench.",
    sortOptions = false)
final class BenchHostCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec spec;
  @Mixin private final ScenarioOptions scenarioOptions = new ScenarioOptions();
  @Mixin private final ReportOptions reportOptions = new ReportOptions();

  @Option(
      names = "--host",
      required = true,
      paramLabel = "HOST",
      description = "This host, as bench-deploy got it.")
  private String host = "";

  @Option(
      names = "--directory",
      paramLabel = "DIRECTORY",
      description = "What bench-deploy wrote (default: ${DEFAULT-VALUE}).")
  private Path directory = Path.of("deployment");

  @Option(
      names = "--logs",
      paramLabel = "DIRECTORY",
      description = "Where the nodes log (default: ${DEFAULT-VALUE}).")
  private Path logDirectory = Path.of("logs");

  @Override
  public Integer call() throws Exception {
    Scenario scenario = scenarioOptions.readScenario();
    PrintWriter output = Objects.requireNonNull(spec).commandLine().getOut();
    return InterruptOnShutdown.callTask(
        () -> {
          try (var deployedHost = new DeployedHost(directory, host, logDirectory)) {
            if (deployedHost.isCoordinator()) {
              return reportOptions.runAndReport(
                  () ->
                      deployedHost.runCoordinator(scenario, reportOptions.getSampleFile(), output),
                  output);
            }
            deployedHost.runLoad(scenario, output);
            return 0;
          }
        });
  }
}
