package org.bilbrook.tools.run;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bilbrook.server.node.TimeService;
import org.bilbrook.server.node.admin.AdminClient;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.tools.load.TrueClock;

/**
 * Measures how far market time leads true time. With separate clocks the two differ, and release
 * times are in market time.
 */
final class MarketTimeSampler implements AutoCloseable {
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(50);
  private static final Duration CALL_TIMEOUT = Duration.ofMillis(300);
  private static final double MAX_SLEW = 100e-6;
  private static final long INTERVAL_NS = 1_000_000_000;

  /** An upper bound on one replica's lead, which the request's delay inflates. */
  record Sample(long trueTimeNs, long maxLeadNs) {}

  private final Map<String, List<Sample>> samplesByReplica = new HashMap<>();
  private final CompletableFuture<Void> completion;
  private volatile boolean isClosed;

  /** Starts a thread that samples {@code replicas}, unless that list is empty. */
  MarketTimeSampler(AdminClient client, List<NodeConfig> replicas, TrueClock clock) {
    completion =
        CompletableFuture.runAsync(
            () -> {
              while (!isClosed && !replicas.isEmpty()) {
                replicas.forEach(replica -> sampleReplica(client, replica, clock));
                LockSupport.parkNanos(SAMPLE_INTERVAL.toNanos());
              }
            },
            Thread.ofPlatform().name("market-time").daemon()::start);
  }

  /** Returns the highest lead that, at some sample's time, no other sample rules out. */
  static long computeMaxLeadNs(List<Sample> samples) {
    long[] leadsNs = samples.stream().mapToLong(Sample::maxLeadNs).toArray();
    for (int index = 1; index < leadsNs.length; index++) {
      leadsNs[index] = Math.min(leadsNs[index], leadsNs[index - 1] + computeSlewNs(samples, index));
    }
    for (int index = leadsNs.length - 1; index > 0; index--) {
      leadsNs[index - 1] =
          Math.min(leadsNs[index - 1], leadsNs[index] + computeSlewNs(samples, index));
    }
    return Arrays.stream(leadsNs).max().orElse(0);
  }

  /**
   * Returns, by the start of each interval, the highest lead that any replica can have in it. A
   * lead can step, so each second with samples also applies to its neighbours, and to any gap
   * beside it.
   */
  static NavigableMap<Long, Long> computeLeadsByStartNs(Collection<List<Sample>> replicaSamples) {
    List<NavigableMap<Long, Long>> replicaLeads = new ArrayList<>();
    for (List<Sample> samples : replicaSamples) {
      long maxLeadNs = computeMaxLeadNs(samples);
      replicaLeads.add(
          samples.stream()
              .collect(
                  Collectors.groupingBy(
                      sample -> sample.trueTimeNs() / INTERVAL_NS * INTERVAL_NS,
                      TreeMap::new,
                      Collectors.collectingAndThen(
                          Collectors.toList(),
                          group -> Math.min(maxLeadNs, computeMaxLeadNs(group))))));
    }
    NavigableMap<Long, Long> leadsByStartNs = new TreeMap<>();
    for (long startNs : replicaLeads.stream().flatMap(leads -> leads.keySet().stream()).toList()) {
      for (NavigableMap<Long, Long> leads : replicaLeads) {
        Stream.of(leads.lowerEntry(startNs), leads.floorEntry(startNs), leads.higherEntry(startNs))
            .filter(Objects::nonNull)
            .forEach(entry -> leadsByStartNs.merge(startNs, entry.getValue(), Math::max));
      }
    }
    return leadsByStartNs;
  }

  /** Stops sampling, and returns the result of {@link #computeLeadsByStartNs}. */
  NavigableMap<Long, Long> finishSampling() {
    close();
    return computeLeadsByStartNs(samplesByReplica.values());
  }

  @Override
  public void close() {
    isClosed = true;
    completion.join();
  }

  private static long computeSlewNs(List<Sample> samples, int index) {
    return (long)
        (MAX_SLEW * (samples.get(index).trueTimeNs() - samples.get(index - 1).trueTimeNs()));
  }

  private void sampleReplica(AdminClient client, NodeConfig replica, TrueClock clock) {
    long sendNs = clock.nanoTime();
    try {
      long marketTimeNs =
          client.callNode(replica, TimeService.READ_COMMAND, Map.of(), CALL_TIMEOUT).asLong();
      samplesByReplica
          .computeIfAbsent(replica.name(), _ -> new ArrayList<>())
          .add(new Sample(sendNs, marketTimeNs - sendNs));
    } catch (IOException _) {
      // A fault has stopped or isolated the replica.
    }
  }
}
