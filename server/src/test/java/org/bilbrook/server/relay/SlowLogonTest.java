package org.bilbrook.server.relay;

import static org.bilbrook.server.relay.SimulatedTree.MILLISECOND_NS;
import static org.bilbrook.server.relay.SimulatedTree.SECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.Agent;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.participant.FeedState;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.ForwardingNetwork;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.SimulatedNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The participants of a failed relay log on together at the other. The simulation has no TLS, so
 * each logon waits in one queue of handshakes, which also works on abandoned ones.
 */
class SlowLogonTest {
  private static final int PARTICIPANT_COUNT = 20;
  private static final long HANDSHAKE_NS = 100 * MILLISECOND_NS;
  private static final long TOLERANCE_NS = 200 * MILLISECOND_NS;

  private record Handshake(Connection connection, long endTimeNs) {}

  private final List<Connection> handshakes = new ArrayList<>();
  private SimulatedTree tree;
  private long queueEmptyTimeNs;

  @BeforeEach
  void startParticipants(@TempDir Path directory) throws IOException {
    tree = new SimulatedTree(1, directory, LocalTopology.createDefault().withRelays(2, 1));
    tree.simulation.setTickNs(500_000);
    for (int count = 0; count < PARTICIPANT_COUNT; count++) {
      addParticipant();
    }
    tree.awaitLive();
  }

  private void failFirstRelay() {
    tree.killNode("relay-1");
    // The clients notice, but relay-2 has read no logon yet.
    tree.simulation.runUntil(
        () -> tree.participants.stream().allMatch(it -> it.client.getState() != FeedState.LIVE),
        SECOND_NS);
  }

  @Test
  void wastesNoHandshake() {
    failFirstRelay();
    long durationNs = measureMoveDurationNs();

    assertEquals(PARTICIPANT_COUNT, handshakes.size(), "handshakes within " + durationNs + " ns");
    assertTrue(durationNs < PARTICIPANT_COUNT * HANDSHAKE_NS + TOLERANCE_NS, "ns " + durationNs);
  }

  @Test
  void movesWithoutHandshakeOnceStandbysAreOpen() {
    tree.simulation.runFor(SECOND_NS + PARTICIPANT_COUNT * HANDSHAKE_NS);
    assertEquals(PARTICIPANT_COUNT, handshakes.size());
    assertEquals(0, tree.firstWorkerByRelay.get("relay-2").getStatus().participantCount());

    tree.killNode("relay-1");
    tree.simulation.runFor(TOLERANCE_NS);

    for (RecordingParticipant participant : tree.participants) {
      assertEquals("relay-2", participant.client.getRelayName());
      assertEquals(FeedState.LIVE, participant.client.getState());
    }
    assertEquals(PARTICIPANT_COUNT, handshakes.size());
  }

  @Test
  void takesOtherRelayThatAnswersFirstAndKeepsOverdueAttemptAsStandby() {
    failFirstRelay();
    tree.setPaused("relay-2", true);
    tree.simulation.runFor(SECOND_NS / 2);
    tree.startRelay("relay-1");

    assertTrue(measureMoveDurationNs() < SECOND_NS);
    assertEquals(PARTICIPANT_COUNT, handshakes.size());
    assertTrue(handshakes.stream().noneMatch(Connection::isClosed));
    tree.runBatches(10);
    tree.assertPromisesHold();
  }

  @Test
  void takesOverdueAttemptThatAnswersDuringNextOne() {
    failFirstRelay();
    tree.simulation.runFor(SECOND_NS / 2);
    tree.startRelay("relay-1");
    tree.setPaused("relay-1", true);

    assertTrue(measureMoveDurationNs() < PARTICIPANT_COUNT * HANDSHAKE_NS + TOLERANCE_NS);
    tree.participants.forEach(it -> assertEquals("relay-2", it.client.getRelayName()));
    tree.runBatches(10);
    tree.assertPromisesHold();
  }

  private long measureMoveDurationNs() {
    long startNs = tree.simulation.getTimeNs();
    tree.simulation.runUntil(
        () -> tree.participants.stream().allMatch(it -> it.client.getState() == FeedState.LIVE),
        20 * SECOND_NS);
    return tree.simulation.getTimeNs() - startNs;
  }

  private void addParticipant() {
    Credentials firm = tree.addFirm();
    SimulatedNetwork network = tree.simulation.createAnonymousNetwork(firm.firm());
    tree.participants.add(
        new RecordingParticipant(
            tree,
            network,
            new HandshakeQueueNetwork(network),
            new Credentials(
                firm.firm(),
                firm.token(),
                firm.caCertificate(),
                List.of(),
                List.of(),
                tree.cluster.getRelayEndpoints(0)),
            ParticipantSettings.createDefault()));
  }

  /** Withholds the {@code LogonReply} of relay-2 until the queue has reached its handshake. */
  private final class HandshakeQueueNetwork extends ForwardingNetwork implements Agent {
    private final ArrayDeque<Handshake> waiting = new ArrayDeque<>();

    HandshakeQueueNetwork(SimulatedNetwork network) {
      super(network);
      network.addAgent(this);
    }

    @Override
    public Connection connect(
        InetSocketAddress address, Security security, ConnectionHandler handler) {
      Connection connection = super.connect(address, security, handler);
      if (address.getPort() == tree.cluster.getNode("relay-2").ports().getFirmPort(0)) {
        queueEmptyTimeNs = Math.max(queueEmptyTimeNs, tree.simulation.getTimeNs()) + HANDSHAKE_NS;
        connection.setReadEnabled(false);
        waiting.addLast(new Handshake(connection, queueEmptyTimeNs));
        handshakes.add(connection);
      }
      return connection;
    }

    @Override
    public int doWork() {
      if (!waiting.isEmpty() && waiting.getFirst().endTimeNs() <= tree.simulation.getTimeNs()) {
        waiting.removeFirst().connection().setReadEnabled(true);
      }
      return 0;
    }

    @Override
    public String roleName() {
      return "handshake-queue";
    }
  }
}
