package org.bilbrook.tools.run;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StallCountersTest {
  private static final long MILLISECOND_NS = 1_000_000;

  @TempDir private Path procDirectory;

  @Test
  void addsLongestWaitOrLagToLargestSteal() throws IOException {
    writeCounters(5000, 100, 700);
    StallCounters start = readCounters(0, 0);
    writeCounters(5050, 300, 703);

    assertEquals(0.23, readCounters(1000, 10).computeStallShareSince(start), 1e-9);
    assertEquals(0.43, readCounters(1000, 400).computeStallShareSince(start), 1e-9);
  }

  @Test
  void ignoresShortWaitsOfThreadThatYields() throws IOException {
    writeCounters(0, 0, 0);
    StallCounters start = readCounters(0, 0);
    Files.writeString(procDirectory.resolve("1/task/10/schedstat"), "777 900000000 50000\n");

    assertEquals(0, readCounters(1000, 0).computeStallShareSince(start));
  }

  @Test
  void assumesStallWithoutSchedulerStatistics() {
    assertEquals(1, readCounters(1000, 0).computeStallShareSince(readCounters(0, 0)));
  }

  /** Process 3 has exited. */
  private StallCounters readCounters(long timeMs, long lagMs) {
    return StallCounters.readCounters(
        procDirectory,
        List.of(1L, 2L, 3L),
        Map.of("gateways-0", lagMs * MILLISECOND_NS),
        timeMs * MILLISECOND_NS);
  }

  private void writeCounters(long firstWaitMs, long secondWaitMs, long stealTicks)
      throws IOException {
    writeWait("1/task/10", firstWaitMs);
    writeWait("2/task/20", secondWaitMs);
    Files.write(
        procDirectory.resolve("stat"),
        List.of(
            "cpu  9 9 9 9 9 9 9 " + 2 * stealTicks + " 0 0",
            "cpu0 9 9 9 9 9 9 9 " + stealTicks + " 0 0",
            "cpu1 0 0 0 0 0 0 0 " + stealTicks + " 0 0"));
  }

  private void writeWait(String threadPath, long waitMs) throws IOException {
    Files.writeString(
        Files.createDirectories(procDirectory.resolve(threadPath)).resolve("schedstat"),
        "777 " + waitMs * MILLISECOND_NS + " 12\n");
  }
}
