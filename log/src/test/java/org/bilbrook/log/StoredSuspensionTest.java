package org.bilbrook.log;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.bilbrook.log.storage.Suspensions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Starts on the disks that 705e754b left in the simulation after a power loss between the two
 * records of a change. Each line of commits.txt has the index, term and checksum of a commit.
 */
class StoredSuspensionTest {
  @ParameterizedTest
  @ValueSource(strings = {"705e754b-suspending", "705e754b-resuming"})
  void continuesChangeOfEarlierRelease(String fixtureName) throws IOException {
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
    assertTrue(
        cluster.replicas.stream()
            .map(SuspensionSafetyTest::readSuspensions)
            .anyMatch(Suspensions::isChanging));

    cluster.replicas.forEach(cluster::startReplica);

    cluster.verifyCompleteHistory();
  }
}
