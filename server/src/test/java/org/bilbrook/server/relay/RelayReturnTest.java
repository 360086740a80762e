package org.bilbrook.server.relay;

import static org.bilbrook.server.relay.SimulatedTree.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import org.bilbrook.server.setup.LocalTopology;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RelayReturnTest {
  @Test
  void keepsLiveSessionWhilePreferredRelayCannotKeepUp(@TempDir Path directory) throws IOException {
    var tree = new SimulatedTree(1, directory, LocalTopology.createDefault());
    tree.killNode("relay-1");
    tree.addLiveParticipants(1);
    RecordingParticipant participant = tree.participants.getFirst();
    tree.startRelay("relay-1");
    tree.simulation.setTickNs(250_000);
    RelayWorker preferred = tree.firstWorkerByRelay.get("relay-1");
    for (int count = 0; preferred.getStatus().participantCount() == 0; count++) {
      assertTrue(count < 2200, "no candidate session within 22 s");
      tree.runBatches(1);
      tree.simulation.runFor(9 * MILLISECOND_NS);
    }

    tree.simulation.setDelay("replica-1", "relay-1", 400 * MILLISECOND_NS, 0);

    for (int count = 0; count < 2000; count++) {
      tree.runBatches(1);
      assertEquals("relay-2", participant.client.getRelayName());
    }
    tree.assertPromisesHold();
  }
}
