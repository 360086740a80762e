package org.bilbrook.server.relay;

import static org.bilbrook.server.relay.SimulatedTree.MILLISECOND_NS;
import static org.bilbrook.server.relay.SimulatedTree.SECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.participant.FeedState;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.topology.ForwardingTree;
import org.bilbrook.server.setup.LocalTopology;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Edge relays that forward stripes to each other, with round trips of 1 to 4 ms. */
class EdgeForwardingTest {
  @TempDir private Path directory;
  private SimulatedTree tree;
  private List<String> edges;
  private String uplinkRate = "480MiB";
  private boolean hasSeparateHosts;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4, 5, 6, 16, 77})
  void deliversEveryBatchOnTimeWithoutFetches(int edgeCount) throws IOException {
    startTree(1, edgeCount);

    tree.runBatches(300);

    tree.assertPromisesHold();
    assertNoLateDeliveryAfter(500);
    assertEquals(0, countLogReads());
    assertEquals(0, tree.leader.getTreeChangeCount());
  }

  /** The first edge is the root of a stripe, and the last has only leaves as children. */
  @ParameterizedTest
  @ValueSource(strings = {"relay-1", "relay-16"})
  void movesAndReturnsChildrenOfKilledEdgeWithoutDelayingOthers(String name) throws IOException {
    startTree(1, 16);
    List<String> children = createTree().listChildren(name);
    List<RecordingParticipant> others = listParticipantsExceptOf(List.of(name));

    tree.killNode(name);
    tree.runBatches(1000);
    assertEquals(List.of(), createTree().listChildren(name));
    tree.startRelay(name);
    tree.runBatches(2500);

    assertEquals(children, createTree().listChildren(name));
    tree.assertPromisesHold();
    others.forEach(participant -> assertEquals(0, participant.countLateAfter(500)));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void isLiveWithinThreeSecondsAfterAThirdOfEdgesFail(long seed) throws IOException {
    startTree(seed, 24);
    List<String> failed = new ArrayList<>(edges);
    Collections.shuffle(failed, tree.simulation.getRandom());

    // An isolated host closes no connection.
    failed.subList(0, 8).forEach(seed % 2 == 0 ? tree::killNode : tree.simulation::isolateHost);
    runBatchesFor(3 * SECOND_NS);

    assertAllLiveAndOnTime();
  }

  @Test
  void isLiveWithinThreeSecondsAfterAllForwardersOfTwoStripesFail() throws IOException {
    startTree(1, 20);
    for (int index = 0; index < edges.size(); index += ForwardingTree.STRIPE_COUNT) {
      edges.subList(index, index + 2).forEach(tree::killNode);
    }

    runBatchesFor(3 * SECOND_NS);

    assertAllLiveAndOnTime();
  }

  @Test
  void continuesUnderNewLeader() throws IOException {
    startTree(1, 16);

    tree.killNode("replica-1");
    tree.simulation.runFor(200 * MILLISECOND_NS);
    tree.electLeader(1);
    tree.runBatches(1000);

    assertAllLiveAndOnTime();
    assertEquals(0, tree.leader.getTreeChangeCount());
  }

  /** On average, four of the 20 hosts are stalled at any time. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void takesNoActionWhileHostsStallForUpTo150Milliseconds(long seed) throws IOException {
    startTree(seed, 20);
    Random random = tree.simulation.getRandom();
    List<String> relayNames = listRelayNames();

    for (int round = 0; round < 30; round++) {
      Collections.shuffle(edges, random);
      edges.subList(0, 4).forEach(name -> tree.setPaused(name, true));
      for (int count = random.nextInt(20, 151); count > 0; count--) {
        tree.runBatches(1);
        tree.participants.forEach(it -> assertEquals(FeedState.LIVE, it.client.getState()));
      }
      edges.subList(0, 4).forEach(name -> tree.setPaused(name, false));
      tree.runBatches(30);
    }

    tree.assertPromisesHold();
    assertEquals(0, tree.forwardingTopology.get().version());
    assertEquals(relayNames, listRelayNames());
    assertEquals(0, countLogReads());
  }

  @Test
  void feedsTheLastEdgesWhenMostHaveFailed() throws IOException {
    startTree(1, 16);

    edges.subList(0, 13).forEach(tree::killNode);
    tree.runBatches(6000);

    assertAllLiveAndOnTime();
  }

  /** Beside the keys, the uplink carries three of the five stripes that the children need. */
  @Test
  void limitsChildrenOfSlowEdgeToItsMeasuredUplink() throws IOException {
    startTree(1, 16);
    tree.payloadLength = 1000;
    tree.simulation.setSocketBufferLength(32 << 10);
    assertEquals(5, createTree().listChildren("relay-7").size());

    tree.simulation.impairLinks("relay-7", edges, 0, 4_500_000);
    tree.runBatches(3500);

    assertEquals(2, createTree().listChildren("relay-7").size());
    assertEquals(1, tree.leader.getTreeChangeCount());
    assertAllLiveAndOnTime();
    assertEquals(List.of(), tree.leader.getStatus().bottlenecks());
  }

  /** The uplink carries the children's stripes and several feeds, but 24 readers compete for it. */
  @Test
  void forwardsBeforeServingReadersThatCatchUp() throws IOException {
    startTree(1, 6, "64MiB");
    tree.payloadLength = 1000;
    tree.runBatches(3000);
    tree.simulation.setSocketBufferLength(32 << 10);
    List<String> targets = new ArrayList<>(edges);
    List<RecordingParticipant> readers = new ArrayList<>();
    for (int count = 0; count < 24; count++) {

      readers.add(
          tree.addParticipant(
              addFirmOf(1), ParticipantSettings.createDefault().withStartSequence(1)));
      String host = readers.getLast().host;
      targets.add(host);
      edges.stream()
          .filter(it -> !it.equals("relay-2"))
          .forEach(it -> tree.simulation.partitionHosts(it, host));
    }

    tree.simulation.impairLinks("relay-2", targets, 0, 20_000_000);
    tree.runBatches(3000);
    assertEquals(0, tree.leader.getTreeChangeCount());
    assertEquals(
        List.of(),
        tree.leader.getStatus().bottlenecks().stream()
            .filter(it -> it.startsWith("stripes"))
            .toList());
    // The first 500 batches are small, and 100 more for each reader are 10 MB.
    double meanBatchNumber =
        readers.stream()
            .mapToLong(RecordingParticipant::getLastBatchNumber)
            .average()
            .orElseThrow();
    assertTrue(meanBatchNumber > 600, "meanBatchNumber " + meanBatchNumber);
  }

  /** With 16 KiB in flight, a flow from any other edge carries less than the feed. */
  @Test
  void returnsParticipantThatLagsOnAnotherEdgeAsSoonAsItsOwnRestarts() throws IOException {
    startTree(1, 6, "64MiB");
    tree.payloadLength = 1000;
    tree.simulation.setSocketBufferLength(16 << 10);
    RecordingParticipant participant = tree.participants.getFirst();
    edges
        .subList(1, 6)
        .forEach(name -> tree.simulation.setDelay(name, participant.host, 6 * MILLISECOND_NS, 0));
    tree.killNode("relay-1");
    tree.runBatches(2000);
    assertEquals(FeedState.REPLAYING, participant.client.getState());

    tree.startRelay("relay-1");
    runBatchesFor(3 * SECOND_NS);

    assertEquals("relay-1", participant.client.getRelayName());
    assertAllLiveAndOnTime();
  }

  /** Its keys and stripes take 700 ms, so a remote participant would leave it as behind. */
  @Test
  void keepsLocalParticipantOnSlowEdgeUntilThatFails() throws IOException {
    startTree(1, 6);
    tree.participants.getFirst().client.close();
    RecordingParticipant local =
        tree.addParticipant(
            tree.cluster.getNode("relay-1").host(),
            addFirmOf(0),
            ParticipantSettings.createDefault());
    tree.runBatches(1000);

    for (NodeConfig source : tree.cluster.getNodes()) {
      tree.simulation.setDelay(source.name(), "relay-1", 700 * MILLISECOND_NS, 0);
    }
    for (int count = 0; count < 60; count++) {
      tree.runBatches(100);
      assertEquals("relay-1", local.client.getRelayName());
      assertEquals(List.of(), tree.leader.getStatus().excludedRelays());
    }
    tree.killNode("relay-1");
    tree.runBatches(2000);

    assertEquals(FeedState.LIVE, local.client.getState());
    tree.assertPromisesHold();
  }

  /** After 12 s, the backoff for a remote relay would be 5 s. */
  @Test
  void returnsLocalParticipantAtOnceButNothingElseDuringWarmUp() throws IOException {
    hasSeparateHosts = true;
    startTree(1, 6);
    RecordingParticipant remote = tree.participants.getFirst();
    RecordingParticipant local =
        tree.addParticipant(
            tree.cluster.getNode("relay-1").host(),
            addFirmOf(0),
            ParticipantSettings.createDefault());
    tree.runBatches(1500);
    tree.killNode("relay-1");
    tree.simulation.runFor(12 * SECOND_NS);
    for (NodeConfig source : tree.cluster.getNodes()) {
      tree.simulation.setDelay(source.name(), "relay-1", 50 * MILLISECOND_NS, 0);
    }
    tree.simulation.setDelay("relay-1", "relay-1", 50_000, 0);
    tree.warmingRelayNames.add("relay-1");

    tree.startRelay("relay-1");
    tree.runBatches(1000);

    assertEquals("relay-1", local.client.getRelayName());
    local.client.close();
    tree.runBatches(5000);
    assertNotEquals("relay-1", remote.client.getRelayName());
    assertEquals(List.of(), tree.leader.getStatus().excludedRelays());
    assertEquals(List.of(), createTree().listChildren("relay-1"));
  }

  /** Of 15.7 MB/s, five children take 4.8, and each feed 3.9. */
  @Test
  void refusesRemoteParticipantsBeyondUplinkButNotLocalOnes() throws IOException {
    uplinkRate = "15MiB";
    startTree(1, 6);
    tree.payloadLength = 1000;
    tree.runBatches(2100);

    List<RecordingParticipant> remote = new ArrayList<>();
    for (int count = 0; count < 3; count++) {
      remote.add(tree.addParticipant(addFirmOf(1), ParticipantSettings.createDefault()));
    }
    RecordingParticipant local =
        tree.addParticipant(
            tree.cluster.getNode("relay-2").host(),
            addFirmOf(1),
            ParticipantSettings.createDefault());
    tree.runBatches(1000);

    // The edge already had one remote participant.
    assertEquals(
        1,
        remote.stream()
            .filter(
                it ->
                    it.client.getState() == FeedState.LIVE
                        && it.client.getRelayName().equals("relay-2"))
            .count());
    assertEquals("relay-2", local.client.getRelayName());
    assertEquals(FeedState.LIVE, local.client.getState());
  }

  /** Returns credentials that list only the first worker of one edge. */
  private Credentials addFirmOf(int edgeIndex) {
    Credentials firm = tree.addFirm();
    return new Credentials(
        firm.firm(),
        firm.token(),
        firm.caCertificate(),
        List.of(),
        List.of(),
        tree.cluster.getRelayEndpoints(edgeIndex).subList(0, 1));
  }

  private void startTree(long seed, int edgeCount) throws IOException {
    startTree(seed, edgeCount, "16MiB");
  }

  private void startTree(long seed, int edgeCount, String spoolSize) throws IOException {
    tree =
        new SimulatedTree(
            seed,
            directory,
            LocalTopology.createDefault()
                .withRelays(edgeCount, 2)
                .withSetting("release.edge_forwarding", "true")
                .withSetting("release.uplink_rate_bytes", uplinkRate)
                .withSetting("release.spread_target", "\"20ms\""),
            spoolSize,
            hasSeparateHosts);
    edges = new ArrayList<>(tree.cluster.getEdgeRelays().stream().map(NodeConfig::name).toList());
    tree.simulation.setTickNs(200_000);
    for (NodeConfig source : tree.cluster.getNodes()) {
      for (String edge : edges) {
        long delayNs = tree.simulation.getRandom().nextLong(500_000, 2_000_000);
        tree.simulation.setDelay(source.name(), edge, delayNs, 100_000);
      }
    }
    tree.addLiveParticipants(edgeCount);
    tree.runBatches(500);
  }

  private void runBatchesFor(long durationNs) {
    long endNs = tree.simulation.getTimeNs() + durationNs;
    while (tree.simulation.getTimeNs() + 2 * MILLISECOND_NS <= endNs) {
      tree.runBatches(1);
    }
  }

  private void assertAllLiveAndOnTime() {
    tree.participants.forEach(it -> assertEquals(FeedState.LIVE, it.client.getState()));
    long batchNumber = tree.log.getLastBatchNumber();
    tree.runBatches(200);
    tree.assertPromisesHold();
    assertNoLateDeliveryAfter(batchNumber);
  }

  private void assertNoLateDeliveryAfter(long batchNumber) {
    for (RecordingParticipant participant : tree.participants) {
      assertEquals(tree.log.getLastBatchNumber(), participant.getLastBatchNumber());
      assertEquals(0, participant.countLateAfter(batchNumber), participant.client.getRelayName());
    }
  }

  private ForwardingTree createTree() {
    return new ForwardingTree(tree.forwardingTopology.get());
  }

  private List<String> listRelayNames() {
    return tree.participants.stream().map(it -> it.client.getRelayName()).toList();
  }

  private List<RecordingParticipant> listParticipantsExceptOf(List<String> names) {
    return tree.participants.stream()
        .filter(it -> !names.contains(it.client.getRelayName()))
        .toList();
  }

  private int countLogReads() {
    return tree.logCopies.stream().mapToInt(copy -> copy.readCount).sum();
  }
}
