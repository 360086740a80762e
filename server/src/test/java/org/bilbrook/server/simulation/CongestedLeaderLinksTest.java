package org.bilbrook.server.simulation;

import static org.bilbrook.server.simulation.ScriptedRun.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A leader whose links to the relays carry the orders, but not the headers of every batch. */
class CongestedLeaderLinksTest {
  /** Below the tolerance of the leader's health measures, so no transfer ends the fault. */
  private static final long LINK_DELAY_NS = 4 * MILLISECOND_NS;

  /** A connection carries this many bytes for each {@link #LINK_DELAY_NS}. */
  private static final int SOCKET_BUFFER_LENGTH = 512;

  /** A little less than a leader sends to the relays without a fault. */
  private static final long LINK_BYTES_PER_SECOND = 700_000;

  @Test
  void deliversOnTimeInFewerBatches(@TempDir Path directory) throws IOException {
    var run = new ScriptedRun(directory);
    run.simulation.setSocketBufferLength(SOCKET_BUFFER_LENGTH);
    run.simulation.impairLinks(
        run.findLeader().name, listRelayNames(run), LINK_DELAY_NS, Long.MAX_VALUE);

    assertTimelyDeliveries(run);
  }

  @Test
  void deliversOnTimeBeforeSocketBuffersAreFull(@TempDir Path directory) throws IOException {
    var run = new ScriptedRun(directory);
    for (ReplicaHost replica : run.cluster.replicas) {
      run.simulation.impairLinks(replica.name, listRelayNames(run), 0, LINK_BYTES_PER_SECOND);
    }

    assertTimelyDeliveries(run);
  }

  private static List<String> listRelayNames(ScriptedRun run) {
    return run.cluster.config.getNodes(NodeRole.RELAY).stream().map(NodeConfig::name).toList();
  }

  private static void assertTimelyDeliveries(ScriptedRun run) throws IOException {
    long term = run.getTerm();
    run.runForMs(1000);

    for (int period = 0; period < 10; period++) {
      long startNs = run.simulation.getTimeNs();
      run.runForMs(300);
      assertTrue(run.cluster.hasTradedSince(startNs), run.cluster::describeState);
    }

    assertEquals(term, run.getTerm());
    run.simulation.endImpairments();
    assertTrue(run.awaitTrading(1000), run.cluster::describeState);
    run.assertPromisesKept();
  }
}
