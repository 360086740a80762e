package org.bilbrook.log.consensus;

import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.bilbrook.log.Configuration;
import org.bilbrook.log.LogMembership;
import org.bilbrook.log.storage.LogTail;
import org.bilbrook.log.storage.LoggedConfiguration;
import org.jspecify.annotations.Nullable;

/**
 * What the roles of one replica share.
 *
 * @param initialConfiguration that of the cluster file
 * @param incarnation random for each start; the nonce of the recovery gate
 * @param peers only {@link PeerDirectory} modifies it
 */
record ConsensusContext(
    LogMembership membership,
    ConsensusLimits limits,
    Configuration initialConfiguration,
    long incarnation,
    List<Peer> peers,
    LogTail tail,
    ConsensusState state,
    RecoveryGate gate,
    ConsensusClock clock,
    MessageWriter messages,
    RandomGenerator random,
    Runnable writerWakeup) {

  /** Returns the configuration of the whole local log; a record applies once it is appended. */
  Configuration getConfiguration() {
    return selectConfiguration(tail.getLastConfiguration());
  }

  Configuration getConfigurationAt(long boundary) {
    return selectConfiguration(tail.getConfigurationAt(boundary));
  }

  String getLocalName() {
    return membership.localName();
  }

  boolean mayStand() {
    return getConfiguration().isCandidate(getLocalName());
  }

  @Nullable Peer findPeer(@Nullable String name) {
    return peers.stream().filter(peer -> peer.name.equals(name)).findFirst().orElse(null);
  }

  boolean isAnyPeerLeading() {
    return listPeerReports().stream().anyMatch(ReplicaReport::isLeader);
  }

  /** Returns the latest report of each connected peer. */
  List<ReplicaReport> listPeerReports() {
    return peers.stream().map(peer -> peer.report).filter(Objects::nonNull).toList();
  }

  /** A configuration of an earlier epoch is void. */
  private Configuration selectConfiguration(@Nullable LoggedConfiguration logged) {
    return logged != null && logged.term() > state.getEpoch().inheritedTerm()
        ? logged.configuration()
        : initialConfiguration;
  }
}
