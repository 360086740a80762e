package org.bilbrook.server.relay;

import static org.bilbrook.server.relay.SimulatedTree.ORDERS_PER_BATCH;
import static org.bilbrook.server.relay.SimulatedTree.SECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.io.IOException;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.client.participant.BatchDecryptor;
import org.bilbrook.client.participant.Delivery;
import org.bilbrook.client.participant.FeedException;
import org.bilbrook.client.participant.FeedListener;
import org.bilbrook.client.participant.FeedPosition;
import org.bilbrook.client.participant.FeedState;
import org.bilbrook.client.participant.ParticipantClient;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.protocol.MarketEvent;
import org.bilbrook.server.node.release.TopicStarts;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.transport.SimulatedNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Topic A starts in batch 1 and topic B in batch 10, and all batches are under 250 ms old. */
class SnapshotStartTest {
  private static final int BATCH_COUNT = 20;
  private static final long START_OF_B = 9 * ORDERS_PER_BATCH + 1;
  private static final ParticipantSettings SETTINGS =
      ParticipantSettings.createDefault().withTopics(List.of("A", "B"));

  private final UnsafeBuffer sequences = new UnsafeBuffer(new byte[2 * Long.BYTES]);
  private SimulatedTree tree;

  @BeforeEach
  void publishSnapshots(@TempDir Path directory) throws IOException {
    tree = new SimulatedTree(1, directory, LocalTopology.createDefault().withRelays(1, 1));
    sequences.putLong(0, 1, ByteOrder.LITTLE_ENDIAN);
    sequences.putLong(Long.BYTES, START_OF_B, ByteOrder.LITTLE_ENDIAN);
    tree.distributors.forEach(
        it -> it.setTopicIndex((_, _) -> new TopicStarts(1, 1, BATCH_COUNT, sequences)));
    tree.simulation.runFor(SECOND_NS);
    tree.runBatches(BATCH_COUNT);
    tree.simulation.runFor(SECOND_NS / 50);
  }

