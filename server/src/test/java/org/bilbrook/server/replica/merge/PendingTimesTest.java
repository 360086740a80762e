package org.bilbrook.server.replica.merge;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.core.ordering.BatchOrderer;
import org.bilbrook.protocol.OrderRecord;
import org.junit.jupiter.api.Test;

/** A backlog is selected by time spans that fill a batch, from the runs that reach into them. */
class PendingTimesTest {
  private static final int GATEWAY_COUNT = 600;
  private static final int ORDER_COUNT = 400_000;
  private static final int RECORD_LENGTH = OrderRecord.HEADER_LENGTH + 40;
  private static final long START_TIME_NS = 1_000_000;
  private static final long END_TIME_NS = 202_000_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final RunBuffer runs = new RunBuffer();
  private final PendingTimes times = new PendingTimes(START_TIME_NS, runs, random);
  private final GatewayQueue[] queues = new GatewayQueue[GATEWAY_COUNT];

  PendingTimesTest() {
    Arrays.setAll(queues, id -> new GatewayQueue(id, 1));
  }

  @Test
  void selectsBacklogWithoutVisitingLaterRuns() {
    long[] entries = addBacklog();
    times.removeGateway(7);

    int batchCount = 0;
    for (; times.getCount() > 0; batchCount++) {
      RunSelection selection = times.selectKeys(END_TIME_NS);
      long baseEntry = BatchOrderer.packEntry(times.getBaseTimeNs(), 0);
      long endEntry = BatchOrderer.packEntry(times.getHorizonNs(), 0);
      assertArrayEquals(
          Arrays.stream(entries)
              .filter(it -> it >= baseEntry && it < endEntry && BatchOrderer.getGatewayId(it) != 7)
              .toArray(),
          readEntries(selection));
      assertTrue(selection.getRunCount() <= selection.getOrderCount() + GATEWAY_COUNT);
      times.removeSelection();
    }

    assertTrue(batchCount >= 25 && batchCount <= 36, "batchCount is " + batchCount);
  }

  @Test
  void clampsKeysOfBacklogToHorizon() {
    addRun(3, START_TIME_NS - 50, START_TIME_NS - 20);
    addBacklog();

    long[] entries = readEntries(times.selectKeys(END_TIME_NS));

    assertEquals(50, times.getClampNs(3));
    assertEquals(0, times.getClampNs(4));
    assertEquals(BatchOrderer.packEntry(START_TIME_NS - 50, 3), entries[0]);
    assertEquals(BatchOrderer.packEntry(START_TIME_NS - 20, 3), entries[1]);
  }

  /** Adds 2 million orders a second, and returns their packed times and gateways. */
  private long[] addBacklog() {
    long[] entries = new long[ORDER_COUNT];
    for (int index = 0; index < ORDER_COUNT; index++) {
      int gatewayId = random.nextInt(1 + random.nextInt(GATEWAY_COUNT));
      long timeNs = START_TIME_NS + 500L * index + random.nextInt(500);
      addRun(gatewayId, timeNs);
      entries[index] = BatchOrderer.packEntry(timeNs, gatewayId);
    }
    return entries;
  }

  private void addRun(int gatewayId, long... timesNs) {
    Run run = runs.addRun(gatewayId, null, timesNs.length);
    var records = new UnsafeBuffer(new byte[timesNs.length * RECORD_LENGTH]);
    runs.addRecords(run, timesNs.length * OrderIndex.ENTRY_LENGTH, records, 0, records.capacity());
    long header = (long) (RECORD_LENGTH - OrderRecord.HEADER_LENGTH) << Integer.SIZE;
    for (int index = 0; index < timesNs.length; index++) {
      OrderIndex.writeEntry(
          runs.getBytes(),
          runs.getOffset(run) + index * OrderIndex.ENTRY_LENGTH,
          timesNs[index],
          OrderIndex.createDescriptor(header, index * RECORD_LENGTH));
    }
    queues[gatewayId].addRun(run);
    times.addRun(run);
  }

  private long[] readEntries(RunSelection selection) {
    LongStream.Builder entries = LongStream.builder();
    for (int runIndex = 0; runIndex < selection.getRunCount(); runIndex++) {
      Run run = selection.getRun(runIndex);
      for (int index = 0; index < selection.getCount(runIndex); index++) {
        int offset = runs.getOffset(run) + index * OrderIndex.ENTRY_LENGTH;
        entries.add(
            BatchOrderer.packEntry(OrderIndex.getTimeNs(runs.getBytes(), offset), run.gatewayId));
      }
    }
    return entries.build().sorted().toArray();
  }
}
