package org.bilbrook.log;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.bilbrook.log.storage.LogLoader;
import org.bilbrook.log.storage.LogTail;
import org.bilbrook.log.storage.RecordView;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Starts on the disks that 705e754b left in the simulation after a power loss between the two
 * records of a change. Each line of commits.txt has the index, term and checksum of a commit.
 */
class StoredSuspensionTest {
  @ParameterizedTest
  @ValueSource(strings = {"705e754b-suspending", "705e754b-resuming"})
  void continuesChangeOfEarlierRelease(String fixtureName) throws IOException {
    SimulatedLogCluster cluster = loadCluster(fixtureName);
    assertTrue(cluster.replicas.stream().anyMatch(StoredSuspensionTest::isChanging));

    cluster.replicas.forEach(cluster::startReplica);

    cluster.verifyCompleteHistory();
  }

  @ParameterizedTest
  @CsvSource({
    "705e754b-suspending, 0",
    "705e754b-suspending, 1",
    "705e754b-suspending, 2",
    "705e754b-resuming, 0",
    "705e754b-resuming, 1",
    "705e754b-resuming, 2"
  })
  void waitsForEveryReplicaAndAcceptsOneEmptyDisk(String fixtureName, int lostIndex)
      throws IOException {
    SimulatedLogCluster cluster = loadCluster(fixtureName);
    SimulatedReplica lost = cluster.replicas.get(lostIndex);
    cluster.wipeDisk(lost);
    cluster.replicas.stream().filter(it -> !it.equals(lost)).forEach(cluster::startReplica);
    cluster.assertNoLeader();

    cluster.startReplica(lost);

    cluster.awaitConvergence();
  }

  @Test
  void refusesClusterFileWithOtherVoters() throws IOException {
    SimulatedReplica replica = loadCluster("705e754b-resuming").replicas.getFirst();
    replica.setReplicaNames(List.of("replica-0", "replica-1", "replica-3"));

    String message = assertThrows(IllegalArgumentException.class, replica::start).getMessage();

    assertTrue(message.contains("replica-2], but the cluster file describes"), message);
  }

  private static SimulatedLogCluster loadCluster(String fixtureName) throws IOException {
    Path fixture = Path.of("src/test/logs", fixtureName);
    var cluster = new SimulatedLogCluster(1, 3, SimulatedLogCluster.SETTINGS);
    for (String line : Files.readAllLines(fixture.resolve("commits.txt"))) {
      long[] fields = Stream.of(line.split(" ")).mapToLong(Long::parseLong).toArray();
      cluster.history.recordCommit(
          cluster.history.getCommitCount(),
          new CommitHistory.Commit(fields[0], fields[1], fields[2]));
    }
    for (SimulatedReplica replica : cluster.replicas) {
      replica.setDisk(replica.createEmptyDisk());
      try (var files = Files.newDirectoryStream(fixture.resolve(replica.getName()))) {
        for (Path file : files) {
          replica.getDisk().replaceFile(file.getFileName().toString(), Files.readAllBytes(file));
        }
      }
    }
    return cluster;
  }

  /** Bytes 6 and 7 of a record hold the new and the previous set of suspended replicas. */
  private static boolean isChanging(SimulatedReplica replica) {
    var tail = new LogTail(SimulatedLogCluster.SEGMENT_LENGTH, () -> 0);
    LogLoader.loadLog(replica.getDisk(), tail);
    RecordView record = tail.moveToRecordAfter(tail.getFirstBoundary(), tail.createView());
    while (record.getEndPosition() < tail.getEndPosition()) {
      tail.moveToRecordAfter(record.getEndPosition(), record);
    }
    return record.getBuffer().getByte(record.getOffset() + 6)
        != record.getBuffer().getByte(record.getOffset() + 7);
  }
}
