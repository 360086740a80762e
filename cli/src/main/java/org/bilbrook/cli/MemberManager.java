package org.bilbrook.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.bilbrook.cli.MemberCommand.RemovalOptions;
import org.bilbrook.server.node.admin.AdminClient;
import org.bilbrook.server.node.admin.CertificateAuthority;
import org.bilbrook.server.node.admin.CertificateStore;
import org.bilbrook.server.node.admin.MemberClient;
import org.bilbrook.server.node.admin.NodeHealth;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.ConfigException;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.node.topology.Member;
import org.bilbrook.server.node.topology.MemberChanges;
import org.bilbrook.server.node.topology.MemberView;
import org.bilbrook.server.node.topology.Topology;
import org.bilbrook.server.replica.log.ReplicaRequests;
import org.bilbrook.server.setup.ClusterFileEditor;
import org.jspecify.annotations.Nullable;

/**
 * The steps of {@link MemberCommand}. A change is checked before anything is written, and reaches
 * the log before the cluster file. Each step does nothing if it is already done.
 */
final class MemberManager {
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration ADDITION_TIMEOUT = Duration.ofSeconds(30);

  @FunctionalInterface
  private interface Condition {
    /** Returns why the condition does not hold, or null if it does. */
    @Nullable String findObstacle() throws IOException;
  }

  private final AdminClient client;
  private final MemberClient leader;
  private final ClusterConfig file;
  private final MemberChanges changes;
  private final Topology topology;

  MemberManager(AdminClient client) throws IOException {
    this.client = client;
    leader = new MemberClient(client);
    file = client.getFile();
    changes = new MemberChanges(file);
    topology = leader.fetchTopology();
  }

  String formatMembers() throws IOException {
    var table = new TextTable("NAME", "ROLE", "ADDRESS", "ZONE", "STATE", "PARENTS");
    var notes = new StringBuilder();
    for (Member member : topology.members()) {
      table.addRow(
          member.name(),
          member.role(),
          member.location().formatAddress(),
          member.location().zone(),
          member.isActive() && member.isDrained()
              ? "drained"
              : member.state().name().toLowerCase(Locale.ROOT),
          String.join(",", member.parents()));
      if (file.findNode(member.name()) == null) {
        notes.append(member.name()).append(" is a member, but not in this cluster file.\n");
      }
    }
    file.getNodes().stream()
        .filter(node -> topology.findMember(node.name()) == null)
        .forEach(
            it -> notes.append(it.name()).append(" is in this cluster file, but no member.\n"));
    listUnknownNames().stream()
        .filter(name -> file.findNode(name) == null)
        .forEach(
            it ->
                notes.append(it).append(" has a certificate, but is no member and not removed.\n"));
    return table + notes.toString();
  }

  void addMember(String name, NodeRole role, MemberOptions options) throws IOException {
    NodeConfig node = options.createNode(name, role, "", topology, file);
    ClusterConfig edited = loadFile().addNode(node).cluster();
    checkListedEntry(node);
    changes.addMember(topology, node);
    issueCertificate(edited, name);
    leader.addMember(node);
    if (role == NodeRole.REPLICA) {
      waitUntil(ADDITION_TIMEOUT, () -> ReplicaRequests.pollAddition(client, name));
    }
    loadFile().addNode(node).writeFile();
    printStartInstructions(edited, name);
    printDifferences();
  }

  void removeMember(String name, RemovalOptions removal) throws IOException {
    Member member = topology.findMember(name);
    if (member != null && member.role() == NodeRole.REPLICA) {
      removeReplica(member, "", removal.timeout);
      return;
    }
    boolean isUnknown = listUnknownNames().contains(name);
    if (!isUnknown) {
      changes.removeMember(topology, name);
    }
    removeEntry(name);
    if (member != null) {
      boolean isLeaving = !removal.isForced && topology.listServers(member.role()).contains(member);
      if (isLeaving) {
        moveClients(member, removal.timeout);
      }
      leader.removeMember(name, isLeaving);
    } else if (isUnknown) {
      leader.retireName(name);
    } else {
      // The name may be a replica's whose removal is not fenced yet.
      waitUntil(removal.timeout, () -> ReplicaRequests.pollFence(client));
    }
    finishRemoval(name);
  }

