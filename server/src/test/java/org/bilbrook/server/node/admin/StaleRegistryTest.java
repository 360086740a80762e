package org.bilbrook.server.node.admin;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StaleRegistryTest {
  @Test
  void isStaleUntilMajorityOfReplicasIsReachable(@TempDir Path directory) throws IOException {
    ClusterConfig cluster = SubscriberFixture.createCluster(directory);
    List<NodeConfig> replicas = cluster.getNodes(NodeRole.REPLICA);
    var simulation = new Simulation(1);
    var holder = new RegistryHolder();
    SubscriberFixture.startSubscriber(
        simulation.createNetwork("relay-1"), cluster, holder, () -> 1);
    simulation.runFor(200_000_000);

    for (NodeConfig replica : replicas.subList(0, 2)) {
      assertTrue(holder.get().isStale());
      simulation
          .createNetwork(replica.name())
          .listen(
              replica.getBindAddress(replica.ports().getAdminPort()),
              Security.PLAIN,
              _ -> (_, _, _, _, _) -> {});
      simulation.runFor(200_000_000);
    }

    assertFalse(holder.get().isStale());
  }
}
