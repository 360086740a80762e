package org.bilbrook.server.simulation;

import static java.util.stream.Collectors.partitioningBy;
import static org.bilbrook.server.simulation.ScriptedRun.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.bilbrook.transport.SimulatedCpu;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Hosts are short of CPU time, pause or lose their connections. */
class CpuShortageTest extends AbstractLoadTest {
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
}
