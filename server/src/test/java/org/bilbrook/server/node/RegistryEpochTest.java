package org.bilbrook.server.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.bilbrook.server.node.admin.ConfigurationStore;
import org.bilbrook.server.node.admin.RegistryCodec;
import org.bilbrook.server.node.admin.RegistryHolder;
import org.bilbrook.server.node.admin.RegistryPublisher;
import org.bilbrook.server.node.admin.SubscriberFixture;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.node.topology.Topology;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.SimulatedNetwork;
import org.bilbrook.transport.Simulation;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Replica 0 was frozen during a forced recovery, and still leads the previous epoch. */
class RegistryEpochTest {
  private static final long DURATION_NS = 1_200_000_000;
  private static final long STALE_VERSION = 9;
  private static final long CURRENT_VERSION = 4;

  private final Simulation simulation = new Simulation(1);
  private final RegistryHolder holder = new RegistryHolder();
  private final List<SimulatedNetwork> replicaNetworks = new ArrayList<>();
  private List<NodeConfig> replicas;
  private long utcTimeMs = 1;

  @BeforeEach
  void startSubscriber(@TempDir Path directory) throws IOException {
    ClusterConfig cluster = SubscriberFixture.createCluster(directory);
    replicas = cluster.getNodes(NodeRole.REPLICA);
    simulation.setTickNs(1_000_000);
    SubscriberFixture.startSubscriber(
        simulation.createNetwork("ingress-1"), cluster, holder, () -> utcTimeMs);
  }

  @Test
  void ignoresLeaderOfPreviousEpoch() {
    startCurrentEpoch();
    startReplica(0, 1, STALE_VERSION, true);

    for (long endNs = simulation.getTimeNs() + DURATION_NS; simulation.getTimeNs() < endNs; ) {
      simulation.runStep();
      assertEquals(CURRENT_VERSION, holder.get().getVersion());
    }
  }

  @Test
  void keepsEpochWhileOnlyLeaderOfPreviousEpochRuns() {
    startCurrentEpoch();
    replicaNetworks.forEach(SimulatedNetwork::close);
    startReplica(0, 1, STALE_VERSION, true);

    simulation.runFor(DURATION_NS);

    assertEquals(CURRENT_VERSION, holder.get().getVersion());
    assertFalse(holder.get().permitsEpoch(1));
    assertTrue(holder.get().permitsEpoch(2));
  }

  @Test
  void leavesPreviousEpochThatItHeardFirst() {
    startReplica(0, 1, STALE_VERSION, true);
    simulation.runFor(DURATION_NS);
    startCurrentEpoch();

    assertEquals(CURRENT_VERSION, holder.get().getVersion());
  }

  @Test
  void takesNoFirstEpochFromOneReplicaAlone() {
    startReplica(0, 1, STALE_VERSION, true);

    simulation.runFor(DURATION_NS);

    assertFalse(holder.get().isLoaded());
  }

  @Test
  void loadsRegistryAsSoonAsItKnowsWhichTokensHaveExpired() {
    utcTimeMs = 0;
    startCurrentEpoch();
    assertFalse(holder.get().isLoaded());

    utcTimeMs = 1;
    simulation.runFor(20_000_000);
    assertEquals(CURRENT_VERSION, holder.get().getVersion());
  }

  private void startCurrentEpoch() {
    startReplica(1, 2, CURRENT_VERSION, true);
    startReplica(2, 2, CURRENT_VERSION, false);
    simulation.runFor(DURATION_NS);
  }

  private void startReplica(int index, long epoch, long version, boolean isLeader) {
    var store = new InMemoryConfigurationStore();
    store.document = new ConfigurationStore.Document(version, RegistryCodec.encodeFirms(List.of()));
    store.history = new ConfigurationStore.History(epoch, true);
    store.isLeader = isLeader;
    NodeConfig replica = replicas.get(index);
    SimulatedNetwork network = simulation.createNetwork(replica.name());
    var publisher =
        new RegistryPublisher(
            store, new RegistryHolder(), () -> Topology.EMPTY, network.getClock());
    network.listen(
        replica.getAddress(replica.ports().getAdminPort()), Security.PLAIN, _ -> publisher);
    network.addAgent(publisher);
    replicaNetworks.add(network);
  }
}
