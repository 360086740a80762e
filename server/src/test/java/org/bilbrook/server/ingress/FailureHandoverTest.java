package org.bilbrook.server.ingress;

import static java.util.Collections.nCopies;
import static org.bilbrook.server.ingress.HandoverSupport.assertNoRefusal;
import static org.bilbrook.server.ingress.HandoverSupport.startTrading;
import static org.bilbrook.server.ingress.OrderEntryFixture.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.bilbrook.server.replica.SequencerSettings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Gateways leave a failed ingress without a refusal, and stay on a healthy one. */
class FailureHandoverTest {
  private final OrderEntryFixture fixture = new OrderEntryFixture(2);

  @Test
  void refusesNothingWhenIngressLosesOnlyItsGateways() {
    var cluster = new OrderEntryFixture(2);
    HandoverSupport.startTrading(cluster, 8);
    for (int gatewayId = 0; gatewayId < 8; gatewayId += 2) {
      cluster.simulation.partitionHosts("gateway" + gatewayId, "ingress0");
    }
    cluster.runMilliseconds(500);
    cluster.drainAndVerify();

    assertEquals(0, cluster.countRefusals());
  }

  /** The bound of "Gateways that all fall silent" in docs/concepts/limits.md. */
  @Test
  void firmsThatFeignIsolationOfTheirIngressDelayOthersOnceInSixtySeconds() {
    startTrading(fixture, 8);
    SimulatedGateway other = fixture.gateways.get(1);
    for (int maxLatencyMs : List.of(310, 125)) {
      other.maxLatencyNs = 0;
      for (boolean isPaused : List.of(true, false)) {
        for (int gatewayId = 0; gatewayId < 8; gatewayId += 2) {
          fixture.gateways.get(gatewayId).network.setPaused(isPaused);
        }
        fixture.runMilliseconds(isPaused ? 1000 : 5000);
      }
      assertTrue(
          other.maxLatencyNs < maxLatencyMs * MILLISECOND_NS, "latency " + other.maxLatencyNs);
    }
    assertEquals(Map.of(), other.refusals);
  }

  @Test
  void refusesNothingWhenIngressIsKilled() {
    startTrading(fixture, 4);
    fixture.workerNetworks[0].close();
    fixture.runMilliseconds(100);

    assertNoRefusal(fixture, 15, "ingress1", "ingress1", "ingress1", "ingress1");
  }

  @Test
  void refusesNothingWhenIngressIsPaused() {
    startTrading(fixture, 4);
    fixture.workerNetworks[0].setPaused(true);
    fixture.runMilliseconds(300);

    assertNoRefusal(fixture, 200, "ingress1", "ingress1", "ingress1", "ingress1");
  }

  @Test
  void refusesNothingWhenIngressIsIsolated() {
    startTrading(fixture, 4);
    fixture.simulation.isolateHost("ingress0");
    fixture.runMilliseconds(300);

    assertNoRefusal(fixture, 200, "ingress1", "ingress1", "ingress1", "ingress1");
  }

  @Test
  void refusesNothingWhenGatewaysNoticeFailureBeforeLeader() {
    startTrading(fixture, 4);

    fixture.workerNetworks[0].setPaused(true);
    fixture.simulation.resetConnections("gateway0", "ingress0");
    fixture.simulation.resetConnections("gateway2", "ingress0");
    fixture.runMilliseconds(300);

    assertNoRefusal(fixture, 200, "ingress1", "ingress1", "ingress1", "ingress1");
  }

  @Test
  void refusesNothingWhenLeaderAndIngressFailTogether() {
    startTrading(fixture, 4);

    fixture.leader.crash();
    fixture.workerNetworks[0].close();
    fixture.runMilliseconds(400);
    fixture.startNextLeader();
    fixture.runMilliseconds(300);

    assertNoRefusal(fixture, 700, "ingress1", "ingress1", "ingress1", "ingress1");
  }

