package org.bilbrook.server.relay;

import static org.bilbrook.server.relay.SimulatedTree.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.Endpoint;
import org.bilbrook.client.participant.FeedState;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.sbe.feed.Status;
import org.bilbrook.server.node.limits.ConnectionBudget;
import org.bilbrook.server.relay.RawParticipant.Link;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.transport.SimulatedNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The bounds on the participants of a relay worker, and on the memory that they hold. */
class RelayLimitsTest {
  @TempDir private Path directory;
  private SimulatedTree tree;
  private final List<SimulatedNetwork> rawNetworks = new ArrayList<>();

  @Test
  void admitsWithinCapacityAndReservesAQuarterForFirstConnections() throws IOException {
    tree = new SimulatedTree(1, directory, LocalTopology.createDefault().withRelays(1, 1));
    tree.payloadLength = 20_000;
    tree.runBatches(1000);
    int capacity = tree.firstWorkerByRelay.get("relay-1").getStatus().participantCapacity();
    assertTrue(capacity >= 8 && capacity <= 200, "capacity " + capacity + " at 80 MB/s");

    RawParticipant first = createParticipant();
    assertEquals(List.of(), logOn(first).statuses);
    for (int count = 2; count < capacity; count++) {
      assertEquals(List.of(), logOn(createParticipant()).statuses);
    }

    assertEquals(List.of(Status.TOO_MANY_CONNECTIONS), logOn(first).statuses);
    assertEquals(List.of(), logOn(createParticipant()).statuses);
    assertEquals(List.of(Status.TOO_MANY_CONNECTIONS), logOn(createParticipant()).statuses);
  }

  /** Participants log on before the market opens, when no batch has shown what it costs. */
  @Test
  void admitsOnAnIdleMarketOnlyWhatTheLongestBatchIntervalCarries() throws IOException {
    tree =
        new SimulatedTree(
            1,
            directory,
            LocalTopology.createDefault()
                .withRelays(1, 1)
                .withSetting("release.max_batch_interval", "\"1ms\""));
    tree.runBatches(0);

    // 90% of 1 ms, at the initial estimate of 8 us each for a key and a ciphertext.
    for (int count = 0; count < 56; count++) {
      assertEquals(List.of(), logOn(createParticipant()).statuses);
    }
    assertEquals(List.of(Status.TOO_MANY_CONNECTIONS), logOn(createParticipant()).statuses);
  }

  /**
   * One of 32 workers may hold 8 MiB, and each reader of old history holds a fetch of 2 MiB. The
   * larger socket buffer fills at the end of the first fetch, so a reader that is refused the
   * second holds none.
   */
  @ParameterizedTest
  @CsvSource({"262144, 4", "2097152, 10"})
  void closesStalledReadersOfOldHistoryBeyondItsMemoryLimit(
      int socketBufferLength, int maxOpenCount) throws IOException {
    tree = new SimulatedTree(1, directory, LocalTopology.createDefault().withRelays(1, 32));
    tree.simulation.setSocketBufferLength(socketBufferLength);
    tree.payloadLength = 20_000;
    tree.addLiveParticipants(1);
    tree.runBatches(150);

    List<Link> controlLinks = new ArrayList<>();
    for (int count = 0; count < 10; count++) {
      Link control = logOn(createParticipant());
      createParticipant()
          .connect(control.dataPort)
          .attach(control.ticket)
          .connection
          .setReadEnabled(false);
      controlLinks.add(control.subscribe(1));
    }
    tree.payloadLength = 32;
    tree.runBatches(400);

    long openCount = controlLinks.stream().filter(link -> !link.isClosed).count();
    assertTrue(openCount >= 3, openCount + " sessions are open");
    assertTrue(openCount <= maxOpenCount, openCount + " sessions are open");
    long heldBytes = getFirstWorker().memory.measureBytes();
    assertTrue(heldBytes <= 8 << 20, "the sessions hold " + heldBytes + " bytes");
    assertQueuesFit();
    tree.assertPromisesHold();
    assertEquals(0, tree.participants.getFirst().countLateAfter(0));
  }

