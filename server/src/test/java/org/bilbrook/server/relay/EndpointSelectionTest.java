package org.bilbrook.server.relay;

import static org.bilbrook.server.relay.SimulatedTree.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.Endpoint;
import org.bilbrook.client.participant.FeedState;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.server.node.topology.LiveTopology;
import org.bilbrook.server.node.topology.Topology;
import org.bilbrook.server.setup.LocalTopology;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EndpointSelectionTest {
  @Test
  void failsOverToRelayThatWasAddedDuringSession(@TempDir Path directory) throws IOException {
    var tree = new SimulatedTree(1, directory, LocalTopology.createDefault().withRelays(2, 1));
    LiveTopology topology = tree.firstWorkerByRelay.get("relay-1").getContext().node.topology();
    Topology complete = topology.get();
    topology.adoptTopology(tree.epoch, complete.removeMembers(Set.of("relay-2")).withVersion(1));
    Credentials firm = tree.addFirm();
    List<Endpoint> relays =
        firm.relays().stream().filter(it -> it.node().equals("relay-1")).toList();
    RecordingParticipant participant =
        tree.addParticipant(
            new Credentials(
                firm.firm(), firm.token(), firm.caCertificate(), List.of(), List.of(), relays),
            ParticipantSettings.createDefault());
    tree.awaitLive();

    topology.adoptTopology(tree.epoch, complete.withVersion(2));
    tree.runBatches(300);
    tree.killNode("relay-1");
    tree.runBatches(100);

    tree.assertPromisesHold();
    assertEquals("relay-2", participant.client.getRelayName());
  }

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