  @Test
  void postponesEvictionWhileGatewaysAreLeaving() {
    startTrading(fixture, 6);

    // The logons reach the leader about 160, 215 and 270 ms after the failure.
    fixture.workerNetworks[0].setPaused(true);
    fixture.simulation.partitionOneWay("gateway2", "ingress1");
    fixture.simulation.partitionOneWay("gateway4", "ingress1");
    fixture.runMilliseconds(215);
    fixture.simulation.healPartitions();
    fixture.simulation.partitionOneWay("gateway4", "ingress1");
    fixture.runMilliseconds(55);
    fixture.simulation.healPartitions();
    fixture.runMilliseconds(100);

    assertNoRefusal(fixture, 300, nCopies(6, "ingress1").toArray(String[]::new));
  }

  @Test
  void givesGatewayWithLongBacklogMoreTimeToResend() {
    startTrading(fixture, 2);

    fixture.simulation.setDelay("ingress1", "gateway0", 90 * MILLISECOND_NS, 0);
    fixture.workerNetworks[0].setPaused(true);
    fixture.runMilliseconds(200);
    fixture.simulation.setDelay("ingress1", "gateway0", MILLISECOND_NS / 10, 0);
    fixture.runMilliseconds(200);

    assertNoRefusal(fixture, 300, "ingress1", "ingress1");
  }

  @ParameterizedTest
  @CsvSource({"32, 200", "2, 650"})
  void refusesNothingWhenIngressLosesOnlyTheReplicas(int coreCount, int maxLatencyMs) {
    OrderEntryFixture sized = startTradingWithDefaults(coreCount);
    sized.simulation.partitionHosts("ingress0", "replica0");
    sized.runMilliseconds(1500);

    assertNoRefusal(sized, maxLatencyMs, "ingress1", "ingress1", "ingress1", "ingress1");
  }

  @Test
  void refusesNothingWhenIngressIsPausedOnSmallHost() {
    OrderEntryFixture small = startTradingWithDefaults(2);
    small.workerNetworks[0].setPaused(true);
    small.runMilliseconds(1500);

    assertNoRefusal(small, 650, "ingress1", "ingress1", "ingress1", "ingress1");
  }

  /** The sockets of a killed process stay open until the kernel has freed its memory. */
  @ParameterizedTest
  @ValueSource(ints = {100, 200, 1000})
  void keepsGatewaysAndTheirOrdersWhileKilledReplicasAreSilent(int silenceMs) {
    startTrading(fixture, 4);
    fixture.leader.pause();
    fixture.runMilliseconds(silenceMs);
    fixture.leader.crash();
    fixture.runMilliseconds(1000);
    fixture.startNextLeader();

    assertNoRefusal(fixture, silenceMs + 1200, "ingress0", "ingress1", "ingress0", "ingress1");
    fixture.gateways.forEach(gateway -> assertEquals(1, gateway.stateChanges.size()));
  }

  @Test
  void evictsNoIngressThatReconnectsAfterStallOfLeader() {
    startTrading(fixture, 4);
    fixture.leader.pause();
    fixture.runMilliseconds(600);
    // The ingresses' handshakes take 100 ms.
    Arrays.stream(fixture.workerNetworks).forEach(network -> network.setPaused(true));
    fixture.leader.resume();
    fixture.runMilliseconds(100);
    Arrays.stream(fixture.workerNetworks).forEach(network -> network.setPaused(false));

    assertNoRefusal(fixture, 900, "ingress0", "ingress1", "ingress0", "ingress1");
  }

  @Test
  void keepsGatewaysAfterStallOfWholeHost() {
    startTrading(fixture, 4);
    fixture.simulation.partitionHosts("ingress0", "replica0");
    fixture.runMilliseconds(1);
    fixture.simulation.advanceTime(200 * MILLISECOND_NS);
    fixture.runMilliseconds(20);
    fixture.simulation.healPartitions();
    fixture.runMilliseconds(100);

    fixture.drainAndVerify();
    fixture.gateways.forEach(gateway -> assertEquals(1, gateway.stateChanges.size()));
  }

  private static OrderEntryFixture startTradingWithDefaults(int coreCount) {
    var target =
        new OrderEntryFixture(
            1,
            2,
            IngressSettings.createDefaults(coreCount),
            SequencerSettings.createDefaults(coreCount));
    startTrading(target, 4);
    return target;
  }
}
