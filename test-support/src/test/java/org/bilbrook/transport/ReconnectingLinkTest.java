package org.bilbrook.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReconnectingLinkTest {
  private static final long MS = 1_000_000;
  private static final InetSocketAddress ADDRESS = InetSocketAddress.createUnresolved("server", 1);
  private static final UnsafeBuffer MESSAGE = new UnsafeBuffer(new byte[8]);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedNetwork clientNetwork = simulation.createAnonymousNetwork("client");
  private final RecordingHandler server = new RecordingHandler();
  private final RecordingHandler client = new RecordingHandler();
  private final ReconnectingLink link =
      new ReconnectingLink(clientNetwork, ADDRESS, Security.PLAIN, client);

  @BeforeEach
  void startLink() {
    clientNetwork.addAgent(link);
  }

  @Test
  void backsOffWhileRefusedAndHidesFailedAttempts() {
    simulation.runFor(1000 * MS);

    assertEquals(15, link.getFailureCount());
    assertEquals("Connection refused", link.getLastCloseReason());
    assertEquals(List.of(), client.closeReasons);
    assertFalse(link.send(MESSAGE, 0, 8));

    startServer();
    simulation.runUntil(link::isConnected, 101 * MS);
    assertEquals(0, link.getFailureCount());
  }

  @Test
  void abandonsAttemptAtSilentHostOncePeerHasAnotherAddress() {
    startServer();
    simulation.createNetwork("lost");
    simulation.isolateHost("lost");
    var lostAddress = InetSocketAddress.createUnresolved("lost", 1);
    var addresses = new AtomicReference<>(List.of(lostAddress));
    TlsMaterial material =
        new TestCertificates().createAnonymousMaterial().withLocator((_, _, _) -> addresses::get);
    var movedLink =
        new ReconnectingLink(
            clientNetwork, lostAddress, Security.forPeer(material, "peer", 1), client);
    clientNetwork.addAgent(movedLink);
    simulation.runFor(500 * MS);
    assertEquals(0, movedLink.getFailureCount());

    addresses.set(List.of(ADDRESS, lostAddress));

    simulation.runUntil(() -> movedLink.getAddress().equals(ADDRESS), 100 * MS);
  }

  @Test
  void backsOffFurtherWhilePeerRejectsAfterSlowHandshake() {
    simulation.setDelay(200 * MS, 0);
    simulation
        .createNetwork("server")
        .listen(
            ADDRESS,
            Security.PLAIN,
            connection -> {
              connection.close("unavailable");
              return server;
            });
    simulation.runUntil(() -> client.closeReasons.size() == 12, 30_000 * MS);

    simulation.runFor(2000 * MS);
    assertEquals(12, client.connections.size());
    simulation.runUntil(() -> client.connections.size() == 13, 1000 * MS);
  }

  @Test
  void connectsWhenHandshakesTakeLongerThanConnectTimeout() {
    simulation.setDelay(200 * MS, 0);
    startServer();
    link.setConnectTimeoutNs(150 * MS);

    simulation.runFor(2000 * MS);
    assertTrue(link.isConnected());
  }

  @Test
  void reconnectsAfterServerRestart() {
    SimulatedNetwork first = startServer();
    simulation.runFor(200 * MS);

    first.close();
    startServer();
    simulation.runUntil(() -> client.connections.size() == 2, MS);

    assertEquals(List.of("closed by peer"), client.closeReasons);
  }

  @Test
  void closesSilentConnectionAndReconnectsAfterPartition() {
    startServer();
    link.setIdleTimeoutNs(50 * MS);
    simulation.runUntil(link::isConnected, MS);

    simulation.isolateHost("server");
    simulation.runFor(60 * MS);
    assertFalse(link.isConnected());
    assertTrue(client.closeReasons.get(0).endsWith("for 50 ms"));

    simulation.healPartitions();
    simulation.runUntil(link::isConnected, MS);
  }

  @Test
  void stopsReconnectingOnceClosed() {
    startServer();
    simulation.runUntil(link::isConnected, MS);

    link.close();
    simulation.runFor(500 * MS);

    assertEquals(List.of("link closed"), client.closeReasons);
    assertEquals(1, server.connections.size());
  }

  @Test
  void keepsConnectionWhileLongMessageArrives() {
    simulation.setSocketBufferLength(4096);
    simulation.setDelay(20 * MS, 0);
    startServer();
    simulation.runUntil(() -> link.isConnected() && !server.connections.isEmpty(), 1000 * MS);
    link.setIdleTimeoutNs(150 * MS);

    server.connections.get(0).send(new UnsafeBuffer(new byte[60_000]), 0, 60_000);
    simulation.runFor(300 * MS);

    assertEquals(List.of(), client.closeReasons);
  }

  private SimulatedNetwork startServer() {
    SimulatedNetwork network = simulation.createNetwork("server");
    network.listen(ADDRESS, Security.PLAIN, connection -> server);
    return network;
  }
}
