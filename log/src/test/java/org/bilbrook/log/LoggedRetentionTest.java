package org.bilbrook.log;

import static org.bilbrook.log.SimulatedLogCluster.SEGMENT_LENGTH;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.bilbrook.log.storage.LogCopier;
import org.bilbrook.log.storage.LogFiles;
import org.bilbrook.log.storage.SegmentReader;
import org.bilbrook.log.storage.StoredRange;
import org.bilbrook.transport.MemoryDisk;
import org.junit.jupiter.api.Test;

/** The decision on retention in the log. {@code -Dlog.seedCount=N} searches further. */
class LoggedRetentionTest {
  private static final long SEED_COUNT = Long.getLong("log.seedCount", 20);

  @Test
  void lowerLimitOfMinorityDeletesNothing() {
    var cluster = SimulatedLogCluster.startCluster(3, SimulatedLogCluster.SETTINGS);
    SimulatedReplica replica = cluster.listFollowers().getFirst();
    replica.setSettings(createSizeLimit(3));
    cluster.restartReplica(replica);
    cluster.awaitCommits(500);

    cluster.verifyCompleteHistory();
  }

  @Test
  void lowerLimitFreesDisksThatCanStoreNoRecord() {
    var cluster = SimulatedLogCluster.startCluster(3, SimulatedLogCluster.SETTINGS);
    cluster.awaitCommits(500);
    for (SimulatedReplica replica : cluster.replicas) {
      replica.getDisk().setCapacityBytes(0);
      replica.getDisk().setCapacityBytes(-replica.getDisk().getFreeBytes() + SEGMENT_LENGTH / 2);
    }
    cluster.runForMs(20_000);
    int commitCount = cluster.history.getCommitCount();
    cluster.runForMs(2000);
    assertEquals(commitCount, cluster.history.getCommitCount());

    for (SimulatedReplica replica : cluster.replicas) {
      replica.setSettings(createSizeLimit(10));
      cluster.restartReplica(replica);
    }
    // A failed write ends a replica, which its supervisor restarts.
    for (int round = 0; round < 5; round++) {
      cluster.runForMs(1000);
      repairAll(cluster);
    }

    cluster.awaitCommits(500);
  }

  @Test
  void followerWithFullDiskDeletesReleasedSegmentsBeforeItCatchesUp() {
    var cluster = SimulatedLogCluster.startCluster(3, createSizeLimit(10));
    cluster.awaitCommits(300);
    SimulatedReplica follower = cluster.listFollowers().getFirst();
    follower.crash();
    follower.getDisk().setCapacityBytes(0);
    follower.getDisk().setCapacityBytes(-follower.getDisk().getFreeBytes());
    for (SimulatedReplica replica : cluster.replicas) {
      replica.setSettings(createSizeLimit(3));
    }
    cluster.runForMs(3000);
    cluster.replicas.stream().filter(SimulatedReplica::isRunning).forEach(cluster::restartReplica);
    cluster.awaitCommits(300);
    follower.setHungAgentName("history");

    cluster.startReplica(follower);
    cluster.runForMs(500);
    follower.setHungAgentName("");
    cluster.runForMs(3000);

    assertNull(follower.getFailure());
    assertTrue(cluster.getStatus(follower).restored());
  }

  /** Its ages advance only while it runs, so it must not exit before they exceed its limit. */
  @Test
  void followerWithFullDiskRunsUntilReleasedSegmentsExceedItsAgeLimit() {
    assertFullFollowerReturnsWithinMs(25_000);
  }

  @Test
  void followerWithFullDiskReturnsPromptlyUnderAgeLimit() {
    assertFullFollowerReturnsWithinMs(5000);
  }

  private static void assertFullFollowerReturnsWithinMs(long timeoutMs) {
    var settings = new LogSettings(200, 1000, 0, TimeUnit.SECONDS.toNanos(20), 0, "", 1 << 20);
    var cluster = new SimulatedLogCluster(1, 3, settings);
    cluster.replicas.forEach(cluster::startReplica);
    cluster.awaitCommits(300);
    SimulatedReplica follower = cluster.listFollowers().getFirst();
    follower.crash();
    follower.getDisk().setCapacityBytes(0);
    follower.getDisk().setCapacityBytes(-follower.getDisk().getFreeBytes());
    cluster.awaitCommits(300);
    cluster.setProposalIntervalMs(0);
    cluster.runForMs(25_000);

    cluster.startReplica(follower);
    cluster.runForMs(timeoutMs);

    assertNull(follower.getFailure());
    assertTrue(cluster.getStatus(follower).restored());
  }

  /** The two other replicas cannot tell the holder's absence from the loss of its segments. */
  @Test
  void waitsForAbsentHolderOfUnexportedSegments() {
    var settings = new LogSettings(200, 1000, 0, 0, 10 * SEGMENT_LENGTH, "", 20 * SEGMENT_LENGTH);
    var cluster = new SimulatedLogCluster(1, 3, settings);
    MemoryDisk export = startWithSharedExport(cluster);
    export.setFailing(true);
    cluster.awaitCommits(1000);
    SimulatedReplica holder = cluster.findLeader();
    List<SimulatedReplica> others = cluster.listFollowers();
    others.forEach(cluster::wipeDisk);
    cluster.replicas.forEach(cluster::restartReplica);
    cluster.assertNoLeader();
    cluster.history.discardFromIndex(cluster.getStatus(holder).lastIndex());
    cluster.replicas.forEach(replica -> replica.getLog().getConsensus().forceRecovery(1));
    cluster.runUntil(() -> others.stream().allMatch(it -> cluster.getStatus(it).intact()));
    holder.crash();
    export.setFailing(false);
    cluster.awaitCommits(500);
    cluster.runForMs(10_000);
    others.forEach(replica -> assertFalse(cluster.getStatus(replica).restored()));

    cluster.startReplica(holder);

    assertExportContinuesEveryLog(cluster, export);
  }

