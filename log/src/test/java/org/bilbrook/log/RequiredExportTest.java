package org.bilbrook.log;

import static org.bilbrook.log.SimulatedLogCluster.SEGMENT_LENGTH;
import static org.bilbrook.log.SimulatedLogCluster.toNanos;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.List;
import org.bilbrook.log.consensus.Consensus;
import org.bilbrook.log.storage.ConfigurationCodec;
import org.bilbrook.log.storage.LogFiles;
import org.bilbrook.log.storage.SegmentReader;
import org.bilbrook.log.storage.Snapshot;
import org.bilbrook.log.storage.StoredRange;
import org.bilbrook.transport.MemoryDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Retention deletes nothing that still has to be exported, whichever replicas are connected. */
class RequiredExportTest {
  private static final LogSettings SIZE_LIMIT = createSizeLimit(10);

  private SimulatedLogCluster cluster;
  private SimulatedReplica exporter;
  private MemoryDisk export;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsForOnlyExporter(boolean areOthersRestarted) {
    startCluster(SIZE_LIMIT, 1);
    cluster.runForMs(7000);
    exporter.crash();
    cluster.runForMs(3000);
    if (areOthersRestarted) {
      cluster.replicas.subList(1, 3).forEach(cluster::restartReplica);
    }
    cluster.awaitCommits(500);

    cluster.startReplica(exporter);

    assertExportContinuesEveryLog();
  }

  @Test
  void waitsForExporterThatNewEpochHasNotSeen() {
    startCluster(createSizeLimit(1000), 1);
    cluster.awaitCommits(100);
    cluster.replicas.forEach(SimulatedReplica::crash);
    cluster.replicas.forEach(replica -> replica.setSettings(SIZE_LIMIT));
    cluster.wipeDisk(exporter);
    List<SimulatedReplica> others = cluster.replicas.subList(1, 3);
    others.forEach(cluster::startReplica);
    cluster.assertNoLeader();
    cluster.history.discardFromIndex(
        others.stream().mapToLong(it -> cluster.getStatus(it).lastIndex()).max().orElseThrow());
    others.forEach(replica -> replica.getLog().getConsensus().forceRecovery(1));
    cluster.awaitCommits(500);

    cluster.startReplica(exporter);

    assertExportContinuesEveryLog();
  }

  @Test
  void exporterWithHigherLimitExportsWhatMajorityHasExpired() {
    startCluster(SIZE_LIMIT, 1);
    exporter.setSettings(createSizeLimit(1000));
    cluster.restartReplica(exporter);

    assertExportContinuesEveryLog();

    assertEquals(0, cluster.getStatus(exporter).firstIndex());
  }

