package org.bilbrook.tools.run;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StallCountersTest {
  private static final long MILLISECOND_NS = 1_000_000;

  @TempDir private Path procDirectory;

  @Test
  void measuresClientThreadsAndOwnCpusOnly() throws IOException {
    writeCounters(5000, 100, 700);
    StallCounters start = readCounters(0);
    writeCounters(5050, 300, 703);

    assertEquals(50 * MILLISECOND_NS, readCounters(1000).computeWaitNsSince(start));
    assertEquals(30 * MILLISECOND_NS, readCounters(1000).computeStealNsSince(start));
  }

  @Test
  void ignoresShortWaitsOfThreadThatYields() throws IOException {
    writeCounters(0, 0, 0);
    StallCounters start = readCounters(0);
    Files.writeString(procDirectory.resolve("1/task/10/schedstat"), "777 900000000 50000\n");

    assertEquals(0, readCounters(1000).computeWaitNsSince(start));
  }

  @Test
  void findsForeignLoadOnlyBeyondOwnCpuTime() throws IOException {
    writeCounters(0, 0, 0);
    StallCounters start = readCounters(0);
    Files.write(procDirectory.resolve("stat"), List.of("cpu  0", "cpu0 69 9 49 9 9 9 9 0 0 0"));

    assertTrue(readCounters(1000).hasForeignLoadSince(start, 500 * MILLISECOND_NS));
    assertFalse(readCounters(1000).hasForeignLoadSince(start, 501 * MILLISECOND_NS));
  }

  @Test
  void assumesStallWithoutKernelCounters() {
    assertEquals(1000 * MILLISECOND_NS, readCounters(1000).computeStealNsSince(readCounters(0)));
  }

  private StallCounters readCounters(long timeMs) {
    return StallCounters.readCounters(
        procDirectory,
        List.of(0),
        StallCounters.listClientThreads(procDirectory, 1),
        timeMs * MILLISECOND_NS);
  }

  private void writeCounters(long firstWaitMs, long secondWaitMs, long stealTicks)
      throws IOException {
    writeWait("1/task/10", "participant-abc", firstWaitMs);
    writeWait("1/task/20", "sequencer", secondWaitMs);
    Files.write(
        procDirectory.resolve("stat"),
        List.of(
            "cpu  9 9 9 9 9 9 9 " + 2 * stealTicks + " 0 0",
            "cpu0 9 9 9 9 9 9 9 " + stealTicks + " 0 0",
            "cpu1 0 0 0 0 0 0 0 " + 5 * stealTicks + " 0 0"));
  }

  private void writeWait(String threadPath, String name, long waitMs) throws IOException {
    Files.writeString(
        Files.createDirectories(procDirectory.resolve(threadPath)).resolve("comm"), name + "\n");
    Files.writeString(
        procDirectory.resolve(threadPath).resolve("schedstat"),
        "777 " + waitMs * MILLISECOND_NS + " 12\n");
  }
}
