package org.bilbrook.server.node.admin;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * One entry of the {@link FirmRegistry}.
 *
 * @param id dense identifier from 0, never reused
 * @param name unique name, which the firm presents at logon
 * @param roles what the firm may do
 * @param gatewayIds gateways as which the firm may submit orders or results
 * @param zone location of the firm's hosts as the operator recorded it, or {@link #NO_ZONE}
 */
public record Firm(
    int id,
    String name,
    Set<FirmRole> roles,
    List<Integer> gatewayIds,
    String zone,
    FirmLimits limits,
    FirmAccess access) {
  /** Value of {@code maxOrdersPerSecond} for a firm without a rate limit. */
  public static final long NO_RATE_LIMIT = 0;

  /** Value of {@code pinnedDelayNs} for a firm whose delay the relay measures. */
  public static final long MEASURED_DELAY = -1;

  /** Value of {@code maxUplinkDelayNs} for a firm without that limit. */
  public static final long NO_UPLINK_LIMIT = -1;

  /** Value of {@code zone} for a firm whose location is not recorded. */
  public static final String NO_ZONE = "";

  /** Copies the collections. */
  public Firm {
    roles = Set.copyOf(roles);
    gatewayIds = List.copyOf(gatewayIds);
  }

  /** Creates an active firm without a zone or limits. */
  public Firm(
      int id, String name, String tokenHash, Set<FirmRole> roles, List<Integer> gatewayIds) {
    this(
        id,
        name,
        roles,
        gatewayIds,
        NO_ZONE,
        FirmLimits.NONE,
        new FirmAccess(tokenHash, "", 0, "", false, false, false));
  }

  public boolean hasRole(FirmRole role) {
    return roles.contains(role);
  }

  /** Returns whether a role permits the full feed or the results. */
  public boolean hasFeedRole() {
    return hasRole(FirmRole.PARTICIPANT) || hasRole(FirmRole.RESULTS);
  }

  public boolean isSuspended() {
    return access.isSuspended();
  }

  public boolean isRevoked() {
    return access.isRevoked();
  }

  /** Returns "active", "suspended" or "revoked". */
  public String describeState() {
    if (isRevoked()) {
      return "revoked";
    }
    return isSuspended() ? "suspended" : "active";
  }

  public Firm withZone(String newZone) {
    return new Firm(id, name, roles, gatewayIds, newZone, limits, access);
  }

  public Firm withLimits(FirmLimits newLimits) {
    return new Firm(id, name, roles, gatewayIds, zone, newLimits, access);
  }

  public Firm withSuspended(boolean value) {
    return withAccess(access.withSuspended(value));
  }

  public Firm withRevoked(boolean value) {
    return withAccess(access.withRevoked(value));
  }

  Firm withAccess(FirmAccess newAccess) {
    return new Firm(id, name, roles, gatewayIds, zone, limits, newAccess);
  }

  Firm withRoles(Set<FirmRole> newRoles) {
    return new Firm(id, name, newRoles, gatewayIds, zone, limits, access);
  }

  Firm withGatewayIds(List<Integer> newGatewayIds) {
    return new Firm(id, name, roles, newGatewayIds, zone, limits, access);
  }

  /** Returns the firm as its read-only token authenticates it, without a role that submits. */
  Firm restrictToFeed() {
    Set<FirmRole> feedRoles = EnumSet.of(FirmRole.PARTICIPANT, FirmRole.RESULTS);
    feedRoles.retainAll(roles);
    return new Firm(
        id,
        name,
        feedRoles,
        gatewayIds,
        zone,
        limits,
        access.withSingleToken(access.readOnlyTokenHash()));
  }
}
