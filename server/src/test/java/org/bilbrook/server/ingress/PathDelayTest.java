package org.bilbrook.server.ingress;

import static org.bilbrook.server.ingress.OrderEntryFixture.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.server.replica.SimulatedLeader.Committed;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Windows follow a gateway's path, for periodic frames on the stream or as datagrams, and for
 * frames on demand, which a low frame rate limit causes. All durations are virtual.
 */
@ParameterizedClass
@CsvSource({"60000, false, 2000", "60000, true, 2000", "1000, true, 20"})
class PathDelayTest {
  /** The simulation's delay of 50 us, its jitter of 20 us, and half of the fixture's tick. */
  private static final long MAX_INITIAL_DELAY_NS = 120_000;

  private final OrderEntryFixture fixture;
  private final int ordersPerSecond;
  private SimulatedGateway gateway;

  PathDelayTest(int maxFramesPerSecond, boolean hasDatagrams, int ordersPerSecond) {
    fixture =
        new OrderEntryFixture(
            1, 1, OrderEntryFixture.createSettings(maxFramesPerSecond, 1 << 26, hasDatagrams));
    this.ordersPerSecond = ordersPerSecond;
  }

  @BeforeEach
  void startTrading() {
    fixture.startTrading(12, 20);
    gateway = fixture.gateways.get(1);
    gateway.setOrderRate(ordersPerSecond);
    fixture.runMilliseconds(3000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followsLongerAndShorterPathWithinOneSecond(boolean isSymmetric) {
    long initialWaitNs = getSlowestGateway().waitNs();
    exhaustCredit();

    setPathDelay(4_500_000, isSymmetric);
    fixture.runMilliseconds(1000);
    int refusedCount = gateway.refusals.size();
    assertEquals("firm1", getSlowestGateway().firm());
    fixture.runMilliseconds(2000);
    setPathDelay(50_000, isSymmetric);
    fixture.runMilliseconds(1000);

    assertEquals((double) initialWaitNs, (double) getSlowestGateway().waitNs(), 5e5);
    fixture.drainAndVerify();
    assertEquals(refusedCount, fixture.countRefusals());
  }

  @Test
  void refusesOrdersBeyondMaxWindowWithoutWiderBound() {
    int initialFeedLength = fixture.leader.readFeed().size();
    setPathDelay(15 * MILLISECOND_NS, false);
    fixture.runMilliseconds(1000);
    int acknowledgedCount = gateway.sequencesByGatewaySequence.size();
    fixture.runMilliseconds(1000);
    fixture.drainAndVerify();

    assertEquals(acknowledgedCount, gateway.sequencesByGatewaySequence.size());
    assertEquals(Set.of(RefusalReason.WINDOW_CLOSED), gateway.getRefusalReasons());
    assertEquals(gateway.refusals.size(), fixture.countRefusals());
    // The report, and the firms' time as far as a report and the initial path confine it.
    double maxBoundNs = 1.25 * (2 * gateway.reportedBoundNs + MAX_INITIAL_DELAY_NS);
    List<Committed> feed = fixture.leader.readFeed();
    int[] boundsNs =
        feed.stream()
            .skip(initialFeedLength)
            .mapToInt(Committed::declaredBoundNs)
            .sorted()
            .toArray();
    assertTrue(boundsNs[boundsNs.length / 2] < maxBoundNs, Arrays.toString(boundsNs));
    // In about one seed of 60, a bound is half a tick wider.
    assertTrue(boundsNs[boundsNs.length - 1] < maxBoundNs + 50_000, Arrays.toString(boundsNs));
  }

  /** Stalls the gateway repeatedly, so that its firm's credit cannot cover the change of path. */
  private void exhaustCredit() {
    for (int count = 0; count < 20; count++) {
      gateway.network.setPaused(true);
      fixture.runMilliseconds(30);
      gateway.network.setPaused(false);
      fixture.runMilliseconds(1);
    }
  }

  private void setPathDelay(long delayNs, boolean isSymmetric) {
    fixture.simulation.setDelay("gateway1", "ingress0", delayNs, 20_000);
    if (isSymmetric) {
      fixture.simulation.setDelay("ingress0", "gateway1", delayNs, 20_000);
    }
  }

  private IngressStatus.SlowestGateway getSlowestGateway() {
    return fixture.workers[0].getStatus().slowestGateway();
  }
}
