package org.bilbrook.server.relay;

import static org.bilbrook.server.relay.SimulatedTree.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.setup.LocalTopology;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The time from a commit to its release, on six forwarding edges with hops of 2 ms and a spread
 * target of 20 ms. Each edge has one participant on its host.
 */
class ReleaseWaitTest {
  private static final String EDGE = "relay-6";
  private static final int EDGE_COUNT = 6;

  @TempDir private Path directory;
  private SimulatedTree tree;

  @Test
  void doesNotWaitForStallsOfOneEdge() throws IOException {
    startTree();
    long maxWaitNs = 0;
    for (int count = 0; count < 50; count++) {
      tree.setPaused(EDGE, true);
      tree.runBatches(20);
      tree.setPaused(EDGE, false);
      tree.runBatches(20);
      maxWaitNs = count < 25 ? 0 : Math.max(maxWaitNs, getLastWaitNs());
    }
    assertTrue(maxWaitNs < 8 * MILLISECOND_NS, "the wait is " + maxWaitNs + " ns");
    tree.assertPromisesHold();
    assertEquals(0, tree.participants.getFirst().countLateAfter(0));
  }

  @Test
  void doesNotWaitForEdgeBeyondSpreadTarget() throws IOException {
    startTree();
    setInboundDelay(80 * MILLISECOND_NS);
    tree.runBatches(1500);
    assertTrue(getLastWaitNs() < 8 * MILLISECOND_NS, "the wait is " + getLastWaitNs() + " ns");
    tree.assertPromisesHold();
  }

  @Test
  void waitsForDistantEdge() throws IOException {
    startTree();
    setInboundDelay(12 * MILLISECOND_NS);
    tree.runBatches(1500);
    tree.assertPromisesHold();
    long differenceNs =
        tree.participants.getLast().deliveries.getLast().timeNs()
            - tree.participants.getFirst().deliveries.getLast().timeNs();
    assertTrue(Math.abs(differenceNs) < MILLISECOND_NS, "the lead is " + differenceNs + " ns");
  }

  private long getLastWaitNs() {
    RecordingParticipant.Received last = tree.participants.getFirst().deliveries.getLast();
    RelayState state = tree.firstWorkerByRelay.get("relay-1").getContext().state;
    return last.releaseTimeNs() - state.spool.getKey(last.batchNumber()).commitTimeNs();
  }

  private void setInboundDelay(long delayNs) {
    for (NodeConfig source : tree.cluster.getNodes()) {
      if (!source.name().equals(EDGE)) {
        tree.simulation.setDelay(source.name(), EDGE, delayNs, 100_000);
      }
    }
  }

  private void startTree() throws IOException {
    tree =
        new SimulatedTree(
            1,
            directory,
            LocalTopology.createDefault()
                .withRelays(EDGE_COUNT, 2)
                .withSetting("release.edge_forwarding", "true")
                .withSetting("release.spread_target", "\"20ms\""),
            "16MiB",
            true);
    List<NodeConfig> edges = tree.cluster.getEdgeRelays();
    for (NodeConfig source : tree.cluster.getNodes()) {
      for (NodeConfig edge : edges) {
        if (!source.equals(edge)) {
          tree.simulation.setDelay(source.name(), edge.name(), 2 * MILLISECOND_NS, 100_000);
        }
      }
    }
    for (int index = 0; index < EDGE_COUNT; index++) {
      Credentials firm = tree.addFirm();
      String host = edges.get(index).host();
      tree.addParticipant(
          host,
          new Credentials(
              firm.firm(),
              firm.token(),
              firm.caCertificate(),
              List.of(),
              List.of(),
              firm.relays().stream().filter(relay -> relay.node().equals(host)).toList()),
          ParticipantSettings.createDefault());
    }
    tree.addLiveParticipants(0);
    tree.runBatches(600);
    tree.participants.forEach(participant -> participant.deliveries.clear());
  }
}