  /** One of 32 workers may hold 8 MiB. Each of its 48 readers stalls within a batch of 132 kB. */
  @Test
  void limitsHeapOfStalledLiveReaders() throws IOException {
    tree = new SimulatedTree(1, directory, LocalTopology.createDefault().withRelays(1, 32));
    tree.simulation.setSocketBufferLength(64 << 10);
    tree.runBatches(1);
    for (int count = 0; count < 48; count++) {
      Link control = logOn(createParticipant());
      createParticipant()
          .connect(control.dataPort)
          .attach(control.ticket)
          .connection
          .setReadEnabled(false);
      control.subscribe(1);
    }
    tree.payloadLength = 33_000;
    tree.runBatches(1);
    tree.simulation.runFor(200 * MILLISECOND_NS);

    assertQueuesFit();
  }

  /** Copies of one batch for each reader would take 12 MiB of the worker's 8 MiB. */
  @Test
  void keepsSlowReadersOfLongBatchesConnectedWithinItsMemoryLimit() throws IOException {
    startWorkerOf8MiB();
    for (int count = 0; count < 48; count++) {
      tree.addParticipant(pinToFirstWorker(tree.addFirm()), ParticipantSettings.createDefault());
    }
    tree.addLiveParticipants(0);
    tree.participants.forEach(participant -> participant.network.setPaused(true));
    tree.payloadLength = 60_000;
    for (int count = 0; count < 20; count++) {
      tree.runBatches(1);
      assertQueuesFit();
    }
    tree.participants.forEach(participant -> participant.network.setPaused(false));

    tree.assertPromisesHold();
    assertQueuesFit();
    assertEquals(0, getFirstWorker().lostParticipantCount.get());
  }

  /** No timer runs between the batches, which are too short to be sent from the spool. */
  @Test
  void closesStalledReadersBeforeTheirQueuesGrow() throws IOException {
    startWorkerOf8MiB();
    for (int count = 0; count < 100; count++) {
      Link control = logOn(createParticipant());
      createParticipant()
          .connect(control.dataPort)
          .attach(control.ticket)
          .connection
          .setReadEnabled(false);
      control.subscribe(2);
    }
    tree.addParticipant(pinToFirstWorker(tree.addFirm()), ParticipantSettings.createDefault());
    tree.awaitLive();
    tree.payloadLength = 10_000;
    for (int count = 0; count < 10; count++) {
      tree.runBatches(1);
      assertQueuesFit();
    }

    tree.assertPromisesHold();
    assertEquals(10, tree.participants.getFirst().deliveries.size());
  }

  /** Each connection stops in the middle of a message of the longest length. */
  @Test
  void limitsHeapOfIncompleteMessages() throws IOException {
    startWorkerOf8MiB();
    var message = new UnsafeBuffer(new byte[FeedCodec.MAX_SELECTION_LENGTH]);
    List<Link> links = Stream.generate(() -> logOn(createParticipant())).limit(30).toList();
    tree.simulation.setSocketBufferLength(FeedCodec.MAX_SELECTION_LENGTH * 3 / 4);
    for (Link link : links) {
      link.connection.send(message, 0, message.capacity());
      link.connection.flush();
    }
    rawNetworks.forEach(network -> network.setPaused(true));
    tree.runBatches(5);

    assertQueuesFit();
  }

  /** The worker's 8 MiB hold only two replies at a time. */
  @Test
  void servesAllReadersOfOldHistoryInTurn() throws IOException {
    startWorkerOf8MiB();
    tree.payloadLength = 20_000;
    tree.runBatches(400);
    tree.simulation.setSocketBufferLength(64 << 20);
    for (int count = 0; count < 8; count++) {
      tree.addParticipant(
          pinToFirstWorker(tree.addFirm()),
          ParticipantSettings.createDefault().withStartSequence(1));
    }

    tree.assertPromisesHold();
    tree.participants.forEach(participant -> assertEquals(401, participant.deliveries.size()));
    assertEquals(0, getFirstWorker().lostParticipantCount.get());
  }

  @Test
  void feedPassesFullRelayWhileItsOwnIsSilent() throws IOException {
    tree = new SimulatedTree(1, directory, LocalTopology.createDefault().withRelays(3, 8));
    tree.runBatches(50);
    RawParticipant firm = createParticipant();
    RecordingParticipant participant =
        tree.addParticipant(firm.credentials, ParticipantSettings.createDefault());
    tree.runBatches(50);
    List<String> nodes = firm.credentials.relays().stream().map(Endpoint::node).distinct().toList();
    for (int workerIndex = 0; workerIndex < 8; workerIndex++) {
      int port = tree.cluster.getNode(nodes.get(1)).ports().getFirmPort(workerIndex);
      for (int count = 0; count < 20; count++) {
        firm.connect(port).logOn();
        tree.simulation.runFor(MILLISECOND_NS);
      }
    }
    assertEquals(nodes.getFirst(), participant.client.getRelayName());

    tree.simulation.isolateHost(nodes.getFirst());
    tree.simulation.runFor(4000 * MILLISECOND_NS);

    assertEquals(nodes.getLast(), participant.client.getRelayName());
  }

