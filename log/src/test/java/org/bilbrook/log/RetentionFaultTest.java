package org.bilbrook.log;

import static org.bilbrook.log.SimulatedLogCluster.SEGMENT_LENGTH;
import static org.bilbrook.log.SimulatedLogCluster.toNanos;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.bilbrook.log.storage.FileDisk;
import org.bilbrook.log.storage.LogFiles;
import org.bilbrook.log.storage.StoredRange;
import org.bilbrook.transport.ExpectedFailure;
import org.bilbrook.transport.MemoryDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Retention after an outage, and export beside another writer. All durations are virtual. */
class RetentionFaultTest {
  private static final String FIRST_NAME = LogFiles.getSegmentName(0);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replicaIsReadySoonAfterOutageLongerThanRetentionAge(boolean hasExport) {
    var cluster =
        SimulatedLogCluster.startCluster(
            3, new LogSettings(200, 1000, 0, toNanos(20_000), 0, "", 1 << 20));
    SimulatedReplica follower = cluster.listFollowers().getFirst();
    follower.crash();
    byte[] expected = hasExport ? follower.getDisk().readAll(FIRST_NAME) : null;
    cluster.awaitCommits(300);
    cluster.setProposalIntervalMs(0);
    cluster.runForMs(22_000);
    MemoryDisk export = follower.createEmptyDisk();
    follower.setExportDisk(hasExport ? export : null);

    cluster.startReplica(follower);
    cluster.runForMs(3000);

    assertTrue(cluster.getStatus(follower).restored(), cluster.getStatus(follower).detail());
    StoredRange.load(follower.getDisk(), SEGMENT_LENGTH).checkComplete();
    assertArrayEquals(expected, export.readAll(FIRST_NAME));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacedReplicaIsReadyAfterDamageToSegmentThatPeersHaveDeleted(boolean hasExport) {
    var cluster =
        SimulatedLogCluster.startCluster(
            3, new LogSettings(200, 1000, 0, toNanos(40_000), 0, "", 1 << 20));
    cluster.awaitCommits(300);
    cluster.setProposalIntervalMs(0);
    cluster.runForMs(30_000);
    SimulatedReplica follower = cluster.listFollowers().getFirst();
    MemoryDisk export = follower.createEmptyDisk();
    cluster.wipeDisk(follower);
    follower.setExportDisk(hasExport ? export : null);
    cluster.startReplica(follower);
    cluster.runForMs(15_000);
    byte[] expected = follower.getDisk().readAll(FIRST_NAME);
    assertNotNull(expected);

    follower.getDisk().deleteFile(LogFiles.getSegmentName(1));
    cluster.runForMs(15_000);

    assertTrue(cluster.getStatus(follower).restored(), cluster.getStatus(follower).detail());
    StoredRange.load(follower.getDisk(), SEGMENT_LENGTH).checkComplete();
    assertArrayEquals(hasExport ? expected : null, export.readAll(FIRST_NAME));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replicaIsReadyAfterOutageInWhichItsSizeLimitWasRaised(boolean hasExport) {
    var cluster =
        SimulatedLogCluster.startCluster(
            3, new LogSettings(200, 1000, 0, 0, 10 * SEGMENT_LENGTH, "", 1 << 20));
    SimulatedReplica follower = cluster.listFollowers().getFirst();
    follower.crash();
    byte[] expected = hasExport ? follower.getDisk().readAll(FIRST_NAME) : null;
    cluster.awaitCommits(500);
    cluster.setProposalIntervalMs(0);
    cluster.runForMs(2000);
    MemoryDisk export = follower.createEmptyDisk();
    follower.setExportDisk(hasExport ? export : null);
    follower.setSettings(new LogSettings(200, 1000, 0, 0, 1000 * SEGMENT_LENGTH, "", 1 << 20));

    cluster.startReplica(follower);
    cluster.runForMs(3000);

    assertTrue(cluster.getStatus(follower).restored(), cluster.getStatus(follower).detail());
    StoredRange.load(follower.getDisk(), SEGMENT_LENGTH).checkComplete();
    assertArrayEquals(expected, export.readAll(FIRST_NAME));
  }

  @Test
  void retentionPassesSegmentThatNoReplicaCanSupply() {
    assertRetentionPassesDamagedSegment(true, 1);
  }

  @Test
  @ExpectedFailure("journal/bug-replacement-loses-unexported-segments.md")
  void retentionPassesUnavailableSegmentWhileReplicaIsDown() {
    assertRetentionPassesDamagedSegment(false, 1);
  }

  @Test
  @ExpectedFailure("journal/bug-replacement-loses-unexported-segments.md")
  void retentionPassesTwoSegmentsThatNoReplicaCanSupply() {
    assertRetentionPassesDamagedSegment(true, 2);
  }

  @Test
  void backfillWaitsWhilePeerHasUnexportedSegmentBelowDamage() {
    SimulatedLogCluster cluster = recoverFromDamagedDisk(1000, true, 1);

    for (SimulatedReplica replica : cluster.replicas) {
      assertTrue(
          !cluster.getStatus(replica).restored() || replica.getDisk().hasFile(FIRST_NAME),
          replica.getName() + " is restored without " + FIRST_NAME);
    }
  }

  private static void assertRetentionPassesDamagedSegment(
      boolean isEveryReplicaRunning, int damagedCount) {
    SimulatedLogCluster cluster = recoverFromDamagedDisk(20, isEveryReplicaRunning, damagedCount);

    for (SimulatedReplica replica : cluster.replicas) {
      if (replica.isRunning()) {
        assertTrue(cluster.getStatus(replica).restored(), cluster.getStatus(replica).detail());
        assertTrue(cluster.getStatus(replica).firstIndex() > 20 * SEGMENT_LENGTH);
      }
    }
    assertTrue(
        cluster.findLeader().getExportDisk().hasFile(LogFiles.getSegmentName(damagedCount + 1L)));
  }

  /**
   * Two disks are lost, and the third is damaged from segment 1 on. The new disks keep 20 segments.
   */
  private static SimulatedLogCluster recoverFromDamagedDisk(
      int survivorSegmentCount, boolean isEveryReplicaRunning, int damagedCount) {
    var cluster = new SimulatedLogCluster(1, 3, createSizeLimit(20));
    MemoryDisk export = cluster.replicas.getFirst().createEmptyDisk();
    cluster.replicas.forEach(replica -> replica.setExportDisk(export));
    cluster.replicas.forEach(cluster::startReplica);
    cluster.awaitCommits(100);
    SimulatedReplica survivor = cluster.findLeader();
    SimulatedReplica follower = cluster.listFollowers().getFirst();
    cluster.listFollowers().forEach(cluster::wipeDisk);
    survivor.crash();
    survivor.setSettings(createSizeLimit(survivorSegmentCount));
    for (int number = 1; number <= damagedCount; number++) {
      survivor.getDisk().flipBit(LogFiles.getSegmentName(number), 200);
    }
    List<SimulatedReplica> started =
        isEveryReplicaRunning ? cluster.replicas : List.of(survivor, follower);
    started.forEach(cluster::startReplica);
    cluster.assertNoLeader();
    cluster.history.discardFromIndex(cluster.getStatus(survivor).lastIndex());
    started.forEach(replica -> replica.getLog().getConsensus().forceRecovery(1));
    cluster.awaitCommits(1000);
    cluster.setProposalIntervalMs(0);
    cluster.runForMs(30_000);
    return cluster;
  }

  private static LogSettings createSizeLimit(long segmentCount) {
    return new LogSettings(200, 1000, 0, 0, segmentCount * SEGMENT_LENGTH, "", 1 << 20);
  }

  @Test
  void exportKeepsFileThatAppearsDuringCopy() {
    var cluster =
        new SimulatedLogCluster(
            1, 1, new LogSettings(200, 1000, 0, 0, 10 * SEGMENT_LENGTH, "", 1 << 20));
    SimulatedReplica replica = cluster.replicas.getFirst();
    MemoryDisk export = replica.createEmptyDisk();
    byte[] expected = {1, 2, 3};
    export.setWriteHook(
        () ->
            export.visitNames(
                _ -> {
                  export.setWriteHook(() -> {});
                  export.replaceFile(FIRST_NAME, expected);
                }));
    replica.setExportDisk(export);

    cluster.startReplica(replica);
    cluster.awaitCommits(500);

    assertArrayEquals(expected, export.readAll(FIRST_NAME));
    assertEquals(0, cluster.getStatus(replica).firstIndex());
  }

  @Test
  void fileThatCannotBeInspectedIsNotAbsent(@TempDir Path directory) throws IOException {
    Files.createSymbolicLink(directory.resolve(FIRST_NAME), Path.of(FIRST_NAME));

    assertThrows(UncheckedIOException.class, () -> new FileDisk(directory).hasFile(FIRST_NAME));
  }
}
