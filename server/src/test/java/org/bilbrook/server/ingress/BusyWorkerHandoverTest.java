package org.bilbrook.server.ingress;

import static org.bilbrook.server.ingress.OrderEntryFixture.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.bilbrook.transport.CpuCosts;
import org.bilbrook.transport.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** The only surviving worker already spends most of its CPU time on its own gateways' frames. */
class BusyWorkerHandoverTest {
  @Test
  void endsOutageWithin300Ms() {
    assertShortOutage(new CpuCosts(70_000, 160_000, 5, 5, 0, 0, 1));
  }

  @Test
  @ExpectedFailure("journal/bugs/slow-handover-to-busy-worker.md")
  void endsOutageWithin300MsOnSlowHost() {
    assertShortOutage(new CpuCosts(120_000, 350_000, 5, 5, 0, 0, 1));
  }

  /** Each of a worker's 30 gateways stands for ten, so {@code costs} are ten times a real one's. */
  private static void assertShortOutage(CpuCosts costs) {
    var fixture = new OrderEntryFixture(1, 2, OrderEntryFixture.createSettings(6000, 1 << 28));
    fixture.workerNetworks[1].close();
    fixture.simulation.assignCpu("ingress1", fixture.simulation.createCpu(1), costs);
    fixture.startWorker(1);
    fixture.runMilliseconds(200);
    fixture.startTrading(60, 500);
    fixture.runMilliseconds(2500);
    fixture.gateways.forEach(gateway -> gateway.maxLatencyNs = 0);

    // The sockets of a killed process stay open while the kernel frees its memory.
    fixture.workerNetworks[0].setPaused(true);
    fixture.runMilliseconds(1000);
    fixture.drainAndVerify();

    long outageNs = fixture.gateways.stream().mapToLong(it -> it.maxLatencyNs).max().orElseThrow();
    assertTrue(outageNs < 300 * MILLISECOND_NS, "outageNs " + outageNs);
    assertEquals(0, fixture.countRefusals());
  }
}
