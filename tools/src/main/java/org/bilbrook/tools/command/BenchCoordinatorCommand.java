package org.bilbrook.tools.command;

import java.io.PrintWriter;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.bilbrook.cli.ClusterOptions;
import org.bilbrook.tools.distributed.Coordinator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code bilbrook bench-coordinator}. */
@Command(
    name = "bench-coordinator",
    description = "Keep true time for bench-load processes, and merge their results.",
    sortOptions = false)
final class BenchCoordinatorCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec spec;
  @Mixin private final ScenarioOptions scenarioOptions = new ScenarioOptions();
  @Mixin private final ClusterOptions clusterOptions = new ClusterOptions();
  @Mixin private final ReportOptions reportOptions = new ReportOptions();

  @Option(
      names = "--listen",
      required = true,
      paramLabel = "HOST:PORT",
      converter = AddressConverter.class,
      description = "Where the load processes connect, with the admin certificate.")
  private @Nullable InetSocketAddress address;

  @Option(
      names = "--processes",
      required = true,
      paramLabel = "N",
      description = "The number of load processes.")
  private int processCount;

  @Override
  public Integer call() throws Exception {
    if (processCount < 1) {
      throw new IllegalArgumentException("--processes must be positive, but is " + processCount);
    }
    PrintWriter output = Objects.requireNonNull(spec).commandLine().getOut();
    var coordinator =
        new Coordinator(scenarioOptions.readScenario(), clusterOptions.loadCluster(), output);
    return reportOptions.runAndReport(
        () ->
            coordinator.runScenario(
                Objects.requireNonNull(address), processCount, reportOptions.getSampleFile()),
        output);
  }
}
