package org.bilbrook.checker;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.bilbrook.protocol.GatewayModel;

/** Compares the checker's fast algorithms with brute force. */
class CheckerPropertiesTest {
  @Property(tries = 100, seed = "1")
  void probabilityMatchesNumericalIntegration(@ForAll long seed) {
    var random = new Random(seed);
    GatewayModel first = createEntry(random);
    GatewayModel second = createEntry(random);
    int gapNs = random.nextInt(-40_000, 40_000);
    int stepCount = 1024;
    long firstCount = 0;
    for (int i = 0; i < stepCount; i++) {
      double firstResidualNs = getQuantileNs(first, (i + 0.5) / stepCount);
      for (int j = 0; j < stepCount; j++) {
        firstCount +=
            firstResidualNs - getQuantileNs(second, (j + 0.5) / stepCount) > gapNs ? 1 : 0;
      }
    }

    double probability =
        new ResidualDistribution(first)
            .computeProbabilityFirst(new ResidualDistribution(second), gapNs);

    assertEquals((double) firstCount / stepCount / stepCount, probability, 5e-4);
  }

  @Property(tries = 100, seed = "1")
  void inversionCountMatchesAllPairs(@ForAll long seed) {
    var random = new Random(seed);
    var counter = new InversionCounter();
    var starts = new long[500];
    long expectedCount = 0;
    for (int i = 0; i < starts.length; i++) {
      starts[i] = (long) i + random.nextInt(50);
      long end = starts[i] + random.nextInt(20);
      counter.addInterval(starts[i], end);
      for (int earlier = 0; earlier < i; earlier++) {
        expectedCount += starts[earlier] > end ? 1 : 0;
      }
    }

    assertEquals(expectedCount, counter.getPairCount());
  }

  @Example
  void eventQueueKeepsOrderWhileProducerBlocks() {
    int eventCount = 100_000;
    var queue = new EventQueue(1024, 4);
    CompletableFuture<Void> production =
        CompletableFuture.runAsync(
            () -> {
              EventQueue.Producer producer = queue.getProducer();
              for (long i = 0; i < eventCount; i++) {
                int offset = producer.claim(20);
                producer.getBuffer().putLong(offset, i);
                producer.publish();
              }
            });

    EventQueue.Consumer consumer = queue.getConsumer();
    for (long expected = 0; expected < eventCount; expected++) {
      while (!consumer.hasEvent()) {
        LockSupport.parkNanos(1_000);
      }
      assertEquals(expected, consumer.getBuffer().getLong(consumer.getOffset()));
      consumer.remove(20);
    }
    production.join();
  }

  @Property(tries = 20, seed = "1")
  void recordQueuesKeepTheirRecordsInSharedPool(@ForAll long seed) {
    var random = new Random(seed);
    var pool = new RecordPool();
    var queues = new RecordQueue[] {new RecordQueue(pool), new RecordQueue(pool)};
    for (int step = 0; step < 200; step++) {
      int queueIndex = random.nextInt(queues.length);
      RecordQueue queue = queues[queueIndex];
      long start = random.nextLong(queue.getStart(), queue.getEnd() + 1);
      long end = random.nextLong(start, queue.getEnd() + 1);
      long jump = start == end ? random.nextInt(-1000, 1000) : 0;
      queue.setRange(start + jump, end + jump);
      for (int count = random.nextInt(1 << random.nextInt(12)); count > 0; count--) {
        queue.append();
        queue.putLong(queue.getEnd() - 1, 56, 2 * (queue.getEnd() - 1) + queueIndex);
      }
      for (int i = 0; i < queues.length; i++) {
        for (long index = queues[i].getStart(); index < queues[i].getEnd(); index++) {
          assertEquals(2 * index + i, queues[i].getLong(index, 56));
        }
      }
    }
  }

  private static GatewayModel createEntry(Random random) {
    var knotsNs = new int[GatewayModel.KNOT_COUNT];
    knotsNs[0] = random.nextInt(-30_000, 0);
    for (int i = 1; i < knotsNs.length; i++) {
      knotsNs[i] = knotsNs[i - 1] + 1 + random.nextInt(1 << random.nextInt(14));
    }
    return new GatewayModel(0, 0, 0, knotsNs);
  }

  private static double getQuantileNs(GatewayModel entry, double probability) {
    double position = probability * (GatewayModel.KNOT_COUNT - 1);
    int index = (int) position;
    return entry.getKnotNs(index)
        + (position - index) * (entry.getKnotNs(index + 1) - entry.getKnotNs(index));
  }
}
