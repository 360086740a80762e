package org.bilbrook.server.simulation;

import static java.util.stream.Collectors.partitioningBy;
import static org.bilbrook.server.simulation.ScriptedRun.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.transport.SimulatedCpu;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The whole system while CPU is short and no node fails. A failure prints a timeline, and {@code
 * -Dsimulation.firstSeed=N} selects another seed.
 */
class CpuShortageTest {
  private static final long ORDERS_PER_SECOND = 100_000;
  private static final long NEAR_CAPACITY_ORDERS_PER_SECOND = 240_000;
  private static final int HEAVY_SENDER_COUNT = 6;
  private static final long RECOVERY_MS = 3000;
  private static final long MAX_NORMAL_LATENCY_NS = 100 * MILLISECOND_NS;
  private static final Set<String> ALL_ACKNOWLEDGED = Set.of(OrderLedger.ACKNOWLEDGED);

  private LoadedRun run;
  private SimulatedCluster cluster;

  @BeforeEach
  void startIntoFullLoad(@TempDir Path directory) throws IOException {
    run =
        new LoadedRun(
            ClusterTemplate.create(directory, LocalTopology.createDefault()),
            Long.getLong("simulation.firstSeed", 0),
            ORDERS_PER_SECOND);
    cluster = run.cluster;
    assertRecovery();
    run.resetActionCounts();
  }

  @AfterEach
  void checkPromises() {
    cluster.gateways.forEach(GatewayHost::stopSubmitting);
    run.runForMs(500);
    cluster.checker.verifyHistory();
    assertEquals(List.of(), run.simulation.getHandlerErrors());
    assertEquals(List.of(), cluster.checker.getViolations());
  }

  @Test
  void severeShortageCausesNoAction() {
    run.cpusByMachine.values().forEach(cpu -> cpu.setCoreCount(0.25));
    run.runForMs(5000);
    run.cpusByMachine.values().forEach(cpu -> cpu.setCoreCount(LoadedRun.CORE_COUNT));

    assertRecovery();
    assertNoAction();
  }

  @Test
  void shortageOnGatewayHostsCausesNoAction() {
    run.cpusByMachine.get(LoadedRun.GATEWAY_MACHINE).setCoreCount(0.3);
    run.runForMs(5000);
    run.cpusByMachine.get(LoadedRun.GATEWAY_MACHINE).setCoreCount(LoadedRun.CORE_COUNT);

    assertRecovery();
    assertNoAction();
  }

  /** One pass over a worker's sockets then takes longer than its silence timeout. */
  @ParameterizedTest
  @ValueSource(doubles = {0.2, 0.15})
  void saturatedIngressKeepsItsGateways(double coreCount) {
    long startNs = run.simulation.getTimeNs();
    List<SimulatedCpu> cpus =
        List.of(run.cpusByMachine.get("ingress-1"), run.cpusByMachine.get("ingress-2"));
    cpus.forEach(cpu -> cpu.setCoreCount(coreCount));
    run.runForMs(5000);
    cpus.forEach(cpu -> cpu.setCoreCount(LoadedRun.CORE_COUNT));

    assertRecovery();
    assertNoAction();
    assertResults(cluster.ledger.listEntries(startNs, Long.MAX_VALUE), ALL_ACKNOWLEDGED);
  }

  @Test
  void stealTimeRefusesNoOrderAndMovesNoGateway() {
    long startNs = run.simulation.getTimeNs();
    run.cpusByMachine.values().forEach(cpu -> cpu.setStealShare(0.3));
    run.runForMs(10_000);
    run.cpusByMachine.values().forEach(cpu -> cpu.setStealShare(0));

    assertRecovery();
    assertResults(cluster.ledger.listEntries(startNs, Long.MAX_VALUE), ALL_ACKNOWLEDGED);
    assertNoAction();
  }

  /** The drain needs a rare sequence of stalls, so this run is long and has a light load. */
  @Test
  void stealTimeCausesNoAction() {
    run.setLoad(0, LoadedRun.TRADER_COUNT, 10_000);
    run.cpusByMachine.values().forEach(cpu -> cpu.setStealShare(0.3));
    for (int second = 1; second <= 300; second++) {
      run.runForMs(1000);
      assertEquals(Map.of(), run.countActions(), "after " + second + " s");
    }
  }

