package org.bilbrook.log;

import static org.bilbrook.log.SimulatedLogCluster.SEGMENT_LENGTH;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.bilbrook.log.storage.LogFiles;
import org.bilbrook.log.storage.RecordView;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The scrub finds damage that no reader has met. All durations are virtual. */
class ScrubTest {
  private static final long CHECKPOINT_DELAY_MS = 62_000;
  private static final String FIRST_NAME = LogFiles.getSegmentName(0);

  private final SimulatedLogCluster cluster =
      SimulatedLogCluster.startCluster(3, SimulatedLogCluster.SETTINGS);
  private final SimulatedReplica replica = cluster.listFollowers().getFirst();

  @ParameterizedTest
  @ValueSource(ints = {0, 17, RecordView.HEADER_LENGTH})
  void repairsOpenSegment(int recordOffset) {
    cluster.awaitConvergence();
    cluster.setProposalIntervalMs(0);
    long index = cluster.history.getCommit(cluster.history.getCommitCount() - 1).index();
    assertEquals(index / SEGMENT_LENGTH, cluster.getStatus(replica).lastIndex() / SEGMENT_LENGTH);
    String name = LogFiles.getSegmentName(index / SEGMENT_LENGTH);
    int offset = (int) (index % SEGMENT_LENGTH) + recordOffset;
    byte expected = replica.getDisk().readAll(name)[offset];
    replica.getDisk().flipBit(name, offset);

    replica.getLog().getHistoryAgent().requestScrub();
    cluster.runForMs(2000);

    assertEquals(expected, replica.getDisk().readAll(name)[offset]);
    cluster.setProposalIntervalMs(4);
    cluster.verifyCompleteHistory();
  }

  @Test
  void scrubReplacesDamagedSnapshots() {
    cluster.setProposalIntervalMs(0);
    cluster.runForMs(100);
    SimulatedReplica damaged = cluster.findLeader();
    damaged.getDisk().flipBit("even.snapshot", 20);
    damaged.getDisk().flipBit("odd.snapshot", 20);

    damaged.getLog().getHistoryAgent().requestScrub();
    cluster.runForMs(1000);

    cluster.createBackup(damaged);
    cluster.restartReplica(damaged);
    assertTrue(cluster.getStatus(damaged).intact());
  }

  @Test
  void scrubReplacesDeletedSnapshots() {
    cluster.setProposalIntervalMs(0);
    cluster.runForMs(100);
    LogFiles.SNAPSHOT_NAMES.forEach(replica.getDisk()::deleteFile);

    replica.getLog().getHistoryAgent().requestScrub();
    cluster.runForMs(1000);

    assertTrue(LogFiles.SNAPSHOT_NAMES.stream().anyMatch(replica.getDisk()::hasFile));
    cluster.createBackup(replica);
  }

  @ParameterizedTest
  @ValueSource(strings = {"metadata", "retention"})
  void scrubReplacesDamagedFileWhileTrading(String name) {
    LogFiles.storeFirstRetainedNumber(replica.getDisk(), 0);
    byte[] expected = replica.getDisk().readAll(name);
    replica.getDisk().flipBit(name, 10);

    replica.getLog().getHistoryAgent().requestScrub();
    cluster.runForMs(1000);

    assertArrayEquals(expected, replica.getDisk().readAll(name));
  }

  @Test
  void replicaThatRestartsDailyScrubs() {
    cluster.setProposalIntervalMs(0);
    cluster.runForMs(CHECKPOINT_DELAY_MS);
    byte[] expected = replica.getDisk().readAll(FIRST_NAME);
    replica.getDisk().flipBit(FIRST_NAME, 200);

    replica.setWallClockOffsetMs(TimeUnit.DAYS.toMillis(1));
    cluster.restartReplica(replica);
    cluster.runForMs(CHECKPOINT_DELAY_MS);

    assertArrayEquals(expected, replica.getDisk().readAll(FIRST_NAME));
  }

  @Test
  void scrubContinuesAfterRestart() {
    // Four seconds a segment, so that the scrub takes over two minutes.
    var slowCluster =
        SimulatedLogCluster.startCluster(3, new LogSettings(200, 1000, 0, 0, 0, "", 1024));
    SimulatedReplica follower = slowCluster.listFollowers().getFirst();
    slowCluster.runUntil(() -> slowCluster.getStatus(follower).lastIndex() > 35 * SEGMENT_LENGTH);
    slowCluster.setProposalIntervalMs(0);
    byte[] expected = follower.getDisk().readAll(FIRST_NAME);
    follower.getDisk().flipBit(FIRST_NAME, 200);
    follower.getLog().getHistoryAgent().requestScrub();
    slowCluster.runForMs(2 * CHECKPOINT_DELAY_MS);
    assertFalse(Arrays.equals(expected, follower.getDisk().readAll(FIRST_NAME)));

    slowCluster.restartReplica(follower);
    slowCluster.runForMs(2 * CHECKPOINT_DELAY_MS);

    assertArrayEquals(expected, follower.getDisk().readAll(FIRST_NAME));
  }

  @Test
  void transientReadErrorOnEveryReplicaIsNotPermanentDamage() {
    for (SimulatedReplica each : cluster.replicas) {
      each.getDisk()
          .setReadHook(
              _ -> {
                throw new UncheckedIOException(new IOException("Too many open files"));
              });
      LogReader reader = each.getLog().openReader();
      for (long index : new long[] {0, SEGMENT_LENGTH, reader.getLastIndex()}) {
        assertThrows(CorruptLogException.class, () -> reader.readEntry(index));
      }
    }
    cluster.runForMs(500);

    cluster.replicas.forEach(each -> each.getDisk().setReadHook(_ -> {}));

    cluster.verifyCompleteHistory();
  }
}
