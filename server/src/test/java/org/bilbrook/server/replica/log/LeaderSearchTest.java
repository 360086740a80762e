package org.bilbrook.server.replica.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.agrona.CloseHelper;
import org.bilbrook.server.node.TopologyService;
import org.bilbrook.server.node.admin.AdminClient;
import org.bilbrook.server.node.admin.NodeHealth;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.node.topology.Location;
import org.bilbrook.server.node.topology.Member;
import org.bilbrook.server.node.topology.MemberView;
import org.bilbrook.server.node.topology.Topology;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The replicas answer as those of 0.4.0 do, and the operator's file lacks the leader. */
class LeaderSearchTest {
  private static final List<String> REPLICA_NAMES = List.of("replica-1", "replica-2", "replica-3");

  private ScriptedReplicas replicas;
  private AdminClient client;
  private volatile Topology statusTopology;

  @BeforeEach
  void startReplicas(@TempDir Path directory) throws IOException {
    replicas = new ScriptedReplicas(directory);
    ClusterConfig file = replicas.client.getFile();
    Topology topology = Topology.fromCluster(file).withVersion(1);
    statusTopology = topology;
    replicas.addCommand(
        NodeHealth.STATUS_COMMAND,
        (_, _) -> Map.of(TopologyService.STATUS_SECTION, statusTopology));
    client = AdminClient.open(topology.removeMembers(Set.of(replicas.leaderName)).applyTo(file));
  }

  @AfterEach
  void stopReplicas() {
    CloseHelper.closeAll(client, replicas);
  }

  @Test
  void findsLeaderThroughTopologyOfFollower() throws IOException {
    assertEquals(replicas.leaderName, client.findLeader(Duration.ofSeconds(60)).name());
  }

  @Test
  void ignoresLeaderWhoseEpochNoNodeOfFileHas() throws IOException {
    replicas.leaderEpoch = 2;

    AdminClient.Resolution resolution = client.resolveMembers(Duration.ofSeconds(60));

    assertTrue(
        resolution.reasons().get(replicas.leaderName).startsWith("has epoch 2"),
        resolution::toString);
    assertThrows(IOException.class, () -> client.findLeader(Duration.ZERO));
  }

  @Test
  void namesExcludedEpochAsReasonToIgnoreLeader() throws IOException {
    configureDrill(2, 0, -1);

    AdminClient.Resolution resolution = replicas.client.resolveMembers(Duration.ofSeconds(60));

    assertEquals(
        "has epoch 2, but another replica of the cluster file has a different history",
        resolution.reasons().get(replicas.leaderName));
  }

  @Test
  void ignoresLiveLeaderIfNoReplicaOfDrillReportsItsHealth() throws IOException {
    configureDrill(2, 0, -1);
    stopReplicasExcept(replicas.leaderName);

    assertNull(replicas.client.resolveMembers(Duration.ofSeconds(60)).leader());
  }

  /** A replica of 0.4.0 has its view only in its status. */
  @Test
  void ignoresLiveLeaderOfRelease040() throws IOException {
    statusTopology = statusTopology.updateMembers(this::moveFollower);
    replicas.leaderEpoch = 2;
    stopReplicasExcept(replicas.leaderName);

    assertNull(replicas.client.resolveMembers(Duration.ofSeconds(60)).leader());
  }

  @Test
  void liveIngressOfRelease040DoesNotMakeLiveLeaderRecognized(@TempDir Path directory)
      throws IOException {
    try (var live = new ScriptedReplicas(directory, Set.of(NodeRole.REPLICA, NodeRole.INGRESS))) {
      Topology original =
          Topology.fromCluster(live.client.getFile())
              .withVersion(1)
              .updateMembers(this::moveFollower);
      live.addCommand(
          NodeHealth.STATUS_COMMAND, (_, _) -> Map.of(TopologyService.STATUS_SECTION, original));
      live.historySource =
          name -> {
            if (Set.of("replica-2", "replica-3").contains(name)) {
              throw new IllegalStateException(name + " is unavailable");
            }
            return 0L;
          };
      Set<String> scrubbedNames = ConcurrentHashMap.newKeySet();
      live.addCommand(LogNodeService.SCRUB_COMMAND, (name, _) -> scrubbedNames.add(name));

      assertThrows(IOException.class, new LogOperations(live.client)::startScrub);

      assertEquals(Set.of(), scrubbedNames);
    }
  }

  /** A drill's file would lead from a live follower to the live leader. */
  @Test
  void ignoresViewOfLiveFollowerIfNoReplicaOfDrillReportsItsHealth() throws IOException {
    configureDrill(2, 0, -1);
    String followerName = replicas.leaderName;
    MemberView liveView = replicas.viewSource.apply(followerName);
    stopReplicasExcept(followerName);
    replicas.leaderName = "replica-2";
    replicas.viewSource = _ -> liveView;

    assertEquals(0, replicas.client.resolveMembers(Duration.ofSeconds(60)).view().version());
  }

  @Test
  void findsLeaderWhoseOwnFileHasFormerAddressesOfOthers() throws IOException {
    configureDrill(2, 0, -1);
    stopReplicasExcept(replicas.leaderName);
    replicas.listedAddresses = NodeHealth.listReplicaAddresses(replicas.client.getFile());

    assertEquals(replicas.leaderName, replicas.client.findLeader(Duration.ZERO).name());
  }

