package org.bilbrook.server.node.admin;

import java.util.List;
import java.util.Set;

/**
 * One entry of the {@link FirmRegistry}.
 *
 * @param id dense identifier from 0, never reused
 * @param name unique name, which the firm presents at logon
 * @param tokenHash SHA-256 of the firm's token, in hexadecimal
 * @param roles what the firm may do
 * @param gatewayIds gateways as which the firm may submit orders or results
 * @param maxOrdersPerSecond rate limit over all the firm's gateways, or {@link #NO_RATE_LIMIT}
 * @param pinnedDelayNs one-way delay for path compensation, or {@link #MEASURED_DELAY}
 * @param isRevoked whether logons are refused
 */
public record Firm(
    int id,
    String name,
    String tokenHash,
    Set<FirmRole> roles,
    List<Integer> gatewayIds,
    long maxOrdersPerSecond,
    long pinnedDelayNs,
    boolean isRevoked) {
  /** Value of {@code maxOrdersPerSecond} for a firm without a rate limit. */
  public static final long NO_RATE_LIMIT = 0;

  /** Value of {@code pinnedDelayNs} for a firm whose delay the relay measures. */
  public static final long MEASURED_DELAY = -1;

  /** Copies the collections. */
  public Firm {
    roles = Set.copyOf(roles);
    gatewayIds = List.copyOf(gatewayIds);
  }

  public boolean hasRole(FirmRole role) {
    return roles.contains(role);
  }

  Firm withToken(String newTokenHash, boolean revoked) {
    return new Firm(
        id, name, newTokenHash, roles, gatewayIds, maxOrdersPerSecond, pinnedDelayNs, revoked);
  }

  Firm withGatewayIds(List<Integer> newGatewayIds) {
    return new Firm(
        id, name, tokenHash, roles, newGatewayIds, maxOrdersPerSecond, pinnedDelayNs, isRevoked);
  }

  Firm withLimits(long newMaxOrdersPerSecond, long newPinnedDelayNs) {
    return new Firm(
        id, name, tokenHash, roles, gatewayIds, newMaxOrdersPerSecond, newPinnedDelayNs, isRevoked);
  }
}
