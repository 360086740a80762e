package org.bilbrook.tools.acceptance;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.bilbrook.local.LocalCluster;
import org.bilbrook.local.LocalNode;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.tools.fault.ImpairedNodeMain;
import org.bilbrook.tools.fault.SimulatedHost;
import org.bilbrook.tools.scenario.FaultKind;

/**
 * Starts a cluster on this host, and records a run with random faults.
 *
 * @param workerCount threads of each of the two ingresses and two relays
 * @param isOneAtATime whether each fault hits one node, and waits for the recovery from the last
 */
public record LocalFaultRun(
    int replicaCount,
    int gatewayCount,
    int participantCount,
    int workerCount,
    boolean isOneAtATime) {

  private static final int EDGE_NODES_PER_ROLE = 2;

  /** Leaves the record and {@code cluster/} with the nodes' logs in the output directory. */
  public void recordRun(RecordOptions options, PrintWriter output)
      throws IOException, InterruptedException, ExecutionException {
    if (isOneAtATime
        && !Collections.disjoint(
            options.faultKinds(), EnumSet.range(FaultKind.KILL_ALL, FaultKind.FULL_DISK))) {
      throw new IllegalArgumentException(
          "expected only faults of single nodes, clients and clocks with --one-at-a-time, but got "
              + options.faultKinds());
    }
    Path directory =
        Files.createDirectory(Files.createDirectories(options.outputDirectory()).resolve("cluster"))
            .toAbsolutePath();
    var diskFiller = new DiskFiller(directory);
    LocalTopology topology =
        LocalTopology.createDefault()
            .withReplicas(replicaCount)
            .withIngresses(EDGE_NODES_PER_ROLE, workerCount)
            .withRelays(EDGE_NODES_PER_ROLE, workerCount);
    if (options.faultKinds().contains(FaultKind.FULL_DISK)) {
      topology.withSetting("log.reserved_space_bytes", Long.toString(diskFiller.getReserveBytes()));
    }
    if (!Collections.disjoint(
        options.faultKinds(), EnumSet.range(FaultKind.PARTITION, FaultKind.SLOW_DISK))) {
      topology.withMainClass(ImpairedNodeMain.class);
    }
    try (LocalCluster cluster = LocalCluster.start(directory, topology)) {
      boolean hasDiskFault = options.faultKinds().contains(FaultKind.SLOW_DISK);
      var host = new SimulatedHost(null, 0, Map.of(), hasDiskFault);
      for (LocalNode node : cluster.getNodes()) {
        host.writeFile(cluster.getConfig(), node.getName());
      }
      cluster.awaitReady(LocalCluster.START_TIMEOUT);
      addFirms(cluster.getConfig());
      var faults = new ClusterFaults(cluster);
      new Recorder(options, directory.resolve("firms"), cluster.getConfig(), output)
          .recordRun(
              cluster,
              isOneAtATime
                  ? List.of(new SingleFaults(faults))
                  : new RandomFaults(faults, diskFiller).listSources());
    }
  }

  private void addFirms(ClusterConfig cluster) throws IOException, InterruptedException {
    for (String firm :
        List.of(
            "gateway --roles gateway --count " + gatewayCount,
            "participant --roles participant --count " + participantCount,
            "publisher --roles publisher",
            "limited --roles gateway --gateways 2 --rate " + Firms.LIMITED_FIRM_RATE,
            "revoked")) {
      CommandRunner.Result result =
          CommandRunner.runCommand(cluster, "firm add " + firm + " --output-directory firms");
      if (result.exitStatus() != 0) {
        throw new IOException("firm add " + firm + " failed: " + result.output());
      }
    }
  }
}
