package org.bilbrook.server.relay;

import static org.bilbrook.server.relay.SimulatedTree.SECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.setup.LocalTopology;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A forwarding edge and the readers on its host catch up with a feed of 16 MB/s. */
class EdgeCatchUpTest {
  private static final String EDGE = "relay-2";
  private static final int EDGE_COUNT = 6;
  private static final int WORKER_COUNT = 2;
  private static final int READER_COUNT = 4;
  private static final int PAYLOAD_LENGTH = 4000;
  private static final long FEED_BYTES_PER_SECOND =
      1000L * SimulatedTree.ORDERS_PER_BATCH * PAYLOAD_LENGTH;

  @TempDir private Path directory;
  private SimulatedTree tree;
  private List<String> edges;
  private final List<RecordingParticipant> readers = new ArrayList<>();
  private final List<RecordingParticipant> others = new ArrayList<>();

  /** The live stripes take 1.25 times the feed, and the gap must get nearly all of the rest. */
  @ParameterizedTest
  @CsvSource({"1.75, 1.25", "2.5, 2", "4, 3"})
  void fillsGapAtSpareDownlinkRateWithoutLeader(double downlinkFactor, double minRateFactor)
      throws IOException {
    startTree("128MiB");
    tree.simulation.limitDownlink(EDGE, (long) (downlinkFactor * FEED_BYTES_PER_SECOND));
    tree.cluster.getNodes().forEach(it -> tree.simulation.partitionHosts(it.name(), EDGE));
    tree.runBatches(900);
    tree.simulation.resetBlockedConnections();
    tree.simulation.healPartitions();

    assertCatchUpRate(minRateFactor);
    assertEquals(0, tree.logCopies.getFirst().readCount);
  }

  @Test
  void catchesUpAtTwiceTheFeedRateAfterRestart() throws IOException {
    startTree("128MiB");
    tree.simulation.limitDownlink(EDGE, 3 * FEED_BYTES_PER_SECOND);
    tree.killNode(EDGE);
    tree.runBatches(2000);
    tree.startRelay(EDGE);

    assertCatchUpRate(2);
    assertEquals(0, tree.logCopies.getFirst().readCount);
  }

  /** The uplink carries half of the children's stripes, and local readers use none of it. */
  @Test
  void doesNotPaceLocalReadersBehindFullUplink() throws IOException {
    startTree("128MiB");
    tree.simulation.impairLinks(EDGE, listOtherEdges(), 0, FEED_BYTES_PER_SECOND * 5 / 8);
    readers.forEach(it -> it.network.setPaused(true));
    tree.runBatches(600);
    readers.forEach(it -> it.network.setPaused(false));

    assertCatchUpRate(2);
  }

  @Test
  void readsEvictedBatchesOnceForAllReaders() throws IOException {
    startTree("32MiB");
    tree.simulation.limitDownlink(EDGE, 4 * FEED_BYTES_PER_SECOND);
    readers.forEach(it -> it.network.setPaused(true));
    tree.runBatches(4000);
    readers.forEach(it -> it.network.setPaused(false));

    assertCatchUpRate(2);
    assertEquals(0, tree.logCopies.getFirst().readCount);
  }

  private void startTree(String spoolSize) throws IOException {
    tree =
        new SimulatedTree(
            1,
            directory,
            LocalTopology.createDefault()
                .withRelays(EDGE_COUNT, WORKER_COUNT)
                .withSetting("release.edge_forwarding", "true")
                .withSetting("release.spread_target", "\"20ms\""),
            spoolSize);
    edges = tree.cluster.getEdgeRelays().stream().map(NodeConfig::name).toList();
    tree.simulation.setTickNs(200_000);
    for (NodeConfig source : tree.cluster.getNodes()) {
      for (String edge : edges) {
        long delayNs = tree.simulation.getRandom().nextLong(500_000, 2_000_000);
        tree.simulation.setDelay(source.name(), edge, delayNs, 100_000);
      }
    }
    listOtherEdges().forEach(edge -> others.add(addLocalParticipant(edge)));
    tree.addLiveParticipants(0);
    // The readers cannot move, as on a host whose downlink carries only one copy of the feed.
    for (String edge : listOtherEdges()) {
      for (int index = 0; index < WORKER_COUNT; index++) {
        tree.simulation.blockPort(tree.cluster.getNode(edge).ports().getFirmPort(index));
      }
    }
    for (int count = 0; count < READER_COUNT; count++) {
      readers.add(addLocalParticipant(EDGE));
    }
    tree.addLiveParticipants(0);
    tree.runBatches(500);
    tree.payloadLength = PAYLOAD_LENGTH;
    tree.runBatches(100);
  }

  private RecordingParticipant addLocalParticipant(String edge) {
    Credentials firm = tree.addFirm();
    return tree.addParticipant(
        tree.cluster.getNode(edge).host(),
        new Credentials(
            firm.firm(),
            firm.token(),
            firm.caCertificate(),
            List.of(),
            List.of(),
            tree.cluster.getRelayEndpoints(edges.indexOf(edge))),
        ParticipantSettings.createDefault());
  }

  private List<String> listOtherEdges() {
    return edges.stream().filter(it -> !it.equals(EDGE)).toList();
  }

  private long findLastBatchNumberOfAllReaders() {
    return readers.stream().mapToLong(RecordingParticipant::getLastBatchNumber).min().orElseThrow();
  }

  /**
   * Runs until the readers are within 100 batches of the log. The slowest must have read {@code
   * minRateFactor} times the feed's batches by then, and the other edges must stay on time.
   */
  private void assertCatchUpRate(double minRateFactor) {
    long startNs = tree.simulation.getTimeNs();
    long firstBatchNumber = findLastBatchNumberOfAllReaders();
    long firstLogBatchNumber = tree.log.getLastBatchNumber();
    while (findLastBatchNumberOfAllReaders() < tree.log.getLastBatchNumber() - 100
        && tree.simulation.getTimeNs() - startNs < 4 * SECOND_NS) {
      tree.runBatches(10);
    }

    double rateFactor =
        (double) (findLastBatchNumberOfAllReaders() - firstBatchNumber)
            / (tree.log.getLastBatchNumber() - firstLogBatchNumber);
    assertTrue(rateFactor >= minRateFactor, "rateFactor is " + rateFactor);
    others.forEach(it -> assertEquals(0, it.countLateAfter(600)));
    tree.assertPromisesHold();
  }
}
