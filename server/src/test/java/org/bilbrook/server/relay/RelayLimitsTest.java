package org.bilbrook.server.relay;

import static org.bilbrook.server.relay.SimulatedTree.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.bilbrook.client.Endpoint;
import org.bilbrook.client.participant.FeedState;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.protocol.sbe.feed.Status;
import org.bilbrook.server.node.limits.ConnectionBudget;
import org.bilbrook.server.relay.RawParticipant.Link;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.transport.ExpectedFailure;
import org.bilbrook.transport.SimulatedNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The bounds on the participants of a relay worker, and on the memory that they hold. */
class RelayLimitsTest {
  @TempDir private Path directory;
  private SimulatedTree tree;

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
   * larger socket buffer fills just after the second fetch has been requested.
   */
  @ParameterizedTest
  @ValueSource(ints = {256 << 10, 2 << 20})
  void closesStalledReadersOfOldHistoryBeyondItsMemoryLimit(int socketBufferLength)
      throws IOException {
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
    assertTrue(openCount >= 3 && openCount <= 4, openCount + " sessions are open");
    tree.assertPromisesHold();
    assertEquals(0, tree.participants.getFirst().countLateAfter(0));
  }

  /** One of 32 workers may hold 8 MiB. Each of its 48 readers stalls within a batch of 132 kB. */
  @Test
  @ExpectedFailure("journal/bugs/large-batches-exhaust-relay-heap.md")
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

    var network =
        (SimulatedNetwork) tree.firstWorkerByRelay.get("relay-1").getContext().node.network();
    long capacity = network.getSendQueueCapacity();
    assertTrue(capacity <= 8 << 20, "the worker's send queues occupy " + capacity + " bytes");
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

  private RawParticipant createParticipant() {
    return new RawParticipant(tree, tree.simulation.createAnonymousNetwork("raw"));
  }

  private Link logOn(RawParticipant participant) {
    Link link = participant.connect(tree.cluster.getNode("relay-1").ports().getFirmPort(0)).logOn();
    tree.simulation.runUntil(() -> link.dataPort != 0 || link.isClosed, 10 * MILLISECOND_NS);
    return link;
  }
}
