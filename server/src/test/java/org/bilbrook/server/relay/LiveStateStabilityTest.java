package org.bilbrook.server.relay;

import static org.bilbrook.server.relay.SimulatedTree.MILLISECOND_NS;
import static org.bilbrook.server.relay.SimulatedTree.SECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.bilbrook.client.participant.BatchDecryptor;
import org.bilbrook.client.participant.Delivery;
import org.bilbrook.client.participant.FeedListener;
import org.bilbrook.client.participant.FeedState;
import org.bilbrook.client.participant.ParticipantClient;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.transport.SimulatedNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Neither the path delay nor the duration of the {@code LIVE} callback ends the state. */
class LiveStateStabilityTest implements FeedListener {
  private final List<FeedState> states = new ArrayList<>();
  private SimulatedTree tree;
  private SimulatedNetwork network;
  private int liveCallbackDurationMs;
  private boolean isTrading;

  @BeforeEach
  void startTree(@TempDir Path directory) throws IOException {
    tree = new SimulatedTree(1, directory, LocalTopology.createDefault());
    tree.runBatches(10);
    tree.simulation.runFor(SECOND_NS);
    network = tree.simulation.createNetwork("firm");
  }

  @Override
  public void onBatch(Delivery delivery) {}

  @Override
  public void onStateChanged(FeedState state, String reason) {
    states.add(state);
    // The limit on states.size() bounds the test's duration if the state oscillates.
    if (state == FeedState.LIVE && liveCallbackDurationMs > 0 && states.size() < 20) {
      blockClient(liveCallbackDurationMs);
    }
  }

  @ParameterizedTest
  @CsvSource({"100, false", "400, false", "700, false", "100, true", "300, true", "700, true"})
  void staysLiveAfterSlowLiveCallback(int durationMs, boolean isTrading) {
    this.isTrading = isTrading;
    liveCallbackDurationMs = durationMs;
    startClient();
    runMarket(3000);
    assertEquals(1, states.stream().filter(FeedState.LIVE::equals).count(), states::toString);

    assertBacklogIsReportedOnce();
  }

  /** In an idle market, {@code tail --no-follow} exits only at the state {@code LIVE}. */
  @ParameterizedTest
  @ValueSource(ints = {100, 280, 400})
  void becomesLiveInIdleMarketOnLongPath(int oneWayDelayMs) {
    for (String relay : tree.firstWorkerByRelay.keySet()) {
      tree.simulation.setDelay(relay, "firm", oneWayDelayMs * MILLISECOND_NS, 0);
      tree.simulation.setDelay("firm", relay, oneWayDelayMs * MILLISECOND_NS, 0);
    }
    startClient();
    runMarket(8000);
    assertEquals(List.of(FeedState.REPLAYING, FeedState.LIVE), states);

    assertBacklogIsReportedOnce();
  }

  private void assertBacklogIsReportedOnce() {
    states.clear();
    blockClient(400);
    runMarket(3000);
    assertEquals(List.of(FeedState.REPLAYING, FeedState.LIVE), states);
    assertEquals(List.of(), tree.simulation.getHandlerErrors());
  }

  private void startClient() {
    network.addAgent(
        new ParticipantClient(
            tree.addFirm(),
            ParticipantSettings.createDefault()
                .withStartSequence(1)
                .withIdleTimeout(Duration.ofSeconds(3)),
            network,
            new BatchDecryptor(),
            this));
  }

  /** Runs every host except the client's, as while the client's thread is blocked. */
  private void blockClient(int durationMs) {
    network.setPaused(true);
    runMarket(durationMs);
    network.setPaused(false);
  }

  private void runMarket(int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 10) {
      if (isTrading) {
        tree.commitBatch(tree.proposeBatch());
      }
      tree.simulation.runFor(10 * MILLISECOND_NS);
    }
  }
}
