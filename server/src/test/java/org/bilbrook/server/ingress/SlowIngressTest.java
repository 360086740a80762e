package org.bilbrook.server.ingress;

import static java.util.Collections.nCopies;
import static org.bilbrook.server.ingress.OrderEntryFixture.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.bilbrook.protocol.DisconnectCode;
import org.bilbrook.protocol.RefusalReason;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Slow and partly connected ingresses. All durations are virtual. */
class SlowIngressTest {
  private static final List<String> PREFERRED_NAMES =
      List.of("ingress0", "ingress1", "ingress0", "ingress1");

  private final OrderEntryFixture fixture = new OrderEntryFixture(2);

  @BeforeEach
  void startTrading() {
    fixture.startTrading(4, 2000);
    fixture.runMilliseconds(1000);
  }

  @ParameterizedTest
  @CsvSource({"ingress0, replica0", "replica0, ingress0"})
  void movesGatewaysOffDelayedIngressAndBack(String sourceHost, String targetHost) {
    fixture.simulation.setDelay(sourceHost, targetHost, 10 * MILLISECOND_NS, 0);
    assertEvacuated();

    fixture.simulation.setDelay(sourceHost, targetHost, 50_000, 0);
    fixture.runUntil(() -> getIngressNames().equals(PREFERRED_NAMES));
  }

  /** A socket buffer of 256 KiB and a delay of 20 ms carry 13 of the 20 MB/s. */
  @Test
  void movesGatewaysOffThrottledIngress() {
    setLargeOrderRate(10_000);
    fixture.runMilliseconds(1000);
    fixture.simulation.setDelay("ingress0", "replica0", 20 * MILLISECOND_NS, 0);
    assertEvacuated();
  }

  @Test
  void movesGatewaysOffIngressThatCannotSendToLeader() {
    fixture.simulation.partitionOneWay("ingress0", "replica0");
    assertEvacuated();
  }

  @Test
  void movesGatewaysOffIngressThatRunsHalfOfTheTime() {
    for (int count = 0; count < 30; count++) {
      fixture.workerNetworks[0].setPaused(count % 2 == 0);
      fixture.runMilliseconds(50);
    }
    assertEquals(nCopies(4, "ingress1"), getIngressNames());
    assertEvacuated();
  }

