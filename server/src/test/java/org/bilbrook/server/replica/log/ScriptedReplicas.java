package org.bilbrook.server.replica.log;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.agrona.CloseHelper;
import org.bilbrook.server.node.admin.AdminClient;
import org.bilbrook.server.node.admin.CertificateStore;
import org.bilbrook.server.node.admin.CommandDispatcher;
import org.bilbrook.server.node.admin.NodeHealth;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.server.setup.PortAllocator;
import org.bilbrook.transport.EventLoop;
import org.bilbrook.transport.IdlePolicy;
import org.bilbrook.transport.NioNetwork;
import org.bilbrook.transport.Security;

/** The admin ports of three replicas on loopback, whose commands a test supplies. */
final class ScriptedReplicas implements AutoCloseable {
  final AdminClient client;
  volatile String leaderName = "replica-1";
  volatile long leaderEpoch = 1;

  private final PortAllocator ports = new PortAllocator();
  private final NioNetwork network = new NioNetwork();
  private final Map<String, CommandDispatcher> dispatchersByName = new HashMap<>();
  private final EventLoop loop;

  ScriptedReplicas(Path directory) throws IOException {
    ClusterConfig cluster = LocalTopology.createDefault().initializeCluster(directory, ports);
    for (NodeConfig replica : cluster.getNodes(NodeRole.REPLICA)) {
      var dispatcher = new CommandDispatcher(Runnable::run);
      dispatchersByName.put(replica.name(), dispatcher);
      network.listen(
          replica.getBindAddress(replica.ports().getAdminPort()),
          Security.forMutualServer(new CertificateStore(cluster).loadMaterial(replica.name())),
          _ -> dispatcher);
    }
    addCommand(
        NodeHealth.COMMAND,
        (name, _) ->
            new NodeHealth(
                true,
                name.equals(leaderName),
                1,
                name.equals(leaderName) ? leaderEpoch : 1,
                List.of()));
    loop =
        EventLoop.start(
            "scripted-replicas",
            network,
            IdlePolicy.BLOCKING,
            Throwable::printStackTrace,
            List.copyOf(dispatchersByName.values()));
    client = AdminClient.open(cluster);
  }

  /** Adds a command to every replica; {@code handler} takes its name and the arguments. */
  void addCommand(String command, BiFunction<String, Map<String, String>, Object> handler) {
    dispatchersByName.forEach(
        (name, dispatcher) ->
            dispatcher.addCommand(command, arguments -> handler.apply(name, arguments)));
  }

  CommandDispatcher getDispatcher(String name) {
    return dispatchersByName.get(name);
  }

  @Override
  public void close() {
    CloseHelper.closeAll(client, loop, network, ports);
  }
}
