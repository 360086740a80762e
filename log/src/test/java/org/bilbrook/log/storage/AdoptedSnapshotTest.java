package org.bilbrook.log.storage;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.log.LogListener;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The other threads of a replica run while its application is reading an entry in the tail. */
class AdoptedSnapshotTest implements LogListener {
  private static final int SEGMENT_LENGTH = 4096;
  private static final int SNAPSHOT_NUMBER = 2;

  private final LogTail tail = new LogTail(SEGMENT_LENGTH, () -> 1);
  private final List<String> events = new ArrayList<>();
  private Runnable otherThreads;

  @Test
  void segmentIsReleasedOnlyAfterDeliveryHasLeftIt(@TempDir Path directory) {
    var snapshotWriter = new SnapshotWriter(new FileDisk(directory), tail);
    var delivery = new LogDelivery(tail, snapshotWriter);
    delivery.setEpoch(new Epoch(1, 0, true));
    tail.setWritableTerm(1);
    tail.appendMarker(false);
    appendEntry();
    appendEntry();
    tail.appendMarker(true);
    var lastRecord = new Snapshot.LastRecord(1, 1, SEGMENT_LENGTH, tail.getEndPosition(), 0, null);
    tail.appendMarker(true);
    tail.appendMarker(true);
    tail.advanceCommit(tail.getEndPosition());
    tail.setWritableTerm(0);
    tail.advanceDurable(tail.getGeneration(), tail.getEndPosition());
    otherThreads =
        () -> {
          delivery.adoptSnapshot(new Snapshot(SNAPSHOT_NUMBER, 0, lastRecord, new byte[0]));
          snapshotWriter.doWork();
          tail.releaseSegments();
          assertEquals(SNAPSHOT_NUMBER, tail.getSnapshot().getFirstStaleSegmentNumber());
          assertEquals(LogTail.SEGMENT_COUNT * SEGMENT_LENGTH, tail.getLimit());
        };

    delivery.poll(this);
    tail.releaseSegments();
    delivery.poll(this);

    assertEquals((LogTail.SEGMENT_COUNT + 1) * SEGMENT_LENGTH, tail.getLimit());
    assertEquals(List.of("commit", "restore"), events);
    assertEquals(tail.getEndPosition(), delivery.getDeliveredPosition());
  }

  @Test
  void retainsEarlierSnapshotsOnlyWhileTheyAreSmall() {
    for (int number = 1; number <= 3; number++) {
      tail.adoptSnapshot(createSnapshot(number, 1 << 20));
    }
    assertEquals(1, tail.findSnapshotBefore(2 * SEGMENT_LENGTH).getSegmentNumber());

    tail.adoptSnapshot(createSnapshot(4, 64 << 20));
    tail.adoptSnapshot(createSnapshot(5, 64 << 20));

    assertNull(tail.findSnapshotBefore(5 * SEGMENT_LENGTH));
    assertEquals(5, tail.findSnapshotBefore(6 * SEGMENT_LENGTH).getSegmentNumber());
  }

  @Test
  void storesSnapshotWithoutCopyingItsState(@TempDir Path directory) {
    var disk = new FileDisk(directory);
    Snapshot snapshot = createSnapshot(2, 64 << 20);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    long startBytes = threads.getCurrentThreadAllocatedBytes();
    snapshot.storeAsOwn(disk);
    long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;

    assertTrue(allocatedBytes < 8 << 20, "allocatedBytes is " + allocatedBytes);
    byte[] content = disk.readAll(LogFiles.SNAPSHOT_NAMES.getFirst());
    assertArrayEquals(snapshot.getState(), Snapshot.decode(content).getState());
  }

  private static Snapshot createSnapshot(int number, int stateLength) {
    byte[] state = new byte[stateLength];
    new SplittableRandom(number).nextBytes(state);
    return new Snapshot(number, number, Snapshot.INITIAL.getLastRecord(), state);
  }

  private void appendEntry() {
    tail.appendEntry(1, new UnsafeBuffer(new byte[1]), 0, 1);
  }

  @Override
  public void onCommit(long index, long term, DirectBuffer buffer, int offset, int length) {
    events.add("commit");
    otherThreads.run();
  }

  @Override
  public void onLeadershipGained(long term) {}

  @Override
  public void onLeadershipLost() {}

  @Override
  public byte[] createSnapshot() {
    return new byte[0];
  }

  @Override
  public void restoreSnapshot(byte[] snapshot) {
    events.add("restore");
  }
}
