package org.bilbrook.server.node.config;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.bilbrook.client.Endpoint;
import org.jspecify.annotations.Nullable;

/** The cluster file, which is identical on every node. Thread-safe. */
public final class ClusterConfig {
  /** Value of the {@code version} key. */
  public static final int FORMAT_VERSION = 1;

  /** Largest number of workers of one node. */
  public static final int MAX_THREAD_COUNT = 64;

  /** Largest number of stripes of a batch, without the parity. */
  public static final int MAX_DATA_STRIPE_COUNT = 8;

  private final TomlTable root;
  private final Path file;
  private final String name;
  private final List<NodeConfig> nodes;

  private ClusterConfig(TomlTable root, Path file) {
    this.root = root;
    this.file = file.toAbsolutePath().normalize();
    long version = root.getLong("version");
    if (version != FORMAT_VERSION) {
      throw root.createError(
          "version", "this release reads version " + FORMAT_VERSION + ", but got " + version);
    }
    name = NodeListParser.getName(root, "name");
    nodes = NodeListParser.parseNodes(root, getDirectory());
  }

  private ClusterConfig(ClusterConfig other, List<NodeConfig> nodes) {
    root = other.root;
    file = other.file;
    name = other.name;
    this.nodes = List.copyOf(nodes);
  }

  /** Reads {@code file}; call {@link #rejectUnknownKeys} once all settings have been read. */
  public static ClusterConfig load(Path file) {
    return new ClusterConfig(TomlTable.readFile(file), file);
  }

  /** Parses {@code text} as if it were the contents of {@code file}. */
  public static ClusterConfig parse(String text, Path file) {
    return new ClusterConfig(TomlTable.parseText(text, file.toString()), file);
  }

  /** Returns a view with the same settings, and {@code newNodes} instead of the file's nodes. */
  public ClusterConfig withNodes(List<NodeConfig> newNodes) {
    return new ClusterConfig(this, newNodes);
  }

  public String getName() {
    return name;
  }

  public Path getFile() {
    return file;
  }

  /** Returns the directory of the cluster file, against which relative paths are resolved. */
  public Path getDirectory() {
    return Objects.requireNonNull(file.getParent());
  }

  /** Returns all nodes in file order. */
  public List<NodeConfig> getNodes() {
    return nodes;
  }

  /** Returns the nodes with {@code role} in file order. */
  public List<NodeConfig> getNodes(NodeRole role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }

  public @Nullable NodeConfig findNode(String nodeName) {
    return nodes.stream().filter(node -> node.name().equals(nodeName)).findAny().orElse(null);
  }

  /** Returns the node named {@code nodeName}, or throws {@link ConfigException}. */
  public NodeConfig getNode(String nodeName) {
    NodeConfig node = findNode(nodeName);
    if (node != null) {
      return node;
    }
    List<String> names = nodes.stream().map(NodeConfig::name).toList();
    throw new ConfigException(file + " has no node named " + nodeName + "; it has " + names);
  }

  /** Returns the {@code data_directory} of the file's entry {@code node}, which may be relative. */
  public Path getUnresolvedDataDirectory(NodeConfig node) {
    synchronized (root) {
      return root.getTables("nodes").stream()
          .filter(table -> table.getString("name").equals(node.name()))
          .map(table -> NodeListParser.parseDataDirectory(table, node.name()))
          .findFirst()
          .orElseThrow();
    }
  }

  /** Returns the index of {@code node} among the nodes with its role. */
  public int getRoleIndex(NodeConfig node) {
    return getNodes(node.role()).indexOf(node);
  }

  /**
   * Returns the identifier that an ingress worker announces. A replica takes only the worker's
   * index from it, and the node's id from the logged topology.
   */
  public int getSourceId(NodeConfig ingress, int workerIndex) {
    return getRoleIndex(ingress) * MAX_THREAD_COUNT + workerIndex;
  }

