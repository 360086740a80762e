package org.bilbrook.server.node.admin;

import java.io.IOException;
import java.nio.file.Path;
import java.util.function.LongSupplier;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.topology.LiveTopology;
import org.bilbrook.server.node.witness.WitnessStore;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.server.setup.PortAllocator;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.SimulatedNetwork;

/** Sets up a {@link RegistrySubscriber} whose replicas a test scripts. */
public final class SubscriberFixture {
  private SubscriberFixture() {}

  public static ClusterConfig createCluster(Path directory) throws IOException {
    try (var ports = new PortAllocator()) {
      return LocalTopology.createDefault().initializeCluster(directory, ports);
    }
  }

  public static void startSubscriber(
      SimulatedNetwork network,
      ClusterConfig cluster,
      RegistryHolder holder,
      LongSupplier utcClockMs) {
    network.addAgent(
        new RegistrySubscriber(
            network,
            new LiveTopology(cluster),
            _ -> Security.PLAIN,
            holder,
            new WitnessStore(),
            utcClockMs));
  }
}
