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
import org.bilbrook.transport.MemoryDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

  @Test
  void replicaIsReadyAfterOutageInWhichItsSizeLimitWasRaised() {
    assertReadyAfterOutageWithHigherLimit(true);
  }

  @Test
  void replicaWithoutExportIsReadyAfterOutageInWhichItsSizeLimitWasRaised() {
    assertReadyAfterOutageWithHigherLimit(false);
  }

  private static void assertReadyAfterOutageWithHigherLimit(boolean hasExport) {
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
  void damagedSegmentBelowGapIsRepairedAndExported() {
    var cluster = SimulatedLogCluster.startCluster(3, createSizeLimit(1000));
    cluster.awaitCommits(100);
    SimulatedReplica follower = cluster.listFollowers().getFirst();
    follower.crash();
    String name = LogFiles.getSegmentName(1);
    byte[] expected = follower.getDisk().readAll(name);
    follower.getDisk().flipBit(name, 200);
    cluster.awaitCommits(500);
    MemoryDisk export = follower.createEmptyDisk();
    follower.setExportDisk(export);
    // The backfill rate is so low that retention reaches segment 1 before the gap is filled.
    follower.setSettings(
        new LogSettings(200, 1000, 0, 0, 10 * SEGMENT_LENGTH, "", 20 * SEGMENT_LENGTH));
    cluster.setProposalIntervalMs(0);

    cluster.startReplica(follower);
    cluster.runUntil(() -> export.hasFile(LogFiles.getSegmentName(2)));

    assertArrayEquals(expected, export.readAll(name));
    cluster.runUntil(() -> cluster.getStatus(follower).restored());
  }

  @Test
  void segmentThatIsRestoredDuringFetchIsExported() {
    var cluster = SimulatedLogCluster.startCluster(3, createSizeLimit(1000));
    SimulatedReplica follower = cluster.listFollowers().getFirst();
    MemoryDisk export = follower.createEmptyDisk();
    follower.setExportDisk(export);
    expireSegmentsOnPeers(cluster, follower);
    byte[] expected = follower.getDisk().readAll(FIRST_NAME);
    assertNotNull(expected);
    cluster.replicas.forEach(each -> each.setHungAgentName(each.equals(follower) ? "" : "history"));
    follower.getDisk().deleteFile(FIRST_NAME);
    cluster.runUntil(() -> cluster.getStatus(follower).detail().contains(FIRST_NAME));

    follower.getDisk().replaceFile(FIRST_NAME, expected);
    cluster.replicas.forEach(each -> each.setHungAgentName(""));
    cluster.runUntil(() -> cluster.getStatus(follower).restored());
    follower.setSettings(createSizeLimit(10));
    cluster.restartReplica(follower);
    cluster.runUntil(() -> export.hasFile(LogFiles.getSegmentName(1)));

    assertArrayEquals(expected, export.readAll(FIRST_NAME));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyCopiesWithinSizeLimitSurviveLossOfLaterSegment(boolean isRestarted) {
    var cluster = SimulatedLogCluster.startCluster(3, createSizeLimit(1000));
    SimulatedReplica follower = cluster.listFollowers().getFirst();
    expireSegmentsOnPeers(cluster, follower);
    String name = LogFiles.getSegmentName(2);
    byte[] backup = follower.getDisk().readAll(name);
    assertNotNull(backup);

    follower.getDisk().deleteFile(name);
    if (isRestarted) {
      cluster.restartReplica(follower);
    }
    cluster.runForMs(10_000);

    assertTrue(follower.getDisk().hasFile(FIRST_NAME), FIRST_NAME + " was deleted");
    follower.getDisk().replaceFile(name, backup);
    cluster.restartReplica(follower);
    cluster.runUntil(() -> cluster.getStatus(follower).restored());
    assertEquals(0, cluster.getStatus(follower).firstIndex());
  }

  @Test
  void onlyCopiesWithinBothLimitsSurviveLossOfLaterSegment() {
    var cluster = SimulatedLogCluster.startCluster(3, createSizeLimit(1000));
    SimulatedReplica follower = cluster.listFollowers().getFirst();
    follower.setSettings(
        new LogSettings(200, 1000, 0, toNanos(1_000_000), 1000 * SEGMENT_LENGTH, "", 1 << 20));
    expireSegmentsOnPeers(cluster, follower);

    follower.getDisk().deleteFile(LogFiles.getSegmentName(2));
    cluster.runForMs(10_000);

    assertTrue(follower.getDisk().hasFile(FIRST_NAME), FIRST_NAME + " was deleted");
  }

  @ParameterizedTest
  @CsvSource({"60000, 10", "5000, 0"})
  void onlyCopiesBelowGapSurviveUntilTheyExceedRetentionAge(long peerAgeMs, long peerSegmentCount) {
    var higherLimits = new LogSettings(200, 1000, 0, toNanos(60_000), 0, "", 1 << 20);
    var lowerLimits =
        new LogSettings(
            200, 1000, 0, toNanos(peerAgeMs), peerSegmentCount * SEGMENT_LENGTH, "", 1 << 20);
    var cluster = SimulatedLogCluster.startCluster(3, higherLimits);
    SimulatedReplica follower = cluster.listFollowers().getFirst();
    for (SimulatedReplica replica : cluster.replicas) {
      replica.setSettings(replica.equals(follower) ? higherLimits : lowerLimits);
      cluster.restartReplica(replica);
    }
    cluster.awaitCommits(100);
    follower.crash();
    cluster.awaitCommits(500);
    cluster.setProposalIntervalMs(0);
    cluster.runForMs(30_000);
    follower.setSettings(higherLimits);

    cluster.startReplica(follower);
    cluster.runForMs(5000);

    assertEquals(
        List.of(follower),
        cluster.replicas.stream().filter(each -> each.getDisk().hasFile(FIRST_NAME)).toList());

    for (SimulatedReplica replica : cluster.replicas) {
      replica.setSettings(higherLimits);
      cluster.restartReplica(replica);
    }
    // Only the peers' ages pass the limit, because the follower's omit its downtime.
    cluster.runForMs(35_000);

    assertTrue(cluster.getStatus(follower).restored(), cluster.getStatus(follower).detail());
  }

  @Test
  void replicaWithHigherLimitIsReadyAfterDamage() {
    assertReadyAfterDamageWithHigherLimit(true);
  }

  @Test
  void replicaWithHigherLimitAndNoExportIsReadyAfterDamage() {
    assertReadyAfterDamageWithHigherLimit(false);
  }

  @Test
  void replicaWithHigherLimitIsReadyAfterLossOfTwoSegments() {
    var cluster = SimulatedLogCluster.startCluster(3, createSizeLimit(1000));
    SimulatedReplica follower = cluster.listFollowers().getFirst();
    follower.setExportDisk(follower.createEmptyDisk());
    expireSegmentsOnPeers(cluster, follower);

    follower.getDisk().deleteFile(FIRST_NAME);
    follower.getDisk().deleteFile(LogFiles.getSegmentName(1));
    cluster.runForMs(30_000);

    assertTrue(cluster.getStatus(follower).restored(), cluster.getStatus(follower).detail());
  }

  private static void assertReadyAfterDamageWithHigherLimit(boolean hasExport) {
    var cluster = SimulatedLogCluster.startCluster(3, createSizeLimit(1000));
    SimulatedReplica follower = cluster.listFollowers().getFirst();
    MemoryDisk export = follower.createEmptyDisk();
    follower.setExportDisk(hasExport ? export : null);
    expireSegmentsOnPeers(cluster, follower);
    byte[] expected = follower.getDisk().readAll(FIRST_NAME);
    assertNotNull(expected);

    follower.getDisk().deleteFile(LogFiles.getSegmentName(2));
    cluster.runForMs(10_000);

    assertArrayEquals(expected, (hasExport ? export : follower.getDisk()).readAll(FIRST_NAME));
    assertTrue(cluster.getStatus(follower).restored(), cluster.getStatus(follower).detail());
  }

  /** Restarts every replica, the peers of {@code holder} with a limit of 10 segments. */
  private static void expireSegmentsOnPeers(SimulatedLogCluster cluster, SimulatedReplica holder) {
    for (SimulatedReplica replica : cluster.replicas) {
      if (!replica.equals(holder)) {
        replica.setSettings(createSizeLimit(10));
      }
      cluster.restartReplica(replica);
    }
    cluster.awaitCommits(500);
    cluster.setProposalIntervalMs(0);
    cluster.runForMs(2000);
  }

  @Test
  void retentionPassesSegmentThatNoReplicaCanSupply() {
    assertRetentionHasPassed(recoverFromDamagedDisk(20, true, 1, false), 1);
  }

  /** The others cannot tell whether the absent replica has an intact copy. */
  @Test
  void retentionPassesUnavailableSegmentOnceAbsentReplicaHasAnswered() {
    SimulatedLogCluster cluster = recoverFromDamagedDisk(20, false, 1, false);
    RetentionState state = cluster.findLeader().getProbe().getConfiguration().retention();
    assertEquals(List.of(1L, -1L), List.of(state.firstRetainedNumber(), state.lostNumber()));

    cluster.replicas.stream().filter(it -> !it.isRunning()).forEach(cluster::startReplica);
    cluster.runForMs(30_000);

    assertRetentionHasPassed(cluster, 1);
  }

  @Test
  void retentionPassesTwoSegmentsThatNoReplicaCanSupply() {
    assertRetentionHasPassed(recoverFromDamagedDisk(20, true, 2, false), 2);
  }

  @Test
  void backfillWaitsWhilePeerHasUnexportedSegmentBelowDamage() {
    SimulatedLogCluster cluster = recoverFromDamagedDisk(1000, true, 1, true);

    for (SimulatedReplica replica : cluster.replicas) {
      assertTrue(
          !cluster.getStatus(replica).restored() || replica.getDisk().hasFile(FIRST_NAME),
          replica.getName() + " is restored without " + FIRST_NAME);
    }
  }

  @Test
  void peerWithHigherLimitExportsSegmentBelowDamage() {
    SimulatedLogCluster cluster = recoverFromDamagedDisk(1000, true, 1, false);

    assertTrue(cluster.findLeader().getExportDisk().hasFile(FIRST_NAME));
    for (SimulatedReplica replica : cluster.replicas) {
      assertTrue(cluster.getStatus(replica).restored(), cluster.getStatus(replica).detail());
    }
  }

  private static void assertRetentionHasPassed(SimulatedLogCluster cluster, int damagedCount) {
    for (SimulatedReplica replica : cluster.replicas) {
      assertTrue(cluster.getStatus(replica).restored(), cluster.getStatus(replica).detail());
      assertTrue(cluster.getStatus(replica).firstIndex() > 20 * SEGMENT_LENGTH);
    }
    assertTrue(
        cluster.findLeader().getExportDisk().hasFile(LogFiles.getSegmentName(damagedCount + 1L)));
  }

  /**
   * Two disks are lost, and the third is damaged from segment 1 on. The new disks keep 20 segments.
   */
  private static SimulatedLogCluster recoverFromDamagedDisk(
      int survivorSegmentCount,
      boolean isEveryReplicaRunning,
      int damagedCount,
      boolean isExportFailing) {
    var cluster = new SimulatedLogCluster(1, 3, createSizeLimit(20));
    MemoryDisk export = cluster.replicas.getFirst().createEmptyDisk();
    cluster.replicas.forEach(replica -> replica.setExportDisk(export));
    export.setFailing(isExportFailing);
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
