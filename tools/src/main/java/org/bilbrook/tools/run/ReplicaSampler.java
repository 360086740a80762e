package org.bilbrook.tools.run;

import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.bilbrook.server.node.config.NodeConfig;

/**
 * Reads the metrics of this host's replicas once a second, because a killed replica loses its
 * counters. It misses what a replica did after its last sample.
 */
final class ReplicaSampler implements AutoCloseable {
  private static final Duration REQUEST_TIMEOUT = Duration.ofMillis(500);
  private static final String NAME_PREFIX = "bilbrook_";

  /** One replica's metrics by name, summed over labels, and its host's counters. */
  record Sample(Map<String, Long> metrics, HostUsage.Counters hostCounters) {
    long getMetric(String name) {
      return metrics.getOrDefault(NAME_PREFIX + name, 0L);
    }
  }

  private final List<NodeConfig> replicas;
  private final HttpClient client =
      HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();
  private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
  private final Map<String, Sample> lastSamples = new HashMap<>();
  private ReplicaActivity activity = ReplicaActivity.NONE;

  /** Takes the first sample, which is the baseline. */
  ReplicaSampler(List<NodeConfig> replicas) {
    this.replicas = replicas;
    sampleReplicas();
    var _ = executor.scheduleWithFixedDelay(this::sampleReplicas, 1, 1, TimeUnit.SECONDS);
  }

  /** Takes a further sample, and returns the activity since the baseline. */
  synchronized ReplicaActivity sampleReplicas() {
    for (NodeConfig replica : replicas) {
      try {
        var sample = new Sample(fetchMetrics(replica), HostUsage.Counters.readCounters());
        Sample previous = lastSamples.put(replica.name(), sample);
        if (previous != null) {
          activity = activity.add(ReplicaActivity.computeIncrease(previous, sample));
        }
      } catch (IOException _) {
        // A fault has stopped the replica.
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
    }
    return activity;
  }

  @Override
  public void close() {
    executor.shutdownNow();
    client.shutdownNow();
  }

  private Map<String, Long> fetchMetrics(NodeConfig replica)
      throws IOException, InterruptedException {
    int port = replica.ports().getHttpPort();
    InetAddress address = replica.getBindAddress(port).getAddress();
    String host = address != null && address.isLoopbackAddress() ? replica.bindHost() : "localhost";
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://%s:%d/metrics".formatted(host, port)))
            .timeout(REQUEST_TIMEOUT)
            .build();
    return client
        .send(request, HttpResponse.BodyHandlers.ofString())
        .body()
        .lines()
        .filter(line -> line.startsWith(NAME_PREFIX) && !line.endsWith("Inf"))
        .collect(
            Collectors.toMap(
                line -> line.split("[{ ]", 2)[0],
                line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)),
                Long::sum));
  }
}
