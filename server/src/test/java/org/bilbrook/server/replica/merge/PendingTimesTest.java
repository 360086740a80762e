package org.bilbrook.server.replica.merge;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.bilbrook.core.ordering.BatchOrderer;
import org.junit.jupiter.api.Test;

/**
 * A backlog of ordinary orders is selected by time spans. The gateways have no records here, so the
 * merge of single keys, which reads each record's length, would throw.
 */
class PendingTimesTest {
  private static final int GATEWAY_COUNT = 600;
  private static final int ORDER_COUNT = 400_000;
  private static final long START_TIME_NS = 1_000_000;
  private static final long END_TIME_NS = 202_000_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final PendingTimes times = createPendingTimes();

  @Test
  void selectsBacklogWithoutMergingSingleKeys() {
    long[] entries = addBacklog();
    times.removeGateway(7);

    int batchCount = 0;
    for (; times.getCount() > 0; batchCount++) {
      times.selectKeys(END_TIME_NS, 40);
      long baseEntry = BatchOrderer.packEntry(times.getBaseTimeNs(), 0);
      long endEntry = BatchOrderer.packEntry(times.getHorizonNs(), 0);
      assertArrayEquals(
          Arrays.stream(entries)
              .filter(it -> it >= baseEntry && it < endEntry && BatchOrderer.getGatewayId(it) != 7)
              .map(it -> it - baseEntry)
              .sorted()
              .toArray(),
          Arrays.stream(times.getSelectedKeys(), 0, times.getSelectedCount()).sorted().toArray());
    }

    assertTrue(batchCount >= 25 && batchCount <= 50, "batchCount is " + batchCount);
  }

  @Test
  void clampsKeysOfBacklogToHorizon() {
    addBacklog();
    times.addTime(3, START_TIME_NS - 20);
    times.addTime(3, START_TIME_NS - 50);

    times.selectKeys(END_TIME_NS, 40);

    assertEquals(50, times.getClampNs(3));
    assertEquals(0, times.getClampNs(4));
    assertEquals(
        2,
        Arrays.stream(times.getSelectedKeys(), 0, times.getSelectedCount())
            .filter(it -> it == BatchOrderer.packEntry(0, 3))
            .count());
  }

  /** Adds 2 million orders a second with jitter, and returns their packed times and gateways. */
  private long[] addBacklog() {
    long[] entries = new long[ORDER_COUNT];
    for (int index = 0; index < ORDER_COUNT; index++) {
      int gatewayId = random.nextInt(1 + random.nextInt(GATEWAY_COUNT));
      long timeNs = START_TIME_NS + 500L * index + random.nextInt(1, 20_000);
      times.ensureCapacity(1);
      times.addTime(gatewayId, timeNs);
      entries[index] = BatchOrderer.packEntry(timeNs, gatewayId);
    }
    return entries;
  }

  private PendingTimes createPendingTimes() {
    var queues = new GatewayQueue[GATEWAY_COUNT];
    Arrays.setAll(queues, id -> new GatewayQueue(id, 1));
    return new PendingTimes(
        START_TIME_NS, new PayloadLengthReader(queues, new RunBuffer()), random);
  }
}
