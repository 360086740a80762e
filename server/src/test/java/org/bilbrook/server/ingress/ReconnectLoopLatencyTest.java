package org.bilbrook.server.ingress;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * The load of scenarios/misbehaving-firms.toml, beside a firm that connects to a random worker ten
 * times a second.
 */
class ReconnectLoopLatencyTest {
  private static final int LOOPING_GATEWAY_ID = 20;
  private static final int UNKNOWN_GATEWAY_ID = 100;

  @Test
  void rejectedLogonsKeepLatencyOfOtherFirms() {
    assertSmallP99Increase(
        gateway -> gateway.sendMessage(RawGateway.createLogon(UNKNOWN_GATEWAY_ID, 1)));
  }

  @Test
  void sessionsWithOneFrameKeepLatencyOfOtherFirms() {
    assertSmallP99Increase(
        gateway -> {
          if (gateway.logOn(LOOPING_GATEWAY_ID).disconnectCode == null) {
            gateway.sendMessage(gateway.createFrame());
          }
        });
  }

  private static void assertSmallP99Increase(Consumer<RawGateway> misbehaviour) {
    long baselineP99Ns = measureP99Ns(_ -> {});
    long p99Ns = measureP99Ns(misbehaviour);

    assertTrue(
        p99Ns <= 1.2 * baselineP99Ns, "p99Ns is " + p99Ns + ", and baselineP99Ns " + baselineP99Ns);
  }

  private static long measureP99Ns(Consumer<RawGateway> misbehaviour) {
    // At this frame limit every outcome is sent at once, so its time is that of the release.
    var fixture = new OrderEntryFixture(1, 2, OrderEntryFixture.createSettings(1_000_000, 1 << 28));
    fixture.startTrading(16, 3125);
    // Each worker classifies the gateway as looping after a burst of five sessions.
    runConnections(fixture, 25, misbehaviour);
    LongStream.Builder latenciesNs = LongStream.builder();
    fixture.gateways.forEach(gateway -> gateway.latencyObserver = latenciesNs);

    runConnections(fixture, 40, misbehaviour);

    assertEquals(0, fixture.countRefusals());
    long[] sortedNs = latenciesNs.build().sorted().toArray();
    return sortedNs[sortedNs.length * 99 / 100];
  }

  private static void runConnections(
      OrderEntryFixture fixture, int connectionCount, Consumer<RawGateway> misbehaviour) {
    for (int count = 0; count < connectionCount; count++) {
      var gateway = new RawGateway(fixture, "ingress" + fixture.simulation.getRandom().nextInt(2));
      misbehaviour.accept(gateway);
      fixture.runMilliseconds(100);
    }
  }
}