  void replaceMember(String oldName, String newName, RemovalOptions removal) throws IOException {
    Member successor = MemberChanges.getMember(topology, newName);
    if (!topology.removedNames().contains(oldName) && !listUnknownNames().contains(oldName)) {
      Member old = MemberChanges.getMember(topology, oldName);
      MemberChanges.checkSameRole(old, successor.role());
      if (old.role() == NodeRole.REPLICA) {
        removeReplica(old, newName, removal.timeout);
        return;
      }
      if (!topology.listServers(old.role()).containsAll(List.of(old, successor))) {
        throw new IllegalArgumentException(
            "to replace a parent relay, stop it, and give a new name with --host");
      }
      waitUntil(removal.timeout, () -> findUnreadiness(newName));
    }
    new MemberManager(client).removeMember(oldName, removal);
  }

  void exchangeMember(String oldName, String newName, MemberOptions options, RemovalOptions removal)
      throws IOException {
    Member old = topology.findMember(oldName);
    boolean isRepeated = topology.removedNames().contains(oldName);
    NodeRole role = MemberChanges.getMember(topology, isRepeated ? newName : oldName).role();
    NodeConfig node = options.createNode(newName, role, oldName, topology, file);
    changes.exchangeMember(topology, oldName, node);
    ClusterConfig edited = loadFile().replaceNode(oldName, node).cluster();
    if (old != null && !removal.isForced && fetchStatus(old) != null) {
      throw new IllegalArgumentException(oldName + " is running; stop it first, or use --force");
    }
    issueCertificate(edited, newName);
    leader.exchangeMember(oldName, node);
    loadFile().replaceNode(oldName, node).writeFile();
    System.out.println("Removed " + oldName + ". Disable its service, and delete its key.");
    printStartInstructions(edited, newName);
    printDifferences();
  }

  /**
   * Returns the nodes that have an entry or a certificate here, but of which the log knows nothing.
   * A restore erases the nodes that were added since the backup, and the replicas that its cluster
   * file lacks.
   */
  private List<String> listUnknownNames() throws IOException {
    return Stream.concat(
            file.getNodes().stream().map(NodeConfig::name),
            new CertificateStore(file).listNodeNames().stream())
        .distinct()
        .filter(it -> topology.findMember(it) == null && !topology.removedNames().contains(it))
        .toList();
  }

  private void removeReplica(Member replica, String successorName, Duration timeout)
      throws IOException {
    String name = replica.name();
    if (replica.state() == Member.State.JOINING) {
      // The topology loses a replica only by following the log's configuration.
      waitUntil(timeout, () -> ReplicaRequests.pollAddition(client, name));
    }
    waitUntil(timeout, () -> ReplicaRequests.pollRemoval(client, name, successorName));
    waitUntil(
        timeout,
        () -> leader.fetchTopology().findMember(name) == null ? null : "the topology has " + name);
    finishRemoval(name);
  }

  private void finishRemoval(String name) throws IOException {
    removeEntry(name).writeFile();
    System.out.println("Removed " + name + ". Disable its service, and delete its key.");
    printDifferences();
  }

  /** Keeps the entry if the file would be invalid without it, and lacks another member. */
  private ClusterFileEditor removeEntry(String name) throws IOException {
    ClusterFileEditor editor = loadFile();
    try {
      return editor.replaceNode(name, null);
    } catch (ConfigException e) {
      if (topology.members().stream().allMatch(it -> file.findNode(it.name()) != null)) {
        throw e;
      }
      return editor;
    }
  }

  /** The operator is about to copy the file to other hosts. */
  private void printDifferences() throws IOException {
    MemberView members = MemberView.fromTopology(0, leader.fetchTopology());
    System.out.print(
        ClusterComparison.formatMemberDifferences(
            ClusterComparison.findMemberDifferences(loadFile().cluster(), members)));
  }

