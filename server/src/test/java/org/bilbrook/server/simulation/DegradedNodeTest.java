package org.bilbrook.server.simulation;

import static org.bilbrook.server.simulation.ScriptedRun.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.server.node.config.NodeRole;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The whole system while ingresses or relays are delayed or unreachable. */
class DegradedNodeTest {
  private ScriptedRun run;
  private SimulatedCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    run = new ScriptedRun(directory);
    cluster = run.cluster;
  }

  @AfterEach
  void checkPromises() {
    run.assertPromisesKept();
  }

  @ParameterizedTest
  @CsvSource({"ingress-1, 1", "ingress-1, 20", "relay-1, 3", "replica-1, 20"})
  void delayOnOneNodeMovesNoMarketTimeAndFlagsNoClock(String name, long delayMs) {
    List<String> names = cluster.hosts.stream().map(it -> it.name).toList();
    run.simulation.impairLinks(name, names, delayMs * MILLISECOND_NS, Long.MAX_VALUE);
    run.runForMs(20_000);

    long timeNs = cluster.services.getFirst().getMarketClock().getTimeNs();
    for (ServiceHost node : cluster.services) {
      assertEquals(0, (double) (node.getMarketClock().getTimeNs() - timeNs), 25_000, node.name);
    }
    for (GatewayHost gateway : cluster.gateways) {
      assertFalse(gateway.wasClockFaulted(), gateway.describeState());
    }
  }

  @Test
  void gatewaysLeaveIngressThatLosesOnlyTheLeader() {
    run.simulation.partitionHosts(run.findLeader().name, "ingress-1");
    run.runForMs(50);
    long startNs = run.simulation.getTimeNs();
    run.runForMs(1950);

    assertTrue(cluster.hasTradedSince(startNs), cluster::describeState);
  }

  @Test
  void haltsWhileNoRelayRuns() {
    List<ServiceHost> relays =
        cluster.services.stream().filter(it -> it.config.role() == NodeRole.RELAY).toList();
    relays.forEach(ServiceHost::crash);
    run.runForMs(2200);
    long haltTimeNs = run.simulation.getTimeNs();
    run.runForMs(500);
    GatewayHost gateway = cluster.gateways.getFirst();
    assertTrue(gateway.getLastAcknowledgedTrueTimeNs() < haltTimeNs);
    assertEquals(RefusalReason.HALTED, gateway.getLastRefusalReason());

    relays.getFirst().start();
    run.runForMs(3000);
    run.assertTrading();
  }
}
