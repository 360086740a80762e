package org.bilbrook.log;

import static org.bilbrook.log.SimulatedLogCluster.SEGMENT_LENGTH;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.bilbrook.log.storage.LogCopier;
import org.bilbrook.log.storage.LogFiles;
import org.bilbrook.log.storage.LogLoader;
import org.bilbrook.log.storage.LogTail;
import org.bilbrook.log.storage.SegmentReader;
import org.bilbrook.log.storage.StoredRange;
import org.bilbrook.transport.Disk;
import org.bilbrook.transport.MemoryDisk;
import org.junit.jupiter.api.Test;

/** A copy holds every committed entry or fails, and a reader of its source agrees with it. */
class LogCopyFaultTest {
  /** Coprime with the record alignment, so that the damage reaches every header field. */
  private static final int DAMAGE_STRIDE = 23;

  private static final OptionalInt REFUSED = OptionalInt.empty();

  private final SimulatedLogCluster cluster =
      SimulatedLogCluster.startCluster(3, SimulatedLogCluster.SETTINGS);
  private final SimulatedReplica replica = cluster.listFollowers().getFirst();

  @Test
  void damagedBackupIsWholeOrRefused() {
    cluster.awaitConvergence();
    OptionalInt expected = getCommitCount();

    visitDamagedCopies(
        cluster.createBackup(replica),
        (damage, backup) -> {
          OptionalInt count = countEntries(backup);
          assertTrue(List.of(expected, REFUSED).contains(count), damage + ": " + count);
          assertEquals(count, countCopiedEntries(backup, replica.createEmptyDisk()), damage);
        });
  }

  @Test
  void damagedLogIsWholeOrRefused() {
    cluster.awaitConvergence();
    OptionalInt expected = getCommitCount();

    visitDamagedCopies(
        replica.getDisk(),
        (damage, log) -> {
          OptionalInt count = countEntries(log);
          assertTrue(List.of(expected, REFUSED).contains(count), damage + ": " + count);
          assertEquals(count, countCopiedEntries(log, replica.createEmptyDisk()), damage);
        });
  }

  @Test
  void refusesEmptySegmentAfterInstalledSnapshot() {
    cluster.setProposalIntervalMs(0);
    cluster.wipeDisk(replica);
    cluster.runForMs(100);
    cluster.startReplica(replica);
    cluster.runUntil(() -> cluster.getStatus(replica).restored());
    MemoryDisk disk = replica.getDisk();
    assertTrue(disk.hasFile("installed.snapshot"));
    long lastNumber = (cluster.getStatus(replica).lastIndex() - 1) / SEGMENT_LENGTH;

    disk.replaceFile(LogFiles.getSegmentName(lastNumber), new byte[0]);

    assertEquals(REFUSED, countEntries(disk));
  }

  @Test
  void repeatedBackupRepairsOrRefusesDamagedTarget() {
    MemoryDisk backup = cluster.createBackup(replica);
    cluster.awaitConvergence();

    visitDamagedCopies(
        backup,
        (damage, target) -> {
          if (tryCopyLog(replica.getDisk(), target)) {
            assertEquals(
                getCommitCount(), countCopiedEntries(target, replica.createEmptyDisk()), damage);
          }
        });
  }

  @Test
  void interruptedFirstBackupOrRestoreIsRefusedUntilRepeated() {
    cluster.awaitConvergence();

    for (MemoryDisk source : List.of(replica.getDisk(), cluster.createBackup(replica))) {
      visitInterruptedCopies(
          source,
          replica.createEmptyDisk(),
          target -> {
            OptionalInt count = countEntries(target);
            assertTrue(List.of(getCommitCount(), REFUSED).contains(count), count.toString());
            assertEquals(count, countCopiedEntries(target, replica.createEmptyDisk()));
            assertEquals(getCommitCount(), countCopiedEntries(source, target));
          });
    }
  }

  @Test
  void replicaDoesNotStartOnInterruptedRestore() {
    MemoryDisk target = replica.createEmptyDisk();
    MemoryDisk backup = cluster.createBackup(replica);
    target.schedulePowerLoss(8);
    assertThrows(
        MemoryDisk.PowerLoss.class, () -> new LogCopier(backup, target, SEGMENT_LENGTH).copyLog());
    target.cutPower();
    replica.crash();
    replica.setDisk(target);

    String message = assertThrows(IllegalArgumentException.class, replica::start).getMessage();
    assertTrue(message.contains("repeat 'bilbrook log restore'"), message);
  }

  @Test
  void interruptedRepeatKeepsEarlierBackup() {
    MemoryDisk backup = cluster.createBackup(replica);
    // Enough rounds for the new snapshot to replace the earlier one's file, and to lie beside it.
    for (int round = 0; round < 4; round++) {
      int earlierCount = countEntries(backup).orElseThrow();
      cluster.awaitCommits(110);
      cluster.awaitConvergence();

      visitInterruptedCopies(
          replica.getDisk(),
          backup,
          target -> {
            OptionalInt count = countEntries(target);
            assertTrue(count.orElse(0) >= earlierCount, count.toString());
            assertEquals(count, countCopiedEntries(target, replica.createEmptyDisk()));
            assertEquals(getCommitCount(), countCopiedEntries(replica.getDisk(), target));
          });
      assertTrue(tryCopyLog(replica.getDisk(), backup));
    }
  }

