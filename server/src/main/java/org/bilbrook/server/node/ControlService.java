package org.bilbrook.server.node;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.agrona.concurrent.Agent;
import org.bilbrook.server.node.admin.AdminAcceptor;
import org.bilbrook.server.node.admin.CertificateReloader;
import org.bilbrook.server.node.admin.CertificateStore;
import org.bilbrook.server.node.admin.ConfigurationStore;
import org.bilbrook.server.node.admin.FirmRegistry;
import org.bilbrook.server.node.admin.NodeHealth;
import org.bilbrook.server.node.admin.RegistryCommands;
import org.bilbrook.server.node.admin.RegistryHolder;
import org.bilbrook.server.node.admin.RegistryPublisher;
import org.bilbrook.server.node.admin.RegistrySubscriber;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.witness.WitnessFile;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.IdlePolicy;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.Security;
import org.jspecify.annotations.Nullable;

/** Wires the control thread (admin port and firm registry) and the HTTP endpoints of a node. */
public final class ControlService {
  private ControlService() {}

  /**
   * Starts the service. Call it last, so that nobody reads readiness before all checks exist.
   *
   * @param store null unless the node is a replica
   */
  public static void start(NodeRuntime runtime, @Nullable ConfigurationStore store)
      throws IOException {
    NodeConfig node = runtime.getNode();
    RegistryHolder registry = runtime.getFirmRegistry();
    Network network = runtime.createNetwork();
    runtime.getDispatcher().setWakeup(network::wakeup);
    var topologyService = TopologyService.create(runtime, network, store);
    ConnectionHandler nodeHandler = null;
    Agent registryAgent;
    if (store == null) {
      RegistrySubscriber subscriber = createSubscriber(runtime, network, registry);
      registryAgent = subscriber;
      runtime.addStatus(RegistrySubscriber.STATUS_SECTION, subscriber::getUnreachableReplicas);
      RegistryCommands.addWitnessCommands(
          runtime.getDispatcher(), runtime.getWitnessStore(), registry);
      runtime.addReadinessCheck("firm registry is loaded", () -> registry.get().isLoaded());
    } else {
      var publisher =
          new RegistryPublisher(store, registry, runtime.getTopology(), network.getClock());
      nodeHandler =
          AdminAcceptor.createNodeHandler(
              publisher,
              Objects.requireNonNull(topologyService.publisher()),
              runtime.getTopology());
      registryAgent = publisher;
      RegistryCommands.addCommands(runtime.getDispatcher(), store, runtime.getMarketClock());
    }
    runtime.addStatus("health", () -> getHealth(runtime, store));
    runtime.addAdminCommand(
        NodeHealth.COMMAND,
        arguments ->
            getHealth(runtime, store)
                .createReply(arguments, runtime.getTopology(), runtime.getCluster()));
    runtime.addAdminCommand(NodeHealth.STATUS_COMMAND, _ -> runtime.collectStatus());

    network.listen(
        node.getBindAddress(node.ports().getAdminPort()),
        Security.forMutualServer(runtime.getTlsMaterial()),
        new AdminAcceptor(runtime.getDispatcher(), nodeHandler));
    List<Agent> agents = new ArrayList<>(List.of(runtime.getDispatcher(), registryAgent));
    agents.addAll(topologyService.getAgents());
    runtime.startEventLoop("control", network, IdlePolicy.BLOCKING, agents);

    var certificate =
        new CertificateReloader(
            new CertificateStore(runtime.getCluster()), node.name(), runtime.getTlsMaterial());
    runtime.scheduleDiskTask(
        "certificate", CertificateReloader.INTERVAL_NS, certificate::reloadCertificate);
    runtime.addReadinessCheck(
        "certificate is renewed (it has expired)",
        () -> Instant.now().isBefore(certificate.getExpiryTime()));
    ProcessMetrics.addMetrics(runtime, certificate::getExpiryTime);
    runtime.closeOnShutdown(new HttpEndpoints(runtime));
  }

  /** Starts to keep the node's witnessed commits on disk, and returns the agent that gets them. */
  public static RegistrySubscriber createSubscriber(
      NodeContext context, Network network, RegistryHolder registry) {
    var file =
        new WitnessFile(
            context.getWitnessStore(),
            () -> context.openDisk(context.getNode().dataDirectory()),
            network.getClock());
    context.scheduleDiskTask("witness-file", WitnessFile.SYNC_INTERVAL_NS, file::syncDisk);
    context.addReadinessCheck(
        "the witnessed commits are stored in data_directory", file::isCurrent);
    context.addStatus(WitnessFile.STATUS_SECTION, file::isLoaded);
    return new RegistrySubscriber(
        network,
        context.getTopology(),
        replica -> replica.createPeerSecurity(context.getTlsMaterial()),
        registry,
        context.getWitnessStore(),
        context.getMarketClock()::getUtcTimeMs);
  }

  private static NodeHealth getHealth(NodeRuntime runtime, @Nullable ConfigurationStore store) {
    FirmRegistry registry = runtime.getFirmRegistry().get();
    return new NodeHealth(
        true,
        store != null && store.isLeader(),
        registry.getVersion(),
        registry.getEpoch(),
        runtime.findUnmetConditions());
  }
}
