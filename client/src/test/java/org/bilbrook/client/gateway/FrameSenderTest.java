package org.bilbrook.client.gateway;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.InetSocketAddress;
import java.util.Arrays;
import org.bilbrook.client.clock.ProbeSampler;
import org.bilbrook.client.clock.SystemClockSource;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.Simulation;
import org.junit.jupiter.api.Test;

class FrameSenderTest {
  private static final int GATEWAY_COUNT = 400;
  private static final long MAX_INTERVAL_NS = 20_000_000;

  private final Simulation simulation = new Simulation(1);
  private long nowNs;

  @Test
  void spreadsHeartbeatsOverIntervalThatGrewInSteps() {
    var address = InetSocketAddress.createUnresolved("ingress", 1);
    ConnectionHandler discarding = (connection, buffer, offset, length, timeNs) -> {};
    simulation.createNetwork("ingress").listen(address, Security.PLAIN, ignored -> discarding);
    Connection connection =
        simulation.createNetwork("gateway").connect(address, Security.PLAIN, discarding);
    int[] frameCountsByTenth = new int[10];

    for (int gateway = 0; gateway < GATEWAY_COUNT; gateway++) {
      long phaseNs = runUntilMaxInterval(connection) % MAX_INTERVAL_NS;
      frameCountsByTenth[(int) (phaseNs * 10 / MAX_INTERVAL_NS)]++;
    }

    assertTrue(
        Arrays.stream(frameCountsByTenth).max().orElseThrow() < GATEWAY_COUNT / 5,
        Arrays.toString(frameCountsByTenth));
  }

  /** Doubles the interval of an idle gateway after each frame, and returns its next due time. */
  private long runUntilMaxInterval(Connection connection) {
    nowNs = 0;
    var sender =
        new FrameSender(
            new OrderBuffer(OrderBuffer.CHUNK_LENGTH),
            new ProbeSampler(SystemClockSource.createWithoutBound(), () -> nowNs),
            () -> nowNs,
            simulation.getRandom());
    sender.setIntervals(MAX_INTERVAL_NS / 8, MAX_INTERVAL_NS / 8, nowNs);
    sender.startSession(1, null, nowNs);
    for (long intervalNs = MAX_INTERVAL_NS / 8; intervalNs <= MAX_INTERVAL_NS; intervalNs *= 2) {
      sender.setIntervals(intervalNs, intervalNs, nowNs);
      nowNs = sender.getDueNs();
      sender.sendFrames(connection, 0, nowNs);
    }
    return sender.getDueNs();
  }
}