  @Test
  void restoredBackupIsReplicatedWhole() {
    var cluster = SimulatedLogCluster.startCluster(3, createSizeLimit(10));
    MemoryDisk backup = cluster.createBackup(cluster.findLeader());
    for (int round = 0; round < 30; round++) {
      cluster.awaitConvergence();
      new LogCopier(cluster.findLeader().getDisk(), backup, SEGMENT_LENGTH).copyLog();
    }
    assertTrue(cluster.getStatus(cluster.findLeader()).firstIndex() > 0);
    cluster.replicas.forEach(replica -> replica.setSettings(SimulatedLogCluster.SETTINGS));
    cluster.restoreCluster(backup);
    cluster.awaitConvergence();

    SimulatedReplica replaced = cluster.listFollowers().getFirst();
    cluster.wipeDisk(replaced);
    cluster.startReplica(replaced);

    cluster.verifyCompleteHistory();
  }

  /** The new epoch starts without a decision, as a log of an earlier release does. */
  @Test
  void replacedReplicaNeedsNoSegmentThatEarlierEpochDeleted() {
    var cluster = SimulatedLogCluster.startCluster(3, createSizeLimit(10));
    cluster.awaitCommits(500);
    cluster.awaitConvergence();
    MemoryDisk backup = cluster.createBackup(cluster.findLeader());
    cluster.replicas.forEach(replica -> replica.setSettings(SimulatedLogCluster.SETTINGS));
    cluster.restoreCluster(backup);
    SimulatedReplica replaced = cluster.replicas.getFirst();
    cluster.wipeDisk(replaced);
    cluster.startReplica(replaced);

    cluster.runUntil(() -> cluster.getStatus(replaced).restored());

    assertEquals(
        StoredRange.load(backup, SEGMENT_LENGTH).getFirstPosition(),
        cluster.getStatus(replaced).firstIndex());
  }

  @Test
  void randomFaultsLoseNoSegment() {
    LongStream.range(0, SEED_COUNT)
        .parallel()
        .forEach(
            seed -> {
              try {
                runRandomFaults(seed);
              } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("seed " + seed, e);
              }
            });
  }

  private static void runRandomFaults(long seed) {
    var cluster = new SimulatedLogCluster(seed, 3, createSizeLimit(10));
    Random random = cluster.simulation.getRandom();
    MemoryDisk export = startWithSharedExport(cluster);
    cluster.awaitCommits(100);
    for (int faultIndex = 0; faultIndex < 40; faultIndex++) {
      SimulatedReplica target = cluster.replicas.get(random.nextInt(3));
      switch (random.nextInt(8)) {
        case 0 -> target.crash();
        case 1 -> target.getDisk().schedulePowerLoss(1 + random.nextInt(40));
        case 2 -> cluster.simulation.isolateHost(target.getName());
        case 3 -> export.setFailing(random.nextBoolean());
        case 4 -> target.setSettings(createSizeLimit(3 + random.nextInt(40)));
        case 5 -> {
          repairAll(cluster);
          cluster.awaitConvergence();
          cluster.runUntil(() -> isEveryReplicaRestored(cluster));
          cluster.wipeDisk(target);
          cluster.startReplica(target);
        }
        default -> repairAll(cluster);
      }
      cluster.runForMs(random.nextInt(1500));
    }
    export.setFailing(false);
    repairAll(cluster);
    assertExportContinuesEveryLog(cluster, export);
  }

  private static void assertExportContinuesEveryLog(
      SimulatedLogCluster cluster, MemoryDisk export) {
    cluster.awaitCommits(1000);
    cluster.setProposalIntervalMs(0);
    cluster.runForMs(20_000);
    assertTrue(isEveryReplicaRestored(cluster));
    StoredRange range = StoredRange.load(export, SEGMENT_LENGTH);
    assertEquals(0, range.getFirstPosition());
    assertTrue(cluster.history.verifyReader(new SegmentReader(export, SEGMENT_LENGTH, range)) > 0);
    for (SimulatedReplica replica : cluster.replicas) {
      long firstNumber = cluster.getStatus(replica).firstIndex() / SEGMENT_LENGTH;
      assertTrue(firstNumber > 0 && export.hasFile(LogFiles.getSegmentName(firstNumber - 1)));
      assertEquals(-1, replica.getProbe().getConfiguration().retention().lostNumber());
    }
  }

  private static boolean isEveryReplicaRestored(SimulatedLogCluster cluster) {
    return cluster.replicas.stream().allMatch(replica -> cluster.getStatus(replica).restored());
  }

  private static void repairAll(SimulatedLogCluster cluster) {
    cluster.simulation.healPartitions();
    for (SimulatedReplica replica : cluster.replicas) {
      replica.getDisk().schedulePowerLoss(0);
      if (!replica.isRunning()) {
        cluster.startReplica(replica);
      }
    }
  }

  private static MemoryDisk startWithSharedExport(SimulatedLogCluster cluster) {
    MemoryDisk export = cluster.replicas.getFirst().createEmptyDisk();
    cluster.replicas.forEach(replica -> replica.setExportDisk(export));
    cluster.replicas.forEach(cluster::startReplica);
    return export;
  }

  private static LogSettings createSizeLimit(long segmentCount) {
    return new LogSettings(200, 1000, 0, 0, segmentCount * SEGMENT_LENGTH, "", 1 << 20);
  }
}
