package org.bilbrook.server.relay;

import static org.bilbrook.server.relay.SimulatedTree.MILLISECOND_NS;
import static org.bilbrook.server.relay.SimulatedTree.SECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.server.setup.LocalTopology;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A feed advances in an idle market, where no later batch repairs a stall. */
class FeedProgressTest {
  private static final ParticipantSettings FROM_START =
      ParticipantSettings.createDefault().withStartSequence(1);

  private SimulatedTree tree;

  @BeforeEach
  void startTree(@TempDir Path directory) throws IOException {
    tree = new SimulatedTree(1, directory, LocalTopology.createDefault(), "128MiB");
  }

  /** The relay skips the stripes 750 ms into the burst, and the reset loses the last one. */
  @Test
  void fetchesBatchesWhoseOverdueStripesWereSkipped() {
    tree.runBatches(100);
    // With 256 KiB in flight, the stripes get 13 of 40 MB/s.
    tree.payloadLength = 10_000;
    tree.simulation.setDelay("replica-1", "relay-1", 20 * MILLISECOND_NS, 0);
    tree.simulation.setDelay("relay-1", "replica-1", 300 * MILLISECOND_NS, 0);
    tree.runBatches(400);
    tree.simulation.runFor(500 * MILLISECOND_NS);
    tree.simulation.resetConnections("replica-1", "relay-1");
    tree.simulation.setDelay("relay-1", "replica-1", MILLISECOND_NS, 0);
    tree.simulation.runFor(SECOND_NS);

    RecordingParticipant participant = tree.addParticipant(tree.addFirm(), FROM_START);
    tree.simulation.partitionHosts(participant.host, "relay-2");
    tree.simulation.runFor(5 * SECOND_NS);

    assertEquals(500, participant.getLastBatchNumber());
  }

  /** Each batch takes about 2 s on the link, and the idle timeout is 1 s. */
  @Test
  void deliversBatchesThatTakeLongerThanIdleTimeout() {
    tree.payloadLength = 60_000;
    tree.runBatches(3);
    tree.simulation.setSocketBufferLength(4096);
    for (String relay : List.of("relay-1", "relay-2")) {
      tree.simulation.impairLinks(relay, List.of("participant-0"), 0, 125_000);
    }

    RecordingParticipant participant =
        tree.addParticipant(tree.addFirm(), FROM_START.withConnectTimeout(Duration.ofMillis(1500)));
    tree.simulation.runFor(8 * SECOND_NS);

    assertEquals(3, participant.getLastBatchNumber());
    tree.assertPromisesHold();
  }
}
