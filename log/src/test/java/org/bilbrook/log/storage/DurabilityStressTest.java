package org.bilbrook.log.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.BooleanSupplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.log.CorruptLogException;
import org.bilbrook.log.LogListener;
import org.bilbrook.transport.Disk;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Races the real threads of the durability path on real files: the application, the writer, the
 * maintenance thread and a reader. The test's thread acts as consensus: it starts and ends terms,
 * commits, truncates and installs snapshots. {@code -Dlog.stressTermCount=N} runs longer.
 */
@SuppressWarnings("ThreadPriorityCheck") // Yielding lets five busy threads share two cores.
class DurabilityStressTest {
  private static final int TERM_COUNT = Integer.getInteger("log.stressTermCount", 500);
  private static final int SEGMENT_LENGTH = 16 << 10;
  private static final int MAX_ENTRY_LENGTH = 1024;
  private static final long LOG_ID = 0x1234_5678_9abc_def0L;

  @TempDir Path directory;
  private final LogTail tail = new LogTail(SEGMENT_LENGTH, () -> LOG_ID);
  private final AtomicLongArray commitPositionByTerm = new AtomicLongArray(TERM_COUNT + 1);
  private final AtomicLong deliveredCount = new AtomicLong();
  private final AtomicLong readCount = new AtomicLong();
  private final List<Thread> threads = new ArrayList<>();
  private final Random random = new Random(1);
  private volatile boolean isRunning = true;
  private volatile Throwable failure;
  private Disk disk;
  private LogDelivery delivery;

  @BeforeEach
  void startThreads() {
    disk = new FileDisk(directory);
    var snapshotWriter = new SnapshotWriter(disk, tail);
    var allocator = new SegmentAllocator(disk, tail, System::nanoTime);
    delivery = new LogDelivery(tail, snapshotWriter);
    delivery.setEpoch(new Epoch(1, 0, true));
    var reader = new SegmentReader(disk, SEGMENT_LENGTH, new TailRange());
    startThread(new LogWriter(disk, tail, Metadata.CREATED, () -> {})::doWork);
    startThread(
        () -> {
          snapshotWriter.doWork();
          allocator.doWork();
        });
    startThread(new Application()::runDutyCycle);
    startThread(() -> readNextEntry(reader));
  }

  @AfterEach
  void stopThreads() throws InterruptedException {
    isRunning = false;
    for (Thread thread : threads) {
      thread.join();
    }
    checkThreads();
  }

  @Test
  @Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void durableRecordsAreOnDiskAndOnlyCommittedOnesAreSeen() {
    for (int term = 1; term <= TERM_COUNT; term++) {
      leadTerm(term);
      LogVersion expected = tail.getVersion();
      Thread.yield();
      assertEquals(expected, tail.getVersion(), "an entry was appended after its term");
      // The writer is usually in the middle of the records that are removed here.
      tail.truncate(tail.getCommitPosition());
      if (random.nextInt(10) == 0) {
        installSnapshot(term);
      }
    }
    assertTrue(deliveredCount.get() > 0 && readCount.get() > 0, "no entry was checked");
  }

  private void leadTerm(int term) {
    tail.setWritableTerm(term);
    waitUntil(() -> tail.appendMarker(false));
    long markerEndPosition = tail.getEndPosition();
    waitUntil(() -> tail.getDurablePosition() >= markerEndPosition);
    for (int count = random.nextInt(4); count >= 0; count--) {
      long durablePosition = tail.getDurablePosition();
      var stored = new LogTail(SEGMENT_LENGTH, () -> 0);
      LogLoader.loadLog(disk, stored);
      assertTrue(
          stored.findCommonBoundary(tail.listTermEnds()) >= durablePosition,
          "durablePosition is " + durablePosition + ", but the disk has " + stored.getVersion());
      if (count > 0) {
        commitPositionByTerm.set(term, durablePosition);
        tail.advanceCommit(durablePosition);
      }
    }
    tail.appendMarker(false);
    tail.setWritableTerm(0);
  }

  private void installSnapshot(int term) {
    long segmentNumber = tail.getEndPosition() / SEGMENT_LENGTH + 2;
    long endPosition = segmentNumber * SEGMENT_LENGTH;
    var lastRecord =
        new Snapshot.LastRecord(
            LOG_ID,
            term,
            endPosition - RecordView.HEADER_LENGTH,
            endPosition,
            random.nextInt(),
            null);
    delivery.installSnapshot(new Snapshot(segmentNumber, segmentNumber, lastRecord, new byte[0]));
  }

  private void readNextEntry(SegmentReader reader) {
    long firstIndex = reader.getFirstIndex();
    try {
      if (reader.readEntry(reader.getEntryIndex() + 1)) {
        checkEntry(reader.getEntryIndex(), reader.getEntryTerm(), reader.getEntry());
        readCount.incrementAndGet();
      }
    } catch (CorruptLogException e) {
      // Only a snapshot that was installed during the read may have deleted the segment.
      assertNotEquals(firstIndex, reader.getFirstIndex(), e.getMessage());
    }
  }

  private void checkEntry(long index, long term, DirectBuffer entry) {
    assertTrue(
        index < commitPositionByTerm.get((int) term),
        "entry " + index + " of term " + term + " is not committed");
    for (int offset = 0; offset < entry.capacity(); offset++) {
      assertEquals((byte) term, entry.getByte(offset));
    }
  }

  private void waitUntil(BooleanSupplier condition) {
    do {
      checkThreads();
      tail.releaseSegments();
      Thread.yield();
    } while (!condition.getAsBoolean());
  }

  private void checkThreads() {
    if (failure != null) {
      throw new AssertionError("a thread failed", failure);
    }
  }

  private void startThread(Runnable dutyCycle) {
    threads.add(
        Thread.ofPlatform()
            .uncaughtExceptionHandler((_, error) -> failure = error)
            .start(
                () -> {
                  while (isRunning) {
                    dutyCycle.run();
                    Thread.yield();
                  }
                }));
  }

  /** Appends entries that are filled with their term, also just after that term has ended. */
  private final class Application implements LogListener {
    private final UnsafeBuffer entry = new UnsafeBuffer(new byte[MAX_ENTRY_LENGTH]);
    private final Random lengthRandom = new Random(2);
    private long lastIndex;

    void runDutyCycle() {
      long term = tail.getWritableTerm();
      delivery.poll(this);
      entry.setMemory(0, MAX_ENTRY_LENGTH, (byte) term);
      if (term > 0) {
        tail.appendEntry(term, entry, 0, 1 + lengthRandom.nextInt(MAX_ENTRY_LENGTH));
      }
    }

    @Override
    public void onCommit(long index, long term, DirectBuffer buffer, int offset, int length) {
      assertTrue(index > lastIndex, "entry " + index + " follows " + lastIndex);
      lastIndex = index;
      checkEntry(index, term, new UnsafeBuffer(buffer, offset, length));
      deliveredCount.incrementAndGet();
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
    public void restoreSnapshot(byte[] snapshot) {}
  }

  private final class TailRange implements SegmentReader.Range {
    @Override
    public long getLogId() {
      return LOG_ID;
    }

    @Override
    public long getFirstPosition() {
      return tail.getBaseSegmentNumber() * SEGMENT_LENGTH;
    }

    @Override
    public long getLastPosition() {
      return tail.getLastReadablePosition();
    }

    @Override
    public boolean isBackfilling() {
      return false;
    }

    @Override
    public void reportDamage(long segmentNumber) {}
  }
}
