package org.bilbrook.server.node.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.Simulation;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A subscriber has a registry of epoch 1, in which the first replica then reports a loss. */
class LostCommitRegistryTest {
  private final Simulation simulation = new Simulation(1);
  private final RegistryHolder holder = new RegistryHolder();
  private final AdminCodec codec = new AdminCodec();

  /** The replica's connection for each subscription that it has received. */
  private final List<Connection> subscriptions = new ArrayList<>();

  @BeforeEach
  void reportLoss(@TempDir Path directory) throws IOException {
    ClusterConfig cluster = SubscriberFixture.createCluster(directory);
    List<NodeConfig> replicas = cluster.getNodes(NodeRole.REPLICA);
    for (NodeConfig replica : replicas) {
      simulation
          .createNetwork(replica.name())
          .listen(
              replica.getBindAddress(replica.ports().getAdminPort()),
              Security.PLAIN,
              _ -> (connection, _, _, _, _) -> subscriptions.add(connection));
    }
    SubscriberFixture.startSubscriber(
        simulation.createNetwork("relay-1"), cluster, holder, () -> 1);
    simulation.runFor(200_000_000);
    sendHeartbeat(0, 1, false);
    sendUpdate(1, 1);
    sendHeartbeat(0, 1, true);
    assertTrue(holder.get().hasLostCommit());
  }

  @Test
  void lossEndsOnlyWithUpdateAfterLastReport() {
    sendUpdate(1, 1);
    sendHeartbeat(0, 1, false);
    sendHeartbeat(1, 1, false);
    assertTrue(holder.get().hasLostCommit());
    assertEquals(subscriptions.get(1), subscriptions.getLast());

    sendUpdate(1, 1);

    assertFalse(holder.get().hasLostCommit());
  }

  @Test
  void lossOfPreviousEpochIsIgnored() {
    sendHeartbeat(2, 2, false);
    sendUpdate(1, 2);
    sendHeartbeat(0, 1, true);

    assertFalse(holder.get().hasLostCommit());
  }

  private void sendUpdate(int replicaIndex, long epoch) {
    codec.sendUpdate(
        subscriptions.get(replicaIndex),
        ConfigurationStore.Document.EMPTY,
        new ConfigurationStore.History(epoch, true));
    simulation.runFor(50_000_000);
  }

  private void sendHeartbeat(int replicaIndex, long epoch, boolean hasLostCommit) {
    codec.sendHeartbeat(subscriptions.get(replicaIndex), epoch, hasLostCommit);
    simulation.runFor(50_000_000);
  }
}