  /** The other ingress is already nearly saturated by its own gateways' frames. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failureOfIngressRefusesNothingAndEndsQuickly(boolean isSilent) {
    long startNs = run.simulation.getTimeNs();
    ServiceHost ingress = findFirstIngress();
    if (isSilent) {
      ingress.setPaused(true);
    } else {
      ingress.crash();
    }
    run.runForMs(1500);

    List<OrderLedger.Entry> entries = cluster.ledger.listEntries(startNs, Long.MAX_VALUE);
    assertResults(entries, ALL_ACKNOWLEDGED);
    assertTrue(
        OrderLedger.findMaxLatencyNs(entries) <= 250 * MILLISECOND_NS, run::describeTimeline);
  }

  @Test
  void recoversFromPauseOfEveryProcess() {
    cluster.hosts.forEach(host -> host.setPaused(true));
    run.runForMs(1000);
    cluster.hosts.forEach(host -> host.setPaused(false));

    assertRecovery();
  }

  @Test
  void recoversFromReconnectionOfEveryClient() {
    resetClientConnections();

    assertRecovery();
  }

  @Test
  void reconnectionOfEveryClientClosesNoWindow() {
    long startNs = run.simulation.getTimeNs();
    resetClientConnections();
    run.runForMs(1500);

    assertResults(cluster.ledger.listEntries(startNs, Long.MAX_VALUE), ALL_ACKNOWLEDGED);
  }

  /** The bound of the limit "Gateways that all fall silent" in docs/concepts/limits.md. */
  @Test
  void repeatedReconnectionOfEveryClientRefusesOnlyOrdersBeforeEachLogon() {
    resetClientConnections();
    run.runForMs(RECOVERY_MS);
    long resetTimeNs = run.simulation.getTimeNs();
    long[] logonTimesNs = new long[LoadedRun.TRADER_COUNT];
    resetClientConnections();
    for (int elapsedMs = 0; elapsedMs < 1500; elapsedMs++) {
      run.runForMs(1);
      for (int id = 0; id < logonTimesNs.length; id++) {
        if (!cluster.gateways.get(id).isLoggedOn()) {
          logonTimesNs[id] = run.simulation.getTimeNs() + MILLISECOND_NS;
        }
      }
    }

    Map<Boolean, List<OrderLedger.Entry>> entriesByLogon =
        cluster.ledger.listEntries(resetTimeNs, Long.MAX_VALUE).stream()
            .collect(partitioningBy(it -> it.submitTimeNs() > logonTimesNs[it.gatewayId()]));
    assertResults(entriesByLogon.get(true), ALL_ACKNOWLEDGED);
    assertResults(entriesByLogon.get(false), Set.of(OrderLedger.ACKNOWLEDGED, "WINDOW_CLOSED"));
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1000})
  void excessLoadAfterLoadNearCapacityIsRefusedQuickly(long gapMs) {
    limitReplicaCpu();
    run.setLoad(0, HEAVY_SENDER_COUNT, 280_000);
    run.runForMs(2000);
    run.setLoad(0, LoadedRun.TRADER_COUNT, ORDERS_PER_SECOND);
    run.runForMs(gapMs);
    List<OrderLedger.Entry> entries = offerExcessLoad();

    assertOnlyHeavySendersRefused(entries);
    long latencyNs = OrderLedger.findMaxLatencyNs(entries);
    assertTrue(latencyNs <= 500 * MILLISECOND_NS, run::describeTimeline);
  }

  /** The replicas can then commit only a part of the normal load. */
  @Test
  void lossOfReplicaCpuIsAnsweredQuickly() {
    cluster.replicas.forEach(host -> run.cpusByMachine.get(host.name).setCoreCount(0.04));
    run.runForMs(2000);
    long startNs = run.simulation.getTimeNs();
    run.runForMs(4000);
    long endNs = run.simulation.getTimeNs();
    cluster.replicas.forEach(
        host -> run.cpusByMachine.get(host.name).setCoreCount(LoadedRun.CORE_COUNT));
    assertRecovery();

    long latencyNs = OrderLedger.findMaxLatencyNs(cluster.ledger.listEntries(startNs, endNs));
    assertTrue(latencyNs <= 500 * MILLISECOND_NS, run::describeTimeline);
  }

  @Test
  void lossOfHalfTheCpuNearCapacityKeepsGoodputAndLatency() {
    setReplicaCoreCount(0.125);
    run.setLoad(0, LoadedRun.TRADER_COUNT, 170_000);
    run.runForMs(300);
    long measurementStartNs = run.simulation.getTimeNs();
    run.runForMs(1000);
    double remainingCapacity = measureGoodput(measurementStartNs, run.simulation.getTimeNs());
    limitReplicaCpu();
    run.setLoad(0, LoadedRun.TRADER_COUNT, NEAR_CAPACITY_ORDERS_PER_SECOND);
    run.runForMs(2 * RECOVERY_MS);

    long startNs = run.simulation.getTimeNs();
    setReplicaCoreCount(0.125);
    run.runForMs(4000);
    long endNs = run.simulation.getTimeNs();
    limitReplicaCpu();
    assertRecovery();

    List<OrderLedger.Entry> entries = cluster.ledger.listEntries(startNs, endNs);
    double goodput = measureGoodput(startNs, endNs);
    assertResults(entries, Set.of(OrderLedger.ACKNOWLEDGED, "OVERLOADED"));
    assertTrue(
        OrderLedger.findMaxLatencyNs(entries) <= 500 * MILLISECOND_NS, run::describeTimeline);
    assertTrue(goodput >= 0.9 * remainingCapacity, run::describeTimeline);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stallNearCapacityRefusesNothing(boolean isDiskStalled) {
    limitReplicaCpu();
    run.setLoad(0, LoadedRun.TRADER_COUNT, NEAR_CAPACITY_ORDERS_PER_SECOND);
    run.runForMs(1000);
    long startNs = run.simulation.getTimeNs();
    if (isDiskStalled) {
      cluster.replicas.forEach(host -> host.log.setWriteLatencyNs(350 * MILLISECOND_NS));
      run.runForMs(500);
      cluster.replicas.forEach(host -> host.log.setWriteLatencyNs(0));
    } else {
      setReplicaCoreCount(0);
      run.runForMs(400);
      limitReplicaCpu();
    }
    run.runForMs(RECOVERY_MS);

    assertResults(cluster.ledger.listEntries(startNs, Long.MAX_VALUE), ALL_ACKNOWLEDGED);
  }

  /** The commit time then contains a queue. The links carry two fifths of the load. */
  @Test
  void saturatedReplicationLinkIsShed() {
    run.setLoad(0, LoadedRun.TRADER_COUNT, NEAR_CAPACITY_ORDERS_PER_SECOND);
    run.runForMs(1000);
    List<String> names = cluster.replicas.stream().map(host -> host.name).toList();
    names.forEach(name -> run.simulation.impairLinks(name, names, 0, 8_500_000));
    run.runForMs(2000);
    long startNs = run.simulation.getTimeNs();
    run.runForMs(4000);
    long endNs = run.simulation.getTimeNs();
    run.runForMs(1000);
    run.setLoad(0, LoadedRun.TRADER_COUNT, ORDERS_PER_SECOND / 2);
    assertRecovery();

    long latencyNs = OrderLedger.findMaxLatencyNs(cluster.ledger.listEntries(startNs, endNs));
    assertTrue(latencyNs <= 1000 * MILLISECOND_NS, run::describeTimeline);
  }

  @Test
  void recoversFromRestartOfEveryReplica() {
    limitReplicaCpu();
    run.setLoad(0, LoadedRun.TRADER_COUNT, 200_000);
    run.runForMs(1000);
    cluster.replicas.forEach(ReplicaHost::crash);
    run.runForMs(1000);
    cluster.replicas.forEach(ReplicaHost::start);
    long restartNs = run.simulation.getTimeNs();
    run.runForMs(RECOVERY_MS);

    assertTrue(measureGoodput(restartNs, run.simulation.getTimeNs()) > 0, run::describeTimeline);
    assertRecovery();
  }

  @Test
  void excessLoadIsRefusedQuicklyAsOverloadedAndSparesLightSenders() {
    List<OrderLedger.Entry> entries = offerExcessLoad();

    assertOnlyHeavySendersRefused(entries);
    long latencyNs = OrderLedger.findMaxLatencyNs(entries);
    assertTrue(latencyNs <= 500 * MILLISECOND_NS, run::describeTimeline);
    assertNormalService();
    assertNoAction();
  }

  @Test
  void excessLoadKeepsGoodput() {
    double bestGoodput = measureBestGoodput();

    assertGoodput(offerExcessLoad(), 0.9 * bestGoodput);
  }

  @Test
  void commitDelayDoesNotLowerAdmittedRate() {
    double bestGoodput = measureBestGoodput();
    cluster.replicas.forEach(host -> host.log.setWriteLatencyNs(150 * MILLISECOND_NS));
    run.runForMs(3000);
    List<OrderLedger.Entry> entries = offerExcessLoad();
    cluster.replicas.forEach(host -> host.log.setWriteLatencyNs(0));

    assertGoodput(entries, 0.9 * bestGoodput);
    assertOnlyHeavySendersRefused(entries);
  }

  /** The replicas can then commit about 300,000 to 400,000 orders a second. */
  private void limitReplicaCpu() {
    setReplicaCoreCount(0.25);
  }

  private void setReplicaCoreCount(double coreCount) {
    cluster.replicas.forEach(host -> run.cpusByMachine.get(host.name).setCoreCount(coreCount));
  }

  /** Returns the goodput of a load slightly above the replicas' capacity. */
  private double measureBestGoodput() {
    limitReplicaCpu();
    run.setLoad(0, HEAVY_SENDER_COUNT, 350_000);
    run.runForMs(500);
    long startNs = run.simulation.getTimeNs();
    run.runForMs(1500);
    double goodput = measureGoodput(startNs, run.simulation.getTimeNs());
    run.setLoad(0, LoadedRun.TRADER_COUNT, ORDERS_PER_SECOND);
    run.runForMs(1000);
    return goodput;
  }

  /** Returns the acknowledgements per nanosecond from {@code startNs} to before {@code endNs}. */
  private double measureGoodput(long startNs, long endNs) {
    long count =
        cluster.ledger.listEntries(0, endNs).stream()
            .filter(it -> it.result().equals(OrderLedger.ACKNOWLEDGED))
            .mapToLong(it -> it.submitTimeNs() + it.latencyNs())
            .filter(timeNs -> timeNs >= startNs && timeNs < endNs)
            .count();
    return (double) count / (endNs - startNs);
  }

  /** Offers over four times what the replicas can commit, and returns that period's orders. */
  private List<OrderLedger.Entry> offerExcessLoad() {
    limitReplicaCpu();
    run.setLoad(0, HEAVY_SENDER_COUNT, 1_800_000);
    long startNs = run.simulation.getTimeNs();
    run.runForMs(2500);
    long endNs = run.simulation.getTimeNs();
    run.setLoad(0, LoadedRun.TRADER_COUNT, ORDERS_PER_SECOND);
    run.runForMs(RECOVERY_MS);
    return cluster.ledger.listEntries(startNs, endNs);
  }

  /** Checks the goodput from the first outcome of {@code entries} to the last. */
  private void assertGoodput(List<OrderLedger.Entry> entries, double minGoodput) {
    var outcomeTimesNs =
        entries.stream().mapToLong(it -> it.submitTimeNs() + it.latencyNs()).summaryStatistics();
    double goodput = measureGoodput(outcomeTimesNs.getMin(), outcomeTimesNs.getMax());
    assertTrue(
        goodput >= minGoodput,
        () -> "goodput is " + goodput + ", expected " + minGoodput + run.describeTimeline());
  }

  private void assertOnlyHeavySendersRefused(List<OrderLedger.Entry> entries) {
    assertResults(entries, Set.of(OrderLedger.ACKNOWLEDGED, "OVERLOADED"));
    assertResults(
        entries.stream().filter(it -> it.gatewayId() >= HEAVY_SENDER_COUNT).toList(),
        ALL_ACKNOWLEDGED);
  }

  private ServiceHost findFirstIngress() {
    return cluster.services.stream()
        .filter(it -> it.name.equals("ingress-1"))
        .findAny()
        .orElseThrow();
  }

  private void resetClientConnections() {
    cluster.gateways.forEach(host -> run.simulation.resetConnections(host.name));
    cluster.participants.forEach(host -> run.simulation.resetConnections(host.name));
  }

  private void assertResults(List<OrderLedger.Entry> entries, Set<String> expectedResults) {
    assertEquals(
        expectedResults, OrderLedger.countResults(entries).keySet(), run::describeTimeline);
  }

  private void assertNoAction() {
    assertEquals(Map.of(), run.countActions(), run::describeTimeline);
  }

  private void assertRecovery() {
    run.runForMs(RECOVERY_MS);
    assertNormalService();
  }

  /** Every order must be acknowledged promptly, and every client must trade. */
  private void assertNormalService() {
    long startNs = run.simulation.getTimeNs();
    run.runForMs(500);
    List<OrderLedger.Entry> entries = cluster.ledger.listEntries(startNs, Long.MAX_VALUE);
    assertResults(entries, ALL_ACKNOWLEDGED);
    assertTrue(
        OrderLedger.findMaxLatencyNs(entries) <= MAX_NORMAL_LATENCY_NS, run::describeTimeline);
    assertTrue(cluster.hasTradedSince(startNs + 300 * MILLISECOND_NS), cluster::describeState);
  }
}
