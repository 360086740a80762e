package org.bilbrook.client.participant;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.bilbrook.client.Endpoint;
import org.bilbrook.protocol.feed.FeedCodec;

/** The relays that a client knows, and the order in which it tries them. */
final class RelayList {
  private final List<Endpoint> endpoints;

  /** The same endpoints, in the order of their next attempts. */
  private final List<Endpoint> backups;

  private final Set<Endpoint> fullWorkers = new HashSet<>();

  RelayList(List<Endpoint> configured) {
    endpoints = new ArrayList<>(configured);
    backups = new ArrayList<>(configured);
    Collections.rotate(backups, -1);
  }

  Endpoint getPreferred() {
    return endpoints.get(0);
  }

  /** Returns the next endpoint in turn on another node than {@code current}, or else on its own. */
  Endpoint selectBackup(Endpoint current) {
    for (int count = 0; count <= endpoints.size(); count++) {
      Endpoint backup = backups.get(0);
      Collections.rotate(backups, -1);
      // Workers fail with their node, so every other node and host precedes this one's next worker.
      backups.sort(Comparator.comparing(endpoint -> endpoint.node().equals(backup.node())));
      backups.sort(Comparator.comparing(endpoint -> hasSameNodeAndHost(endpoint, backup)));
      if (!backup.node().equals(current.node())) {
        break;
      }
    }
    return backups.get(backups.size() - 1);
  }

  /**
   * Makes another worker of that host the next backup, and returns false once each of them has been
   * full.
   */
  boolean recordFullWorker(Endpoint worker) {
    fullWorkers.add(worker);
    for (int index = 0; index < backups.size(); index++) {
      if (hasSameNodeAndHost(backups.get(index), worker)
          && !fullWorkers.contains(backups.get(index))) {
        backups.add(0, backups.remove(index));
        return true;
      }
    }
    fullWorkers.removeIf(endpoint -> hasSameNodeAndHost(endpoint, worker));
    return false;
  }

  /** Returns the endpoint after {@code current} on the same node, or else {@code current}. */
  Endpoint selectWorker(Endpoint current) {
    int workerIndex = endpoints.indexOf(current);
    do {
      workerIndex = (workerIndex + 1) % endpoints.size();
    } while (!endpoints.get(workerIndex).node().equals(current.node()));
    return endpoints.get(workerIndex);
  }

  /** Appends the endpoints of a {@code LogonReply} whose node is new or has another host. */
  void addDiscovered(String lines) {
    List<Endpoint> discovered =
        FeedCodec.readField(() -> lines.lines().map(RelayList::parseEndpoint).toList());
    List<Endpoint> added = discovered.stream().filter(this::isUnknown).toList();
    endpoints.addAll(added);
    backups.addAll(added);
  }

  private boolean isUnknown(Endpoint candidate) {
    return endpoints.stream().noneMatch(known -> hasSameNodeAndHost(known, candidate));
  }

  private static boolean hasSameNodeAndHost(Endpoint first, Endpoint second) {
    return first.node().equals(second.node()) && first.host().equals(second.host());
  }

  private static Endpoint parseEndpoint(String line) {
    String[] fields = line.split(" ", -1);
    return new Endpoint(fields[0], fields[1], fields[2], Integer.parseInt(fields[3]));
  }
}
