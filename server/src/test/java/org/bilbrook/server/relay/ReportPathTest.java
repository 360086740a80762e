package org.bilbrook.server.relay;

import static org.bilbrook.server.relay.SimulatedTree.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import org.bilbrook.server.setup.LocalTopology;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReportPathTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void reportsThroughOnlyParentThatReachesLeader(int connectedNumber, @TempDir Path directory)
      throws IOException {
    var tree =
        new SimulatedTree(
            1, directory, LocalTopology.createDefault().withRootRelays(3).withRelays(1, 1));
    tree.simulation.runUntil(tree.leader::isFeedReachable, 2000 * MILLISECOND_NS);
    for (int number = 1; number <= 3; number++) {
      if (number != connectedNumber) {
        tree.simulation.partitionHosts("root-relay-" + number, "replica-1");
      }
    }

    for (int count = 0; count < 30; count++) {
      tree.simulation.runFor(50 * MILLISECOND_NS);
      assertTrue(tree.leader.isFeedReachable());
    }
  }
}