  @Test
  void evictsGatewayThatStaysAtExcludedIngress() {
    RawGateway staying = new RawGateway(fixture).logOn(10);
    fixture.simulation.setDelay("ingress0", "replica0", 10 * MILLISECOND_NS, 0);
    assertEvacuated();

    assertEquals(
        List.of(true, false),
        Stream.of(fixture.workers).map(it -> it.getStatus().isEvacuating()).toList());
    assertEquals(DisconnectCode.EVICTED, staying.disconnectCode);
    assertEquals(DisconnectCode.UNAVAILABLE, new RawGateway(fixture).logOn(10).disconnectCode);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesLogonOnStandbyConnectionOfExcludedIngress(boolean hasSessionThere) {
    var previous = new RawGateway(fixture);
    if (hasSessionThere) {
      previous.sendMessage(RawGateway.createLogon(10, 1));
      fixture.runUntil(() -> previous.nextGatewaySequence > 0);
    }
    fixture.simulation.setDelay("ingress0", "replica0", 10 * MILLISECOND_NS, 0);
    fixture.runUntil(() -> getIngressNames().equals(nCopies(4, "ingress1")));
    fixture.runMilliseconds(20);

    var modified = new RawGateway(fixture);
    modified.sendMessage(RawGateway.createStandby(10));
    modified.sendMessage(RawGateway.createLogon(10, 1));
    fixture.runMilliseconds(100);

    assertEquals(0, modified.nextGatewaySequence);
    assertEquals(DisconnectCode.UNAVAILABLE, modified.disconnectCode);
    assertEquals(
        "the ingress is slower than the others, or too many logons wait for the log",
        modified.disconnectReason);
  }

  @Test
  void failsOverToExcludedIngressWhenTheOtherCrashes() {
    fixture.simulation.setDelay("ingress0", "replica0", 10 * MILLISECOND_NS, 0);
    fixture.runMilliseconds(2500);
    assertEquals(nCopies(4, "ingress1"), getIngressNames());

    fixture.workerNetworks[1].close();
    fixture.logOn(5);
    fixture.runMilliseconds(1000);
    fixture.drainAndVerify();

    assertEquals(nCopies(5, "ingress0"), getIngressNames());
    assertEquals(0, fixture.countRefusals());
  }

  @Test
  void evictsNothingWhenLeaderHearsNoIngress() {
    fixture.simulation.partitionOneWay("*", "replica0");
    fixture.runMilliseconds(600);
    fixture.leader.crash();
    fixture.startNextLeader();
    fixture.drainAndVerify();

    assertEquals(0, fixture.countRefusals());
  }

  @Test
  void movesNothingWhenAllIngressesAreSlowOrOverloaded() {
    fixture.simulation.setDelay("ingress0", "replica0", 20 * MILLISECOND_NS, 0);
    fixture.simulation.setDelay("ingress1", "replica0", 20 * MILLISECOND_NS, 0);
    fixture.runMilliseconds(1000);
    SimulatedGateway heavy = fixture.gateways.getFirst();
    heavy.payloadLength = 1000;
    heavy.setOrderRate(26_000);
    fixture.runMilliseconds(2000);
    fixture.drainAndVerify();

    fixture.gateways.forEach(gateway -> assertEquals(1, gateway.stateChanges.size()));
    assertEquals(Set.of(RefusalReason.OVERLOADED), heavy.getRefusalReasons());
    assertEquals(Map.of(), fixture.gateways.get(1).refusals);
  }

  /** The leader stops reading the busy ingress while it waits for the throttled one's slots. */
  @Test
  void throttledIngressCausesNoRefusalAtTheOther() {
    SimulatedGateway busy = fixture.gateways.get(1);
    busy.payloadLength = 100;
    busy.setOrderRate(200_000);
    SimulatedGateway throttled = fixture.gateways.get(0);
    throttled.payloadLength = 1000;
    fixture.runMilliseconds(1000);
    fixture.simulation.impairLinks("ingress0", List.of("replica0"), 0, 500_000);
    fixture.runMilliseconds(2000);
    fixture.simulation.endImpairments();
    fixture.drainAndVerify();

    assertEquals(0, busy.refusals.size());
  }

  /** Each ingress's path carries 13 MB/s, so the backlog takes about 4 s to drain. */
  @Test
  void shedsNothingWhileLongBacklogDrains() {
    createBacklog(4000, 2500);
    fixture.runMilliseconds(4000);
    fixture.drainAndVerify();

    assertEquals(0, fixture.countRefusals());
    assertEquals(PREFERRED_NAMES, getIngressNames());
  }

  @Test
  void shedsBacklogOfFullRestart() {
    createBacklog(5000, 4000);
    fixture.runMilliseconds(5000);
    fixture.gateways.forEach(gateway -> gateway.maxLatencyNs = 0);
    fixture.drainAndVerify();

    for (SimulatedGateway gateway : fixture.gateways) {
      assertTrue(gateway.maxLatencyNs < 500 * MILLISECOND_NS, "latency " + gateway.maxLatencyNs);
      assertEquals(Set.of(RefusalReason.OVERLOADED), gateway.getRefusalReasons());
    }
  }

  private void setLargeOrderRate(int ordersPerSecond) {
    for (SimulatedGateway gateway : fixture.gateways) {
      gateway.payloadLength = 1000;
      gateway.setOrderRate(ordersPerSecond);
    }
  }

  private void assertEvacuated() {
    fixture.runMilliseconds(1000);
    assertEquals(nCopies(4, "ingress1"), getIngressNames());
    fixture.gateways.forEach(gateway -> gateway.maxLatencyNs = 0);
    fixture.runMilliseconds(200);
    fixture.drainAndVerify();
    assertEquals(0, fixture.countRefusals());
    for (SimulatedGateway gateway : fixture.gateways) {
      assertTrue(gateway.maxLatencyNs < 4 * MILLISECOND_NS, "latency " + gateway.maxLatencyNs);
    }
  }

  private List<String> getIngressNames() {
    return fixture.gateways.stream().map(gateway -> gateway.client.getIngressName()).toList();
  }

  private void createBacklog(int orderRate, int outageMs) {
    fixture.simulation.setDelay("ingress0", "replica1", 20 * MILLISECOND_NS, 0);
    fixture.simulation.setDelay("ingress1", "replica1", 20 * MILLISECOND_NS, 0);
    setLargeOrderRate(orderRate);
    fixture.runMilliseconds(1000);
    fixture.leader.crash();
    fixture.runMilliseconds(outageMs);
    fixture.startNextLeader();
  }
}
