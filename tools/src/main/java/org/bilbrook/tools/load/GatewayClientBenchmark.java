package org.bilbrook.tools.load;

import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.gateway.GatewayClient;
import org.bilbrook.client.gateway.GatewayListener;
import org.bilbrook.protocol.RefusalReason;

/**
 * Measures one {@link GatewayClient} of a new JVM against a running cluster.
 *
 * <p>The arguments are a credentials file and the measurements to run, in order: {@code idle} times
 * single orders to their acknowledgement; {@code burst} submits 100,000 orders in a loop; {@code
 * retried-burst} also repeats each submission until it is accepted.
 */
public final class GatewayClientBenchmark implements GatewayListener {
  private static final int IDLE_ORDER_COUNT = 400;
  private static final int BURST_ORDER_COUNT = 100_000;
  private static final Duration OUTCOME_TIMEOUT = Duration.ofSeconds(15);

  /** Longer than any thread polls after its last work, so each order finds the market idle. */
  private static final long MIN_IDLE_NS = TimeUnit.MILLISECONDS.toNanos(15);

  private final byte[] payload = new byte[32];

  // GatewayClient.awaitOutcomes makes the listener's writes visible to the main thread.
  private final Map<RefusalReason, Integer> refusedCounts = new EnumMap<>(RefusalReason.class);
  private long acknowledgementTimeNs;

  private GatewayClientBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    if (arguments.length < 2) {
      throw new IllegalArgumentException("expected CREDENTIALS_FILE (idle|burst|retried-burst)...");
    }
    var benchmark = new GatewayClientBenchmark();
    try (var client = GatewayClient.connect(Credentials.load(Path.of(arguments[0])), benchmark)) {
      for (int index = 1; index < arguments.length; index++) {
        benchmark.runMeasurement(client, arguments[index]);
      }
    }
  }

  @Override
  public void onAcknowledged(long gatewaySequence, long sequence, long declaredBoundNs) {
    acknowledgementTimeNs = System.nanoTime();
  }

  @Override
  public void onRefused(long gatewaySequence, RefusalReason reason) {
    refusedCounts.put(reason, refusedCounts.getOrDefault(reason, 0) + 1);
  }

  private void runMeasurement(GatewayClient client, String name) throws Exception {
    refusedCounts.clear();
    String result =
        switch (name) {
          case "idle" -> measureIdleLatency(client);
          case "burst" -> measureBurst(client, false);
          case "retried-burst" -> measureBurst(client, true);
          default -> throw new IllegalArgumentException("unknown measurement " + name);
        };
    System.out.println(name + ": " + result + "; refused " + refusedCounts);
  }

  private String measureIdleLatency(GatewayClient client) throws Exception {
    var latenciesNs = new Histogram(3);
    var random = new Random(1);
    for (int count = 0; count < IDLE_ORDER_COUNT; count++) {
      Thread.sleep(Duration.ofNanos(random.nextLong(MIN_IDLE_NS, 2 * MIN_IDLE_NS)));
      long startNs = System.nanoTime();
      client.submit(payload);
      client.awaitOutcomes(OUTCOME_TIMEOUT);
      if (acknowledgementTimeNs - startNs > 0) {
        latenciesNs.recordValue(acknowledgementTimeNs - startNs);
      }
    }
    return String.format(
        Locale.ROOT,
        "%d acknowledged, p50 %.2f ms, p99 %.2f ms",
        latenciesNs.getTotalCount(),
        latenciesNs.getValueAtPercentile(50) / 1e6,
        latenciesNs.getValueAtPercentile(99) / 1e6);
  }

  private String measureBurst(GatewayClient client, boolean isRetrying) throws Exception {
    long startNs = System.nanoTime();
    int acceptedCount = 0;
    for (int count = 0; (isRetrying ? acceptedCount : count) < BURST_ORDER_COUNT; count++) {
      acceptedCount += client.submit(payload) == GatewayClient.BACKPRESSURE ? 0 : 1;
    }
    long durationNs = System.nanoTime() - startNs;
    client.awaitOutcomes(OUTCOME_TIMEOUT);
    return acceptedCount + " accepted in " + TimeUnit.NANOSECONDS.toMillis(durationNs) + " ms";
  }
}
