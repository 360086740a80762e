package org.bilbrook.server.relay;

import static org.bilbrook.server.relay.SimulatedTree.MILLISECOND_NS;
import static org.bilbrook.server.relay.SimulatedTree.SECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The state of a client whose backlog is in the socket buffers, where the relay cannot see it. */
class SlowListenerStateTest implements FeedListener {
  private final List<FeedState> states = new ArrayList<>();
  private SimulatedTree tree;
  private SimulatedNetwork network;
  private int deliveryCount;
  private int deliveryCountAtLastStateChange;

  /** The time that the listener has spent, by which the client's clock leads the simulation. */
  private long listenerTimeNs;

  private long batchDurationNs;

  @BeforeEach
  void startClient(@TempDir Path directory) throws IOException {
    tree = new SimulatedTree(1, directory, LocalTopology.createDefault());
    tree.runBatches(10);
    network =
        tree.simulation.createNetwork(
            "firm", null, () -> tree.simulation.getTimeNs() + listenerTimeNs);
    network.addAgent(
        new ParticipantClient(
            tree.addFirm(),
            ParticipantSettings.createDefault(),
            network,
            new BatchDecryptor(),
            this));
    tree.simulation.runFor(2 * SECOND_NS);
    assertEquals(FeedState.LIVE, states.getLast());
    states.clear();
  }

  @Override
  public void onBatch(Delivery delivery) {
    deliveryCount++;
    listenerTimeNs += batchDurationNs;
  }

  @Override
  public void onStateChanged(FeedState state, String reason) {
    states.add(state);
    deliveryCountAtLastStateChange = deliveryCount;
  }

  /** The relay sends heartbeats between the batches, and each of those reports the live end. */
  @ParameterizedTest
  @ValueSource(ints = {0, 400})
  void returnsToLiveOnlyAfterBacklog(int idleDurationMs) {
    network.setPaused(true);
    for (int index = 0; index < 3; index++) {
      tree.runBatches(2);
      tree.simulation.runFor(110 * MILLISECOND_NS);
    }
    tree.simulation.runFor(idleDurationMs * MILLISECOND_NS);

    network.setPaused(false);
    tree.simulation.runFor(100 * MILLISECOND_NS);

    assertEquals(List.of(FeedState.REPLAYING, FeedState.LIVE), states);
    assertEquals(6, deliveryCount);
    // Without the idle period, only the first two batches are more than 250 ms old.
    assertEquals(idleDurationMs == 0 ? 2 : 6, deliveryCountAtLastStateChange);
  }

  /** One read returns all these messages, so their receive time precedes the listener's delay. */
  @Test
  void staysReplayingAtHeartbeatThatWasReadBeforeSlowBatches() {
    network.setPaused(true);
    tree.runBatches(3);
    tree.simulation.runFor(110 * MILLISECOND_NS);
    tree.runBatches(3);
    tree.simulation.runFor(10 * MILLISECOND_NS);
    batchDurationNs = 150 * MILLISECOND_NS;

    network.setPaused(false);
    tree.simulation.runUntil(() -> deliveryCount == 6, SECOND_NS);

    assertEquals(List.of(FeedState.REPLAYING), states);
  }

  @Test
  void staysLiveAtLagBelowLimit() {
    network.setPaused(true);
    tree.runBatches(10);
    tree.simulation.runFor(220 * MILLISECOND_NS);

    network.setPaused(false);
    tree.simulation.runFor(100 * MILLISECOND_NS);

    assertEquals(10, deliveryCount);
    assertEquals(List.of(), states);
  }
}
