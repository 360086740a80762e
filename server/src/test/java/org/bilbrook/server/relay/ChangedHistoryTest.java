package org.bilbrook.server.relay;

import static org.bilbrook.server.relay.SimulatedTree.MILLISECOND_NS;
import static org.bilbrook.server.relay.SimulatedTree.SECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.bilbrook.client.participant.FeedException;
import org.bilbrook.client.participant.FeedPosition;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.setup.LocalTopology;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What relays and participants do when the log is restored to batch 100 of 150. */
class ChangedHistoryTest {
  private SimulatedTree tree;
  private FeedPosition restoredPosition;
  private RecordingParticipant ahead;

  @BeforeEach
  void fillLog(@TempDir Path directory) throws IOException {
    tree = new SimulatedTree(1, directory, LocalTopology.createDefault().withRootRelays(3));
    tree.electLeader(1);
    tree.addLiveParticipants(1);
    ahead = tree.participants.getFirst();
    tree.runBatches(100);
    tree.awaitLive();
    restoredPosition = ahead.position;
    tree.runBatches(50);
    tree.awaitLive();
  }

  /** The new history is shorter, as long and longer, with batches of equal length. */
  @ParameterizedTest
  @ValueSource(ints = {0, 50, 80})
  void endsFeedOfParticipantThatWasAhead(int newBatchCount) {
    tree.restoreLog(100);
    tree.runBatches(newBatchCount);
    RecordingParticipant resumed = resumeFrom(ahead.position);

    tree.simulation.runFor(2 * SECOND_NS);

    assertEquals(FeedException.Reason.HISTORY_CHANGED, ahead.error.getReason());
    assertEquals(FeedException.Reason.HISTORY_CHANGED, resumed.error.getReason());
    assertEquals(150, ahead.getLastBatchNumber());
    assertEquals(List.of(), resumed.deliveries);
  }

  @Test
  void servesOnlyTheNewHistoryFromTheRestoredPosition() {
    tree.restoreLog(100);
    tree.runBatches(80);

    RecordingParticipant resumed = resumeFrom(restoredPosition);
    tree.awaitLive();

    assertNull(resumed.error);
    assertEquals(80, resumed.deliveries.size());
    assertEquals(tree.epoch, resumed.position.epoch());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void keepsLiveEndAcrossLosslessRestoreBeforeFirstBatch(int missedBatchCount) {
    RecordingParticipant idle = restoreBesideIdleParticipant(150, missedBatchCount);
    tree.runBatches(10);
    tree.awaitLive();

    assertNull(idle.error);
    assertEquals(151, idle.deliveries.getFirst().batchNumber());
    assertEquals(missedBatchCount + 10, idle.deliveries.size());
  }

  @Test
  void endsFeedBeforeFirstBatchIfRestoredLogEndsBeforeLocatedLiveEnd() {
    RecordingParticipant idle = restoreBesideIdleParticipant(100, 20);

    assertNotNull(idle.error);
    assertEquals(FeedException.Reason.HISTORY_CHANGED, idle.error.getReason());
    assertEquals(List.of(), idle.deliveries);
  }

  @Test
  void reportsObservedCommitOnlyWithinItsEpoch() {
    tree.simulation.runFor(100 * MILLISECOND_NS);
    assertEquals(150, tree.observedCommitIndex);

    tree.restoreLog(100);
    tree.observedCommitIndex = 0;
    tree.simulation.runFor(SECOND_NS);

    assertEquals(0, tree.observedCommitIndex);
  }

  @Test
  void endsFeedAtLiveBatchOfAnotherEpoch() {
    tree.advanceEpoch();
    tree.runBatches(10);

    assertEquals(FeedException.Reason.HISTORY_CHANGED, ahead.error.getReason());
    assertEquals(150, ahead.getLastBatchNumber());
  }

  @Test
  void relayThatMissedTheRestoreFetchesNothingFromTheNewHistory() {
    ahead.client.close();
    List<NodeConfig> edges = tree.cluster.getEdgeRelays();
    edges.forEach(edge -> tree.killNode(edge.name()));
    edges.forEach(edge -> tree.startRelay(edge.name()));
    tree.simulation.runFor(200 * MILLISECOND_NS);
    tree.cluster.getNodes(NodeRole.RELAY).stream()
        .filter(relay -> !edges.contains(relay))
        .forEach(root -> tree.setPaused(root.name(), true));
    tree.restoreLog(100);
    tree.runBatches(80);

    RecordingParticipant resumed = resumeFrom(restoredPosition);
    tree.simulation.runFor(SECOND_NS);

    assertEquals(List.of(), resumed.deliveries);
  }

  /** Returns a participant that started at the live end, and reconnected after the new batches. */
  private RecordingParticipant restoreBesideIdleParticipant(
      long lastBatchNumber, int newBatchCount) {
    RecordingParticipant idle =
        tree.addParticipant(tree.addFirm(), ParticipantSettings.createDefault());
    tree.simulation.runFor(SECOND_NS);
    assertEquals(ahead.client.getNextSequence(), idle.client.getNextSequence());
    idle.network.setPaused(true);
    tree.restoreLog(lastBatchNumber);
    tree.runBatches(newBatchCount);
    tree.simulation.runFor(200 * MILLISECOND_NS);
    idle.network.setPaused(false);
    tree.simulation.runFor(2 * SECOND_NS);
    return idle;
  }

  private RecordingParticipant resumeFrom(FeedPosition position) {
    return tree.addParticipant(
        tree.addFirm(), ParticipantSettings.createDefault().withStartPosition(position));
  }
}
