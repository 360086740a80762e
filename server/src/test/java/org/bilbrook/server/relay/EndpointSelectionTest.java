package org.bilbrook.server.relay;

import static org.bilbrook.server.relay.SimulatedTree.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.participant.FeedState;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.server.setup.LocalTopology;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EndpointSelectionTest {
  @Test
  void triesSecondWorkerOfPreferredRelay(@TempDir Path directory) throws IOException {
    var tree =
        new SimulatedTree(
            1,
            directory,
            LocalTopology.createDefault()
                .withRelays(2, 2)
                .withSetting("release.max_connections_per_firm", "1"));
    Credentials firm = tree.addFirm();
    tree.killNode("relay-2");
    tree.addParticipant(firm, ParticipantSettings.createDefault());
    tree.awaitLive();

    RecordingParticipant second = tree.addParticipant(firm, ParticipantSettings.createDefault());
    tree.simulation.runFor(500 * MILLISECOND_NS);

    assertEquals(FeedState.LIVE, second.client.getState());
  }
}