  @ParameterizedTest
  @ValueSource(longs = {ParticipantSettings.LATEST_SNAPSHOT, 1})
  void isLiveOnlyWithEveryBatchThatWasReleasedAtStart(long startSequence) {
    Reader reader = readFeed(SETTINGS.withStartSequence(startSequence));

    assertEquals(List.of(BATCH_COUNT), reader.batchCountsAtLiveState);
    assertEquals(List.of(BATCH_COUNT), reader.batchCountsAtLiveEnd);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 12})
  void resumedFeedIsLiveOnlyWithEveryBatchThatWasReleasedAtStart(int readBatchCount) {
    FeedPosition position =
        readFeed(SETTINGS.withStartAtLatestSnapshot(), SECOND_NS / 10)
            .positions
            .get(readBatchCount - 1);

    Reader resumed = readFeed(SETTINGS.withStartPosition(position));

    assertEquals(List.of(BATCH_COUNT - readBatchCount), resumed.batchCountsAtLiveState);
    assertEquals(List.of(), resumed.batchCountsAtLiveEnd);
  }

  @Test
  void resumedFeedIsAtLiveEndWithBatchThatIsReleasedAfterItsStart() {
    FeedPosition position = readFeed(SETTINGS.withStartAtLatestSnapshot()).positions.getFirst();
    var reader = new Reader();
    startReader(SETTINGS.withStartPosition(position), reader);
    tree.simulation.runFor(SECOND_NS / 50);

    tree.runBatches(1);
    tree.simulation.runFor(SECOND_NS / 50);

    assertEquals(List.of(BATCH_COUNT), reader.batchCountsAtLiveEnd);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void isNotLiveOnRelayThatHasJustLostItsLeader(boolean isResumed) {
    FeedPosition position =
        readFeed(SETTINGS.withStartAtLatestSnapshot(), SECOND_NS / 10).positions.getFirst();
    tree.simulation.partitionHosts("replica-1", "relay-1");
    tree.runBatches(5);

    Reader reader =
        readFeed(
            isResumed ? SETTINGS.withStartPosition(position) : SETTINGS.withStartSequence(1),
            SECOND_NS / 2);

    assertEquals(BATCH_COUNT - (isResumed ? 1 : 0), reader.positions.size());
    assertEquals(List.of(), reader.batchCountsAtLiveState);
    assertEquals(List.of(), reader.batchCountsAtLiveEnd);
  }

  @Test
  void resumedFeedHasSamePositions() {
    List<FeedPosition> positions = readFeed(SETTINGS.withStartAtLatestSnapshot()).positions;

    Reader resumed = readFeed(SETTINGS.withStartPosition(positions.getFirst()));

    assertEquals("A=1,B=" + START_OF_B, positions.get(8).topicStarts());
    assertEquals("", positions.get(9).topicStarts());
    assertEquals(positions.subList(1, BATCH_COUNT), resumed.positions);
  }

  @Test
  void reportsRestoreThatMayHaveLostPendingSnapshot() {
    List<FeedPosition> positions = readFeed(SETTINGS.withStartAtLatestSnapshot()).positions;
    tree.restoreLog(15);
    tree.simulation.runFor(SECOND_NS);

    assertEquals(
        FeedException.Reason.HISTORY_CHANGED,
        readFeed(SETTINGS.withStartPosition(positions.getFirst())).error.getReason());
    assertNull(readFeed(SETTINGS.withStartPosition(positions.get(12))).error);
  }

  @Test
  void reportsRestoreThatEndsDirectlyBeforeSnapshot() {
    FeedPosition position = readFeed(SETTINGS.withStartAtLatestSnapshot()).positions.get(8);
    assertEquals(START_OF_B, position.nextSequence());
    tree.restoreLog(9);
    tree.simulation.runFor(SECOND_NS);
    tree.runBatches(2);

    Reader resumed = readFeed(SETTINGS.withStartPosition(position));

    assertEquals(List.of(), resumed.positions);
    assertEquals(FeedException.Reason.HISTORY_CHANGED, resumed.error.getReason());
  }

  @Test
  void isLiveWithEmptyTopicThatStartsAtLiveEnd() {
    sequences.putLong(Long.BYTES, BATCH_COUNT * ORDERS_PER_BATCH + 1, ByteOrder.LITTLE_ENDIAN);

    Reader reader = readFeed(SETTINGS.withStartAtLatestSnapshot());

    assertEquals(List.of(BATCH_COUNT), reader.batchCountsAtLiveState);
    assertEquals(List.of(BATCH_COUNT), reader.batchCountsAtLiveEnd);
  }

  /** A batch of topics does not show where the full batch starts. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void omitsEventsThatPrecedeRecordBeforeStart(int startIndex) {
    var event = new MarketEvent(MarketEvent.Kind.SUSPEND, 1, 7, false);
    tree.events = List.of(event);
    tree.runBatches(2);
    tree.simulation.runFor(SECOND_NS);

    Reader reader =
        readFeed(
            SETTINGS
                .withEvents()
                .withStartSequence(BATCH_COUNT * ORDERS_PER_BATCH + 1 + startIndex));

    assertEquals(Collections.nCopies(2 - startIndex, event), reader.events);
  }

  private Reader readFeed(ParticipantSettings settings) {
    return readFeed(settings, SECOND_NS);
  }

  private Reader readFeed(ParticipantSettings settings, long durationNs) {
    var reader = new Reader();
    SimulatedNetwork network = startReader(settings, reader);
    tree.simulation.runFor(durationNs);
    network.close();
    return reader;
  }

  private SimulatedNetwork startReader(ParticipantSettings settings, Reader reader) {
    SimulatedNetwork network = tree.simulation.createAnonymousNetwork("reader");
    var client =
        new ParticipantClient(tree.addFirm(), settings, network, new BatchDecryptor(), reader);
    network.addAgent(client);
    return network;
  }

  private static final class Reader implements FeedListener {
    final List<FeedPosition> positions = new ArrayList<>();
    final List<Integer> batchCountsAtLiveState = new ArrayList<>();
    final List<Integer> batchCountsAtLiveEnd = new ArrayList<>();
    final List<MarketEvent> events = new ArrayList<>();
    FeedException error;

    @Override
    public void onBatch(Delivery delivery) {
      positions.add(delivery.getPosition());
      events.addAll(delivery.getEvents());
      if (delivery.isAtLiveEnd()) {
        batchCountsAtLiveEnd.add(positions.size());
      }
    }

    @Override
    public void onStateChanged(FeedState state, String reason) {
      if (state == FeedState.LIVE) {
        batchCountsAtLiveState.add(positions.size());
      }
    }

    @Override
    public void onError(FeedException feedError) {
      error = feedError;
    }
  }
}
