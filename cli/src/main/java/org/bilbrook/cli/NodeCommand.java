package org.bilbrook.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.Callable;
import org.bilbrook.local.node.NodeHost;
import org.bilbrook.local.node.NodeProcess;
import org.bilbrook.server.node.admin.CertificateStore;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.ConfigException;
import org.bilbrook.server.node.config.NodeConfig;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "node", description = "Run one node of a cluster in the foreground.")
final class NodeCommand implements Callable<Integer> {
  @Mixin private ClusterOptions clusterOptions = new ClusterOptions();

  @Option(
      names = "--name",
      paramLabel = "NODE",
      description = "The node to run (default: the only one whose private key is on this host).")
  private @Nullable String name;

  @Option(
      names = "--create-cluster",
      description = "Run 'log create' first. Only for the first start of a new cluster.")
  private boolean isCreatingCluster;

  @Override
  public Integer call() throws IOException {
    ClusterConfig cluster = clusterOptions.loadCluster();
    NodeConfig node = name == null ? findLocalNode(cluster) : cluster.getNode(name);
    NodeProcess.runNode(cluster, node, isCreatingCluster, NodeHost.createSystem());
    return 0;
  }

  private static NodeConfig findLocalNode(ClusterConfig cluster) {
    var certificates = new CertificateStore(cluster);
    List<String> names =
        cluster.getNodes().stream()
            .map(NodeConfig::name)
            .filter(nodeName -> Files.exists(certificates.getKeyFile(nodeName)))
            .toList();
    if (names.size() != 1) {
      throw new ConfigException("choose a node with --name; this host has the keys of " + names);
    }
    return cluster.getNode(names.getFirst());
  }
}
