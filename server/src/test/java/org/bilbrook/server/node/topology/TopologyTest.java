package org.bilbrook.server.node.topology;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.bilbrook.core.health.NodeGroup;
import org.bilbrook.core.health.PlacementAction;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.FormatLevels;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodePorts;
import org.bilbrook.server.node.config.NodeRole;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

class TopologyTest {
  private static final ClusterConfig FILE = createFile("a", "b");
  private static final Topology TOPOLOGY = Topology.fromCluster(FILE).withVersion(1);
  private static final Location NEW_LOCATION = new Location("10.0.1.1", 8000, "west", 2);
  private static final MemberChanges CHANGES = new MemberChanges(FILE);

  @Test
  void keepsIdsWhenIngressLeavesAndNeverReusesOne() {
    Topology reduced = CHANGES.removeMember(TOPOLOGY, "a");
    Topology extended = CHANGES.addMember(reduced, createFile("c").getNode("c"));

    assertEquals(
        List.of("b 1", "c 2"),
        extended.getMembers(NodeRole.INGRESS).stream()
            .map(it -> it.name() + " " + it.id())
            .toList());
  }

  @Test
  void ignoresIngressesAndRelaysOfOutdatedLeaderFile() {
    Topology changed =
        CHANGES.exchangeMember(CHANGES.removeMember(TOPOLOGY, "a"), "root", createRelay("root2"));
    var announcements =
        Map.of(
            "root", Announcement.fromConfig(1, FILE.getNode("root")),
            "edge", Announcement.fromConfig(2, FILE.getNode("edge")));

    assertEquals(changed, TopologyReconciler.reconcileTopology(changed, FILE, announcements));
    assertNull(changed.findMember("root"));
    assertEquals(List.of("root2"), changed.findMember("edge").parents());
    assertEquals(
        List.of("root2", "edge"),
        changed.getMembers(NodeRole.RELAY).stream().map(Member::name).toList());
  }

  @Test
  void listsEndpointsOnlyBetweenFirstStartAndRemoval() {
    NodeConfig node = createFile("c").getNode("c");
    Topology joining = CHANGES.addMember(TOPOLOGY, node);
    Topology active =
        TopologyReconciler.reconcileTopology(
            joining, FILE, Map.of("c", Announcement.fromConfig(1, node)));
    Topology leaving = CHANGES.drainMember(active, "c");

    assertEquals(List.of("a", "b"), listEndpointNames(joining));
    assertEquals(List.of("a", "b", "c"), listEndpointNames(active));
    assertEquals(List.of("a", "b"), listEndpointNames(leaving));
    assertEquals(
        List.of("a", "b"),
        listEndpointNames(
            active.updateMember("c", it -> it.withLocation(it.location().withoutHost()))));
    assertEquals(active, CHANGES.addMember(leaving, node));
  }

  @Test
  void givesNoChildrenToEdgeThatHasNotStarted() {
    var text = new StringBuilder(formatFile("a").replace("parents = [\"root\"]\n", ""));
    List.of("e3", "e4", "e5").forEach(name -> text.append(formatNode(name, "relay")));
    ClusterConfig file = parseFile(text + "[release]\nedge_forwarding = true\n");
    var changes = new MemberChanges(file);
    Topology topology = Topology.fromCluster(file).withVersion(1);

    for (Topology changed :
        List.of(
            changes.addMember(topology, createRelay("added")),
            changes.exchangeMember(topology, "root", createRelay("added")))) {
      assertEquals(List.of(), new ForwardingTree(changed).listChildren("added"));
    }
  }

  @Test
  void repeatsEachChangeWithoutEffect() {
    List<UnaryOperator<Topology>> updates =
        List.of(
            it -> CHANGES.addMember(it, createFile("c").getNode("c")),
            it -> CHANGES.drainMember(it, "a"),
            it -> CHANGES.removeMember(it, "a"),
            it -> CHANGES.exchangeMember(it, "root", createRelay("root2")));
    for (UnaryOperator<Topology> update : updates) {
      Topology changed = update.apply(TOPOLOGY);
      assertNotEquals(TOPOLOGY, changed);
      assertEquals(changed, update.apply(changed));
    }
  }

  @Test
  void refusesToCompleteCancelledRemoval() {
    Topology leaving = CHANGES.drainMember(TOPOLOGY, "a");
    Topology removed = CHANGES.removeLeavingMember(leaving, "a");
    Topology cancelled = CHANGES.addMember(leaving, FILE.getNode("a"));

    assertEquals(Set.of("a"), Set.copyOf(removed.removedNames()));
    assertEquals(removed, CHANGES.removeLeavingMember(removed, "a"));
    assertRefusal("has cancelled", () -> CHANGES.removeLeavingMember(cancelled, "a"));
  }

