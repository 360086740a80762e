package org.bilbrook.server.setup;

import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.jspecify.annotations.Nullable;

/** Derives the keys of a new node that only its host reads from the entries of the cluster file. */
public final class HostDefaults {
  private static final Set<String> WILDCARD_HOSTS = Set.of("0.0.0.0", "::");

  private HostDefaults() {}

  /**
   * Returns {@code node} with the {@code bind}, {@code data_directory} and {@code cpus} for its
   * entry in {@code file}.
   *
   * @param predecessor the entry that {@code node} replaces, or null
   */
  public static NodeConfig applyDefaults(
      NodeConfig node, @Nullable NodeConfig predecessor, ClusterConfig file) {
    List<NodeConfig> hostNodes =
        file.getNodes().stream().filter(it -> it.host().equals(node.host())).toList();
    NodeConfig template = predecessor != null ? predecessor : selectTemplate(node, file);
    return new NodeConfig(
        node.name(),
        node.role(),
        node.host(),
        selectBindHost(node, template, hostNodes),
        node.ports(),
        node.zone(),
        node.threadCount(),
        node.parents(),
        deriveDataDirectory(
            file.getUnresolvedDataDirectory(template), template.name(), node.name()),
        predecessor == null ? List.of() : selectCpus(predecessor, hostNodes),
        node.publicHost());
  }

  /** The role comes first, because replicas may have a disk that other nodes do not use. */
  private static NodeConfig selectTemplate(NodeConfig node, ClusterConfig file) {
    return Collections.min(
        file.getNodes(node.role()),
        Comparator.comparing((NodeConfig it) -> !it.host().equals(node.host()))
            .thenComparing(it -> !it.zone().equals(node.zone())));
  }

  /** A specific {@code bind} address applies only to its own host. */
  private static String selectBindHost(
      NodeConfig node, NodeConfig template, List<NodeConfig> hostNodes) {
    if (hostNodes.contains(template) || WILDCARD_HOSTS.contains(template.bindHost())) {
      return template.bindHost();
    }
    return hostNodes.isEmpty() ? node.host() : hostNodes.getFirst().bindHost();
  }

  /**
   * Substitutes {@code name} for the last element {@code templateName} of {@code directory}. If it
   * has none, only a subdirectory is known to be writable and on the same disk.
   */
  private static Path deriveDataDirectory(Path directory, String templateName, String name) {
    for (Path prefix = directory; prefix != null; prefix = prefix.getParent()) {
      if (prefix.endsWith(templateName)) {
        return prefix.resolveSibling(name).resolve(prefix.relativize(directory));
      }
    }
    return directory.resolve(name);
  }

  /** Two polling threads on one CPU are slower than unpinned ones. */
  private static List<Integer> selectCpus(NodeConfig predecessor, List<NodeConfig> hostNodes) {
    boolean isAvailable =
        hostNodes.contains(predecessor)
            || hostNodes.stream()
                .allMatch(it -> Collections.disjoint(it.cpus(), predecessor.cpus()));
    return isAvailable ? predecessor.cpus() : List.of();
  }
}
