package org.bilbrook.server.simulation;

import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Checks true time for every acknowledged order whose stamp was within its reported bound. The
 * shared checker exempts a gateway from its first misreport on, including after the repair.
 */
final class DeclaredBoundCheck {
  record Order(int gatewayId, long sequence, long trueTimeNs, long declaredBoundNs) {
    long getEarliestTimeNs() {
      return trueTimeNs - declaredBoundNs;
    }
  }

  private final Map<Long, Order> ordersBySequence = new TreeMap<>();

  void addOrder(Order order) {
    ordersBySequence.put(order.sequence(), order);
  }

  /** Describes the first pair that is against true time by more than its declared bounds. */
  Optional<String> findInversion() {
    Order latest = null;
    for (Order order : ordersBySequence.values()) {
      if (latest == null || order.getEarliestTimeNs() > latest.getEarliestTimeNs()) {
        latest = order;
      } else if (order.trueTimeNs() + order.declaredBoundNs() < latest.getEarliestTimeNs()) {
        return Optional.of(order + " follows " + latest);
      }
    }
    return Optional.empty();
  }
}
