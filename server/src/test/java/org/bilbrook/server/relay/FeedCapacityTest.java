package org.bilbrook.server.relay;

import static org.bilbrook.server.relay.CpuLimitedTree.createCosts;
import static org.bilbrook.server.relay.SimulatedTree.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.Endpoint;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.transport.SimulatedCpu;
import org.bilbrook.transport.SimulatedNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Relays and clients use nearly all of their CPU time for the feed of the peak rate. Each byte
 * represents {@link #SCALE} real ones. The sources of the costs are in
 * journal/bugs/slow-joint-catch-up.md and journal/full-job.md.
 */
class FeedCapacityTest {
  private static final int SCALE = 8;
  private static final long SEGMENT_NS = 8_600;
  private static final int SOCKET_BUFFER_LENGTH = (4 << 20) / SCALE;
  private static final String EDGE = "relay-6";

  @TempDir private Path directory;
  private SimulatedTree tree;

  /** Eight participants read a feed of 88 MB/s, and a thread reads 800 MB/s. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void catchesUpAtCapacityOfSharedThreads(int threadCount) throws IOException {
    long intervalNs = 3 * MILLISECOND_NS;
    tree =
        new SimulatedTree(1, directory, LocalTopology.createDefault().withRelays(1, 2), "128MiB");
    tree.simulation.setSocketBufferLength(SOCKET_BUFFER_LENGTH);
    var run = new CpuLimitedTree(tree);
    run.restartRelay(
        "relay-1", tree.simulation.createCpu(32), createCosts(SEGMENT_NS, 0, 0.9 * SCALE));
    List<SimulatedNetwork> threads =
        run.addParticipants(8, threadCount, createCosts(SEGMENT_NS, 1.25 * SCALE, 0));
    setFeedRate(88_000_000, intervalNs);
    run.runBatches(300, intervalNs);
    threads.forEach(thread -> thread.setPaused(true));
    run.runBatches(2000, intervalNs);
    threads.forEach(thread -> thread.setPaused(false));
    run.runBatches(200, intervalNs);
    long firstLogBatchNumber = tree.log.getLastBatchNumber();
    long firstReadBatchNumber = findLastBatchNumberOfAllParticipants();

    run.runBatches(800, intervalNs);

    double rateFactor =
        (double) (findLastBatchNumberOfAllParticipants() - firstReadBatchNumber)
            / (tree.log.getLastBatchNumber() - firstLogBatchNumber);
    assertEquals(threadCount * 800.0 / (8 * 88), rateFactor, 0.05);
    tree.assertPromisesHold();
  }

  /** The edge and its 14 participants need 2.6 of the 2.84 cores that remain. */
  @Test
  void keepsEdgeLiveWithNearlyHalfOfCpuTimeStolen() throws IOException {
    double stealShare = 0.47;
    double otherCoreCount = 1.4;
    long intervalNs = 3_600_000;
    startForwardingTree();
    var run = new CpuLimitedTree(tree);
    SimulatedCpu cpu = tree.simulation.createCpu(8 - otherCoreCount / (1 - stealShare));
    run.restartRelay(EDGE, cpu, createCosts(SEGMENT_NS, 3 * SCALE, 0.74 * SCALE));
    tree.simulation.assignCpu(EDGE, cpu, createCosts(SEGMENT_NS, 1.37 * SCALE, 0));
    for (NodeConfig edge : tree.cluster.getEdgeRelays()) {
      addLocalParticipants(edge.name(), edge.name().equals(EDGE) ? 14 : 1);
    }
    tree.addLiveParticipants(0);
    run.runBatches(1500, intervalNs);
    setFeedRate(73_000_000, intervalNs);
    run.runBatches(500, intervalNs);

    cpu.setStealShare(stealShare);
    for (int count = 0; count < 50; count++) {
      run.runBatches(100, intervalNs);
      long lagNs =
          (tree.log.getLastBatchNumber() - findLastBatchNumberOfAllParticipants()) * intervalNs;
      assertTrue(lagNs <= 100 * MILLISECOND_NS, "lagNs is " + lagNs);
    }
  }

  private void startForwardingTree() throws IOException {
    LocalTopology topology =
        LocalTopology.createDefault()
            .withRelays(6, 3)
            .withSetting("release.edge_forwarding", "true")
            .withSetting("release.spread_target", "\"20ms\"");
    tree = new SimulatedTree(1, directory, topology, "64MiB", true);
    tree.simulation.setTickNs(200_000);
    tree.simulation.setSocketBufferLength(SOCKET_BUFFER_LENGTH);
    for (NodeConfig source : tree.cluster.getNodes()) {
      for (NodeConfig edge : tree.cluster.getEdgeRelays()) {
        if (!source.equals(edge)) {
          tree.simulation.setDelay(source.name(), edge.name(), 1_250_000, 100_000);
        }
      }
    }
  }

  /** Divides {@code participantCount} participants evenly among the workers of {@code edge}. */
  private void addLocalParticipants(String edge, int participantCount) {
    for (int index = 0; index < participantCount; index++) {
      Credentials firm = tree.addFirm();
      List<Endpoint> workers = new ArrayList<>(firm.relays());
      workers.removeIf(worker -> !worker.node().equals(edge));
      workers.sort(Comparator.comparingInt(Endpoint::port));
      Collections.rotate(workers, -index);
      tree.addParticipant(
          edge,
          new Credentials(
              firm.firm(), firm.token(), firm.caCertificate(), List.of(), List.of(), workers),
          ParticipantSettings.createDefault());
    }
  }

  private void setFeedRate(long bytesPerSecond, long batchIntervalNs) {
    long batchLength = bytesPerSecond * batchIntervalNs / SimulatedTree.SECOND_NS / SCALE;
    tree.payloadLength = (int) (batchLength / SimulatedTree.ORDERS_PER_BATCH);
  }

  private long findLastBatchNumberOfAllParticipants() {
    return tree.participants.stream()
        .mapToLong(RecordingParticipant::getLastBatchNumber)
        .min()
        .orElseThrow();
  }
}
