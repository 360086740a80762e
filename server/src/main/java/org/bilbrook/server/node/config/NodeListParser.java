package org.bilbrook.server.node.config;

import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.bilbrook.log.Configuration;

/** Parses and validates the {@code [[nodes]]} tables of the cluster file. */
final class NodeListParser {
  private static final int MAX_PORT = 65535;
  private static final int MAX_RELAY_DEPTH = 3;

  private NodeListParser() {}

  static List<NodeConfig> parseNodes(TomlTable root, Path directory) {
    List<TomlTable> tables = root.getTables("nodes");
    List<NodeConfig> nodes = new ArrayList<>();
    for (TomlTable table : tables) {
      NodeConfig node = parseNode(table, directory);
      nodes.forEach(earlier -> checkConflicts(table, node, earlier));
      nodes.add(node);
    }
    for (int index = 0; index < nodes.size(); index++) {
      checkParents(tables.get(index), nodes.get(index), nodes, 1);
    }
    for (NodeRole role : NodeRole.values()) {
      long nodeCount = nodes.stream().filter(node -> node.role() == role).count();
      if (role == NodeRole.REPLICA
          ? nodeCount < Configuration.MIN_CORE_COUNT || nodeCount > Configuration.MAX_MEMBER_COUNT
          : nodeCount == 0) {
        String expected = role == NodeRole.REPLICA ? "3 to 9" : "1 or more";
        throw root.createError(
            "nodes",
            "expected " + expected + " nodes with role " + role + ", but got " + nodeCount);
      }
    }
    return List.copyOf(nodes);
  }

  /** Returns a value that is safe in a file name, a certificate and a credentials file. */
  static String getName(TomlTable table, String key) {
    return getMatchingString(
        table, key, NodeConfig::isValidName, "up to 63 letters, digits, '.', '_' or '-'");
  }

  private static String getHost(TomlTable table, String key) {
    return getMatchingString(
        table, key, NodeConfig::isValidHost, "a host name or an IP address, without a port");
  }

  private static String getMatchingString(
      TomlTable table, String key, Predicate<String> isValid, String expected) {
    String value = table.getString(key);
    if (!isValid.test(value)) {
      throw table.createError(key, "expected " + expected + ", but got \"" + value + "\"");
    }
    return value;
  }

  private static NodeConfig parseNode(TomlTable table, Path directory) {
    // Unknown keys are checked first, because a misspelled key also makes a required key missing.
    List.of("name", "role", "host", "bind", "base_port", "zone", "data_directory", "cpus")
        .forEach(table::hasKey);
    boolean hasThreads = table.hasKey("threads");
    boolean hasParents = table.hasKey("parents");
    boolean hasPublicHost = table.hasKey("public_host");
    table.rejectUnknownKeys();

    String name = getName(table, "name");
    if (name.equals("admin") || name.equals("ca")) {
      throw table.createError("name", name + " is reserved for a certificate");
    }
    NodeRole role = table.getEnum("role", NodeRole.class);
    if (hasThreads && role == NodeRole.REPLICA) {
      throw table.createError("threads", "applies only to an ingress or a relay");
    }
    if (hasPublicHost && role == NodeRole.REPLICA) {
      throw table.createError("public_host", "applies only to an ingress or a relay");
    }
    if (hasParents && role != NodeRole.RELAY) {
      throw table.createError("parents", "applies only to a relay");
    }
    int threadCount = hasThreads ? table.getInt("threads", 1, ClusterConfig.MAX_THREAD_COUNT) : 1;
    int maxBasePort = MAX_PORT + 1 - NodePorts.getPortCount(role, threadCount);
    String host = getHost(table, "host");
    return new NodeConfig(
        name,
        role,
        host,
        table.hasKey("bind") ? getHost(table, "bind") : host,
        new NodePorts(table.getInt("base_port", 1, maxBasePort)),
        table.hasKey("zone") ? getName(table, "zone") : "default",
        threadCount,
        hasParents ? table.getStrings("parents") : List.of(),
        directory.resolve(parseDataDirectory(table, name)).normalize(),
        parseCpus(table),
        hasPublicHost ? getHost(table, "public_host") : host);
  }

  static Path parseDataDirectory(TomlTable table, String name) {
    try {
      return Path.of(table.getString("data_directory", "data/" + name));
    } catch (InvalidPathException e) {
      throw table.createError("data_directory", e.getReason());
    }
  }

  private static List<Integer> parseCpus(TomlTable table) {
    String text = table.getString("cpus", "");
    try {
      return CpuLists.parseCpus(text);
    } catch (IllegalArgumentException e) {
      throw table.createError("cpus", String.valueOf(e.getMessage()));
    }
  }

  private static void checkConflicts(TomlTable table, NodeConfig node, NodeConfig earlier) {
    if (node.name().equals(earlier.name())) {
      throw table.createError("name", "another node is also named " + node.name());
    }
    if (!node.host().equals(earlier.host())) {
      return;
    }
    int firstPort = earlier.ports().basePort();
    int lastPort = firstPort + earlier.getPortCount() - 1;
    int basePort = node.ports().basePort();
    if (basePort <= lastPort && basePort + node.getPortCount() > firstPort) {
      throw table.createError(
          "base_port",
          "ports %d-%d overlap ports %d-%d of %s"
              .formatted(
                  basePort,
                  basePort + node.getPortCount() - 1,
                  firstPort,
                  lastPort,
                  earlier.name()));
    }
    if (node.dataDirectory().equals(earlier.dataDirectory())) {
      throw table.createError("data_directory", "is also the data directory of " + earlier.name());
    }
  }

  private static void checkParents(
      TomlTable table, NodeConfig relay, List<NodeConfig> nodes, int depth) {
    if (depth > MAX_RELAY_DEPTH) {
      throw table.createError(
          "parents", "the relay tree has a cycle or more than " + MAX_RELAY_DEPTH + " levels");
    }
    for (String parentName : relay.parents()) {
      NodeConfig parent =
          nodes.stream()
              .filter(node -> node.role() == NodeRole.RELAY && node.name().equals(parentName))
              .findFirst()
              .orElseThrow(() -> table.createError("parents", "no relay is named " + parentName));
      checkParents(table, parent, nodes, depth + 1);
    }
  }
}
