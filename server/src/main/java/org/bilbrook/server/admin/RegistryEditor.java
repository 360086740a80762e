package org.bilbrook.server.admin;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.bilbrook.protocol.Limits;

/**
 * Computes the list of firms after a change. Each change is idempotent, so that it can be applied
 * again when a leader failure left its result unknown. Invalid changes throw {@link
 * IllegalArgumentException}.
 */
final class RegistryEditor {
  private RegistryEditor() {}

  /** Appends a firm for each of {@code specs}, with the token hash at the same index. */
  static List<Firm> addFirms(
      FirmRegistry registry, List<FirmSpec> specs, List<String> tokenHashes) {
    List<Firm> firms = new ArrayList<>(registry.getFirms());
    int nextGatewayId =
        firms.stream().flatMap(firm -> firm.gatewayIds().stream()).reduce(-1, Math::max) + 1;
    Set<String> names = new HashSet<>();
    for (int index = 0; index < specs.size(); index++) {
      FirmSpec spec = specs.get(index);
      Firm existing = registry.findFirm(spec.name());
      if (existing != null && existing.tokenHash().equals(tokenHashes.get(index))) {
        continue;
      }
      if (existing != null || !names.add(spec.name())) {
        throw new IllegalArgumentException("a firm named " + spec.name() + " already exists");
      }
      int endGatewayId = nextGatewayId + spec.gatewayCount();
      if (endGatewayId > Limits.MAX_GATEWAY_COUNT) {
        throw new IllegalArgumentException(
            "firm %s needs %d gateway ids, but %d of %d are in use"
                .formatted(
                    spec.name(), spec.gatewayCount(), nextGatewayId, Limits.MAX_GATEWAY_COUNT));
      }
      firms.add(
          new Firm(
              firms.size(),
              spec.name(),
              tokenHashes.get(index),
              spec.roles(),
              IntStream.range(nextGatewayId, endGatewayId).boxed().toList(),
              spec.maxOrdersPerSecond(),
              Firm.MEASURED_DELAY,
              false));
      nextGatewayId = endGatewayId;
    }
    return firms;
  }

  /** Gives each of {@code names} the token hash at the same index, and ends its revocation. */
  static List<Firm> replaceTokens(
      FirmRegistry registry, List<String> names, List<String> tokenHashes) {
    List<Firm> firms = new ArrayList<>(registry.getFirms());
    for (int index = 0; index < names.size(); index++) {
      Firm firm = getFirm(registry, names.get(index));
      firms.set(firm.id(), firm.withToken(tokenHashes.get(index), false));
    }
    return firms;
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
