package org.bilbrook.checker;

import static org.bilbrook.checker.History.MS;
import static org.bilbrook.checker.History.SECOND;
import static org.bilbrook.checker.History.START_NS;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.checker.report.Report;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.BatchWriter;
import org.bilbrook.protocol.GatewayModel;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.Model;

/**
 * Feeds the checker a correct synthetic run as fast as it can be generated, and prints the
 * processor time of each checker thread per order; see journal/checker.md.
 *
 * <p>Arguments: orders a second, gateway count, participant count, seconds.
 */
public final class CheckerBenchmark {
  private static final int BATCHES_PER_MODEL = 250;
  private static final int PAYLOAD_LENGTH = 32;
  private static final int BOUND_NS = 50_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final UnsafeBuffer batch = new UnsafeBuffer(new byte[Limits.MAX_BATCH_LENGTH]);
  private final UnsafeBuffer payload = new UnsafeBuffer(new byte[PAYLOAD_LENGTH]);
  private final BatchWriter writer = new BatchWriter();
  private final int participantCount;
  private final long[] lastGatewaySequences;

  /** Gateway identifier in the high half, index in the batch in the low half. */
  private final int[] sortedOrders;

  private final long[] gatewaySequences;
  private long previousHash;

  private CheckerBenchmark(int ordersPerBatch, int gatewayCount, int participantCount) {
    this.participantCount = participantCount;
    lastGatewaySequences = new long[gatewayCount];
    sortedOrders = new int[ordersPerBatch];
    gatewaySequences = new long[ordersPerBatch];
  }

  public static void main(String[] args) throws IOException {
    int[] values = Arrays.stream(args).mapToInt(Integer::parseInt).toArray();
    new CheckerBenchmark(values[0] / 1000, values[1], values[2]).measureThroughput(values[3]);
  }

  private void measureThroughput(int durationSeconds) throws IOException {
    var run =
        new RunDescription(
            "synthetic",
            START_NS,
            START_NS,
            START_NS + durationSeconds * SECOND,
            Collections.nCopies(lastGatewaySequences.length, History.HEALTHY_GATEWAY),
            Collections.nCopies(participantCount, new RunDescription.Participant(true, List.of())),
            List.of(),
            History.SETTINGS,
            0,
            0,
            null);
    try (var checker = new PromiseChecker(run, null)) {
      GatewayRecorder gateways = checker.createGatewayRecorder();
      DeliveryRecorder deliveries = checker.createDeliveryRecorder();
      long batchCount = durationSeconds * 1000L;
      for (long number = 1; number <= batchCount; number++) {
        recordBatch(number, gateways, deliveries, checker.getFeedRecorder());
      }
      printThreadTimes(batchCount * sortedOrders.length);
      Report report = checker.finish();
      System.out.println(report.orders() + ", violation: " + report.hasViolation());
    }
  }

  private void recordBatch(
      long number, GatewayRecorder gateways, DeliveryRecorder deliveries, FeedRecorder feed) {
    int count = sortedOrders.length;
    long baseNs = START_NS + (number - 1) * MS;
    long firstSequence = 1 + (number - 1) * count;
    long modelVersion = number - (number - 1) % BATCHES_PER_MODEL;
    byte[] model = modelVersion == number ? createModel().encode() : new byte[0];
    writer.startBatch(batch, 0, number, firstSequence, modelVersion, model, baseNs, 0, count, 0);
    for (int i = 0; i < count; i++) {
      // A log-uniform rank approximates Zipf's law with exponent 1.
      int id = (int) Math.pow(lastGatewaySequences.length + 1, random.nextDouble()) - 1;
      long gatewaySequence = ++lastGatewaySequences[id];
      gatewaySequences[i] = gatewaySequence;
      sortedOrders[i] = id << 16 | i;
      OrderPayloads.writePayload(id, gatewaySequence, payload, PAYLOAD_LENGTH);
      writer.addRecord(id, baseNs + i * MS / count, BOUND_NS, payload, 0, PAYLOAD_LENGTH);
    }
    // Gateways submit, and are answered, a frame at a time.
    Arrays.sort(sortedOrders);
    for (int order : sortedOrders) {
      long index = gatewaySequences[order & 0xffff];
      long timeNs = baseNs + (order & 0xffff) * MS / count;
      gateways.onSubmitted(
          order >> 16, index, index, PAYLOAD_LENGTH, timeNs, timeNs, 0, BOUND_NS, -1);
    }
    long releaseNs = baseNs + 3 * MS;
    for (int order : sortedOrders) {
      int i = order & 0xffff;
      gateways.onAcknowledged(
          order >> 16, gatewaySequences[i], firstSequence + i, BOUND_NS, releaseNs + MS);
    }
    var event = new DeliveryEvent();
    event.batchNumber = number;
    event.firstSequence = firstSequence;
    event.recordCount = count;
    event.releaseTimeNs = releaseNs;
    for (int i = 0; i < participantCount; i++) {
      event.participantIndex = i;
      event.timeNs = releaseNs + random.nextLong(MS);
      deliveries.onDelivered(event);
    }
    BatchWriter.writeHistoryFields(batch, 0, 1, previousHash);
    previousHash = new BatchView().wrap(batch, 0, writer.getLength()).computeHash();
    gateways.flush();
    deliveries.flush();
    feed.onBatch(batch, 0, writer.getLength(), 0);
  }

  /** Every entry changes with every model, which is the worst case for the probability check. */
  private Model createModel() {
    Map<Integer, GatewayModel> entries = new HashMap<>();
    for (int id = 0; id < lastGatewaySequences.length; id++) {
      int widthNs = random.nextInt(100, 1000);
      int centerNs = random.nextInt(-10, 10);
      var knotsNs = new int[GatewayModel.KNOT_COUNT];
      Arrays.setAll(knotsNs, i -> centerNs + (i - 16) * widthNs);
      entries.put(id, new GatewayModel(0, 0, 0, knotsNs));
    }
    return History.createModel(520_000, entries);
  }

  private static void printThreadTimes(long orderCount) {
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      if (thread.getName().startsWith("checker") || thread.equals(Thread.currentThread())) {
        long cpuNs = ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId());
        System.out.printf("%s %.1f ns/order; ", thread.getName(), (double) cpuNs / orderCount);
      }
    }
  }
}