  @Test
  void refusesChangeThatRunningNodesCannotFollow() {
    Topology reduced = CHANGES.removeMember(TOPOLOGY, "a");
    Topology joining = CHANGES.addMember(reduced, createFile("c").getNode("c"));
    Topology striped =
        TOPOLOGY
            .addMembers(List.of(createRelay("root2"), createRelay("root3")))
            .updateMember("edge", it -> it.withParents(List.of("root", "root2", "root3")));

    assertRefusal("use a new name", () -> CHANGES.addMember(reduced, FILE.getNode("a")));
    assertRefusal("last active ingress", () -> CHANGES.drainMember(joining, "b"));
    assertRefusal("last active relay", () -> CHANGES.removeMember(TOPOLOGY, "edge"));
    assertRefusal("only parent of edge", () -> CHANGES.removeMember(TOPOLOGY, "root"));
    assertRefusal("is not a member", () -> CHANGES.removeMember(TOPOLOGY, "absent"));
    assertRefusal("already has a (ingress", () -> CHANGES.addMember(TOPOLOGY, createRelay("a")));
    assertRefusal("has role", () -> CHANGES.exchangeMember(TOPOLOGY, "a", createRelay("c")));
    assertRefusal(
        "cannot be a parent", () -> CHANGES.addMember(TOPOLOGY, createRelay("c", "edge")));
    assertRefusal("1 data stripes instead of 2", () -> CHANGES.removeMember(striped, "root3"));
    assertRefusal("started first", () -> CHANGES.exchangeMember(TOPOLOGY, "r1", createRelay("c")));
  }

  @Test
  void locatesAddedNodeThatHasMoved() {
    var live = new LiveTopology(FILE);
    NodeConfig node = createFile("c").getNode("c");
    Topology extended = CHANGES.addMember(TOPOLOGY, node);
    live.adoptTopology(9, extended);
    live.adoptTopology(
        9, extended.updateMember("c", it -> it.withLocation(NEW_LOCATION)).withVersion(2));

    assertEquals(
        List.of(new InetSocketAddress("10.0.1.1", 8002)),
        live.locateForService("c", node.getAddress(7002), 2).get());
  }

  @Test
  void takesLocationButNotParentsFromAnnouncement() {
    var announcements =
        Map.of("edge", new Announcement(1, NEW_LOCATION, List.of(), FormatLevels.SUPPORTED));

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
            .removeMembers(Set.of("a"))
            .updateMember("b", it -> it.withState(Member.State.LEAVING))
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

    var source = live.locateForService("root", listed, 5);

    assertEquals(List.of(new InetSocketAddress("10.0.1.1", 8005), listed), source.get());
    live.setIdentityUnchecked(true);
    assertEquals(List.of(), source.get());
  }

  @Test
  void locatesPeerWhoseConfiguredAddressIsInNoTopology() {
    var live = new LiveTopology(FILE);
    Topology extended = CHANGES.addMember(TOPOLOGY, createFile("c").getNode("c"));
    live.adoptTopology(9, extended.updateMember("c", it -> it.withLocation(NEW_LOCATION)));

    assertEquals(
        List.of(new InetSocketAddress("10.0.1.1", 8003)),
        live.locateForService("c", new InetSocketAddress("10.0.9.9", 8001), 3).get());
  }

  @Test
  void prefersAnnouncedAddressUntilItsSourceOrEpochEnds() {
    var live = new LiveTopology(FILE);
    live.adoptTopology(9, TOPOLOGY);
    InetSocketAddress logged = FILE.getNode("r3").getAddress(7003);
    var source = live.locateForService("r3", logged, 3);
    var announced = Map.of("r3", PeerAddresses.Address.fromLocation(NEW_LOCATION));

    live.getAddresses().setAnnouncements("r2", announced);
    assertEquals(List.of(new InetSocketAddress("10.0.1.1", 8003), logged), source.get());
    assertEquals("10.0.1.1", live.createView().toTopology().findMember("r3").location().host());
    live.getAddresses().setAnnouncements("r2", Map.of());
    assertEquals(List.of(logged), source.get());
    live.getAddresses().setAnnouncements("r2", announced);
    live.adoptTopology(3, TOPOLOGY);
    assertEquals(List.of(logged), source.get());
  }

  @Test
  void followsReplicasOfLeaderAlthoughRestoreHasErasedOneOfFile() {
    var live = new LiveTopology(FILE);
    Topology restored =
        Topology.fromCluster(parseFile(formatFile("a").replace("r1", "r4"))).withVersion(2);
    var links = new ReplicaLinks<>(live, "", true, NodeConfig::name, _ -> {});

    live.adoptTopology(9, restored);
    links.updateLinks();
    assertEquals(List.of("r1", "r2", "r3"), live.getState().coreNames());
    assertEquals(List.of("r1", "r2", "r3", "r4"), links.getLinks());

    live.markReconciled(9, restored);
    live.adoptTopology(9, restored.withVersion(3));
    assertEquals(List.of("r2", "r3", "r4"), live.getState().coreNames());
    live.adoptTopology(3, restored);
    live.markReconciled(9, restored);
    assertEquals(List.of("r1", "r2", "r3"), live.getState().coreNames());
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

  private static void assertRefusal(String expectedText, Executable change) {
    String message = assertThrows(IllegalArgumentException.class, change).getMessage();
    assertTrue(message.contains(expectedText), message);
  }

  private static List<String> listEndpointNames(Topology topology) {
    var live = new LiveTopology(FILE);
    live.adoptTopology(1, topology);
    return live.formatIngressEndpoints(0).lines().map(it -> it.split(" ", -1)[0]).sorted().toList();
  }

  private static NodeConfig createRelay(String name, String... parents) {
    return new NodeConfig(
        name,
        NodeRole.RELAY,
        name,
        name,
        new NodePorts(7000),
        "z",
        1,
        List.of(parents),
        Path.of(name));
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
