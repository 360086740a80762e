package org.bilbrook.log;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.bilbrook.log.SimulatedLogCluster.SEGMENT_LENGTH;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.agrona.CloseHelper;
import org.bilbrook.log.replica.MarkerClient;
import org.bilbrook.log.replica.MarkerServer;
import org.bilbrook.log.replica.ReadBarrier;
import org.bilbrook.log.storage.StoredRange;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup that satisfies its barrier holds every commit from before its request. */
class MarkerRequestTest {
  @TempDir Path directory;

  private final SimulatedLogCluster cluster =
      SimulatedLogCluster.startCluster(3, SimulatedLogCluster.SETTINGS);
  private final SimulatedReplica leader = cluster.findLeader();
  private final SimulatedReplica follower = cluster.listFollowers().getFirst();
  private final List<FileChannel> channels = new ArrayList<>();

  @AfterEach
  void closeChannels() {
    CloseHelper.closeAll(channels);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsForFollowerWhoseLinkIsTooSlowForLoad(boolean answerOvertakesAppends)
      throws IOException {
    startMarkerServer(follower);
    // The load is about 60,000 bytes a second.
    List<String> targetHosts = List.of(follower.getName());
    if (answerOvertakesAppends) {
      cluster.simulation.limitPortRate(
          leader.getName(), targetHosts, SimulatedReplica.LOG_PORT, 20_000);
    } else {
      cluster.simulation.impairLinks(leader.getName(), targetHosts, 0, 20_000);
    }
    cluster.runForMs(5000);
    var request = new BackupRequest(follower);
    long initialCommitIndex = cluster.getStatus(follower).commitIndex();

    request.assertUnsatisfiedForMs(5000);

    assertEquals(answerOvertakesAppends, request.pollBarrier().hasMarker());
    assertEquals(leader.getName(), cluster.getStatus(follower).leaderName());
    assertTrue(cluster.getStatus(follower).commitIndex() > initialCommitIndex);
    cluster.simulation.endImpairments();
    request.awaitCompleteBackup();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void idleLogGrowsOnlyWhileClientWaits(boolean isLeader) throws IOException {
    SimulatedReplica replica = isLeader ? leader : follower;
    startMarkerServer(replica);
    cluster.setProposalIntervalMs(0);
    cluster.runForMs(1000);
    long initialEndPosition = cluster.getStatus(leader).lastIndex();

    var request = new BackupRequest(replica);
    request.awaitCompleteBackup();

    assertEquals(initialEndPosition, request.pollBarrier().markerPosition());
    cluster.runForMs(1000);
    long endPosition = cluster.getStatus(leader).lastIndex();
    cluster.runForMs(1000);
    assertEquals(endPosition, cluster.getStatus(leader).lastIndex());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void isolatedReplicaObtainsNoMarker(boolean isLeader) throws IOException {
    SimulatedReplica replica = isLeader ? leader : follower;
    startMarkerServer(replica);
    cluster.simulation.isolateHost(replica.getName());
    var request = new BackupRequest(replica);

    request.assertUnsatisfiedForMs(2000);

    assertFalse(request.pollBarrier().hasMarker());
    cluster.simulation.healPartitions();
    request.awaitCompleteBackup();
  }

  @Test
  void ignoresDelayedAnswerToEarlierRequest() throws IOException {
    startMarkerServer(follower);
    cluster.simulation.impairLinks(leader.getName(), List.of(follower.getName()), 0, 20_000);
    cluster.runForMs(2000);
    var requests = new ArrayList<BackupRequest>();

    // Some of these start while the answer to an earlier one is queued on the link.
    while (requests.size() < 40) {
      requests.add(new BackupRequest(follower));
      cluster.runForMs(100);
      requests.forEach(BackupRequest::pollBarrier);
    }

    for (BackupRequest request : requests) {
      cluster.runUntil(() -> request.pollBarrier().hasMarker());
      assertTrue(request.pollBarrier().markerPosition() > request.lastCommitIndex);
    }
  }

  @Test
  void survivesRestartOfReplica() throws IOException {
    startMarkerServer(follower);
    new BackupRequest(follower).awaitCompleteBackup();
    follower.crash();
    cluster.awaitCommits(20);
    var request = new BackupRequest(follower);
    request.assertUnsatisfiedForMs(100);

    cluster.startReplica(follower);
    startMarkerServer(follower);

    request.awaitCompleteBackup();
  }

  private void startMarkerServer(SimulatedReplica replica) throws IOException {
    channels.add(FileChannel.open(directory.resolve(replica.getName()), CREATE, WRITE));
    replica
        .createNetwork()
        .addAgent(
            new MarkerServer(
                channels.getLast(),
                cluster.simulation.getRandom().nextLong(Long.MAX_VALUE / 2),
                replica.getLog().getConsensus().getMarkerRequests()::pollMarkerPosition));
  }

  private final class BackupRequest {
    private final SimulatedReplica replica;
    private final MarkerClient client;
    private final long lastCommitIndex =
        cluster.history.getCommit(cluster.history.getCommitCount() - 1).index();

    BackupRequest(SimulatedReplica replica) throws IOException {
      this.replica = replica;
      channels.add(FileChannel.open(directory.resolve(replica.getName())));
      client = new MarkerClient(channels.getLast());
      assertFalse(pollBarrier().hasMarker());
    }

    ReadBarrier pollBarrier() {
      try {
        return new ReadBarrier(ReadBarrier.SourceKind.RUNNING_REPLICA, client.pollMarkerPosition());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    void assertUnsatisfiedForMs(long durationMs) {
      for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 10) {
        cluster.runForMs(10);
        assertFalse(isSatisfied(), "satisfied after " + elapsedMs + " ms");
      }
    }

    void awaitCompleteBackup() {
      cluster.runUntil(() -> isSatisfied() && cluster.getStatus(replica).restored());
      StoredRange backup = StoredRange.load(cluster.createBackup(replica), SEGMENT_LENGTH);
      assertTrue(pollBarrier().isSatisfiedBy(backup.getLastPosition()));
      assertTrue(backup.getLastPosition() > lastCommitIndex);
    }

    private boolean isSatisfied() {
      return pollBarrier().isSatisfiedBy(replica.getDisk(), SEGMENT_LENGTH);
    }
  }
}
