package org.bilbrook.client.gateway;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.bilbrook.client.Endpoint;

/**
 * Chooses the ingress worker of each connection attempt. Gateways spread evenly over the workers by
 * identifier, and the gateways of a failed worker spread evenly over their alternatives.
 */
final class IngressSelector {
  private final List<Endpoint> endpoints;
  private final int rotation;
  private final List<Endpoint> untried = new ArrayList<>();
  private final List<Endpoint> failed = new ArrayList<>();
  private Endpoint current;

  IngressSelector(List<Endpoint> ingresses, int gatewayId) {
    // A canonical order keeps the spread even, whatever order each firm's file has.
    endpoints =
        ingresses.stream()
            .sorted(Comparator.comparing(Endpoint::node).thenComparingInt(Endpoint::port))
            .toList();
    rotation = gatewayId / endpoints.size();
    current = endpoints.get(gatewayId % endpoints.size());
  }

  Endpoint getCurrent() {
    return current;
  }

  /** Forgets earlier failures, since the current worker accepted a logon. */
  void recordSuccess() {
    untried.clear();
  }

  /**
   * Moves to a worker that is not yet tried: if possible in a zone without a failure, and otherwise
   * on a node without one. After all have failed it starts again.
   */
  Endpoint selectNext() {
    if (untried.isEmpty()) {
      failed.clear();
      untried.addAll(endpoints);
    }
    untried.remove(current);
    failed.add(current);
    if (!untried.isEmpty()) {
      int lowestRisk = Collections.min(untried.stream().map(this::getRisk).toList());
      List<Endpoint> candidates =
          untried.stream().filter(endpoint -> getRisk(endpoint) == lowestRisk).toList();
      current = candidates.get(rotation % candidates.size());
      untried.remove(current);
    }
    return current;
  }

  private int getRisk(Endpoint endpoint) {
    if (failed.stream().anyMatch(other -> other.node().equals(endpoint.node()))) {
      return 2;
    }
    return failed.stream().anyMatch(other -> other.zone().equals(endpoint.zone())) ? 1 : 0;
  }
}
