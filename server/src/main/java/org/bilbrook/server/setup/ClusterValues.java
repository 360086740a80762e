package org.bilbrook.server.setup;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.SettingsBinder;

/** The values in effect that should be equal in every copy of the cluster file. */
public final class ClusterValues {
  /** The admin command that returns a node's values. */
  public static final String COMMAND = "node.configuration";

  /** The start of the key of a node, which its name follows. */
  public static final String NODE_PREFIX = "node ";

  private ClusterValues() {}

  /** Returns the name, each setting and each node, without the keys that only its host reads. */
  public static Map<String, String> describeCluster(ClusterConfig cluster) {
    Map<String, String> values =
        formatSettings(SettingsTables.DEFAULTS.stream().map(cluster::getSettings).toList());
    values.put("name", cluster.getName());
    for (NodeConfig node : cluster.getNodes()) {
      values.put(
          NODE_PREFIX + node.name(),
          "%s at %s:%d (zone %s, threads %d, parents %s%s)"
              .formatted(
                  node.role(),
                  node.host(),
                  node.ports().basePort(),
                  node.zone(),
                  node.threadCount(),
                  node.parents(),
                  node.publicHost().equals(node.host()) ? "" : ", public " + node.publicHost()));
    }
    return values;
  }

  /**
   * Returns each key of {@code tables}, written {@code table.key}, with its value in TOML syntax.
   */
  public static Map<String, String> formatSettings(List<Record> tables) {
    Map<String, String> values = new TreeMap<>();
    for (Record table : tables) {
      SettingsBinder.formatValues(table)
          .forEach(
              (key, value) -> values.put(SettingsBinder.getTableName(table) + "." + key, value));
    }
    return values;
  }
}
