package org.bilbrook.tools.fault;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import org.bilbrook.log.storage.FileDisk;
import org.bilbrook.log.storage.LogFiles;
import org.bilbrook.log.storage.SegmentAllocator;
import org.bilbrook.tools.fault.DiskImage.Positions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskImageTest {
  @TempDir Path directory;
  private Path data;
  private Path log;
  private DiskImage image;

  @BeforeEach
  void createDirectories() throws IOException {
    data = Files.createDirectories(directory.resolve("data"));
    log = data.resolve("log");
    image = new DiskImage(data, log, directory.resolve("image"));
  }

  @Test
  void restoresTheLogWithItsOverwrittenTailRepeatedly() throws IOException {
    FileDisk disk = FileDisk.createDirectory(log);
    writeSegment(0, 1, 2, 3);
    writeSegment(1, 4, 5, 6);
    writeSegment(2, 0);
    disk.replaceFile("even.snapshot", new byte[] {7});
    image.captureImage(
        () -> new Positions(LogFiles.SEGMENT_LENGTH + 1, LogFiles.SEGMENT_LENGTH + 2));

    for (int round = 0; round < 2; round++) {
      writeSegment(1, 4, 9, 9, 9);
      writeSegment(2, 8);
      disk.replaceFile("even.snapshot", new byte[] {8});
      disk.replaceFile("odd.snapshot", new byte[] {9});
      restoreDisk(round);

      assertArrayEquals(new byte[] {1, 2, 3}, Files.readAllBytes(getSegment(0)));
      assertArrayEquals(
          Arrays.copyOf(new byte[] {4, 5}, LogFiles.SEGMENT_LENGTH),
          Files.readAllBytes(getSegment(1)));
      assertFalse(Files.exists(getSegment(2)));
      assertArrayEquals(new byte[] {7}, disk.readAll("even.snapshot"));
      assertFalse(disk.hasFile("odd.snapshot"));
    }
  }

  @Test
  void restoresTailThatContinuesInTheNextSegment() throws IOException {
    Files.createDirectories(log);
    writeSegment(0, 1);
    writeSegment(1, 2, 3);
    image.captureImage(
        () -> new Positions(LogFiles.SEGMENT_LENGTH - 1, LogFiles.SEGMENT_LENGTH + 2));
    writeSegment(1, 9, 9, 9);

    restoreDisk(0);

    assertArrayEquals(
        Arrays.copyOf(new byte[] {2, 3}, LogFiles.SEGMENT_LENGTH),
        Files.readAllBytes(getSegment(1)));
  }

  @Test
  void linksSegmentsThatRetentionThenDoesNotReuse() throws IOException {
    FileDisk disk = FileDisk.createDirectory(log);
    writeSegment(0, 1);
    image.captureImage(() -> new Positions(LogFiles.SEGMENT_LENGTH, LogFiles.SEGMENT_LENGTH));
    assertTrue(disk.hasOtherLinks(LogFiles.getSegmentName(0)));

    SegmentAllocator.recycleSegment(disk, 0);

    assertEquals(0, log.toFile().list().length);
    restoreDisk(0);
    assertArrayEquals(new byte[] {1}, Files.readAllBytes(getSegment(0)));
  }

  @Test
  void copiesTheFilesOfANodeWithoutALog() throws IOException {
    Path file = Files.createDirectories(data.resolve("deliveries")).resolve("records");
    Files.writeString(file, "a");
    image.captureImage(
        () -> {
          throw new IOException("a relay has no commit position");
        });
    Files.writeString(file, "b", StandardOpenOption.APPEND);

    restoreDisk(0);

    assertEquals("a", Files.readString(file));
  }

  private void restoreDisk(int round) throws IOException {
    Files.move(data, directory.resolve("discarded-" + round));
    image.restoreDisk();
  }

  /** Overwrites the start of the segment's file in place, as a replica does. */
  private void writeSegment(long number, int... values) throws IOException {
    try (var output =
        Files.newOutputStream(
            getSegment(number), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      for (int value : values) {
        output.write(value);
      }
    }
  }

  private Path getSegment(long number) {
    return log.resolve(LogFiles.getSegmentName(number));
  }
}
