package org.bilbrook.server.relay;

import static org.bilbrook.server.relay.SimulatedTree.MILLISECOND_NS;
import static org.bilbrook.server.relay.SimulatedTree.SECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.agrona.LangUtil;
import org.bilbrook.client.participant.BatchDecryptor;
import org.bilbrook.client.participant.Delivery;
import org.bilbrook.client.participant.FeedException;
import org.bilbrook.client.participant.FeedListener;
import org.bilbrook.client.participant.FeedState;
import org.bilbrook.client.participant.ParticipantClient;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.transport.SimulatedNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A listener that throws ends the feed at its batch. */
class FeedListenerFailureTest implements FeedListener {
  private static final int EARLIER_BATCH_COUNT = 10;

  private final List<FeedException> errors = new ArrayList<>();
  private SimulatedTree tree;
  private ParticipantClient client;
  private Throwable failure = new IllegalStateException("failed");
  private FeedState failingState;
  private int failingCallNumber;
  private int callCount;

  @BeforeEach
  void startClient(@TempDir Path directory) throws IOException {
    tree = new SimulatedTree(1, directory, LocalTopology.createDefault());
    tree.runBatches(EARLIER_BATCH_COUNT);
    tree.simulation.runFor(100 * MILLISECOND_NS);
    SimulatedNetwork network = tree.simulation.createAnonymousNetwork("firm");
    client =
        new ParticipantClient(
            tree.addFirm(),
            ParticipantSettings.createDefault(),
            network,
            new BatchDecryptor(),
            this);
    network.addAgent(client);
  }

  static List<Throwable> createFailures() {
    return List.of(
        new IOException("disk full"),
        new Exception("checked"),
        new IllegalStateException("unchecked"),
        new StackOverflowError());
  }

  @ParameterizedTest
  @MethodSource("createFailures")
  void endsFeedAtBatchWhoseListenerThrows(Throwable thrown) {
    failure = thrown;
    failingCallNumber = 3;
    awaitLive();

    if (thrown instanceof Error) {
      assertSame(thrown, assertThrows(Error.class, () -> tree.runBatches(20)));
    }
    tree.runBatches(20);

    assertListenerFailed();
    assertEquals(3, callCount);
    assertEquals(
        tree.log.getBatch(EARLIER_BATCH_COUNT + 3).getFirstSequence(), client.getNextSequence());
  }

  @Test
  void reportsStartOfFirstBatchAfterStartAtLiveEnd() {
    failingCallNumber = 1;
    awaitLive();

    tree.runBatches(20);

    assertListenerFailed();
    assertEquals(
        tree.log.getBatch(EARLIER_BATCH_COUNT + 1).getFirstSequence(), client.getNextSequence());
  }

  @Test
  void endsFeedIfStateCallbackThrows() {
    failingState = FeedState.LIVE;

    tree.runBatches(300);

    assertListenerFailed();
  }

  @Test
  void reportsErrorAlthoughCallbackForClosedStateThrows() {
    failingCallNumber = 1;
    failingState = FeedState.CLOSED;

    tree.runBatches(300);

    assertListenerFailed();
  }

  @Override
  public void onBatch(Delivery delivery) {
    if (++callCount == failingCallNumber) {
      LangUtil.rethrowUnchecked(failure);
    }
  }

  @Override
  public void onStateChanged(FeedState state, String reason) {
    if (state == failingState) {
      LangUtil.rethrowUnchecked(failure);
    }
  }

  @Override
  public void onError(FeedException error) {
    errors.add(error);
  }

  private void awaitLive() {
    tree.simulation.runUntil(() -> client.getState() == FeedState.LIVE, SECOND_NS);
  }

  private void assertListenerFailed() {
    assertEquals(FeedState.CLOSED, client.getState());
    assertEquals(1, errors.size());
    assertEquals(FeedException.Reason.LISTENER_FAILED, errors.getFirst().getReason());
    assertSame(failure, errors.getFirst().getCause());
  }
}
