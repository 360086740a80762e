package org.bilbrook.server.setup;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.util.List;
import org.bilbrook.server.node.config.CpuLists;
import org.bilbrook.server.node.config.NodeConfig;
import org.junit.jupiter.api.Test;

class CpuPlannerTest {
  @Test
  void pinsLocalClusterOnlyIfFourCpusStayShared() {
    assertEquals(List.of(), CpuPlanner.selectLocalClusterCpus(CpuLists.parseCpus("0-15")));
    assertEquals(
        CpuLists.parseCpus("3-22"), CpuPlanner.selectLocalClusterCpus(CpuLists.parseCpus("0-23")));
  }

  @Test
  void sharesLeaderCpusAndServesWorkersBeforeTreeThreads() {
    // Three replicas, two ingresses and two relays on one host.
    List<NodeConfig> nodes =
        SettingsTables.loadCluster(Path.of("src/test/stored/e8c3041/cluster.toml")).getNodes();

    List<NodeConfig> assigned = CpuPlanner.assignCpus(nodes, CpuLists.parseCpus("0-9"));

    assertEquals(
        List.of("0,1,2", "3,1,2", "4,1,2", "5", "6", "7,9", "8,9"),
        assigned.stream().map(node -> CpuLists.formatCpus(node.cpus())).toList());
  }
}
