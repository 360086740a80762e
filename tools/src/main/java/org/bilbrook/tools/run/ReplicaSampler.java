package org.bilbrook.tools.run;

import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.bilbrook.server.node.config.NodeConfig;
import org.jspecify.annotations.Nullable;

/**
 * Reads the metrics of this host's replicas once a second, because a killed replica loses its
 * counters. It misses what a replica did after its last sample.
 */
final class ReplicaSampler implements AutoCloseable {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
  private static final String NAME_PREFIX = "bilbrook_";

  /** One replica's metrics by name, summed over labels, and its host's counters. */
  record Sample(Map<String, Long> metrics, HostUsage.Counters hostCounters) {
    long getMetric(String name) {
      return metrics.getOrDefault(NAME_PREFIX + name, 0L);
    }
  }

  private final HttpClient client = createClient();
  private final List<ReplicaCounters> counters = new ArrayList<>();
  private final ScheduledExecutorService executor;

  /** Samples each replica on a thread of its own, so that a paused one delays no other. */
  ReplicaSampler(List<NodeConfig> replicas, Map<String, Sample> baseline) {
    executor = Executors.newScheduledThreadPool(replicas.size());
    for (NodeConfig replica : replicas) {
      var replicaCounters = new ReplicaCounters(replica, baseline.get(replica.name()));
      counters.add(replicaCounters);
      var _ =
          executor.scheduleWithFixedDelay(replicaCounters::updateActivity, 1, 1, TimeUnit.SECONDS);
    }
  }

  /** Returns a sample of each running replica by name. Cold processes can take seconds for it. */
  static Map<String, Sample> fetchBaseline(List<NodeConfig> replicas) {
    Map<String, Sample> samples = new HashMap<>();
    try (HttpClient client = createClient()) {
      for (NodeConfig replica : replicas) {
        fetchSample(client, replica).ifPresent(sample -> samples.put(replica.name(), sample));
      }
    }
    return samples;
  }

  /** Takes a further sample, and returns the activity since the baseline. */
  ReplicaActivity sampleReplicas() {
    return counters.stream()
        .map(ReplicaCounters::updateActivity)
        .reduce(ReplicaActivity.NONE, ReplicaActivity::add);
  }

  @Override
  public void close() {
    executor.shutdownNow();
    client.shutdownNow();
  }

  private static HttpClient createClient() {
    return HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();
  }

  private static Optional<Sample> fetchSample(HttpClient client, NodeConfig replica) {
    try {
      return Optional.of(
          new Sample(fetchMetrics(client, replica), HostUsage.Counters.readCounters()));
    } catch (IOException _) {
      // A fault has stopped the replica.
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    return Optional.empty();
  }

  private static Map<String, Long> fetchMetrics(HttpClient client, NodeConfig replica)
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

  /** One replica's last sample, and its activity until then. */
  private final class ReplicaCounters {
    private final NodeConfig replica;
    private @Nullable Sample lastSample;
    private ReplicaActivity activity = ReplicaActivity.NONE;

    ReplicaCounters(NodeConfig replica, @Nullable Sample baseline) {
      this.replica = replica;
      lastSample = baseline;
    }

    synchronized ReplicaActivity updateActivity() {
      fetchSample(client, replica).ifPresent(this::addSample);
      return activity;
    }

    private void addSample(Sample sample) {
      if (lastSample != null) {
        activity = activity.add(ReplicaActivity.computeIncrease(lastSample, sample));
      }
      lastSample = sample;
    }
  }
}
