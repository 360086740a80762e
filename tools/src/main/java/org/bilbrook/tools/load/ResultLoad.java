package org.bilbrook.tools.load;

import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.gateway.GatewayClient;
import org.bilbrook.client.gateway.GatewayListener;
import org.bilbrook.client.gateway.GatewaySettings;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.protocol.ResultLabel;

/**
 * Publishes results at a fixed rate beside a {@code bench} run, until it is killed. Half are
 * private to that run's participants, and half in 96 topics, both drawn log-uniformly. It prints
 * the number of acknowledgements in each second.
 */
public final class ResultLoad implements GatewayListener {
  private static final int TOPIC_COUNT = 96;
  private static final int PAYLOAD_LENGTH = 40;
  private static final long SECOND_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long BURST_INTERVAL_NS = TimeUnit.MICROSECONDS.toNanos(500);

  private final AtomicLong acknowledgedCount = new AtomicLong();

  private ResultLoad() {}

  public static void main(String[] arguments) throws Exception {
    if (arguments.length != 3) {
      throw new IllegalArgumentException(
          "expected CREDENTIALS_FILE RESULTS_PER_SECOND PARTICIPANT_COUNT");
    }
    var load = new ResultLoad();
    var settings = GatewaySettings.create(Credentials.load(Path.of(arguments[0]))).asPublisher();
    try (var client = GatewayClient.connect(settings, load)) {
      load.publishResults(client, Long.parseLong(arguments[1]), Integer.parseInt(arguments[2]));
    }
  }

  @Override
  public void onAcknowledged(long gatewaySequence, long sequence, long declaredBoundNs) {
    acknowledgedCount.incrementAndGet();
  }

  @Override
  public void onRefused(long gatewaySequence, RefusalReason reason) {
    throw new IllegalStateException("result " + gatewaySequence + " was refused as " + reason);
  }

  private void publishResults(GatewayClient client, long resultsPerSecond, int participantCount)
      throws Exception {
    ResultLabel[] topics =
        IntStream.range(0, TOPIC_COUNT)
            .mapToObj(index -> ResultLabel.forTopic("Q" + index))
            .toArray(ResultLabel[]::new);
    ResultLabel[] recipients =
        IntStream.range(0, participantCount)
            .mapToObj(index -> ResultLabel.forRecipient("bench-participant-" + index))
            .toArray(ResultLabel[]::new);
    var random = new SplittableRandom(1);
    byte[] payload = new byte[PAYLOAD_LENGTH];
    for (long startNs = System.nanoTime(); ; startNs += SECOND_NS) {
      for (long count = 0; count < resultsPerSecond; ) {
        ResultLabel[] labels = count % 2 == 0 ? topics : recipients;
        ResultLabel label = labels[(int) Math.pow(labels.length + 1, random.nextDouble()) - 1];
        random.nextBytes(payload);
        if (System.nanoTime() - startNs >= count * SECOND_NS / resultsPerSecond
            && client.submitResult(label, payload) != GatewayClient.BACKPRESSURE) {
          count++;
        } else {
          LockSupport.parkNanos(BURST_INTERVAL_NS);
        }
      }
      System.out.printf(
          "%d acknowledged in %d ms%n",
          acknowledgedCount.getAndSet(0),
          TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs));
    }
  }
}
