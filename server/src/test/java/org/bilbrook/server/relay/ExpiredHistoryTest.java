package org.bilbrook.server.relay;

import static org.bilbrook.server.relay.SimulatedTree.MILLISECOND_NS;
import static org.bilbrook.server.relay.SimulatedTree.SECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import org.bilbrook.client.participant.FeedException;
import org.bilbrook.client.participant.FeedState;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.server.setup.LocalTopology;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A relay with an empty spool, after retention has deleted batches. */
class ExpiredHistoryTest {
  private static final int BATCH_COUNT = 50;
  private static final long END_SEQUENCE = BATCH_COUNT * SimulatedTree.ORDERS_PER_BATCH + 1;

  private SimulatedTree tree;

  @BeforeEach
  void restartRelay(@TempDir Path directory) throws IOException {
    tree = new SimulatedTree(1, directory, LocalTopology.createDefault().withRelays(1, 1));
    tree.runBatches(BATCH_COUNT);
    tree.killNode("relay-1");
    tree.startRelay("relay-1");
    tree.simulation.runFor(500 * MILLISECOND_NS);
  }

  @Test
  void endsReadAheadAtExpiredBatch() {
    tree.logCopies.forEach(copy -> copy.firstIndex = 20);
    // The first batch carries the model, which the relay therefore requests.
    assertEquals(BATCH_COUNT, readFrom(END_SEQUENCE - 1).getLastBatchNumber());
    tree.logCopies.forEach(copy -> copy.readCount = 0);

    tree.simulation.runFor(SECOND_NS);

    tree.logCopies.forEach(copy -> assertEquals(0, copy.readCount));
  }

  @Test
  void reportsExpiryIfNoBatchIsRetained() {
    expireAllBatches();

    RecordingParticipant participant = readFrom(1);

    assertEquals(FeedState.CLOSED, participant.client.getState());
    assertEquals(FeedException.Reason.BEFORE_START, participant.error.getReason());
  }

  @ParameterizedTest
  @ValueSource(longs = {ParticipantSettings.LIVE_END, END_SEQUENCE})
  void startsAtEndIfNoBatchIsRetained(long startSequence) {
    expireAllBatches();

    assertEquals(FeedState.LIVE, readFrom(startSequence).client.getState());
  }

  @Test
  void reportsNextSequenceIfNoBatchIsRetained() {
    expireAllBatches();

    assertEquals(END_SEQUENCE, readFrom(ParticipantSettings.LIVE_END).client.getNextSequence());
  }

  @Test
  void startsWithEventsOnlyAfterRetainedRecord() {
    long firstSequence = 19 * SimulatedTree.ORDERS_PER_BATCH + 1;
    assertEquals(BATCH_COUNT, readWithEvents(1).getLastBatchNumber());
    tree.logCopies.forEach(copy -> copy.firstIndex = 20);

    assertEquals(
        FeedException.Reason.BEFORE_START, readWithEvents(firstSequence).error.getReason());
    assertEquals(BATCH_COUNT, readWithEvents(firstSequence + 1).getLastBatchNumber());
    assertEquals(BATCH_COUNT, readFrom(firstSequence).getLastBatchNumber());
  }

  @Test
  void reportsExpiryOfEventsIfNoBatchIsRetained() {
    expireAllBatches();

    assertEquals(FeedException.Reason.BEFORE_START, readWithEvents(END_SEQUENCE).error.getReason());
  }

  private void expireAllBatches() {
    tree.log.appendEntryWithoutBatch();
    tree.logCopies.forEach(copy -> copy.firstIndex = BATCH_COUNT + 1);
  }

  private RecordingParticipant readFrom(long sequence) {
    return readFeed(ParticipantSettings.createDefault().withStartSequence(sequence));
  }

  private RecordingParticipant readWithEvents(long sequence) {
    return readFeed(ParticipantSettings.createDefault().withStartSequence(sequence).withEvents());
  }

  private RecordingParticipant readFeed(ParticipantSettings settings) {
    RecordingParticipant participant = tree.addParticipant(tree.addFirm(), settings);
    tree.simulation.runFor(SECOND_NS);
    return participant;
  }
}