  @Test
  void copiesLogWhoseWriterOvertakesTheReader() {
    for (int commitsPerRead : new int[] {1, 5, 20, 50}) {
      int expectedCount = countEntriesInRange(replica.getDisk());
      MemoryDisk source = replica.getDisk();
      source.setReadHook(_ -> cluster.awaitCommits(commitsPerRead));
      MemoryDisk backup = replica.createEmptyDisk();

      new LogCopier(source, backup, SEGMENT_LENGTH).copyLog();
      source.setReadHook(_ -> {});

      assertTrue(countCopiedEntries(backup, replica.createEmptyDisk()).orElse(0) >= expectedCount);
    }
  }

  @Test
  void readErrorIsNotTheEndOfTheLog() {
    cluster.awaitConvergence();
    String lastName =
        LogFiles.getSegmentName((cluster.getStatus(replica).lastIndex() - 1) / SEGMENT_LENGTH);
    MemoryDisk source = replica.getDisk();
    source.setReadHook(
        name -> {
          if (name.equals(lastName)) {
            throw new UncheckedIOException(new IOException("Input/output error"));
          }
        });

    assertThrows(UncheckedIOException.class, () -> StoredRange.load(source, SEGMENT_LENGTH));
  }

  @Test
  void logOfKilledLeaderReportsItsLastCommitsAsInDoubt() {
    SimulatedReplica leader = cluster.findLeader();
    cluster.listFollowers().forEach(follower -> follower.setWriteLatencyNs(5_000_000));
    cluster.awaitCommits(10);
    cluster.replicas.forEach(SimulatedReplica::crash);
    MemoryDisk disk = leader.getDisk();
    StoredRange range = StoredRange.load(disk, SEGMENT_LENGTH).withEntriesInDoubt();

    assertTrue(countEntriesInRange(disk) < cluster.history.getCommitCount());
    assertFalse(tryCopyLog(disk, leader.createEmptyDisk()));
    CommitHistory.Commit last = cluster.history.getCommit(cluster.history.getCommitCount() - 1);
    var reader = new SegmentReader(disk, SEGMENT_LENGTH, range);
    assertTrue(reader.readEntry(last.index()));
    assertEquals(last, CommitHistory.getLoadedCommit(reader));
  }

  @Test
  void refusesReplicaLogAsTarget() {
    replica.crash();
    cluster.awaitCommits(20);
    var copier = new LogCopier(cluster.findLeader().getDisk(), replica.getDisk(), SEGMENT_LENGTH);

    assertThrows(IllegalArgumentException.class, copier::copyLog);
  }

  private OptionalInt getCommitCount() {
    return OptionalInt.of(cluster.history.getCommitCount());
  }

  /** Deletes, truncates and flips a bit of each file, except the segments in the middle. */
  private static void visitDamagedCopies(MemoryDisk disk, BiConsumer<String, MemoryDisk> visitor) {
    int segmentCount = LogFiles.listSegmentNumbers(disk, 0, Long.MAX_VALUE).length;
    List<String> names = new ArrayList<>();
    disk.visitNames(names::add);
    for (String name : names) {
      long number = LogFiles.parseSegmentNumber(name);
      if (number > 1 && number < segmentCount - LogTail.SEGMENT_COUNT) {
        continue;
      }
      MemoryDisk copy = disk.createCopy();
      copy.deleteFile(name);
      visitor.accept(name + " deleted", copy);
      byte[] content = disk.readAll(name);
      for (int offset = 0; offset < content.length; offset += DAMAGE_STRIDE) {
        copy = disk.createCopy();
        copy.flipBit(name, offset);
        visitor.accept(name + " flipped at " + offset, copy);
      }
      for (int length = 0; length < content.length; length += 32) {
        copy = disk.createCopy();
        copy.replaceFile(name, Arrays.copyOf(content, length));
        visitor.accept(name + " truncated to " + length, copy);
      }
    }
  }

  /** Cuts the power during each modification of a copy of {@code target} in turn. */
  private static void visitInterruptedCopies(
      MemoryDisk source, MemoryDisk target, Consumer<MemoryDisk> visitor) {
    for (int operationCount = 1; ; operationCount++) {
      MemoryDisk copy = target.createCopy();
      copy.schedulePowerLoss(operationCount);
      try {
        new LogCopier(source, copy, SEGMENT_LENGTH).copyLog();
        assertTrue(operationCount > 10);
        return;
      } catch (MemoryDisk.PowerLoss e) {
        copy.cutPower();
        visitor.accept(copy);
      }
    }
  }

  private int countEntriesInRange(Disk disk) {
    return cluster.history.verifyReader(
        new SegmentReader(disk, SEGMENT_LENGTH, StoredRange.load(disk, SEGMENT_LENGTH)));
  }

  /** Reads as {@code orders} does. */
  private OptionalInt countEntries(Disk disk) {
    try {
      StoredRange range = StoredRange.load(disk, SEGMENT_LENGTH);
      range.checkComplete();
      return range.hasEntriesInDoubt() ? REFUSED : OptionalInt.of(countEntriesInRange(disk));
    } catch (CorruptLogException | IllegalArgumentException e) {
      return REFUSED;
    }
  }

  private static boolean tryCopyLog(Disk source, Disk target) {
    try {
      return !new LogCopier(source, target, SEGMENT_LENGTH).copyLog().hasOmittedEntries();
    } catch (CorruptLogException | IllegalArgumentException e) {
      return false;
    }
  }

  /** Also checks that a starting replica loads all of the copy. */
  private OptionalInt countCopiedEntries(Disk source, Disk target) {
    if (!tryCopyLog(source, target)) {
      return REFUSED;
    }
    var tail = new LogTail(SEGMENT_LENGTH, () -> 0);
    assertTrue(LogLoader.loadLog(target, tail));
    assertEquals(
        StoredRange.load(target, SEGMENT_LENGTH).getLastPosition(), tail.getLastReadablePosition());
    return OptionalInt.of(countEntriesInRange(target));
  }
}