  /**
   * The file is that of a drill, except for the address of the original's leader. Before their
   * first leader, the drill's replicas have no topology, and restored logs with the history -1.
   */
  @ParameterizedTest
  @CsvSource({
    "2, 1, 0, false",
    "1, 1, 0, true",
    "2, 0, -1, false",
    "2, 0, 1, false",
    "2, 0, 2, true",
    "2, 0, 0, true"
  })
  void ignoresLeaderIfFileHasAnotherEpochAtOtherAddresses(
      long leaderEpoch, long topologyVersion, long historyId, boolean isFound) throws IOException {
    configureDrill(leaderEpoch, topologyVersion, historyId);

    AdminClient.Resolution resolution = replicas.client.resolveMembers(Duration.ofSeconds(60));

    assertEquals(isFound, resolution.leader() != null, resolution::toString);
  }

  /** The live replica leads the original, or follows while the drill has its own leader. */
  @ParameterizedTest
  @ValueSource(strings = {"replica-1", "replica-2"})
  void scrubOfDrillSkipsLiveReplica(String leaderName) {
    configureDrill(2, 1, 1);
    Function<String, MemberView> views = replicas.viewSource;
    Map<String, MemberView> viewsByName =
        REPLICA_NAMES.stream().collect(Collectors.toMap(name -> name, views));
    replicas.viewSource = viewsByName::get;
    replicas.historySource = name -> viewsByName.get(name).epoch();
    replicas.leaderName = leaderName;
    Set<String> scrubbedNames = addScrubCommand();

    IOException error =
        assertThrows(IOException.class, new LogOperations(replicas.client)::startScrub);

    assertEquals(Set.of("replica-2", "replica-3"), scrubbedNames);
    assertTrue(error.getMessage().contains("replica-1: has"), error::getMessage);
  }

  @Test
  void scrubOfStoppedDrillSkipsLiveLeader() {
    configureDrill(2, 0, -1);
    stopReplicasExcept(replicas.leaderName);
    Set<String> scrubbedNames = addScrubCommand();

    assertThrows(IOException.class, new LogOperations(replicas.client)::startScrub);

    assertFalse(scrubbedNames.contains(replicas.leaderName));
  }

  /** The live replica, replica-1, leads or follows a leader that the drill's file lacks. */
  @ParameterizedTest
  @CsvSource({"replica-1, true", "replica-1, false", "replica-2, true", "replica-2, false"})
  void recoveryOfDrillNamesAddressOfLiveReplica(String liveLeaderName, boolean isDrillRunning) {
    configureDrill(2, 0, -1);
    if (!isDrillRunning) {
      stopReplicasExcept("replica-1");
    }
    replicas.addCommand(
        LogNodeService.STATUS_COMMAND,
        (name, _) -> {
          if (name.equals("replica-1")) {
            return ScriptedReplicas.createStatus(name, liveLeaderName, 2, false);
          }
          if (!isDrillRunning) {
            throw new IllegalStateException(name + " is unavailable");
          }
          return ScriptedReplicas.createStatus(name, null, 1, false);
        });

    IOException error =
        assertThrows(IOException.class, new LogOperations(replicas.client)::describeRecovery);

    assertEquals(
        "replica-1 has the leader %s, but the command found none through the cluster file; if that file describes a copy of that cluster, correct the address of replica-1 in it"
            .formatted(liveLeaderName),
        error.getMessage());
  }

  /** It has missed a forced recovery, so the operator must see its status. */
  @Test
  void scrubReachesReplicaOfEarlierEpochAtSameAddresses() throws IOException {
    Topology topology = Topology.fromCluster(replicas.client.getFile()).withVersion(1);
    replicas.historySource = name -> name.equals("replica-3") ? 7L : 1L;
    replicas.viewSource =
        name -> MemberView.fromTopology(replicas.historySource.apply(name), topology);
    addScrubCommand();

    assertEquals(REPLICA_NAMES, new LogOperations(replicas.client).startScrub());
  }

  private Set<String> addScrubCommand() {
    Set<String> scrubbedNames = ConcurrentHashMap.newKeySet();
    replicas.addCommand(LogNodeService.SCRUB_COMMAND, (name, _) -> scrubbedNames.add(name));
    return scrubbedNames;
  }

  private void stopReplicasExcept(String runningName) {
    replicas.historySource =
        name -> {
          if (!name.equals(runningName)) {
            throw new IllegalStateException(name + " is unavailable");
          }
          return 2L;
        };
  }

  private Member moveFollower(Member member) {
    return member.name().equals(replicas.leaderName)
        ? member
        : member.withLocation(new Location("original.invalid", 1000, "a", 1));
  }

  private void configureDrill(long leaderEpoch, long topologyVersion, long historyId) {
    Topology listed = Topology.fromCluster(replicas.client.getFile()).withVersion(1);
    Topology original = listed.updateMembers(this::moveFollower);
    replicas.viewSource =
        name ->
            name.equals(replicas.leaderName)
                ? MemberView.fromTopology(leaderEpoch, original)
                : MemberView.fromTopology(topologyVersion, listed.withVersion(topologyVersion));
    replicas.historySource = name -> name.equals(replicas.leaderName) ? leaderEpoch : historyId;
  }
}
