package org.bilbrook.server.replica.log;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.agrona.CloseHelper;
import org.bilbrook.log.LogStatus;
import org.bilbrook.server.node.admin.AdminClient;
import org.bilbrook.server.node.admin.AdminJson;
import org.bilbrook.server.node.admin.CertificateStore;
import org.bilbrook.server.node.admin.CommandDispatcher;
import org.bilbrook.server.node.admin.NodeHealth;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.node.topology.MemberView;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.server.setup.PortAllocator;
import org.bilbrook.transport.EventLoop;
import org.bilbrook.transport.IdlePolicy;
import org.bilbrook.transport.NioNetwork;
import org.bilbrook.transport.Security;
import org.jspecify.annotations.Nullable;

/** The admin ports of three replicas on loopback, whose commands a test supplies. */
final class ScriptedReplicas implements AutoCloseable {
  final AdminClient client;
  volatile String leaderName = "replica-1";
  volatile long leaderEpoch = 1;

  /** Returns a replica's view by its name, or null for a replica of 0.4.0. */
  volatile Function<String, @Nullable MemberView> viewSource = _ -> null;

  /** Returns the history identifier of a replica's log by its name. */
  volatile Function<String, Long> historySource = _ -> 0L;

  /** The replicas' addresses in the cluster file of each replica, by name. */
  volatile Map<String, String> listedAddresses = Map.of();

  private final PortAllocator ports = new PortAllocator();
  private final NioNetwork network = new NioNetwork();
  private final Map<String, CommandDispatcher> dispatchersByName = new HashMap<>();
  private final EventLoop loop;

  ScriptedReplicas(Path directory) throws IOException {
    this(directory, Set.of(NodeRole.REPLICA));
  }

  /** The nodes of other {@code roles} answer as followers do. */
  ScriptedReplicas(Path directory, Set<NodeRole> roles) throws IOException {
    ClusterConfig cluster = LocalTopology.createDefault().initializeCluster(directory, ports);
    for (NodeConfig replica :
        cluster.getNodes().stream().filter(it -> roles.contains(it.role())).toList()) {
      var dispatcher = new CommandDispatcher(Runnable::run);
      dispatchersByName.put(replica.name(), dispatcher);
      network.listen(
          replica.getBindAddress(replica.ports().getAdminPort()),
          Security.forMutualServer(new CertificateStore(cluster).loadMaterial(replica.name())),
          _ -> dispatcher);
    }
    addCommand(NodeHealth.COMMAND, (name, _) -> createHealthReply(name));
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

  static LogStatus createStatus(
      String name, String leaderName, long epoch, boolean awaitsRecovery) {
    LogStatus.Role role = name.equals(leaderName) ? LogStatus.Role.LEADER : LogStatus.Role.FOLLOWER;
    return new LogStatus(
        role,
        epoch,
        1,
        leaderName,
        0,
        1,
        64,
        64,
        64,
        0,
        0,
        awaitsRecovery,
        true,
        true,
        false,
        0,
        0,
        "",
        List.of());
  }

  @Override
  public void close() {
    CloseHelper.closeAll(client, loop, network, ports);
  }

  private ObjectNode createHealthReply(String name) {
    boolean isLeader = name.equals(leaderName);
    var health = new NodeHealth(true, isLeader, 1, isLeader ? leaderEpoch : 1, List.of());
    ObjectNode reply = AdminJson.MAPPER.valueToTree(health);
    reply.put("history_id", historySource.apply(name));
    reply.set("listed_addresses", AdminJson.MAPPER.valueToTree(listedAddresses));
    MemberView view = viewSource.apply(name);
    return view == null ? reply : reply.set("members", AdminJson.MAPPER.valueToTree(view));
  }
}
