package org.bilbrook.server.node.time;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.ReconnectingLink;
import org.bilbrook.transport.Security;
import org.jspecify.annotations.Nullable;

/**
 * One node's links for market time. A replica is linked to every node. The other nodes form a ring,
 * in which each is also linked to its nearest neighbours. The node with the higher index connects.
 */
public final class TimeMesh {
  private static final int MAX_RING_DISTANCE = 3;
  private static final long IDLE_TIMEOUT_NS = 2_000_000_000;

  /** A replica sends one probe to some relay in each such period, if it has many relays. */
  private static final long RELAY_PROBE_SPACING_NS = 500_000;

  /** A node and its time port. */
  public record Member(
      String name, InetSocketAddress address, Security security, boolean isRelay) {}

  /** {@code connector} is null if the peer connects. */
  private record Peer(PeerLink link, @Nullable ReconnectingLink connector) {}

  private final Network network;
  private final HostClock host;
  private final PeerTable peerTable;
  private final String ownName;
  private final List<PeerLink> links = new ArrayList<>();
  private final List<ReconnectingLink> connectors = new ArrayList<>();
  private Map<String, Peer> peersByName = Map.of();
  private int ownIndex;
  private int coreCount;

  /**
   * Creates the links of {@code members.get(ownIndex)}.
   *
   * @param members all nodes, in the same order on every node, starting with the replicas
   */
  public TimeMesh(
      Network network,
      HostClock host,
      PeerTable peerTable,
      List<Member> members,
      int replicaCount,
      int ownIndex) {
    this.network = network;
    this.host = host;
    this.peerTable = peerTable;
    ownName = members.get(ownIndex).name();
    setMembers(
        members, replicaCount, members.stream().limit(replicaCount).map(Member::name).toList());
  }

  /**
   * Keeps each link that {@code members} also gives this node. A list without this node is ignored.
   *
   * @param coreNames the replicas whose clocks define market time
   */
  public void setMembers(List<Member> members, int replicaCount, List<String> coreNames) {
    int newOwnIndex = members.stream().map(Member::name).toList().indexOf(ownName);
    if (newOwnIndex < 0) {
      return;
    }
    coreCount = coreNames.size();
    ownIndex = selectViewIndex(ownName, newOwnIndex, coreNames);
    Map<String, Peer> previousPeers = new LinkedHashMap<>(peersByName);
    peersByName = new LinkedHashMap<>();
    long relayIntervalNs =
        Math.clamp(
            members.stream().filter(Member::isRelay).count() * RELAY_PROBE_SPACING_NS,
            PeerLink.PROBE_INTERVAL_NS,
            PeerLink.MAX_PROBE_INTERVAL_NS);
    for (int index = 0; index < members.size(); index++) {
      int distance = Math.abs(index - newOwnIndex);
      boolean isPeer =
          Math.min(index, newOwnIndex) < replicaCount
              || Math.min(distance, members.size() - replicaCount - distance) <= MAX_RING_DISTANCE;
      if (index == newOwnIndex || !isPeer) {
        continue;
      }
      String name = members.get(index).name();
      Peer peer = previousPeers.get(name);
      if (peer != null && (peer.connector != null) == (index < newOwnIndex)) {
        previousPeers.remove(name);
      } else {
        peer = createPeer(members.get(index), index < newOwnIndex);
      }
      boolean isReplicaToRelay =
          Math.min(index, newOwnIndex) < replicaCount
              && members.get(Math.max(index, newOwnIndex)).isRelay;
      peer.link.setProbeIntervalNs(isReplicaToRelay ? relayIntervalNs : PeerLink.PROBE_INTERVAL_NS);
      peer.link.setPeerIndex(selectViewIndex(name, index, coreNames));
      peersByName.put(name, peer);
    }
    previousPeers.values().forEach(this::closePeer);
  }

  /** The acceptor of this node's time port. */
  public ConnectionHandler acceptPeer(Connection connection) {
    Peer peer = peersByName.get(connection.getPeerName());
    if (peer != null && peer.connector == null) {
      return peer.link;
    }
    connection.close(connection.getPeerName() + " is not a time peer in this node's topology");
    return (_, _, _, _, _) -> {};
  }

