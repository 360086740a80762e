package org.bilbrook.server.node.admin;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Computes the list of firms after a change. Each change is idempotent, so that it can be applied
 * again when a leader failure left its result unknown. Invalid changes throw {@link
 * IllegalArgumentException}.
 */
final class RegistryEditor {
  private RegistryEditor() {}

  /** Appends a firm for each of {@code specs}, with the token hash at the same index. */
  static List<Firm> addFirms(
      FirmRegistry registry,
      List<FirmSpec> specs,
      List<String> tokenHashes,
      Map<Integer, String> witnessedOwners) {
    List<Firm> firms = new ArrayList<>(registry.getFirms());
    var allocator = new GatewayIdAllocator(firms, witnessedOwners);
    Set<String> names = new HashSet<>();
    for (int index = 0; index < specs.size(); index++) {
      FirmSpec spec = specs.get(index);
      Firm existing = registry.findFirm(spec.name());
      if (existing != null && existing.access().tokenHash().equals(tokenHashes.get(index))) {
        continue;
      }
      if (existing != null || !names.add(spec.name())) {
        throw new IllegalArgumentException("a firm named " + spec.name() + " already exists");
      }
      firms.add(
          new Firm(
                  firms.size(),
                  spec.name(),
                  tokenHashes.get(index),
                  spec.roles(),
                  allocator.allocateIds(spec.name(), spec.gatewayCount()))
              .withZone(spec.zone())
              .withLimits(spec.limits()));
    }
    return firms;
  }

  /** Gives each of {@code names} the token hash at the same index. */
  static List<Firm> rotateTokens(
      FirmRegistry registry,
      List<String> names,
      List<String> tokenHashes,
      TokenRotation rotation,
      long unixTimeMs,
      Map<Integer, String> witnessedOwners) {
    if (Set.copyOf(names).size() < names.size()) {
      throw new IllegalArgumentException("a firm is named twice in " + names);
    }
    List<Firm> firms = new ArrayList<>(registry.getFirms());
    var allocator = new GatewayIdAllocator(firms, witnessedOwners);
    for (int index = 0; index < names.size(); index++) {
      Firm firm = getFirm(registry, names.get(index));
      if (!firm.access().tokenHash().equals(tokenHashes.get(index))) {
        firm = firm.withAccess(rotateToken(firm, tokenHashes.get(index), rotation, unixTimeMs));
      }
      Set<FirmRole> roles = rotation.roles();
      firm = roles == null ? firm : changeRoles(allocator, firm, roles);
      Integer gatewayCount = rotation.gatewayCount();
      firms.set(
          firm.id(), gatewayCount == null ? firm : extendGateways(allocator, firm, gatewayCount));
    }
    return firms;
  }

  private static FirmAccess rotateToken(
      Firm firm, String tokenHash, TokenRotation rotation, long unixTimeMs) {
    FirmAccess access = firm.access();
    if (firm.isRevoked() && !(rotation.isReinstating() && rotation.overlap().isZero())) {
      throw createRevokedError(firm);
    }
    if (rotation.overlap().isZero()) {
      // Every token of a revoked firm may be compromised.
      return access
          .withSingleToken(tokenHash)
          .withReadOnlyToken(firm.isRevoked() ? "" : access.readOnlyTokenHash())
          .withRevoked(false);
    }
    if (access.hasOverlap(unixTimeMs)) {
      throw new IllegalArgumentException(
          "%s has two valid tokens until %s; a rotation without an overlap ends both"
              .formatted(firm.name(), Instant.ofEpochMilli(access.overlapEndMs())));
    }
    return access.withOverlappingToken(tokenHash, unixTimeMs + rotation.overlap().toMillis());
  }

  /** A gateway id stays with its firm, and never changes between orders and results. */
  private static Firm changeRoles(GatewayIdAllocator allocator, Firm firm, Set<FirmRole> roles) {
    FirmSpec.checkRoles(roles);
    if (roles.contains(FirmRole.PUBLISHER) != firm.hasRole(FirmRole.PUBLISHER)) {
      throw new IllegalArgumentException(
          "the publisher role of " + firm.name() + " cannot change; add another firm");
    }
    Firm changed = firm.withRoles(roles);
    if (!changed.restrictToFeed().roles().equals(firm.restrictToFeed().roles())) {
      changed = changed.withAccess(changed.access().withReadOnlyToken(""));
    }
    return roles.contains(FirmRole.GATEWAY) && firm.gatewayIds().isEmpty()
        ? changed.withGatewayIds(allocator.allocateIds(firm.name(), 1))
        : changed;
  }

  static Firm setReadOnlyToken(Firm firm, String tokenHash) {
    if (firm.isRevoked()) {
      throw createRevokedError(firm);
    }
    if (!firm.hasFeedRole()) {
      throw new IllegalArgumentException(
          firm.name() + " has neither the participant nor the results role, so it has no feed");
    }
    return firm.withAccess(firm.access().withReadOnlyToken(tokenHash));
  }

  /** Results are never refused, so the suspension of a publisher would have no effect. */
  static Firm suspendFirm(Firm firm) {
    if (!firm.hasRole(FirmRole.GATEWAY)) {
      throw new IllegalArgumentException(
          firm.name() + " has no gateway role, so it has no orders to refuse; see 'firm revoke'");
    }
    return firm.withSuspended(true);
  }

  /** A stored rate limit that has no effect does not prevent a change of the other limits. */
  static Firm setLimits(Firm firm, FirmLimits limits) {
    if (limits.maxOrdersPerSecond() != firm.limits().maxOrdersPerSecond()) {
      FirmSpec.checkRateLimit(firm.name(), firm.roles(), limits);
    }
    return firm.withLimits(limits);
  }

  /** Ends a suspension. The token of a revoked firm may be compromised, so it stays invalid. */
  static Firm reinstateFirm(Firm firm) {
    if (firm.isRevoked()) {
      throw createRevokedError(firm);
    }
    return firm.withSuspended(false);
  }

  private static IllegalArgumentException createRevokedError(Firm firm) {
    return new IllegalArgumentException(
        "%1$s is revoked; 'firm rotate %1$s --reinstate', without an overlap, admits it again"
            .formatted(firm.name()));
  }

  /** Returns {@code firm} with new gateway ids appended until it has {@code gatewayCount}. */
  private static Firm extendGateways(GatewayIdAllocator allocator, Firm firm, int gatewayCount) {
    List<Integer> ids = new ArrayList<>(firm.gatewayIds());
    if (ids.isEmpty()) {
      throw new IllegalArgumentException(firm.name() + " has no gateway or publisher role");
    }
    if (gatewayCount < ids.size()) {
      throw new IllegalArgumentException(
          firm.name() + " has " + ids.size() + " gateway ids, which cannot be taken back");
    }
    ids.addAll(allocator.allocateIds(firm.name(), gatewayCount - ids.size()));
    return firm.withGatewayIds(ids);
  }

  static List<Firm> updateFirm(FirmRegistry registry, String name, UnaryOperator<Firm> update) {
    Firm firm = getFirm(registry, name);
    List<Firm> firms = new ArrayList<>(registry.getFirms());
    firms.set(firm.id(), update.apply(firm));
    return firms;
  }

  static Firm getFirm(FirmRegistry registry, String name) {
    Firm firm = registry.findFirm(name);
    if (firm == null) {
      throw new IllegalArgumentException("no firm is named " + name);
    }
    return firm;
  }
}
