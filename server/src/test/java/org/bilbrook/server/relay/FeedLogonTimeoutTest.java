package org.bilbrook.server.relay;

import static org.bilbrook.server.relay.SimulatedTree.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.server.setup.LocalTopology;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FeedLogonTimeoutTest {
  @ParameterizedTest
  @ValueSource(ints = {1500, 4000})
  void waitsForPreferredRelayAtFirstLogon(int logonDelayMs, @TempDir Path directory)
      throws IOException {
    var tree = new SimulatedTree(1, directory, LocalTopology.createDefault());
    RecordingParticipant participant =
        tree.addParticipant(tree.addFirm(), ParticipantSettings.createDefault());
    String expectedRelayName = participant.client.getRelayName();

    tree.simulation.partitionOneWay(expectedRelayName, participant.host);
    tree.simulation.runFor(logonDelayMs * MILLISECOND_NS);
    tree.simulation.healPartitions();
    tree.awaitLive();

    assertEquals(expectedRelayName, participant.client.getRelayName());
  }
}
