package org.bilbrook.log.storage;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.bilbrook.transport.MemoryDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a replica needs in order to run its retention takes no free space. */
class FullDiskTest {
  @TempDir Path directory;

  @Test
  void storesMetadataAndRetentionWithoutNewFile() throws IOException {
    var disk = new FileDisk(directory);
    Metadata.CREATED.store(disk);
    LogFiles.createRetentionFile(disk);
    blockTemporaryFile(LogFiles.METADATA_NAME);
    blockTemporaryFile("retention");
    var expected = new Metadata(7, true, Epoch.NONE, "", 0);

    expected.store(disk);
    LogFiles.storeFirstRetainedNumber(disk, 3);

    assertEquals(expected, Metadata.load(disk));
    assertEquals(3, LogFiles.loadFirstRetainedNumber(disk));
  }

  @Test
  void overwritesNoFileThatPowerLossCouldTear() throws IOException {
    var disk = new FileDisk(directory);
    byte[] expected = new byte[513];
    expected[0] = 1;
    disk.replaceFile("file", expected);
    blockTemporaryFile("file");

    assertThrows(UncheckedIOException.class, () -> disk.replaceFile("file", new byte[513]));
    assertThrows(UncheckedIOException.class, () -> disk.replaceFile("file", new byte[1]));
    assertArrayEquals(expected, disk.readAll("file"));
  }

  @Test
  void snapshotWaitsForFreeSpace() {
    var disk = new MemoryDisk(new Random(1), () -> 0);
    var tail = new LogTail(4096, () -> 1);
    tail.setWritableTerm(1);
    tail.appendMarker(false);
    tail.appendMarker(true);
    tail.advanceDurable(tail.getGeneration(), tail.getEndPosition());
    var writer = new SnapshotWriter(disk, tail);
    writer.submitSnapshot(new Snapshot(1, 1, Snapshot.LastRecord.NONE, new byte[100]));

    disk.setCapacityBytes(0);
    assertEquals(0, writer.doWork());
    disk.setCapacityBytes(1 << 20);
    writer.doWork();

    assertEquals(1, tail.getSnapshot().getSegmentNumber());
  }

  private void blockTemporaryFile(String name) throws IOException {
    Files.createDirectory(directory.resolve(name + LogFiles.TEMPORARY_SUFFIX));
  }
}
