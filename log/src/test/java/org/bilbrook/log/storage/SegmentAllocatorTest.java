package org.bilbrook.log.storage;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import java.util.Random;
import org.bilbrook.transport.MemoryDisk;
import org.junit.jupiter.api.Test;

class SegmentAllocatorTest {
  private static final int SEGMENT_LENGTH = 4096;

  private final MemoryDisk disk = new MemoryDisk(new Random(1), () -> 0);
  private final LogTail tail = new LogTail(SEGMENT_LENGTH, () -> 1);
  private long nowNs;
  private final SegmentAllocator allocator = new SegmentAllocator(disk, tail, () -> nowNs);

  @Test
  void preparesTheCurrentSegmentAndTwoMore() {
    runAllocator();

    assertArrayEquals(new long[] {0, 1, 2}, LogFiles.listSegmentNumbers(disk, 0, Long.MAX_VALUE));
  }

  @Test
  void leavesNoEmptySegmentBelowSnapshotThatIsInstalledMeanwhile() {
    allocator.doWork();
    var lastRecord = new Snapshot.LastRecord(1, 1, 64, SEGMENT_LENGTH, 0, null);
    disk.setWriteHook(
        () -> {
          disk.setWriteHook(() -> {});
          tail.installSnapshot(new Snapshot(1, 1, lastRecord, new byte[0]));
          new LogWriter(disk, tail, Metadata.WIPED, () -> {}).doWork();
        });

    runAllocator();

    assertArrayEquals(new long[] {1, 2, 3}, LogFiles.listSegmentNumbers(disk, 0, Long.MAX_VALUE));
  }

  private void runAllocator() {
    do {
      nowNs += 10_000_000;
    } while (allocator.doWork() > 0);
  }
}
