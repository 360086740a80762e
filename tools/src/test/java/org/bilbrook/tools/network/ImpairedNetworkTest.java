package org.bilbrook.tools.network;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.tools.scenario.MonotonicOscillator;
import org.bilbrook.tools.scenario.Scenario.Fault.Kind;
import org.bilbrook.tools.scenario.SeededRandom;
import org.bilbrook.tools.scenario.SimulatedPath;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.DatagramSender;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs in virtual time over a network without delays of its own. */
class ImpairedNetworkTest {
  private static final long STEP_NS = 1_000;
  private static final long MILLISECOND_NS = 1_000_000;
  private static final long UPLINK_NS = 300_000;
  private static final long DOWNLINK_NS = 100_000;
  private static final InetSocketAddress ADDRESS = InetSocketAddress.createUnresolved("server", 1);

  private final Simulation simulation = new Simulation(1);
  private final Network serverNetwork = simulation.createNetwork("server");
  private final Network realNetwork = simulation.createNetwork("client");
  private final Peer server = new Peer();
  private final Peer client = new Peer();
  private final List<Long> datagramDelaysNs = new ArrayList<>();
  private ClientTimeline timeline;
  private ImpairedNetwork network;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void delaysEachDirectionSeparately(boolean isLagging) {
    connectClient(isLagging, 0);

    long clientSendNs = timeline.getTimeNs();
    client.send(1, 8);
    long serverSendNs = simulation.getTimeNs();
    server.send(2, 8);
    runFor(MILLISECOND_NS);

    assertEquals(UPLINK_NS, (double) (server.receiveTimesNs.getFirst() - clientSendNs), 5_000);
    long clientReceiveNs = timeline.toTrueTimeNs(client.receiveTimesNs.getFirst());
    assertEquals(DOWNLINK_NS, (double) (clientReceiveNs - serverSendNs), 5_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsMessagesInOrderUnderJitter(boolean isLagging) {
    connectClient(isLagging, 200_000);

    for (int value = 0; value < 2_000; value++) {
      client.send(value, 4 + value * 37 % 3_000);
      server.send(value, 4 + value * 53 % 3_000);
      runFor(10 * STEP_NS);
    }
    runFor(20 * MILLISECOND_NS);

    List<Integer> expected = IntStream.range(0, 2_000).boxed().toList();
    assertEquals(expected, server.values);
    assertEquals(expected, client.values);
    assertEquals(client.receiveTimesNs.stream().sorted().toList(), client.receiveTimesNs);
  }

  @Test
  void neverDeliversWhatAPartitionHasDropped() {
    connectClient(true, 0);
    startFault(Kind.PARTITION, 0);

    client.send(1, 8);
    server.send(2, 8);
    runFor(5 * MILLISECOND_NS);
    assertEquals(List.of(), server.values);
    assertEquals(List.of(), client.values);

    network.setFaults(List.of());
    runFor(MILLISECOND_NS);
    assertEquals(List.of(), server.values);
    assertEquals(List.of(), client.values);
    assertEquals(List.of("connected", "closed"), server.events);
    assertEquals(List.of("connected", "closed"), client.events);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void delaysDatagramsAndDropsTheirShare(boolean isLagging) {
    connectClient(isLagging, 0);
    var line =
        new DatagramLine(
            network,
            (buffer, _) -> datagramDelaysNs.add(simulation.getTimeNs() - buffer.getLong(0)));
    DatagramSender sender =
        (buffer, length) ->
            line.sendDatagram(buffer, length, network.getImpairment(Peers.UNKNOWN_NAME));
    var datagram = new UnsafeBuffer(new byte[Long.BYTES]);
    startFault(Kind.PACKET_LOSS, 0.25);
    for (int index = 0; index < 1_000; index++) {
      datagram.putLong(0, timeline.getTimeNs());
      sender.sendDatagram(datagram, Long.BYTES);
      runFor(10 * STEP_NS);
    }
    startFault(Kind.PARTITION, 0);
    datagram.putLong(0, 0);
    sender.sendDatagram(datagram, Long.BYTES);
    runFor(MILLISECOND_NS);

    assertEquals(750, datagramDelaysNs.size(), 50);
    datagramDelaysNs.forEach(delayNs -> assertEquals(UPLINK_NS, (double) delayNs, 5_000));
  }

  @Test
  void leavesLinksToOtherPeersIntact() {
    connectClient(true, 0);
    network.setFaults(List.of(new ActiveFault(Kind.PARTITION, 0, Set.of("replica-2"))));
    client.send(1, 8);
    runFor(MILLISECOND_NS);
    network.setFaults(List.of());
    runFor(MILLISECOND_NS);

    assertEquals(List.of(1), server.values);
    assertEquals(List.of("connected"), client.events);
  }

  @Test
  void delaysOnlyWhatTheVictimSends() {
    connectClient(false, 0);
    startFault(Kind.DELAY, 5e6);
    long sendNs = simulation.getTimeNs();
    client.send(1, 8);
    server.send(2, 8);
    runFor(MILLISECOND_NS);
    assertEquals(List.of(2), client.values);

    runFor(5 * MILLISECOND_NS);
    assertEquals(UPLINK_NS + 5e6, (double) (server.receiveTimesNs.getFirst() - sendNs), 5_000);
  }

  @Test
  void sharesTheThrottledRateAmongConnections() {
    connectClient(true, 0);
    var second = new Peer();
    network.connect(ADDRESS, Security.PLAIN, second);
    runFor(MILLISECOND_NS);
    startFault(Kind.THROTTLE, 10e6);
    for (int index = 0; index < 100; index++) {
      client.send(1, 20_000);
      second.send(2, 20_000);
    }

    runFor(100 * MILLISECOND_NS);
    assertEquals(50, server.values.size(), 2);
    assertEquals(25, Collections.frequency(server.values, 1), 2);
    assertTrue(client.connection.getQueuedBytes() > 1_000_000);

    network.setFaults(List.of());
    runFor(20 * MILLISECOND_NS);
    assertEquals(200, server.values.size());
  }

  @Test
  void hidesACloseAndAConnectUntilThePartitionEnds() {
    connectClient(true, 0);
    startFault(Kind.PARTITION, 0);

    client.connection.close("timeout");
    var retry = new Peer();
    network.connect(ADDRESS, Security.PLAIN, retry);
    runFor(5 * MILLISECOND_NS);
    assertEquals(List.of("connected", "closed"), client.events);
    assertEquals(List.of("connected"), server.events);
    assertEquals(List.of(), retry.events);

    network.setFaults(List.of());
    runFor(MILLISECOND_NS);
    assertEquals(
        List.of("closed", "connected", "connected"), server.events.stream().sorted().toList());
    assertEquals(List.of("connected"), retry.events);
  }

  @Test
  void deliversThePeersCloseAfterItsLastMessage() {
    connectClient(false, 0);

    server.send(1, 8);
    server.connection.closeAfterFlush("done");
    runFor(DOWNLINK_NS / 2);
    assertEquals(List.of("connected"), client.events);

    runFor(MILLISECOND_NS);
    assertEquals(List.of(1), client.values);
    assertEquals(List.of("connected", "closed"), client.events);
  }

  @Test
  void failsEveryConnectionWhileDisconnected() {
    connectClient(false, 0);

    startFault(Kind.DISCONNECT, 0);
    var retry = new Peer();
    network.connect(ADDRESS, Security.PLAIN, retry);
    runFor(MILLISECOND_NS);

    assertEquals(List.of("connected", "closed"), client.events);
    assertEquals(List.of("connected", "closed"), server.events);
    assertEquals(List.of("closed"), retry.events);
  }

  @Test
  void boundsTheQueueDuringAPartition() {
    connectClient(true, 0);
    client.connection.setMaxQueuedBytes(1_500);
    startFault(Kind.PARTITION, 0);

    assertTrue(client.send(1, 1_000));
    assertFalse(client.send(2, 1_000));
  }

  @Test
  void readsATenthOfTheEarlierRateAndThenCatchesUp() {
    connectClient(false, 0);
    sendOnePerMillisecond(200);

    startFault(Kind.SLOW_READ, 0);
    sendOnePerMillisecond(200);
    assertEquals(220, client.values.size(), 2);

    network.setFaults(List.of());
    runFor(MILLISECOND_NS);
    assertEquals(400, client.values.size());
  }

  private void startFault(Kind kind, double magnitude) {
    network.setFaults(List.of(new ActiveFault(kind, magnitude, Set.of())));
  }

  private void sendOnePerMillisecond(int count) {
    for (int index = 0; index < count; index++) {
      server.send(index, 100);
      runFor(MILLISECOND_NS);
    }
  }

  private void connectClient(boolean isLagging, double meanJitterNs) {
    simulation.setDelay(0, 0);
    var path = new SimulatedPath(UPLINK_NS, DOWNLINK_NS, meanJitterNs, new SeededRandom(1, "", 0));
    var oscillator = new MonotonicOscillator(1_000_000_000_000L, 40e-6);
    timeline =
        isLagging
            ? ClientTimeline.createLagging(simulation.getClock(), path, oscillator)
            : ClientTimeline.createHolding(simulation.getClock(), path, oscillator);
    network = new ImpairedNetwork(realNetwork, new TimerQueue(simulation.getClock()), timeline);
    serverNetwork.listen(ADDRESS, Security.PLAIN, _ -> server);
    network.connect(ADDRESS, Security.PLAIN, client);
    runFor(MILLISECOND_NS);
  }

  private void runFor(long durationNs) {
    for (long elapsedNs = 0; elapsedNs < durationNs; elapsedNs += STEP_NS) {
      network.poll();
      network.flush();
      serverNetwork.poll();
      simulation.advanceTime(STEP_NS);
    }
  }

  private static final class Peer implements ConnectionHandler {
    final List<String> events = new ArrayList<>();
    final List<Integer> values = new ArrayList<>();
    final List<Long> receiveTimesNs = new ArrayList<>();
    Connection connection;

    boolean send(int value, int length) {
      var message = new UnsafeBuffer(new byte[length]);
      message.putInt(length - Integer.BYTES, value);
      return connection.send(message, 0, length);
    }

    @Override
    public void onConnected(Connection established) {
      connection = established;
      events.add("connected");
    }

    @Override
    public void onMessage(
        Connection source, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
      values.add(buffer.getInt(offset + length - Integer.BYTES));
      receiveTimesNs.add(receiveTimeNs);
    }

    @Override
    public void onClosed(Connection source, String reason) {
      events.add("closed");
    }
  }
}
