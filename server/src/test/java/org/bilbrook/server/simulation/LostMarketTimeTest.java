package org.bilbrook.server.simulation;

import static org.bilbrook.server.simulation.ScriptedRun.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.server.node.time.MarketClock;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One node's monotonic clock jumps, so that it has no market time for a while. */
class LostMarketTimeTest {
  private ScriptedRun run;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    run = new ScriptedRun(directory);
  }

  @ParameterizedTest
  @ValueSource(longs = {-3, 3})
  void ingressSendsItsGatewaysElsewhere(long stepMs) {
    stepIngressClock(stepMs);
    run.runForMs(3000);

    for (GatewayHost gateway : run.cluster.gateways) {
      assertNotEquals(RefusalReason.CLOCK_OUT_OF_RANGE, gateway.getLastRefusalReason());
    }
    run.assertTrading();
    run.assertPromisesKept();
  }

  @Test
  void flagsNoClockBeforeIngressDetectsItsJump() {
    stepIngressClock(-3);
    run.runForMs(200);

    for (GatewayHost gateway : run.cluster.gateways) {
      assertFalse(gateway.wasClockFaulted(), gateway.describeState());
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {-50, -8, 8, 50})
  void refusesNoClockBeforeIngressDetectsLargeJump(long stepMs) {
    stepIngressClock(stepMs);
    run.runForMs(200);

    for (GatewayHost gateway : run.cluster.gateways) {
      assertFalse(gateway.wasClockFaulted(), gateway.describeState());
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {300, 900, 1600, 3000, 8000, 50_000, 2_000_000})
  void forwardJumpOfIngressClockRefusesNoOrder(long stepUs) {
    stepNodeClock("ingress-1", stepUs * 1000);
    run.runForMs(1000);

    for (GatewayHost gateway : run.cluster.gateways) {
      assertNull(gateway.getLastRefusalReason(), gateway::describeState);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {6, 20})
  void onlyIngressKeepsSessionsWhenUnevenDelayFromItsStartEnds(long outboundMs) {
    findNode("ingress-2").crash();
    findNode("ingress-1").crash();
    delayLinksFromIngress(outboundMs * MILLISECOND_NS);
    findNode("ingress-1").start();
    run.runForMs(3000);
    long outageRefusalCount = countRefusals();
    run.runForMs(2000);
    assertEquals(outageRefusalCount, countRefusals(), "refusals during the delay");
    delayLinksFromIngress(50_000);

    for (int elapsedMs = 0; elapsedMs < 1000; elapsedMs++) {
      run.runForMs(1);
      for (GatewayHost gateway : run.cluster.gateways) {
        assertTrue(gateway.isLoggedOn(), gateway::describeState);
      }
    }
    run.assertTrading();
    assertEquals(outageRefusalCount, countRefusals(), "refusals after the delay");
    run.assertPromisesKept();
  }

  @Test
  void refusesWrongClockAsOutOfRangeOnceMarketTimeIsVerified() {
    GatewayHost gateway = run.cluster.gateways.get(1);
    gateway.setClockOffsetNs(50 * MILLISECOND_NS);
    run.runForMs(100);

    assertEquals(RefusalReason.CLOCK_OUT_OF_RANGE, gateway.getLastRefusalReason());
  }

  @Test
  void leaderWhoseClockMustStandStillTransfersLeadership() {
    run.findLeader().stepMonotonicClock(60_000 * MILLISECOND_NS);
    run.runForMs(3000);

    run.assertTrading();
  }

  @ParameterizedTest
  @ValueSource(longs = {50, 60_000})
  void leaderAcknowledgesNothingByJumpedClock(long stepMs) {
    long lastSequence = run.cluster.checker.getLastSequence();
    run.findLeader().stepMonotonicClock(stepMs * MILLISECOND_NS);
    // No successor ends its hold-off within this time.
    run.runForMs(30);

    assertTrue(run.cluster.checker.getLastSequence() > lastSequence, "no order was committed");
    // An ingress can still hold earlier acknowledgements for its next reply.
    assertTrue(run.cluster.checker.getLastAcknowledgedSequence() <= lastSequence);
    run.runForMs(3000);
    run.assertTrading();
  }

  @ParameterizedTest
  @ValueSource(longs = {3, 28, 600, 2000, 60_000})
  void nothingPrecedesReleaseTimeFromJumpedClock(long stepMs) {
    run.findLeader().stepMonotonicClock(stepMs * MILLISECOND_NS);
    run.runForMs(1000);

    run.assertPromisesKept();
  }

  @ParameterizedTest
  @ValueSource(longs = {300, 900, 1600})
  void nothingPrecedesReleaseTimeAfterJumpThatResemblesSleep(long stepUs) {
    runUntilNextCommit();
    run.findLeader().stepMonotonicClock(stepUs * 1000);
    run.runForMs(200);

    run.assertPromisesKept();
  }

  @ParameterizedTest
  @ValueSource(longs = {3, 50, 2000})
  void relayReleasesNothingByJumpedClock(long stepMs) {
    // The release times then wait for relay-2, and relay-1 holds each key for longer.
    for (ReplicaHost replica : run.cluster.replicas) {
      run.simulation.setDelay(replica.name, "relay-2", 1_500_000, 0);
    }
    run.runForMs(1000);
    runUntilNextCommit();
    stepNodeClock("relay-1", stepMs * MILLISECOND_NS);
    run.runForMs(200);

    run.assertPromisesKept();
  }

  @ParameterizedTest
  @ValueSource(longs = {-50_000, -3000, -900, 900, 3000, 50_000})
  void declaredBoundsHoldAcrossJumpOfIngressClock(long stepUs) {
    // Without a report, only the causal bracket bounds an order's time.
    run.cluster.gateways.forEach(GatewayHost::stopReportingBound);
    run.runForMs(100);
    stepNodeClock("ingress-1", stepUs * 1000);
    run.runForMs(200);

    run.assertPromisesKept();
  }

  @ParameterizedTest
  @ValueSource(longs = {1500, 60_000})
  void jumpOfBothClocksOfAnotherHostRefusesNoOrder(long stepMs) {
    for (String name : List.of("relay-1", "relay-2")) {
      stepNodeClock(name, stepMs * MILLISECOND_NS);
      findNode(name).setClockOffsetNs(stepMs * MILLISECOND_NS);
      run.runForMs(203);
    }

    assertEquals(0, countRefusals());
  }

  @ParameterizedTest
  @CsvSource({"5000, 0", "600000, 0", "600000, 4000"})
  void jumpOfLeaderWithoutSessionsMovesNoOtherNode(long stepMs, long dropDurationMs) {
    run.cluster.gateways.forEach(GatewayHost::crash);
    for (String name : List.of("ingress-1", "ingress-2")) {
      findNode(name).crash();
      findNode(name).start();
    }
    run.runForMs(3000);
    if (dropDurationMs > 0) {
      dropTimeProbes();
      run.runForMs(dropDurationMs);
    }
    ReplicaHost leader = run.findLeader();
    ServiceHost observer = findNode("relay-1");
    long offsetNs = observer.getMarketClock().getTimeNs() - run.simulation.getTimeNs();

    leader.stepMonotonicClock(stepMs * MILLISECOND_NS);
    leader.setClockOffsetNs(stepMs * MILLISECOND_NS);
    run.runForMs(3);
    leader.crash();
    run.cluster.services.forEach(host -> run.simulation.setDroppedPort(host.name, -1));
    run.runForMs(3000);

    long timeNs = observer.getMarketClock().getTimeNs() - run.simulation.getTimeNs();
    assertEquals(0, (double) (timeNs - offsetNs), MILLISECOND_NS);
  }

  /** An ingress ends the allowance for a jump once its horizon's limit has passed the jump. */
  @ParameterizedTest
  @CsvSource({"-1800, 0", "1800, 0", "-900, 0", "-1800, 1000"})
  void jumpStaysUnverifiedUntilNodeBoundCoversIt(long stepUs, long replicaDropMs) {
    run.cluster.gateways.forEach(GatewayHost::stopReportingBound);
    dropTimeProbes();
    run.runForMs(3500);
    MarketClock clock = findNode("ingress-1").getMarketClock();
    long jumpTimeNs = clock.getTimeNs();
    stepNodeClock("ingress-1", stepUs * 1000);
    findNode("ingress-1").setClockOffsetNs(stepUs * 1000);
    run.runForMs(500);
    run.cluster.services.stream()
        .filter(host -> !run.cluster.replicas.contains(host))
        .forEach(host -> run.simulation.setDroppedPort(host.name, -1));

    long replicaReturnTimeNs = run.simulation.getTimeNs() + replicaDropMs * MILLISECOND_NS;
    while (run.simulation.getTimeNs() < replicaReturnTimeNs + 2000 * MILLISECOND_NS) {
      if (run.simulation.getTimeNs() >= replicaReturnTimeNs) {
        run.cluster.replicas.forEach(host -> run.simulation.setDroppedPort(host.name, -1));
      }
      run.runStep();
      long errorNs = clock.getTimeNs() - findNode("replica-1").getMarketClock().getTimeNs();
      assertTrue(
          clock.getMaxHorizonNs() < jumpTimeNs || Math.abs(errorNs) <= clock.getBoundNs(),
          () -> "errorNs " + errorNs + ", boundNs " + clock.getBoundNs());
    }

    assertTrue(clock.getMaxHorizonNs() > jumpTimeNs, "market time is not verified again");
    for (GatewayHost gateway : run.cluster.gateways) {
      assertFalse(gateway.wasClockFaulted(), gateway::describeState);
    }
    run.assertPromisesKept();
  }

  @ParameterizedTest
  @ValueSource(longs = {-1800, 1800})
  void flagsNoClockThatLogsOnDuringUnverifiedJump(long stepUs) {
    run.cluster.gateways.forEach(GatewayHost::crash);
    run.runForMs(1000);
    dropTimeProbes();
    run.runForMs(150);
    stepNodeClock("ingress-1", stepUs * 1000);
    findNode("ingress-1").setClockOffsetNs(stepUs * 1000);
    run.cluster.gateways.forEach(GatewayHost::start);
    run.runForMs(250);
    run.cluster.services.forEach(host -> run.simulation.setDroppedPort(host.name, -1));
    run.runForMs(2000);

    for (GatewayHost gateway : run.cluster.gateways) {
      assertFalse(gateway.wasClockFaulted(), gateway::describeState);
    }
    run.assertPromisesKept();
  }

  /** The second jump reverses the first. Every second gateway of the ingress logs on after each. */
  @ParameterizedTest
  @ValueSource(longs = {-1800, -700, 700, 1800})
  void flagsNoClockAfterJumpsInLongLossesOfTimeProbes(long stepUs) {
    List<GatewayHost> restartedGateways = run.cluster.gateways.subList(0, 3);
    for (long offsetNs : new long[] {stepUs * 1000, 0}) {
      restartedGateways.forEach(GatewayHost::crash);
      dropTimeProbes();
      run.runForMs(3500);
      stepNodeClock("ingress-1", 2 * offsetNs - stepUs * 1000);
      findNode("ingress-1").setClockOffsetNs(offsetNs);
      restartedGateways.forEach(GatewayHost::start);
      run.runForMs(500);
      run.cluster.services.forEach(host -> run.simulation.setDroppedPort(host.name, -1));
      run.runForMs(4000);
    }

    for (GatewayHost gateway : run.cluster.gateways) {
      assertFalse(gateway.wasClockFaulted(), gateway::describeState);
    }
    run.assertPromisesKept();
  }

  private void dropTimeProbes() {
    for (ServiceHost host : run.cluster.services) {
      run.simulation.setDroppedPort(host.name, host.config.ports().getTimePort(host.config.role()));
    }
  }

  private void runUntilNextCommit() {
    long lastSequence = run.cluster.checker.getLastSequence();
    while (run.cluster.checker.getLastSequence() == lastSequence) {
      run.runStep();
    }
  }

  private void stepIngressClock(long stepMs) {
    stepNodeClock("ingress-1", stepMs * MILLISECOND_NS);
  }

  private void stepNodeClock(String nodeName, long stepNs) {
    findNode(nodeName).stepMonotonicClock(stepNs);
  }

  private long countRefusals() {
    return run.cluster.gateways.stream().mapToLong(GatewayHost::getRefusalCount).sum();
  }

  private void delayLinksFromIngress(long delayNs) {
    run.cluster.services.forEach(it -> run.simulation.setDelay("ingress-1", it.name, delayNs, 0));
  }

  private ServiceHost findNode(String name) {
    return run.cluster.services.stream().filter(it -> it.name.equals(name)).findAny().orElseThrow();
  }
}
