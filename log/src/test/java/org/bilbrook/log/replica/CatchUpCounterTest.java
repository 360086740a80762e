package org.bilbrook.log.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CatchUpCounterTest {
  @AutoClose private FileChannel lockFile;
  private Path lockPath;
  private CatchUpCounter counter;
  private long leaderCommitPosition;
  private long durablePosition;

  @BeforeEach
  void createCounter(@TempDir Path directory) {
    lockPath = directory.resolve("lock");
    lockFile = LogDirectory.lockDirectory(directory);
    counter = new CatchUpCounter(lockFile, () -> leaderCommitPosition, () -> durablePosition);
  }

  @Test
  void advancesForFollowerThatIsOneSampleBehind() throws IOException {
    assertEquals(0, sampleCount(100, 0));
    assertEquals(1, sampleCount(200, 100));
    assertEquals(2, sampleCount(300, 200));
  }

  @Test
  void waitsForLaggingFollower() throws IOException {
    assertEquals(0, sampleCount(100, 0));
    assertEquals(0, sampleCount(100, 99));
    assertEquals(1, sampleCount(100, 100));
  }

  @Test
  void discardsSampleOfUnreachableLeader() throws IOException {
    assertEquals(0, sampleCount(100, 100));
    assertEquals(0, sampleCount(Long.MAX_VALUE, 100));
    assertEquals(0, sampleCount(500, 100));
    assertEquals(0, sampleCount(500, 100));
  }

  @Test
  void waitTimesOutOnlyWhileReplicaRuns() throws IOException {
    assertFalse(CatchUpCounter.awaitCatchUp(lockPath, Duration.ZERO));

    lockFile.close();

    assertTrue(CatchUpCounter.awaitCatchUp(lockPath, Duration.ZERO));
  }

  private long sampleCount(long newCommitPosition, long newDurablePosition) throws IOException {
    leaderCommitPosition = newCommitPosition;
    durablePosition = newDurablePosition;
    counter.doWork();
    return ByteBuffer.wrap(Files.readAllBytes(lockPath)).getLong();
  }
}
