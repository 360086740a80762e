package org.bilbrook.bench.run;

import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.bilbrook.bench.scenario.Scenario;
import org.bilbrook.bench.scenario.ScenarioParser;
import org.bilbrook.client.Credentials;
import org.bilbrook.server.launch.EmbeddedCluster;
import org.bilbrook.server.launch.LocalTopology;
import org.bilbrook.server.launch.RunningCluster;

/**
 * Runs every role and both clients in one JVM under load, so that the JVM can record their classes
 * and method profiles in an AOT cache. See journal/warm-up.md.
 *
 * <p>A node of each role is restarted during the load. Otherwise the compiler would treat the
 * failover branches as never taken, and discard its code at the first real failure.
 */
public final class TrainingRun {
  private static final String RESOURCE_NAME = "training.toml";
  private static final Duration FIRST_RESTART_DELAY = Duration.ofMillis(4500);
  private static final Duration RESTART_INTERVAL = Duration.ofMillis(700);

  private TrainingRun() {}

  /** Runs the training load; {@code output} receives the progress. */
  public static void runTraining(PrintWriter output)
      throws IOException, InterruptedException, ExecutionException {
    Scenario scenario = loadScenario();
    try (var directory = new WorkDirectory(null);
        var cluster = EmbeddedCluster.start(directory.getPath(), LocalTopology.createDefault());
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      List<Credentials> credentials = cluster.addFirms(ScenarioFirms.createSpecs(scenario));
      Future<?> restarts =
          executor.submit(
              () -> {
                restartNodes(cluster);
                return null;
              });
      new LocalRun(scenario, RunOptions.DEFAULTS, output).runLoad(cluster, List.of(), credentials);
      restarts.get();
      cluster.checkNodesRunning();
    }
  }

  private static void restartNodes(EmbeddedCluster cluster)
      throws IOException, InterruptedException {
    Thread.sleep(FIRST_RESTART_DELAY);
    cluster.restartNode(cluster.getAdminClient().findLeader(RunningCluster.START_TIMEOUT));
    for (String name : List.of("ingress-1", "relay-1")) {
      Thread.sleep(RESTART_INTERVAL);
      cluster.restartNode(cluster.getConfig().getNode(name));
    }
  }

  private static Scenario loadScenario() throws IOException {
    try (InputStream input =
        Objects.requireNonNull(TrainingRun.class.getResourceAsStream(RESOURCE_NAME))) {
      return ScenarioParser.parse(
          new String(input.readAllBytes(), StandardCharsets.UTF_8), RESOURCE_NAME);
    }
  }
}
