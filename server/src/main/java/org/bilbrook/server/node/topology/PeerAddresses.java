package org.bilbrook.server.node.topology;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.transport.HostResolver;
import org.bilbrook.transport.PeerLocator;

/**
 * The addresses at which a node dials each peer: those that running replicas have announced, the
 * logged one, and that of the cluster file, which is right after the whole cluster has moved. TLS
 * checks the peer's name, so a wrong address costs only an attempt. Thread-safe.
 */
public final class PeerAddresses implements PeerLocator {
  /** The source of the announcements that this replica has received itself. It sorts first. */
  public static final String OWN_SOURCE = "";

  /** The host and the first port of a node. */
  public record Address(String host, int basePort) {
    public static Address fromLocation(Location location) {
      return new Address(location.host(), location.basePort());
    }
  }

  private final Topology fileTopology;
  private final Map<String, Map<String, Address>> announcementsBySource = new TreeMap<>();
  private Topology loggedTopology = Topology.EMPTY;

  /** An address occurs once for each source, so that a replica's restart changes its list. */
  private volatile Map<String, List<Address>> candidatesByName = Map.of();

  PeerAddresses(ClusterConfig file) {
    fileTopology = Topology.fromCluster(file);
    updateCandidates();
  }

  /** Replaces the addresses, by replica name, that the replica {@code sourceName} has reported. */
  public synchronized void setAnnouncements(String sourceName, Map<String, Address> addresses) {
    if (!addresses.equals(announcementsBySource.put(sourceName, Map.copyOf(addresses)))) {
      updateCandidates();
    }
  }

  @Override
  public Supplier<List<InetSocketAddress>> locatePort(
      String peerName, InetSocketAddress address, int portOffset) {
    return new PortLocator(peerName, address, portOffset);
  }

  synchronized void setTopology(Topology topology, boolean isNewEpoch) {
    loggedTopology = topology;
    if (isNewEpoch) {
      announcementsBySource.clear();
    }
    updateCandidates();
  }

  /** Returns the addresses of the node {@code name}, preferred first. */
  List<Address> listCandidates(String name) {
    return candidatesByName.getOrDefault(name, List.of());
  }

  private void updateCandidates() {
    Map<String, List<Address>> candidates = new HashMap<>();
    for (Map<String, Address> announcements : announcementsBySource.values()) {
      announcements.forEach(
          (name, address) -> candidates.computeIfAbsent(name, _ -> new ArrayList<>()).add(address));
    }
    for (Topology topology : List.of(loggedTopology, fileTopology)) {
      for (Member member : topology.members()) {
        if (member.location().isKnown()) {
          candidates
              .computeIfAbsent(member.name(), _ -> new ArrayList<>())
              .add(Address.fromLocation(member.location()));
        }
      }
    }
    candidatesByName = candidates;
  }

  /** Uses the configured address only for a peer without another, such as a new log member. */
  private final class PortLocator implements Supplier<List<InetSocketAddress>> {
    private final String peerName;
    private final InetSocketAddress configuredAddress;
    private final int portOffset;
    private List<Address> candidates = List.of();
    private List<InetSocketAddress> addresses;

    PortLocator(String peerName, InetSocketAddress configuredAddress, int portOffset) {
      this.peerName = peerName;
      this.configuredAddress = configuredAddress;
      this.portOffset = portOffset;
      addresses = List.of(configuredAddress);
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // Each change replaces the instance.
    public List<InetSocketAddress> get() {
      List<Address> current = listCandidates(peerName);
      if (current != candidates && !current.equals(candidates)) {
        addresses =
            current.isEmpty()
                ? List.of(configuredAddress)
                : current.stream()
                    .distinct()
                    .filter(it -> it.basePort() + portOffset <= Location.MAX_PORT)
                    .map(it -> HostResolver.createAddress(it.host(), it.basePort() + portOffset))
                    .toList();
      }
      candidates = current;
      return addresses;
    }
  }
}