  @Test
  void exporterOnNewDiskExportsSegmentsThatExpireDuringItsBackfill() {
    startCluster(new LogSettings(200, 1000, 0, toNanos(8000), 0, "", 5 * SEGMENT_LENGTH), 1);
    cluster.awaitCommits(1000);
    cluster.setProposalIntervalMs(40);

    cluster.wipeDisk(exporter);
    cluster.startReplica(exporter);
    cluster.runForMs(20_000);

    cluster.setProposalIntervalMs(4);
    assertExportContinuesEveryLog();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void absentReplicaWithoutExportDelaysNothing(int exporterCount) {
    startCluster(SIZE_LIMIT, exporterCount);
    cluster.awaitCommits(100);
    cluster.replicas.getLast().crash();
    SimulatedReplica learner = cluster.addReplica();
    cluster.runUntil(
        () -> cluster.pollRequest(new MemberRequest.Add(learner.getMember())).isEmpty());

    cluster.awaitCommits(1000);

    LogStatus status = cluster.getStatus(cluster.findLeader());
    assertTrue(status.commitIndex() - status.firstIndex() < 15 * SEGMENT_LENGTH, status::toString);
  }

  @Test
  void retentionContinuesAfterExporterRestartsWithoutExport() {
    startCluster(SIZE_LIMIT, 1);
    cluster.awaitCommits(100);
    exporter.setExportDisk(null);
    cluster.restartReplica(exporter);
    cluster.awaitCommits(100);
    exporter.crash();

    cluster.awaitCommits(1000);

    LogStatus status = cluster.getStatus(cluster.findLeader());
    assertTrue(status.commitIndex() - status.firstIndex() < 15 * SEGMENT_LENGTH, status::toString);
  }

  /** The holder's commit position is in that segment, so it cannot tell that all is committed. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void exportsOnlyCopyThatSnapshotInstallationSetAside(int exporterCount) {
    startCluster(new LogSettings(200, 1000, 0, 0, 20 * SEGMENT_LENGTH, "", 1 << 16), exporterCount);
    cluster.awaitCommits(100);
    SimulatedReplica holder = cluster.replicas.getLast();
    holder.crash();
    long number = findLastSegmentNumber(holder);
    String name = LogFiles.getSegmentName(number);
    cluster.awaitCommits(100);
    // The holder has stored the rest of that segment, and nothing of the next.
    holder.getDisk().replaceFile(name, exporter.getDisk().readAll(name));
    cluster.replicas.subList(0, 2).forEach(replica -> replica.getDisk().flipBit(name, 200));
    cluster.awaitCommits(1000);

    cluster.startReplica(holder);
    cluster.runUntil(() -> holder.getDisk().hasFile(name + Snapshot.UNVERIFIED_SUFFIX));

    assertExportContinuesEveryLog();
  }

  @Test
  void unverifiedSegmentBelowLostOneDelaysNothing() {
    startCluster(createSizeLimit(20), 3);
    cluster.awaitCommits(100);
    SimulatedReplica holder = cluster.replicas.getLast();
    holder.crash();
    long number = findLastSegmentNumber(holder);
    cluster.awaitCommits(150);
    for (SimulatedReplica replica : cluster.replicas.subList(0, 2)) {
      replica.getDisk().flipBit(LogFiles.getSegmentName(number), 200);
      replica.getDisk().flipBit(LogFiles.getSegmentName(number + 2), 200);
    }
    cluster.awaitCommits(1000);

    cluster.startReplica(holder);
    cluster.setProposalIntervalMs(0);
    cluster.runForMs(30_000);

    RetentionState state = cluster.findLeader().getProbe().getConfiguration().retention();
    assertEquals(number + 2, state.lostNumber());
    assertTrue(export.hasFile(LogFiles.getSegmentName(number + 10)));
  }

  @Test
  void operatorCannotAcceptLossThatBackfillHasNotReached() {
    startCluster(new LogSettings(200, 1000, 0, 0, 0, "", 10 * SEGMENT_LENGTH), 0);
    cluster.awaitCommits(100);
    SimulatedReplica holder = cluster.replicas.getLast();
    holder.crash();
    long number = findLastSegmentNumber(holder);
    String name = LogFiles.getSegmentName(number);
    cluster.awaitCommits(1000);
    holder.getDisk().replaceFile(name, exporter.getDisk().readAll(name));
    cluster.replicas.subList(0, 2).forEach(replica -> replica.getDisk().deleteFile(name));
    cluster.setProposalIntervalMs(0);
    cluster.runForMs(5000);
    cluster.startReplica(holder);
    cluster.runForMs(2000);
    assertEquals(number, exporter.getLog().getRetentionReport().unavailableNumber());

    Consensus leader = cluster.findLeader().getLog().getConsensus();
    var error = assertThrows(IllegalArgumentException.class, () -> leader.pollLoss(number));

    assertTrue(error.getMessage().startsWith(holder.getName()), error.getMessage());
    cluster.setProposalIntervalMs(4);
    cluster.verifyCompleteHistory();
  }

  /** The exporter's backfill cannot pass the lost segment, so it lacks the older ones. */
  @Test
  void operatorCannotAcceptLossUntilExporterHoldsOlderSegments() {
    startCluster(createSizeLimit(1000), 1);
    cluster.awaitCommits(400);
    cluster.setProposalIntervalMs(0);
    List<SimulatedReplica> holders = cluster.replicas.subList(1, 3);
    holders.forEach(replica -> replica.getDisk().flipBit(LogFiles.getSegmentName(2), 200));
    cluster.wipeDisk(exporter);
    cluster.startReplica(exporter);
    cluster.runForMs(10_000);

    var error = assertThrows(IllegalArgumentException.class, () -> pollLoss(2));
    assertTrue(error.getMessage().contains("export_directory"), error.getMessage());

    holders.getFirst().setExportDisk(export);
    cluster.restartReplica(holders.getFirst());
    cluster.runForMs(10_000);
    cluster.runUntil(() -> pollLoss(2).isEmpty());
    cluster.replicas.forEach(replica -> replica.setSettings(SIZE_LIMIT));
    cluster.replicas.forEach(cluster::restartReplica);
    cluster.runForMs(20_000);
    for (long number : List.of(0L, 1L)) {
      String name = LogFiles.getSegmentName(number);
      assertTrue(export.hasFile(name) || export.hasFile(name + ".detached"), name);
      assertFalse(holders.getLast().getDisk().hasFile(name), name);
    }
  }

  @Test
  void configurationOfPreviousReleaseNamesNoReplicaWithoutExport() {
    startCluster(SIZE_LIMIT, 1);
    cluster.awaitCommits(100);
    Configuration logged = cluster.findLeader().getProbe().getConfiguration();
    assertEquals(List.of("replica-1", "replica-2"), logged.retention().nonExporterNames());
    Configuration expected = logged.withRetention(logged.retention().withNonExporters(List.of()));
    byte[] content = ConfigurationCodec.encodeConfiguration(expected);

    byte[] previousContent = Arrays.copyOf(content, content.length - Short.BYTES);

    assertEquals(
        expected.retention(), ConfigurationCodec.decodeConfiguration(previousContent).retention());
  }

  /** The first {@code exporterCount} replicas share an export directory. */
  private void startCluster(LogSettings settings, int exporterCount) {
    cluster = new SimulatedLogCluster(1, 3, settings);
    exporter = cluster.replicas.getFirst();
    export = exporter.createEmptyDisk();
    cluster.replicas.subList(0, exporterCount).forEach(replica -> replica.setExportDisk(export));
    cluster.replicas.forEach(cluster::startReplica);
  }

  private String pollLoss(long segmentNumber) {
    return cluster.findLeader().getLog().getConsensus().pollLoss(segmentNumber);
  }

  private static long findLastSegmentNumber(SimulatedReplica replica) {
    long number = 0;
    while (hasRecord(replica.getDisk().readAll(LogFiles.getSegmentName(number + 1)))) {
      number++;
    }
    return number;
  }

  private static boolean hasRecord(byte[] segment) {
    return segment != null && segment[4] != 0;
  }

  private void assertExportContinuesEveryLog() {
    cluster.awaitCommits(1000);
    cluster.setProposalIntervalMs(0);
    cluster.runForMs(20_000);
    StoredRange range = StoredRange.load(export, SEGMENT_LENGTH);
    range.checkComplete();
    assertEquals(0, range.getFirstPosition());
    assertTrue(cluster.history.verifyReader(new SegmentReader(export, SEGMENT_LENGTH, range)) > 0);
    for (SimulatedReplica replica : cluster.replicas) {
      assertTrue(cluster.getStatus(replica).restored(), cluster.getStatus(replica).detail());
      RetentionState state = replica.getProbe().getConfiguration().retention();
      assertEquals(-1, state.lostNumber());
      assertTrue(export.hasFile(LogFiles.getSegmentName(state.firstRetainedNumber() - 1)));
    }
    assertFalse(cluster.replicas.getLast().getDisk().hasFile(LogFiles.getSegmentName(0)));
  }

  private static LogSettings createSizeLimit(long segmentCount) {
    return new LogSettings(200, 1000, 0, 0, segmentCount * SEGMENT_LENGTH, "", 1 << 20);
  }
}
