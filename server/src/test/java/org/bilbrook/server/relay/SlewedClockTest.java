package org.bilbrook.server.relay;

import static org.bilbrook.server.relay.SimulatedTree.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import org.agrona.concurrent.NanoClock;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.transport.ForwardingNetwork;
import org.bilbrook.transport.SimulatedNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A time daemon starts to slow a participant's monotonic clock by chrony's maximum, 1/12. */
class SlewedClockTest {
  private static final int SLEW_DIVISOR = 12;
  private static final long RAW_OFFSET_NS = 7 * SimulatedTree.SECOND_NS;

  private SimulatedTree tree;
  private long slewStartNs = Long.MAX_VALUE;
  private final NanoClock monotonicClock = this::readMonotonicTimeNs;
  private final NanoClock rawClock = () -> tree.simulation.getTimeNs() + RAW_OFFSET_NS;

  @BeforeEach
  void createTree(@TempDir Path directory) throws IOException {
    tree = new SimulatedTree(1, directory, LocalTopology.createDefault().withRelays(1, 1));
  }

  @Test
  void marksDelayedDeliveriesAtStartOfSlew() {
    assertDelayedDeliveriesAreLate(addParticipant(rawClock));
  }

  @Test
  void marksDelayedDeliveriesAtStartOfSlewWithoutRawClock() {
    assertDelayedDeliveriesAreLate(addParticipant(/* unslewedClock= */ null));
  }

  @Test
  void marksNoPunctualDeliveryDuringSlew() {
    RecordingParticipant participant = addParticipant(rawClock);
    slewStartNs = tree.simulation.getTimeNs();

    tree.runBatches(500);

    tree.assertPromisesHold();
    assertEquals(0, participant.countLateAfter(0));
  }

  private void assertDelayedDeliveriesAreLate(RecordingParticipant participant) {
    slewStartNs = tree.simulation.getTimeNs();
    tree.simulation.setDelay("relay-1", participant.host, 3 * MILLISECOND_NS, 0);

    tree.runBatches(200);

    tree.awaitLive();
    assertEquals(200, participant.countLateAfter(0));
  }

  private RecordingParticipant addParticipant(NanoClock unslewedClock) {
    SimulatedNetwork network = tree.simulation.createNetwork("participant", null, monotonicClock);
    var participant =
        new RecordingParticipant(
            tree,
            network,
            new ForwardingNetwork(network) {
              @Override
              public NanoClock getUnslewedClock() {
                return unslewedClock;
              }
            },
            tree.addFirm(),
            ParticipantSettings.createDefault());
    tree.participants.add(participant);
    tree.addLiveParticipants(1);
    return participant;
  }

  private long readMonotonicTimeNs() {
    long timeNs = tree.simulation.getTimeNs();
    return timeNs - Math.max(0, timeNs - slewStartNs) / SLEW_DIVISOR;
  }
}