  private void checkListedEntry(NodeConfig node) {
    NodeConfig listed = file.findNode(node.name());
    if (listed != null
        && topology.findMember(node.name()) == null
        && !Member.fromConfig(0, listed).equals(Member.fromConfig(0, node))) {
      throw new IllegalArgumentException(
          "%s describes %s differently from the options".formatted(file.getFile(), node.name()));
    }
  }

  /** A node that does not reply has no clients to move. */
  private void moveClients(Member member, Duration timeout) throws IOException {
    List<NodeConfig> peers =
        topology.listServers(member.role()).stream()
            .filter(it -> it.isActive() && !it.equals(member))
            .map(it -> it.toConfig(file))
            .toList();
    if (fetchStatus(member) != null
        && client.getHealth(peers).values().stream()
            .noneMatch(it -> it.unmetConditions().isEmpty())) {
      throw new IllegalArgumentException(
          "no other %s is ready to take the clients of %s".formatted(member.role(), member.name()));
    }
    leader.drainMember(member.name());
    waitUntil(
        timeout,
        () -> {
          JsonNode status = fetchStatus(member);
          MemberChanges.checkLeaving(leader.fetchTopology(), member.name());
          int clientCount = status == null ? 0 : countClients(status);
          return clientCount == 0
              ? null
              : ("%s still has %d clients. Repeat the command, use --force, or cancel the removal"
                      + " with 'member add'")
                  .formatted(member.name(), clientCount);
        });
  }

  private static int countClients(JsonNode status) {
    return Stream.concat(
            status.path("ingress").valueStream().map(it -> it.path("gateway_count")),
            status.path("relay").valueStream().map(it -> it.path("participant_count")))
        .mapToInt(JsonNode::asInt)
        .sum();
  }

  private @Nullable String findUnreadiness(String name) throws IOException {
    Member member = MemberChanges.getMember(leader.fetchTopology(), name);
    NodeConfig node = member.toConfig(file);
    NodeHealth health = client.getHealth(List.of(node)).values().iterator().next();
    return health.unmetConditions().isEmpty() && member.isActive()
        ? null
        : "%s is not ready: %s".formatted(member.describeState(), health.unmetConditions());
  }

  private @Nullable JsonNode fetchStatus(Member member) throws IOException {
    List<NodeConfig> nodes = List.of(member.toConfig(file));
    var replies = client.callNodes(nodes, NodeHealth.STATUS_COMMAND, Map.of(), REPLY_TIMEOUT);
    return replies.values().iterator().next().result();
  }

  private ClusterFileEditor loadFile() throws IOException {
    return ClusterFileEditor.load(file.getFile());
  }

  /** A member keeps its key, which a running process may be using. */
  private void issueCertificate(ClusterConfig edited, String name) throws IOException {
    var store = new CertificateStore(edited);
    if (topology.findMember(name) == null || !Files.exists(store.getCertificateFile(name))) {
      new CertificateAuthority(store).issueCertificate(name);
    }
  }

  private void printStartInstructions(ClusterConfig edited, String name) {
    NodeConfig node = edited.getNode(name);
    System.out.printf(
        "Added %1$s %2$s at %3$s:%4$d, with data_directory %6$s.%nCopy %5$s and"
            + " certificates/{ca.pem,%2$s.pem,%2$s.key} to its host, and run there:%n  bilbrook"
            + " node --name %2$s%n",
        node.role(),
        node.name(),
        node.host(),
        node.ports().basePort(),
        file.getFile(),
        edited.getUnresolvedDataDirectory(node));
  }

  private static void waitUntil(Duration timeout, Condition condition) throws IOException {
    long startTimeNs = System.nanoTime();
    for (String obstacle; (obstacle = condition.findObstacle()) != null; ) {
      if (System.nanoTime() - startTimeNs >= timeout.toNanos()) {
        throw new IOException("after " + timeout.toSeconds() + " s, " + obstacle);
      }
      AdminClient.awaitRetry();
    }
  }
}