  /** Returns the relays that serve participants: those that are no relay's parent. */
  public List<NodeConfig> getEdgeRelays() {
    return getNodes(NodeRole.RELAY).stream()
        .filter(relay -> nodes.stream().noneMatch(node -> node.parents().contains(relay.name())))
        .toList();
  }

  /** Returns one less than the fewest parents of an edge relay, but at least 1. */
  public int computeDataStripeCount() {
    int minParentCount =
        getEdgeRelays().stream()
            .mapToInt(edge -> edge.parents().size())
            .filter(count -> count > 0)
            .min()
            .orElse(0);
    return Math.clamp(minParentCount - 1L, 1, MAX_DATA_STRIPE_COUNT);
  }

  /** Returns all ingress workers in the order of preference of gateway {@code gatewayId}. */
  public List<Endpoint> getIngressEndpoints(int gatewayId) {
    return orderEndpoints(getNodes(NodeRole.INGRESS), gatewayId);
  }

  /** Returns all edge relay workers in the order of preference of firm {@code firmId}. */
  public List<Endpoint> getRelayEndpoints(int firmId) {
    return orderEndpoints(getEdgeRelays(), firmId);
  }

  /** Returns {@code defaults} with the values of its table; see {@link SettingsBinder}. */
  public <T extends Record> T getSettings(T defaults) {
    synchronized (root) {
      return SettingsBinder.bindTable(
          root.getTable(SettingsBinder.getTableName(defaults)), defaults);
    }
  }

  /** Returns {@code release.edge_forwarding}, on which the members' roles in the tree depend. */
  public boolean hasEdgeForwarding() {
    synchronized (root) {
      return root.getTable("release").getBoolean("edge_forwarding", false);
    }
  }

  /** Returns whether the file sets {@code key}, written {@code table.key}, and accepts that key. */
  public boolean hasSetting(String key) {
    synchronized (root) {
      int dotIndex = key.indexOf('.');
      return root.getTable(key.substring(0, dotIndex)).hasKey(key.substring(dotIndex + 1));
    }
  }

  /** Returns the line of {@code key}, written {@code table.key}, or else that of its table. */
  public int getLine(String key) {
    synchronized (root) {
      int dotIndex = key.indexOf('.');
      return root.getTable(key.substring(0, dotIndex)).getLine(key.substring(dotIndex + 1));
    }
  }

  /** Throws {@link ConfigException} for a key or table that nothing has read. */
  public void rejectUnknownKeys() {
    synchronized (root) {
      root.rejectUnknownKeys();
    }
  }

  /**
   * Assigns consecutive values of {@code clientId} to workers round-robin, and orders the backups
   * so that other zones come first and the preferred worker's own node comes last.
   */
  private static List<Endpoint> orderEndpoints(List<NodeConfig> candidates, int clientId) {
    List<Endpoint> endpoints = new ArrayList<>();
    for (int workerIndex = 0; workerIndex < MAX_THREAD_COUNT; workerIndex++) {
      for (NodeConfig node : candidates) {
        if (workerIndex < node.threadCount()) {
          int port = node.ports().getFirmPort(workerIndex);
          endpoints.add(new Endpoint(node.name(), node.zone(), node.publicHost(), port));
        }
      }
    }
    int workerCount = endpoints.size();
    Endpoint preferred = endpoints.get(clientId % workerCount);
    Collections.rotate(endpoints, -clientId);
    List<Endpoint> backups = endpoints.subList(1, workerCount);
    Comparator<Endpoint> byPreference =
        Comparator.comparing((Endpoint backup) -> backup.node().equals(preferred.node()))
            .thenComparing(backup -> backup.zone().equals(preferred.zone()));
    backups.sort(byPreference);
    long bestCount =
        backups.stream()
            .filter(backup -> byPreference.compare(backup, backups.getFirst()) == 0)
            .count();
    // The clients of one worker get different backups, so that its load is spread when it fails.
    Collections.rotate(backups.subList(0, (int) bestCount), -(clientId / workerCount));
    return List.copyOf(endpoints);
  }
}
