package org.bilbrook.server.node.admin;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.bilbrook.protocol.Limits;

/**
 * Assigns the gateway ids of one change to the registry. An id whose assignment a restore has lost
 * goes only to the same firm again, because participants may still attribute it to that firm.
 */
final class GatewayIdAllocator {
  private final NavigableMap<Integer, String> lostOwnersByGatewayId;
  private int nextGatewayId;

  /** {@code witnessedOwners} has the name of the firm that a node has seen with each gateway id. */
  GatewayIdAllocator(List<Firm> firms, Map<Integer, String> witnessedOwners) {
    lostOwnersByGatewayId = new TreeMap<>(witnessedOwners);
    nextGatewayId = lostOwnersByGatewayId.isEmpty() ? 0 : lostOwnersByGatewayId.lastKey() + 1;
    for (Firm firm : firms) {
      for (int gatewayId : firm.gatewayIds()) {
        lostOwnersByGatewayId.remove(gatewayId);
        nextGatewayId = Math.max(nextGatewayId, gatewayId + 1);
      }
    }
  }

  List<Integer> allocateIds(String firmName, int count) {
    List<Integer> ids = new ArrayList<>();
    lostOwnersByGatewayId.forEach(
        (gatewayId, owner) -> {
          if (owner.equals(firmName) && ids.size() < count) {
            ids.add(gatewayId);
          }
        });
    ids.forEach(lostOwnersByGatewayId::remove);
    if (count - ids.size() > Limits.MAX_GATEWAY_COUNT - nextGatewayId) {
      throw new IllegalArgumentException(
          "cannot assign %d more gateway ids: %d of %d are in use"
              .formatted(count, nextGatewayId, Limits.MAX_GATEWAY_COUNT));
    }
    while (ids.size() < count) {
      ids.add(nextGatewayId++);
    }
    return List.copyOf(ids);
  }
}
