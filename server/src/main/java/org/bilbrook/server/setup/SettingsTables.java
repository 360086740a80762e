package org.bilbrook.server.setup;

import java.nio.file.Path;
import java.util.List;
import org.bilbrook.core.clock.ClockSettings;
import org.bilbrook.log.LogSettings;
import org.bilbrook.server.ingress.IngressSettings;
import org.bilbrook.server.node.HttpSettings;
import org.bilbrook.server.node.affinity.HostSettings;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.release.ReleaseSettings;
import org.bilbrook.server.replica.SequencerSettings;

/** The settings tables of the cluster file. */
public final class SettingsTables {
  /** The defaults of every table. */
  public static final List<Record> DEFAULTS =
      List.of(
          ReleaseSettings.DEFAULTS,
          LogSettings.DEFAULTS,
          ClockSettings.DEFAULTS,
          IngressSettings.DEFAULTS,
          SequencerSettings.DEFAULTS,
          HostSettings.DEFAULTS,
          HttpSettings.DEFAULTS);

  /** Keys of earlier releases, written {@code table.key}, which are accepted and have no effect. */
  private static final List<String> REMOVED_KEYS =
      List.of("release.backlog_bytes", "release.hedge_parents", "release.replay_cache_bytes");

  private SettingsTables() {}

  /** Returns the keys that the file sets although this release has removed them. */
  public static List<String> findRemovedKeys(ClusterConfig cluster) {
    return REMOVED_KEYS.stream().filter(cluster::hasSetting).toList();
  }

  /** Loads a cluster file and validates all of it, including the tables of other roles. */
  public static ClusterConfig loadCluster(Path file) {
    return validateCluster(ClusterConfig.load(file));
  }

  static ClusterConfig validateCluster(ClusterConfig cluster) {
    DEFAULTS.forEach(cluster::getSettings);
    REMOVED_KEYS.forEach(cluster::hasSetting);
    cluster.rejectUnknownKeys();
    SettingRelations.checkRelations(cluster);
    return cluster;
  }
}
