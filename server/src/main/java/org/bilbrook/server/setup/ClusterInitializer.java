package org.bilbrook.server.setup;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.bilbrook.server.node.admin.CertificateAuthority;
import org.bilbrook.server.node.admin.CertificateStore;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.CpuLists;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.node.config.SettingsBinder;
import org.bilbrook.server.node.config.Units;
import org.bilbrook.transport.Processors;
import org.tomlj.Toml;

/** Writes the commented cluster file and the certificates of a new cluster. */
public final class ClusterInitializer {
  /** Name of the cluster file in a cluster's directory. */
  public static final String CLUSTER_FILE_NAME = "cluster.toml";

  private static final String LOCAL_HOST = "127.0.0.1";

  private static final String HEADER =
      """
      # A Bilbrook cluster. Every node reads the same copy of this file when it starts.
      # docs/reference/configuration.md describes each key. A commented-out setting shows its default.

      """;

  private static final String NODES_COMMENT =
      """

      # One [[nodes]] table for each process. `bilbrook member` adds and removes them.
      #   role            replica (3 or 5, and spares), ingress or relay
      #   host            address at which nodes and firms reach the node
      #   bind            address on which the node listens; default: host
      #   base_port       first of the node's ports: 9 for a replica, otherwise 3 + 4 x threads
      #   zone            nodes that can fail together; backups are chosen from other zones
      #   threads         workers of an ingress or a relay
      #   parents         a relay's parent relays, preferred first; default: the replicas
      #   cpus            one CPU for each polling thread, such as "4-6"; default: not pinned
      #   data_directory  absolute, or relative to this file
      """;

  private static final Map<String, String> TABLE_COMMENTS =
      Map.of(
          "log",
          """
          The replicated log. History older than retention_age, or beyond retention_bytes on a
          # replica, is deleted; 0 means no limit. 2 million orders a second write 7.6 TB a day.\
          """,
          "clock",
          "When a gateway's clock counts as degraded, and the longest wait for an order.",
          "ingress",
          """
          Slots, sessions and limits of order entry. Hosts with fewer than 8 cores need the
          # small-host profile of docs/reference/configuration.md.\
          """,
          "sequencer",
          "Merging and model fitting on the leader.",
          "release",
          "Simultaneous release to participants.",
          "host",
          "Use of the host's processors.",
          "http",
          "Metrics, liveness and readiness at base_port + 1; loopback unless bind is set.");

  private ClusterInitializer() {}

  /**
   * Creates {@code directory} with a cluster file, a CA, an admin certificate and a certificate for
   * each node.
   *
   * @param settings values in TOML syntax by {@code table.key}, for keys that are not defaults;
   *     they take precedence over {@code retention}
   * @throws FileAlreadyExistsException if {@code directory} already holds a cluster
   */
  public static ClusterConfig initializeCluster(
      Path directory,
      String name,
      List<NodeConfig> nodes,
      RetentionLimits retention,
      Map<String, String> settings)
      throws IOException {
    Path file = directory.resolve(CLUSTER_FILE_NAME);
    if (Files.exists(file)) {
      throw new FileAlreadyExistsException(file.toString());
    }
    Map<String, String> values = new TreeMap<>(settings);
    values.putIfAbsent("log.retention_age", '"' + Units.formatDuration(retention.ageNs()) + '"');
    values.putIfAbsent("log.retention_bytes", '"' + Units.formatSize(retention.sizeBytes()) + '"');
    if (nodes.stream().allMatch(node -> node.host().equals(LOCAL_HOST))) {
      // Only then is the host that writes the file known to be the one that runs the nodes.
      SmallHostProfile.createSettings(Processors.getCount()).forEach(values::putIfAbsent);
    }
    String text = formatCluster(name, nodes, values);
    ClusterConfig cluster = SettingsTables.validateCluster(ClusterConfig.parse(text, file));

    Files.createDirectories(directory);
    var authority = new CertificateAuthority(new CertificateStore(cluster));
    authority.createAuthority(name);
    authority.issueCertificate(CertificateStore.ADMIN_NAME);
    for (NodeConfig node : nodes) {
      authority.issueCertificate(node.name());
    }
    Files.writeString(file, text);
    return cluster;
  }

  private static String formatCluster(
      String name, List<NodeConfig> nodes, Map<String, String> values) {
    var text = new StringBuilder(HEADER);
    text.append("version = ").append(ClusterConfig.FORMAT_VERSION).append('\n');
    text.append(formatString("name", name));
    for (Record defaults : SettingsTables.DEFAULTS) {
      String table = SettingsBinder.getTableName(defaults);
      text.append("\n# %s\n[%s]\n".formatted(TABLE_COMMENTS.get(table), table));
      SettingsBinder.formatValues(defaults)
          .forEach(
              (key, defaultValue) -> {
                String value = values.remove(table + "." + key);
                text.append(value == null ? "# " : "").append(key).append(" = ");
                text.append(value == null ? defaultValue : quoteUnlessToml(value)).append('\n');
              });
    }
    if (!values.isEmpty()) {
      throw new IllegalArgumentException("unknown settings: " + values.keySet());
    }
    text.append(NODES_COMMENT);
    nodes.forEach(node -> text.append(formatNode(node)));
    return text.toString();
  }

  static String formatNode(NodeConfig node) {
    var text = new StringBuilder("\n[[nodes]]\n");
    text.append(formatString("name", node.name()));
    text.append(formatString("role", node.role().toString()));
    text.append(formatString("host", node.host()));
    if (!node.publicHost().equals(node.host())) {
      text.append(formatString("public_host", node.publicHost()));
    }
    if (!node.bindHost().equals(node.host())) {
      text.append(formatString("bind", node.bindHost()));
    }
    text.append("base_port = ").append(node.ports().basePort()).append('\n');
    text.append(formatString("zone", node.zone()));
    if (node.role() != NodeRole.REPLICA) {
      text.append("threads = ").append(node.threadCount()).append('\n');
    }
    if (!node.cpus().isEmpty()) {
      text.append(formatString("cpus", CpuLists.formatCpus(node.cpus())));
    }
    text.append(formatParents(node.parents()));
    return text.append(formatString("data_directory", node.dataDirectory().toString())).toString();
  }

  static String formatParents(List<String> parents) {
    return parents.isEmpty()
        ? ""
        : parents.stream().collect(Collectors.joining("\", \"", "parents = [\"", "\"]\n"));
  }

  /** A shell removes the quotes of a value such as {@code "4GiB"}. */
  private static String quoteUnlessToml(String value) {
    return Toml.parse("key = " + value).hasErrors() ? "\"" + Toml.tomlEscape(value) + "\"" : value;
  }

  private static String formatString(String key, String value) {
    return key + " = \"" + Toml.tomlEscape(value) + "\"\n";
  }
}