  @Test
  void feedReachesFreeWorkerOfOwnRelayWhileBackupIsSilent() throws IOException {
    tree = new SimulatedTree(1, directory, LocalTopology.createDefault().withRelays(2, 4));
    tree.runBatches(50);
    RawParticipant firm = createParticipant();
    List<Endpoint> endpoints = firm.credentials.relays();
    List<String> nodes = endpoints.stream().map(Endpoint::node).distinct().toList();
    List<Endpoint> workers =
        endpoints.stream().filter(endpoint -> endpoint.node().equals(nodes.getFirst())).toList();
    for (Endpoint worker : workers.subList(0, 3)) {
      for (int count = 0; count < 20; count++) {
        firm.connect(worker.port()).logOn();
        tree.simulation.runFor(MILLISECOND_NS);
      }
    }
    tree.simulation.isolateHost(nodes.getLast());

    RecordingParticipant participant =
        tree.addParticipant(firm.credentials, ParticipantSettings.createDefault());
    tree.simulation.runFor(2000 * MILLISECOND_NS);

    assertEquals(FeedState.LIVE, participant.client.getState());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resetsAFloodOfConnectionsAndAdmitsOtherAddresses(boolean isAuthenticated)
      throws IOException {
    tree = new SimulatedTree(1, directory, LocalTopology.createDefault().withRelays(1, 1));
    tree.runBatches(10);
    var flooder = new RawParticipant(tree, tree.simulation.createAnonymousNetwork("flooder"));
    int port = tree.cluster.getNode("relay-1").ports().getFirmPort(0);

    int admittedCount = 0;
    for (int count = 0; count < 3000; count++) {
      Link link = flooder.connect(port);
      if (isAuthenticated) {
        link.logOn();
      }
      tree.simulation.runFor(MILLISECOND_NS);
      admittedCount += link.isClosed ? 0 : 1;
      link.connection.close("end of the attempt");
    }

    // The attempts take 3 s. A firm's first logons are refunded.
    int burstCount = (isAuthenticated ? 2 : 1) * ConnectionBudget.MAX_BURST_COUNT;
    assertTrue(
        admittedCount >= burstCount && admittedCount < burstCount + 100,
        admittedCount + " admitted");
    assertNotEquals(0, logOn(createParticipant()).dataPort);
  }

  private void startWorkerOf8MiB() throws IOException {
    tree = new SimulatedTree(1, directory, LocalTopology.createDefault().withRelays(1, 32));
    tree.simulation.setSocketBufferLength(64 << 10);
    tree.runBatches(1);
  }

  private WorkerContext getFirstWorker() {
    return tree.firstWorkerByRelay.get("relay-1").getContext();
  }

  private void assertQueuesFit() {
    long capacity = ((SimulatedNetwork) getFirstWorker().node.network()).getQueueCapacity();
    assertTrue(capacity <= 8 << 20, "the worker's queues occupy " + capacity + " bytes");
  }

  private Credentials pinToFirstWorker(Credentials firm) {
    int port = tree.cluster.getNode("relay-1").ports().getFirmPort(0);
    return new Credentials(
        firm.firm(),
        firm.token(),
        firm.caCertificate(),
        List.of(),
        List.of(),
        IntStream.range(0, 32)
            .mapToObj(tree.cluster::getRelayEndpoints)
            .flatMap(List::stream)
            .filter(endpoint -> endpoint.port() == port)
            .limit(1)
            .toList());
  }

  private RawParticipant createParticipant() {
    rawNetworks.add(tree.simulation.createAnonymousNetwork("raw"));
    return new RawParticipant(tree, rawNetworks.getLast());
  }

  private Link logOn(RawParticipant participant) {
    Link link = participant.connect(tree.cluster.getNode("relay-1").ports().getFirmPort(0)).logOn();
    tree.simulation.runUntil(() -> link.dataPort != 0 || link.isClosed, 10 * MILLISECOND_NS);
    return link;
  }
}
