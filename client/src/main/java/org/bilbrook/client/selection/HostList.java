package org.bilbrook.client.selection;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.bilbrook.client.Endpoint;

/**
 * The hosts that a client knows, in its order of preference: the first configured one, and then the
 * others by rendezvous hashing, with a node's further addresses last. The configured endpoints
 * always stay, because the advertised ones may be unreachable behind a proxy.
 */
final class HostList {
  private final List<Endpoint> configured;
  private final String spreadKey;
  private Map<List<String>, Host> hostsByAddress = Map.of();
  private List<Host> hosts = List.of();

  HostList(List<Endpoint> configured, String spreadKey, long nowNs) {
    if (configured.isEmpty()) {
      throw new IllegalArgumentException("endpoints is empty");
    }
    this.configured = List.copyOf(configured);
    this.spreadKey = spreadKey;
    replaceAdvertised(List.of(), nowNs);
  }

  List<Host> getHosts() {
    return hosts;
  }

  Host getPreferred() {
    return hosts.get(0);
  }

  /** A host that stays in the list keeps its backoff, and one in use stays in the list. */
  void replaceAdvertised(List<Endpoint> advertised, long nowNs) {
    Stream<Endpoint> inUse =
        hosts.stream()
            .filter(host -> host.isInUse)
            .map(Host::getNextWorker)
            .filter(
                worker ->
                    Stream.concat(configured.stream(), advertised.stream())
                        .noneMatch(listed -> getAddress(listed).equals(getAddress(worker))));
    List<Endpoint> endpoints =
        Stream.of(configured.stream(), advertised.stream(), inUse).flatMap(it -> it).toList();
    hosts.forEach(host -> host.workers.clear());
    Map<List<String>, Host> previous = hostsByAddress;
    hostsByAddress = new LinkedHashMap<>();
    for (Endpoint endpoint : endpoints) {
      Host host =
          hostsByAddress.computeIfAbsent(
              getAddress(endpoint), address -> previous.getOrDefault(address, new Host(nowNs)));
      if (host.workers.stream().noneMatch(worker -> worker.port() == endpoint.port())) {
        host.workers.add(endpoint);
      }
    }
    hosts = new ArrayList<>(hostsByAddress.values());
    if (!spreadKey.isEmpty()) {
      Map<String, String> hashes = new HashMap<>();
      hosts
          .subList(1, hosts.size())
          .sort(
              Comparator.comparing(
                  host -> hashes.computeIfAbsent(host.getNextWorker().node(), this::hashNode)));
    }
    Set<String> nodes = new HashSet<>();
    List<Host> alternates =
        hosts.stream().filter(host -> !nodes.add(host.getNextWorker().node())).toList();
    hosts.removeAll(alternates);
    hosts.addAll(alternates);
  }

  private static List<String> getAddress(Endpoint endpoint) {
    return List.of(endpoint.node(), endpoint.host());
  }

  private String hashNode(String node) {
    try {
      byte[] text = (spreadKey + " " + node).getBytes(StandardCharsets.UTF_8);
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(text));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("this JVM lacks SHA-256", e);
    }
  }
}
