package org.bilbrook.tools.command;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.bilbrook.tools.distributed.Deployment;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code bilbrook bench-deploy}. */
@Command(
    name = "bench-deploy",
    description = "Divide hosts among a scenario's nodes and clients, for bench-host.",
    sortOptions = false)
final class BenchDeployCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec spec;
  @Mixin private final ScenarioOptions scenarioOptions = new ScenarioOptions();

  @Option(
      names = "--hosts",
      required = true,
      split = ",",
      paramLabel = "HOST",
      description = "The coordinator first; then replicas, ingresses, gateways and relays.")
  private List<String> hosts = new ArrayList<>();

  @Option(
      names = "--participant-hosts",
      paramLabel = "N",
      description = "Run the participants on the last N hosts, instead of on their relays' hosts.")
  private int participantHostCount;

  @Option(
      names = "--directory",
      paramLabel = "DIRECTORY",
      description = "Where to write (default: ${DEFAULT-VALUE}).")
  private Path directory = Path.of("deployment");

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "First port on each host (default: ${DEFAULT-VALUE}).")
  private int basePort = 7100;

  @Option(
      names = "--set",
      paramLabel = "TABLE.KEY=VALUE",
      description = "Change a service setting, such as release.spread_target=20ms.")
  private Map<String, String> settings = new LinkedHashMap<>();

  @Override
  public Integer call() throws IOException {
    Deployment deployment =
        Deployment.createDeployment(
            scenarioOptions.readScenario(),
            hosts,
            participantHostCount,
            basePort,
            settings,
            directory);
    Objects.requireNonNull(spec)
        .commandLine()
        .getOut()
        .printf(
            "Wrote %s, which holds private keys. Copy it to every host, and run bilbrook bench-host"
                + " there.%nThe report appears on %s.%n",
            directory, deployment.coordinatorHost());
    return 0;
  }
}
