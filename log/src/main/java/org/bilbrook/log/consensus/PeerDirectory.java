package org.bilbrook.log.consensus;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.bilbrook.log.Configuration;
import org.bilbrook.log.LogMembership.Member;
import org.bilbrook.log.storage.LogVersion;

/**
 * Selects the peers: the replicas of the cluster file, of the local log, and of every better log
 * that a peer reports, except those whose removal this replica knows to be committed. Being a peer
 * gives no vote.
 */
final class PeerDirectory {
  private final ConsensusContext context;
  private final PeerNetwork network;
  private final Leader leader;

  /** Members of reported logs. They stay, since the reporter may fail before this log has them. */
  private final Map<String, Member> reportedMembers = new LinkedHashMap<>();

  private volatile List<Member> contacts = List.of();

  PeerDirectory(ConsensusContext context, PeerNetwork network, Leader leader) {
    this.context = context;
    this.network = network;
    this.leader = leader;
  }

  /** Returns the peers. Thread-safe. */
  List<Member> getContacts() {
    return contacts;
  }

  void updatePeers() {
    Configuration committed = context.getConfigurationAt(context.tail().getCommitPosition());
    LogVersion version = context.tail().getVersion();
    if (leader.isActive() || (context.gate().isOpen() && context.isAnyPeerLeading())) {
      reportedMembers.clear();
    }
    for (ReplicaReport report : context.listPeerReports()) {
      if (!version.isAtLeast(report.version())) {
        report.configuration().members().forEach(it -> reportedMembers.put(it.name(), it));
      }
    }
    Map<String, Member> members = new LinkedHashMap<>();
    List.of(
            context.membership().members(),
            context.getConfiguration().members(),
            committed.members(),
            reportedMembers.values())
        .forEach(source -> source.forEach(member -> members.putIfAbsent(member.name(), member)));
    members.remove(context.getLocalName());
    members.keySet().removeIf(committed::isRetired);
    for (Peer peer : new ArrayList<>(context.peers())) {
      if (members.remove(peer.name) == null) {
        context.peers().remove(peer);
        network.removePeer(peer);
        leader.removePeer(peer);
      }
    }
    for (Member member : members.values()) {
      var peer = new Peer(member, context.clock().getNowNs());
      context.peers().add(peer);
      leader.addPeer(peer);
      network.addPeer(peer);
    }
    contacts = context.peers().stream().map(peer -> peer.member).toList();
  }
}
