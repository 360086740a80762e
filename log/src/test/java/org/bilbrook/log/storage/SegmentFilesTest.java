package org.bilbrook.log.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.log.CorruptLogException;
import org.bilbrook.log.LogReader;
import org.bilbrook.log.replica.LogDirectory;
import org.bilbrook.protocol.Limits;
import org.bilbrook.transport.Disk;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The writer, loader and reader on a real file system, with full-size segments. */
class SegmentFilesTest {
  private static final long LOG_ID = 0x1234_5678_9abc_def0L;

  @TempDir Path directory;
  private final LogTail tail = new LogTail(LogFiles.SEGMENT_LENGTH, () -> LOG_ID);
  private Disk disk;
  private LogWriter writer;

  @BeforeEach
  void createLog() {
    LogDirectory.createLog(directory);
    disk = new FileDisk(directory);
    writer = new LogWriter(disk, tail, LogLoader.recoverLog(disk, tail).metadata(), () -> {});
    tail.setWritableTerm(1);
    tail.appendMarker(false);
  }

  @Test
  void findsEntriesOfEveryLengthFromAnyPosition() {
    var allocator = new SegmentAllocator(disk, tail, () -> 0);
    var random = new Random(1);
    var entries = new ArrayList<UnsafeBuffer>();
    var previousIndexes = new ArrayList<Long>();
    int[] lengths = {1, 63, 64, 65, 4032, 50_000, Limits.MAX_ENTRY_LENGTH};
    for (int index = 0; tail.getEndPosition() < LogFiles.SEGMENT_LENGTH + 1; index++) {
      allocator.doWork();
      byte[] content = new byte[lengths[index % lengths.length]];
      random.nextBytes(content);
      entries.add(new UnsafeBuffer(content));
      previousIndexes.add(Math.max(0, tail.getLastReadablePosition()));
      commitEntry(entries.getLast());
    }
    closeLog();

    try (LogReader reader = LogDirectory.createReaderFactory(directory).get()) {
      for (int index = entries.size() - 1; index >= 0; index--) {
        assertTrue(reader.readEntry(previousIndexes.get(index) + 1 + random.nextInt(64)));
        assertEquals(0, entries.get(index).compareTo(reader.getEntry()));
      }
      assertFalse(reader.readEntry(reader.getLastIndex() + 1));
    }
  }

  @Test
  void ignoresHeaderThatPayloadImitates() {
    long forgedPosition = tail.getEndPosition() + RecordView.HEADER_LENGTH;
    ByteBuffer payload = ByteBuffer.allocateDirect(256);
    var forged = new RecordView(payload);
    forged.putPayload(new UnsafeBuffer(new byte[8]), 0, 8);
    forged.putPrevious(0, RecordView.HEADER_LENGTH, 0);
    forged.finishHeader(LOG_ID + 1, forgedPosition, 1, 0);
    commitEntry(new UnsafeBuffer(payload));
    commitEntry(new UnsafeBuffer(new byte[5]));
    closeLog();

    try (LogReader reader = LogDirectory.createReaderFactory(directory).get()) {
      assertTrue(reader.readEntry(forgedPosition));
      assertEquals(5, reader.getEntry().capacity());
    }
  }

  @Test
  void refusesSecondCreationAndUnknownFormatVersion() {
    assertThrows(IllegalArgumentException.class, () -> LogDirectory.createLog(directory));

    disk.replaceFile(
        LogFiles.METADATA_NAME, LogFiles.finishContent(LogFiles.allocateContent(9).putInt(4, 5)));
    var error = assertThrows(CorruptLogException.class, () -> Metadata.load(disk));
    assertTrue(error.getMessage().endsWith("has format version 5; expected 1 to 4"));
  }

  @Test
  void writeFailsAfterSegmentFileIsDeleted() {
    writeAll();
    disk.deleteFile(LogFiles.getSegmentName(0));
    long expectedPosition = tail.getDurablePosition();
    tail.appendMarker(false);

    assertThrows(UncheckedIOException.class, this::writeAll);
    assertEquals(expectedPosition, tail.getDurablePosition());
  }

  @Test
  void renameIfAbsentKeepsExistingTarget() {
    disk.replaceFile("source", new byte[] {1});
    disk.replaceFile("target", new byte[] {2});

    assertFalse(disk.renameIfAbsent("source", "target"));
    assertTrue(disk.renameIfAbsent("source", "other"));
    var names = new ArrayList<String>();
    disk.visitNames(names::add);
    assertEquals(
        List.of(LogFiles.getSegmentName(0), "metadata", "other", "target"),
        names.stream().sorted().toList());
    assertEquals(2, disk.readAll("target")[0]);
  }

  private void commitEntry(UnsafeBuffer entry) {
    assertTrue(tail.appendEntry(1, entry, 0, entry.capacity()));
    writeAll();
    tail.advanceCommit(tail.getEndPosition());
  }

  private void closeLog() {
    tail.appendMarker(false);
    writeAll();
    writer.onClose();
  }

  private void writeAll() {
    while (writer.hasPendingWrites()) {
      writer.doWork();
    }
  }
}