  /** The core replicas have the lowest indexes. */
  private static int selectViewIndex(String name, int memberIndex, List<String> coreNames) {
    return coreNames.contains(name) ? coreNames.indexOf(name) : coreNames.size() + memberIndex;
  }

  private Peer createPeer(Member member, boolean isConnector) {
    var link = new PeerLink(0, member.name(), host, peerTable);
    links.add(link);
    if (!isConnector) {
      return new Peer(link, null);
    }
    var connector = new ReconnectingLink(network, member.address(), member.security(), link);
    connector.setIdleTimeoutNs(IDLE_TIMEOUT_NS);
    connectors.add(connector);
    return new Peer(link, connector);
  }

  private void closePeer(Peer peer) {
    links.remove(peer.link);
    peer.link.closeConnection("the topology has changed");
    if (peer.connector != null) {
      connectors.remove(peer.connector);
      peer.connector.close();
    }
  }

  PeerTable getPeerTable() {
    return peerTable;
  }

  int getOwnIndex() {
    return ownIndex;
  }

  int getReplicaCount() {
    return coreCount;
  }

  int getLinkCount() {
    return links.size();
  }

  int sendDueProbes(NodeTime ownTime, long nowNs) {
    int workCount = 0;
    for (int index = 0; index < connectors.size(); index++) {
      workCount += connectors.get(index).doWork();
    }
    for (int index = 0; index < links.size(); index++) {
      workCount += links.get(index).sendDueProbe(ownTime, nowNs);
    }
    if (workCount > 1) {
      // The first write after a sleep is the slowest, so no link may always be first.
      Collections.rotate(links, 1);
    }
    return workCount;
  }

  LongStream streamProbeIntervalsNs() {
    return links.stream().mapToLong(PeerLink::getProbeIntervalNs);
  }

  long getMinProbeIntervalNs() {
    long intervalNs = PeerLink.MAX_PROBE_INTERVAL_NS;
    for (int index = 0; index < links.size(); index++) {
      intervalNs = Math.min(intervalNs, links.get(index).getProbeIntervalNs());
    }
    return intervalNs;
  }

  /** Returns the peers whose clocks are tracked at {@code nowNs}. */
  List<PeerView> createViews(long nowNs) {
    List<PeerView> views = new ArrayList<>();
    for (PeerLink link : links) {
      PeerView view = link.createView(nowNs);
      if (view != null) {
        views.add(view);
      }
    }
    return views;
  }

  /** Returns whether a peer has market time, even if its clock is not tracked yet. */
  boolean hasSynchronizedPeer(long nowNs) {
    return links.stream().anyMatch(link -> link.isPeerSynchronized(nowNs));
  }

  /** Returns the latest {@link PeerLink#getVerifiedTimeNs} of any link. */
  long getVerifiedTimeNs() {
    long timeNs = Long.MIN_VALUE;
    for (int index = 0; index < links.size(); index++) {
      timeNs = Math.max(timeNs, links.get(index).getVerifiedTimeNs());
    }
    return timeNs;
  }

  /**
   * Returns how far this node's clock may have jumped. One link's contradiction counts against this
   * node until a later exchange on any link rules it out.
   */
  long computeJumpBoundNs(long nowNs) {
    long boundNs = 0;
    for (int index = 0; index < links.size(); index++) {
      if (links.get(index).isOwnJumpPossible(nowNs)) {
        boundNs = Math.max(boundNs, computeMaxOwnJumpNs(links.get(index).getJumpDetector()));
      }
    }
    return boundNs;
  }

  private long computeMaxOwnJumpNs(JumpDetector contradicted) {
    long jumpNs = contradicted.getMaxJumpNs();
    for (int index = 0; index < links.size(); index++) {
      JumpDetector detector = links.get(index).getJumpDetector();
      if (detector.hasExchangeSince(contradicted.getContradictionTimeNs())) {
        jumpNs = Math.min(jumpNs, detector.getMaxJumpNs());
      }
    }
    return jumpNs;
  }

  boolean isOwnTimeDisputed(long nowNs) {
    return links.stream().anyMatch(link -> link.isOwnTimeDisputed(nowNs));
  }

  long countClockJumps(PeerLink.JumpSource source, long nowNs) {
    return links.stream().filter(link -> link.getJumpSource(nowNs) == source).count();
  }
}
