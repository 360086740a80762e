package org.bilbrook.server.node.topology;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.bilbrook.core.health.NodeGroup;
import org.bilbrook.core.health.PlacementAction;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.junit.jupiter.api.Test;

class TopologyTest {
  private static final ClusterConfig FILE = createFile("a", "b");
  private static final Topology TOPOLOGY = Topology.fromCluster(FILE).withVersion(1);
  private static final Location NEW_LOCATION = new Location("10.0.1.1", 8000, "west", 2);

  @Test
  void keepsIdsWhenIngressLeavesAndNeverReusesOne() {
    Topology reduced = TopologyReconciler.reconcileTopology(TOPOLOGY, createFile("b"), Map.of());
    Topology extended =
        TopologyReconciler.reconcileTopology(reduced, createFile("c", "b"), Map.of());

    assertEquals(
        List.of("b 1", "c 2"),
        extended.getMembers(NodeRole.INGRESS).stream()
            .map(it -> it.name() + " " + it.id())
            .toList());
  }

  @Test
  void replacesRenamedParentEvenWhileItRuns() {
    var announcements = Map.of("root", Announcement.fromConfig(1, FILE.getNode("root")));
    ClusterConfig renamed = parseFile(formatFile("a", "b").replace("root", "root2"));

    Topology topology = TopologyReconciler.reconcileTopology(TOPOLOGY, renamed, announcements);

    assertNull(topology.findMember("root"));
    assertEquals(List.of("root2"), topology.findMember("edge").parents());
  }

  @Test
  void takesLocationButNotParentsFromAnnouncement() {
    var announcements = Map.of("edge", new Announcement(1, NEW_LOCATION, List.of()));

    Topology moved = TopologyReconciler.reconcileTopology(TOPOLOGY, FILE, announcements);

    assertEquals(TOPOLOGY.updateMember("edge", it -> it.withLocation(NEW_LOCATION)), moved);
    assertEquals(moved, TopologyReconciler.reconcileTopology(moved, FILE, Map.of()));
  }

  @Test
  void keepsAssignedParentsUntilConfiguredOnesChange() {
    Topology assigned = TOPOLOGY.updateMember("edge", it -> it.withParents(List.of()));
    var announcements = Map.of("edge", Announcement.fromConfig(1, FILE.getNode("edge")));
    Topology outdated = assigned.updateMember("edge", it -> it.withConfiguredParents(List.of()));

    assertEquals(assigned, TopologyReconciler.reconcileTopology(assigned, FILE, announcements));
    assertEquals(TOPOLOGY, TopologyReconciler.reconcileTopology(outdated, FILE, announcements));
  }

  @Test
  void refusesCycleAndParentThatIsNoRelay() {
    for (String parent : List.of("edge", "a", "absent")) {
      assertThrows(
          IllegalArgumentException.class,
          () -> TOPOLOGY.updateMember("root", it -> it.withParents(List.of(parent))));
    }
  }

  @Test
  void refusesLocationThatCouldForgeEndpointLines() {
    assertThrows(IllegalArgumentException.class, () -> new Location("a\nb", 8000, "west", 1));
    assertThrows(IllegalArgumentException.class, () -> new Location("a", 8000, "west b", 1));
    assertThrows(IllegalArgumentException.class, () -> new Location("a", 65534, "west", 1));
  }

  @Test
  void decodesWhatItEncodesAndRefusesEveryTruncation() {
    Topology topology =
        TOPOLOGY
            .updateMember("edge", it -> it.withParents(List.of()))
            .applyAction(
                new PlacementAction(
                    PlacementAction.Kind.DRAIN, NodeGroup.EDGE_RELAY, "edge", 1, 2, 3, 4, 5));
    byte[] content = TopologyCodec.encodeTopology(topology);

    assertEquals(topology, TopologyCodec.decodeTopology(content));
    for (int length = 0; length < content.length; length++) {
      byte[] truncated = Arrays.copyOf(content, length);
      assertThrows(FormatException.class, () -> TopologyCodec.decodeTopology(truncated));
    }
  }

  @Test
  void alternatesBetweenLoggedAndListedAddress() {
    var live = new LiveTopology(FILE);
    InetSocketAddress listed = FILE.getNode("root").getAddress(7005);
    live.adoptTopology(9, TOPOLOGY.updateMember("root", it -> it.withLocation(NEW_LOCATION)));

    assertEquals(new InetSocketAddress("10.0.1.1", 8005), live.locateForService("root", listed, 0));
    assertEquals(listed, live.locateForService("root", listed, 1));
    live.setIdentityUnchecked(true);
    assertNull(live.locateForService("root", listed, 0));
  }

  @Test
  void adoptsLowerVersionOnlyFromAnotherEpoch() {
    var live = new LiveTopology(FILE);
    live.adoptTopology(9, TOPOLOGY.withVersion(5));

    live.adoptTopology(9, TOPOLOGY.withVersion(4));
    assertEquals(5, live.get().version());
    live.adoptTopology(3, TOPOLOGY.withVersion(4));
    assertEquals(4, live.get().version());
  }

  private static ClusterConfig createFile(String... ingressNames) {
    return parseFile(formatFile(ingressNames));
  }

  private static ClusterConfig parseFile(String text) {
    return ClusterConfig.parse(text, Path.of("cluster.toml"));
  }

  private static String formatFile(String... ingressNames) {
    var text = new StringBuilder("version = 1\nname = \"test\"\n");
    List.of("r1", "r2", "r3").forEach(name -> text.append(formatNode(name, "replica")));
    Arrays.stream(ingressNames).forEach(name -> text.append(formatNode(name, "ingress")));
    text.append(formatNode("root", "relay")).append(formatNode("edge", "relay"));
    return text + "parents = [\"root\"]\n";
  }

  private static String formatNode(String name, String role) {
    return "[[nodes]]\nname = \"%1$s\"\nrole = \"%2$s\"\nhost = \"%1$s.test\"\nbase_port = 7000\n"
        .formatted(name, role);
  }
}
