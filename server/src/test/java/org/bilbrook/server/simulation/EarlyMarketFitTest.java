package org.bilbrook.server.simulation;

import static org.bilbrook.server.simulation.ScriptedRun.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import org.bilbrook.server.node.config.NodeRole;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A starting ingress can receive the leader's fit before it has market time. */
class EarlyMarketFitTest {
  private static final long WALL_CLOCK_ERROR_NS = 3_600_000 * MILLISECOND_NS;

  @Test
  void fastWallClockOfIngressWidensNoBound(@TempDir Path directory) throws IOException {
    var run = new ScriptedRun(directory);

    for (ServiceHost service : run.cluster.services) {
      if (service.config.role() == NodeRole.INGRESS) {
        service.crash();
        service.setClockOffsetNs(WALL_CLOCK_ERROR_NS);
        service.start();
      }
    }
    run.runForMs(8000);

    run.assertTrading();
    assertTrue(
        run.cluster.gateways.stream().noneMatch(GatewayHost::hasLooseBound),
        run.cluster::describeState);
    run.assertPromisesKept();
  }
}
