package org.bilbrook.tools.command;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.bilbrook.cli.ClusterOptions;
import org.bilbrook.tools.distributed.LoadProcess;
import org.bilbrook.tools.distributed.LoadProcess.Share;
import org.bilbrook.tools.run.InterruptOnShutdown;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code bilbrook bench-load}. */
@Command(
    name = "bench-load",
    description = "Drive a share of a scenario's clients against an existing cluster.",
    sortOptions = false)
final class BenchLoadCommand implements Callable<Integer> {
  private static final Pattern SHARE = Pattern.compile("([0-9]{1,9})/([0-9]{1,9})");

  @Spec private @Nullable CommandSpec spec;
  @Mixin private final ScenarioOptions scenarioOptions = new ScenarioOptions();
  @Mixin private final ClusterOptions clusterOptions = new ClusterOptions();

  @Option(
      names = "--coordinator",
      required = true,
      paramLabel = "HOST:PORT",
      converter = AddressConverter.class,
      description = "The address of bench-coordinator.")
  private @Nullable InetSocketAddress address;

  @Option(
      names = "--gateways",
      paramLabel = "INDEX/COUNT",
      description = "Drive every COUNT-th gateway, starting with rank INDEX.")
  private @Nullable String gatewayShare;

  @Option(
      names = "--participants",
      paramLabel = "INDEX/COUNT",
      description = "Drive every COUNT-th participant, starting with INDEX.")
  private @Nullable String participantShare;

  @Option(
      names = "--participants-of",
      paramLabel = "RELAY",
      description = "Drive the participants that prefer this relay.")
  private List<String> participantRelays = new ArrayList<>();

  @Option(
      names = "--node",
      paramLabel = "NAME",
      description = "Run this node as a child process, and apply the scenario's faults to it.")
  private List<String> hostedNodeNames = new ArrayList<>();

  @Option(names = "--create-cluster", description = "Replicas under --node create a new log.")
  private boolean isCreatingCluster;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Threads for each kind of client (default: half of the cores).")
  private int threadCount = Math.max(1, Runtime.getRuntime().availableProcessors() / 2);

  @Override
  public Integer call() throws Exception {
    if (threadCount < 1) {
      throw new IllegalArgumentException("--threads must be positive, but is " + threadCount);
    }
    var assignment =
        new LoadProcess.Assignment(
            parseShare(gatewayShare),
            parseShare(participantShare),
            participantRelays,
            hostedNodeNames,
            isCreatingCluster,
            threadCount);
    var process =
        new LoadProcess(
            scenarioOptions.readScenario(),
            clusterOptions.loadCluster(),
            assignment,
            Objects.requireNonNull(spec).commandLine().getOut());
    return InterruptOnShutdown.callTask(
        () -> {
          process.runLoad(Objects.requireNonNull(address));
          return 0;
        });
  }

  private static @Nullable Share parseShare(@Nullable String text) {
    if (text == null) {
      return null;
    }
    Matcher matcher = SHARE.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException("expected INDEX/COUNT, but got '" + text + "'");
    }
    return new Share(Integer.parseInt(matcher.group(1)), Integer.parseInt(matcher.group(2)));
  }
}
