package org.bilbrook.server.simulation;

import static org.bilbrook.server.simulation.ScriptedRun.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.bilbrook.server.setup.LocalTopology;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The whole system while CPU is short and no node fails. A failure prints a timeline, and {@code
 * -Dsimulation.firstSeed=N} selects another seed.
 */
class CpuShortageTest {
  private static final long ORDERS_PER_SECOND = 100_000;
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

  @Test
  void stealTimeCausesNoAction() {
    run.cpusByMachine.values().forEach(cpu -> cpu.setStealShare(0.3));
    run.runForMs(10_000);
    run.cpusByMachine.values().forEach(cpu -> cpu.setStealShare(0));

    assertRecovery();
    assertNoAction();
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
    cluster.gateways.forEach(host -> run.simulation.resetConnections(host.name));
    cluster.participants.forEach(host -> run.simulation.resetConnections(host.name));

    assertRecovery();
  }

  private void assertNoAction() {
    assertEquals(Map.of(), run.countActions(), run::describeTimeline);
  }

  /** After 3 s, every order must be acknowledged promptly, and every client must trade. */
  private void assertRecovery() {
    run.runForMs(RECOVERY_MS);
    long startNs = run.simulation.getTimeNs();
    run.runForMs(500);
    List<OrderLedger.Entry> entries = cluster.ledger.listEntries(startNs, Long.MAX_VALUE);
    assertEquals(
        ALL_ACKNOWLEDGED, OrderLedger.countResults(entries).keySet(), run::describeTimeline);
    assertTrue(
        OrderLedger.findMaxLatencyNs(entries) <= MAX_NORMAL_LATENCY_NS, run::describeTimeline);
    assertTrue(cluster.hasTradedSince(startNs + 300 * MILLISECOND_NS), cluster::describeState);
  }
}
