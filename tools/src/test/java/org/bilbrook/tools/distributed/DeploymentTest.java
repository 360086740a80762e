package org.bilbrook.tools.distributed;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.release.ReleaseSettings;
import org.bilbrook.tools.run.HostActivity;
import org.bilbrook.tools.run.HostReport;
import org.bilbrook.tools.run.HostUsage;
import org.bilbrook.tools.scenario.Scenario;
import org.bilbrook.tools.scenario.ScenarioParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeploymentTest {
  private static final Scenario SCENARIO =
      ScenarioParser.readScenario(Path.of("../scenarios/full-scale.toml"));

  @TempDir Path directory;

  @Test
  void assignsEveryNodeAndClientToExactlyOneOf91Hosts() throws IOException {
    List<String> hosts = createHostNames(91);
    Deployment.createDeployment(SCENARIO, hosts, 0, 7100, Map.of(), directory);
    Deployment deployment = Deployment.readDeployment(directory);
    ClusterConfig cluster = ClusterConfig.load(directory.resolve("cluster.toml"));

    List<LoadProcess.Assignment> assignments =
        hosts.stream().skip(1).map(host -> deployment.createAssignment(cluster, host, 8)).toList();

    assertEquals("host-0", deployment.coordinatorHost());
    assertEquals(77, cluster.getEdgeRelays().size());
    assertTrue(cluster.getSettings(ReleaseSettings.DEFAULTS).edgeForwarding());
    assertEquals(
        cluster.getNodes().stream().map(NodeConfig::name).toList(),
        assignments.stream().flatMap(assignment -> assignment.hostedNodeNames().stream()).toList());
    assertEquals(
        cluster.getEdgeRelays().stream().map(NodeConfig::name).toList(),
        assignments.stream()
            .flatMap(assignment -> assignment.participantRelays().stream())
            .toList());
    assertEquals(
        IntStream.range(0, 5).mapToObj(index -> new LoadProcess.Share(index, 5)).toList(),
        assignments.stream()
            .map(LoadProcess.Assignment::gateways)
            .filter(Objects::nonNull)
            .toList());
    assertThrows(
        IllegalArgumentException.class, () -> deployment.createAssignment(cluster, "other", 8));
  }

  @Test
  void runsRemoteParticipantsOnlyOnTheLastHosts() throws IOException {
    List<String> hosts = createHostNames(57);
    Deployment deployment =
        Deployment.createDeployment(SCENARIO, hosts, 2, 7100, Map.of(), directory);
    ClusterConfig cluster = ClusterConfig.load(directory.resolve("cluster.toml"));

    assertEquals(41, cluster.getEdgeRelays().size());
    LoadProcess.Assignment edge = deployment.createAssignment(cluster, "host-54", 8);
    assertEquals(List.of("relay-41"), edge.hostedNodeNames());
    assertEquals(List.of(), edge.participantRelays());
    assertEquals(
        new LoadProcess.Share(1, 2),
        deployment.createAssignment(cluster, "host-56", 8).participants());
  }

  @Test
  void rejectsTooFewHosts() {
    var error =
        assertThrows(
            IllegalArgumentException.class,
            () ->
                Deployment.createDeployment(
                    SCENARIO, createHostNames(9), 0, 7100, Map.of(), directory));

    assertTrue(error.getMessage().contains("at least 10 hosts"), error.getMessage());
  }

  @Test
  void keepsNodeLogsAfterARun() throws IOException {
    Scenario scenario = ScenarioParser.readScenario(Path.of("../scenarios/smoke.toml"));
    Deployment.createDeployment(
        scenario, createHostNames(10), 0, 7100, Map.of(), directory.resolve("deployment"));
    Path logFile = directory.resolve("logs", "replica-1.log");

    try (var _ =
        new DeployedHost(directory.resolve("deployment"), "host-1", directory.resolve("logs"))) {
      Files.writeString(logFile, "started");
    }

    assertEquals("started", Files.readString(logFile));
  }

  @Test
  void namesTheHostAndStageWithTheLargestDelay() {
    Map<String, HostReport> reports =
        Map.of(
            "leader", createReport(List.of(), Map.of("commit", 30_000L)),
            "fast-edge", createReport(List.of(50L, 70L), Map.of()),
            "slow-edge", createReport(List.of(60L, 140L), Map.of()));

    assertEquals(
        Optional.of(new SlowestStage("slow-edge", "delivery", 40_000)),
        SlowestStage.findSlowest(reports));
  }

  private static HostReport createReport(List<Long> feedLagMs, Map<String, Long> stageDelaysUs) {
    return new HostReport(
        Map.of(),
        new HostUsage(0, 0, 0, 0),
        null,
        feedLagMs,
        List.of(),
        stageDelaysUs,
        HostActivity.NONE);
  }

  private static List<String> createHostNames(int hostCount) {
    return IntStream.range(0, hostCount).mapToObj(index -> "host-" + index).toList();
  }
}
