package org.bilbrook.server.relay;

import static org.bilbrook.server.relay.SimulatedTree.MILLISECOND_NS;
import static org.bilbrook.server.relay.SimulatedTree.SECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.io.IOException;
import java.nio.file.Path;
import org.bilbrook.client.participant.FeedPosition;
import org.bilbrook.client.participant.FeedState;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.server.setup.LocalTopology;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The only relay has 50 of 70 batches, no market time, and a host clock that is 30 s slow. */
class RelayWithoutMarketTimeTest {
  private SimulatedTree tree;
  private SwitchableMarketClock relayClock;

  @BeforeEach
  void startTree(@TempDir Path directory) throws IOException {
    tree = new SimulatedTree(1, directory, LocalTopology.createDefault().withRelays(1, 1));
    relayClock =
        new SwitchableMarketClock(
            tree.simulation.getClock(), tree.getMarketTimeNs() - tree.simulation.getTimeNs());
    tree.killNode("relay-1");
    tree.clocksByNode.put("relay-1", relayClock);
    tree.startRelay("relay-1");
    tree.runBatches(50);
    tree.simulation.runFor(SECOND_NS);
    relayClock.showHostTime(-30 * SECOND_NS);
    tree.simulation.setDelay("replica-1", "relay-1", 300 * MILLISECOND_NS, 0);
    tree.runBatches(20);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void doesNotRejectReleasedPosition(boolean hasSavedPosition) {
    BatchView batch = tree.log.getBatch(69);
    var position = new FeedPosition(70, batch.getNextSequence(), tree.epoch, batch.computeHash());
    ParticipantSettings settings = ParticipantSettings.createDefault();
    RecordingParticipant participant =
        tree.addParticipant(
            tree.addFirm(),
            hasSavedPosition
                ? settings.withStartPosition(position)
                : settings.withStartSequence(position.nextSequence()));

    tree.simulation.runFor(20 * MILLISECOND_NS);
    relayClock.showMarketTime();
    tree.simulation.runFor(2 * SECOND_NS);

    assertNull(participant.error);
    assertEquals(70, participant.getLastBatchNumber());
    assertEquals(0, tree.firstWorkerByRelay.get("relay-1").getContext().disconnectCount.get());
  }

  @Test
  void confirmsNoLiveEnd() {
    BatchView batch = tree.log.getBatch(50);
    var position = new FeedPosition(51, batch.getNextSequence(), tree.epoch, batch.computeHash());
    RecordingParticipant participant =
        tree.addParticipant(
            tree.addFirm(), ParticipantSettings.createDefault().withStartPosition(position));

    for (int count = 0; count < 200; count++) {
      tree.simulation.runFor(MILLISECOND_NS);
      assertNotEquals(FeedState.LIVE, participant.client.getState());
    }
  }
}
