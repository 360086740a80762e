package org.bilbrook.local.node;

import java.io.IOException;
import org.bilbrook.server.ingress.IngressService;
import org.bilbrook.server.node.ControlService;
import org.bilbrook.server.node.NodeRuntime;
import org.bilbrook.server.node.TimeService;
import org.bilbrook.server.node.admin.CertificateStore;
import org.bilbrook.server.node.admin.ConfigurationStore;
import org.bilbrook.server.node.affinity.DescriptorTable;
import org.bilbrook.server.node.time.HostClock;
import org.bilbrook.server.relay.RelayService;
import org.bilbrook.server.replica.ReplicaService;
import org.bilbrook.server.setup.ClusterValues;
import org.bilbrook.server.setup.SettingsTables;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts the services of a node's role. */
final class NodeServices {
  private static final Logger LOG = LoggerFactory.getLogger(NodeServices.class);

  private NodeServices() {}

  static void startServices(NodeRuntime runtime, HostClock clock) throws IOException {
    runtime.setMarketClock(TimeService.start(runtime, clock.realTimeClock(), clock.kernelId()));
    ConfigurationStore store = null;
    switch (runtime.getNode().role()) {
      case REPLICA -> store = ReplicaService.start(runtime);
      case INGRESS -> startIngress(runtime);
      case RELAY -> startRelay(runtime);
    }
    runtime.addAdminCommand(
        ClusterValues.COMMAND, _ -> ClusterValues.describeCluster(runtime.getCluster()));
    for (String key : SettingsTables.findRemovedKeys(runtime.getCluster())) {
      LOG.warn("{} has no effect in this release; remove it from the cluster file", key);
    }
    ControlService.start(runtime, store);
  }

  private static void startIngress(NodeRuntime runtime) {
    IngressService.start(runtime);
    runtime.startWarmUp(() -> IngressWarmUp.runWarmUp(runtime.getTlsMaterial()));
  }

  private static void startRelay(NodeRuntime runtime) {
    DescriptorTable.reserveCapacity();
    RelayService.start(runtime);
    var certificates = new CertificateStore(runtime.getCluster());
    runtime.startWarmUp(() -> RelayWarmUp.runWarmUp(runtime.getTlsMaterial(), certificates));
  }
}
