package org.bilbrook.tools.fault;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.Map;
import org.bilbrook.local.LocalCluster;
import org.bilbrook.server.node.admin.AdminJson;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.tools.scenario.MonotonicOscillator;
import org.bilbrook.tools.scenario.Scenario;
import org.bilbrook.tools.scenario.Workload;
import org.bilbrook.transport.Poller;
import org.jspecify.annotations.Nullable;

/**
 * The host that a scenario gives one node, which {@link ImpairedNodeMain} reads from a file.
 *
 * @param oscillator null if the node shares this machine's clocks
 * @param offsetNs the error of its real-time clock
 * @param inboundDelaysNs the delay of the link from each other node
 * @param hasDiskFault whether the node's disk must obey {@code slow_disk}
 */
public record SimulatedHost(
    @Nullable MonotonicOscillator oscillator,
    long offsetNs,
    Map<String, Long> inboundDelaysNs,
    boolean hasDiskFault) {

  /** Writes the file of {@code nodeName}, for which that node waits when it starts. */
  public static void writeFile(Workload workload, ClusterConfig cluster, String nodeName)
      throws IOException {
    Scenario scenario = workload.getScenario();
    Map<String, Long> delaysNs = new HashMap<>();
    for (NodeConfig peer : cluster.getNodes()) {
      delaysNs.put(peer.name(), workload.drawLinkDelayNs(peer.name(), nodeName));
    }
    delaysNs.remove(nodeName);
    var host =
        new SimulatedHost(
            scenario.service().hasSeparateClocks() ? workload.createNodeOscillator(nodeName) : null,
            workload.drawNodeOffsetNs(nodeName),
            delaysNs,
            scenario.faults().stream()
                .anyMatch(fault -> fault.kind() == Scenario.Fault.Kind.SLOW_DISK));
    host.writeFile(cluster, nodeName);
  }

  /** Writes this host as the file of {@code nodeName}. */
  public void writeFile(ClusterConfig cluster, String nodeName) throws IOException {
    Path temporaryFile = Files.createTempFile(cluster.getDirectory(), nodeName, ".tmp");
    AdminJson.MAPPER.writeValue(temporaryFile.toFile(), this);
    Files.move(temporaryFile, getFile(cluster.getFile(), nodeName), StandardCopyOption.ATOMIC_MOVE);
  }

  static SimulatedHost readFile(Path clusterFile, String nodeName)
      throws IOException, InterruptedException {
    Path file = getFile(clusterFile, nodeName);
    Poller.waitUntil(() -> Files.exists(file), LocalCluster.START_TIMEOUT);
    return AdminJson.MAPPER.readValue(file.toFile(), SimulatedHost.class);
  }

  private static Path getFile(Path clusterFile, String nodeName) {
    return clusterFile.resolveSibling(nodeName + ".host.json");
  }
}
