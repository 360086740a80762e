package org.bilbrook.server.setup;

import org.bilbrook.server.ingress.IngressSettings;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.ConfigException;
import org.bilbrook.server.node.config.Units;
import org.bilbrook.server.replica.SequencerSettings;

/** Checks every relation between settings of different tables. Each record checks its own table. */
final class SettingRelations {
  private SettingRelations() {}

  /** Throws {@link ConfigException} for the first relation that {@code cluster} violates. */
  static void checkRelations(ClusterConfig cluster) {
    IngressSettings ingress = cluster.getSettings(IngressSettings.DEFAULTS);
    checkWithinEvictionTimeout(cluster, "ingress.silence_timeout", ingress.silenceTimeoutNs());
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
