package org.bilbrook.tools.run;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmSpec;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.tools.fault.NodeFaults;
import org.bilbrook.tools.scenario.Workload;
import org.bilbrook.transport.Processors;
import org.jspecify.annotations.Nullable;

/**
 * Everything that the harness has set for a run, as the report's {@code harness} key has it.
 *
 * @param clusterFile the lines of the cluster file apart from comments: the topology, and every
 *     setting that is not a default
 * @param loadThreads the thread counts of a run on one machine, or null
 * @param zones the number of firms that were registered in each zone
 */
public record HarnessSettings(
    int coreCount,
    List<String> clusterFile,
    @Nullable ThreadLayout loadThreads,
    ThreadedSelection threadedClients,
    Map<String, Long> zones,
    String nodeMainClass,
    String extraNodeJavaOptions) {

  public static HarnessSettings collectSettings(
      Workload workload, ClusterConfig cluster, @Nullable ThreadLayout layout) throws IOException {
    return new HarnessSettings(
        Processors.getCount(),
        Files.readAllLines(cluster.getFile()).stream()
            .filter(line -> !line.isBlank() && !line.startsWith("#"))
            .toList(),
        layout,
        ThreadedSelection.selectClients(workload),
        ScenarioFirms.createSpecs(workload).stream()
            .map(FirmSpec::zone)
            .filter(zone -> !zone.equals(Firm.NO_ZONE))
            .collect(Collectors.groupingBy(zone -> zone, TreeMap::new, Collectors.counting())),
        NodeFaults.selectMainClass(workload.getScenario()).getName(),
        System.getenv().getOrDefault("BILBROOK_NODE_JAVA_OPTIONS", ""));
  }
}
