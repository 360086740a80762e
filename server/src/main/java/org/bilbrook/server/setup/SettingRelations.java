package org.bilbrook.server.setup;

import org.bilbrook.server.ingress.IngressSettings;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.ConfigException;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodePorts;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.node.config.Units;
import org.bilbrook.server.node.release.ReleaseSettings;
import org.bilbrook.server.replica.SequencerSettings;

/** Checks every relation between settings of different tables. Each record checks its own table. */
final class SettingRelations {
  private SettingRelations() {}

  /** Throws {@link ConfigException} for the first relation that {@code cluster} violates. */
  static void checkRelations(ClusterConfig cluster) {
    IngressSettings ingress = cluster.getSettings(IngressSettings.DEFAULTS);
    checkWithinEvictionTimeout(cluster, "ingress.silence_timeout", ingress.silenceTimeoutNs());
    if (cluster.getSettings(ReleaseSettings.DEFAULTS).edgeForwarding()) {
      cluster.getNodes(NodeRole.RELAY).forEach(relay -> checkForwardingEdge(cluster, relay));
    }
  }

  private static void checkForwardingEdge(ClusterConfig cluster, NodeConfig relay) {
    if (!relay.parents().isEmpty() || relay.threadCount() < NodePorts.MIN_FORWARDING_WORKER_COUNT) {
      throw new ConfigException(
          "%s:%d: release.edge_forwarding needs relays without parents and with at least %d threads, but %s has parents = %s and threads = %d"
              .formatted(
                  cluster.getFile(),
                  cluster.getLine("release.edge_forwarding"),
                  NodePorts.MIN_FORWARDING_WORKER_COUNT,
                  relay.name(),
                  relay.parents(),
                  relay.threadCount()));
    }
  }

  private static void checkWithinEvictionTimeout(ClusterConfig cluster, String key, long waitNs) {
    long timeoutNs = cluster.getSettings(SequencerSettings.DEFAULTS).evictionTimeoutNs();
    if (waitNs > timeoutNs) {
      throw new ConfigException(
          "%s:%d: %s (%s) exceeds sequencer.eviction_timeout (%s)"
                  .formatted(
                      cluster.getFile(),
                      cluster.getLine(cluster.hasSetting(key) ? key : "sequencer.eviction_timeout"),
                      key,
                      Units.formatDuration(waitNs),
                      Units.formatDuration(timeoutNs))
              + ", so an ingress would be evicted before that wait ends; raise eviction_timeout");
    }
  }
}
