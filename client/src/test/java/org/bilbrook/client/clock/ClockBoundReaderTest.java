package org.bilbrook.client.clock;

import static org.bilbrook.transport.ParserFuzzer.fuzzParser;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClockBoundReaderTest {
  private static final long SECOND_NS = 1_000_000_000;

  private final ManualHost host = new ManualHost();
  @TempDir Path directory;

  @Test
  void boundGrowsAtMaxDriftUntilVoid() throws IOException {
    try (DaemonClockSource source = openSource(writeSegment(2, 4, 1))) {
      assertEquals(30_000, source.getBoundNs());
      host.monotonicNs += 2 * SECOND_NS;
      assertEquals(130_000, source.getBoundNs());
      host.monotonicNs += 8 * SECOND_NS;
      assertEquals(ClockSource.NO_BOUND, source.getBoundNs());
    }
  }

  @Test
  void reportsBoundOnlyWhileSynchronizedOrFreeRunning() throws IOException {
    long[] expectedBoundsNs = {ClockSource.NO_BOUND, 30_000, 30_000, ClockSource.NO_BOUND};
    try (DaemonClockSource source = openSource(writeSegment(2, 2, 1))) {
      for (int status = 0; status < expectedBoundsNs.length; status++) {
        writeSegment(2, 2, status);
        source.refreshReport();
        assertEquals(expectedBoundsNs[status], source.getBoundNs(), "status " + status);
      }
    }
  }

  @Test
  void keepsLastReportWhileSegmentIsUnreadable() throws IOException {
    Path file = writeSegment(2, 2, 1);
    try (DaemonClockSource source = openSource(file)) {
      writeSegment(2, 3, 0);
      source.refreshReport();
      assertEquals(30_000, source.getBoundNs());
      Files.write(file, new byte[0]);
      source.refreshReport();
      assertEquals(30_000, source.getBoundNs());
    }
  }

  @Test
  void reportsNoBoundAfterDisruptionThatDaemonHasNotSeen() throws IOException {
    Path file = writeSegment(2, 2, 1);
    byte[] segment = Files.readAllBytes(file);
    int disruptionSupportOffset = 72;
    segment[disruptionSupportOffset] = 1;
    Files.write(file, segment);
    IOException failure = assertThrows(IOException.class, () -> openSource(file));
    assertTrue(failure.getMessage().contains("vmclock0 is unreadable"), failure.getMessage());

    writeDisruptionMarker(0);
    try (DaemonClockSource source = openSource(file)) {
      assertEquals(30_000, source.getBoundNs());
      writeDisruptionMarker(1);
      source.refreshReport();
      assertEquals(ClockSource.NO_BOUND, source.getBoundNs());
    }
  }

  @Test
  void namesUnsupportedVersion() throws IOException {
    Path file = writeSegment(1, 2, 1);
    IOException failure =
        assertThrows(IOException.class, () -> DaemonClockSource.openClockBound(file));
    assertTrue(failure.getMessage().contains("version 1"), failure.getMessage());
  }

  @Test
  void readsMutatedSegment() throws IOException {
    Path file = writeSegment(2, 2, 1);

    fuzzParser(
        Files.readAllBytes(file),
        bytes ->
            ChronyReaderTest.assertValidBound(
                new ClockBoundReader(Files.write(file, bytes), getVmClock()).readReport(0)),
        IOException.class);
  }

  private DaemonClockSource openSource(Path file) throws IOException {
    return new DaemonClockSource(host.clocks, new ClockBoundReader(file, getVmClock()));
  }

  private VmClock getVmClock() {
    return new VmClock(directory.resolve("vmclock0"));
  }

  private void writeDisruptionMarker(long marker) throws IOException {
    ByteBuffer page = ByteBuffer.allocate(104).order(ByteOrder.LITTLE_ENDIAN);
    Files.write(getVmClock().device(), page.putInt(0x4B4C4356).putLong(16, marker).array());
  }

  /** Writes a bound of 30 µs as of 100 s, void at 110 s, with a drift limit of 50 ppm. */
  private Path writeSegment(int version, int generation, int status) throws IOException {
    ByteBuffer segment = ByteBuffer.allocate(80).order(ByteOrder.nativeOrder());
    segment
        .putInt(0x414D5A4E)
        .putInt(0x43420200)
        .putInt(80)
        .putShort((short) version)
        .putShort((short) generation);
    segment
        .putLong(100)
        .putLong(0)
        .putLong(110)
        .putLong(0)
        .putLong(30_000)
        .putLong(0)
        .putInt(50_000)
        .putInt(status);
    return Files.write(directory.resolve("shm0"), segment.array());
  }
}
