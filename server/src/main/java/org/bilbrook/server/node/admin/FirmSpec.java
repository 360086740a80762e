package org.bilbrook.server.node.admin;

import java.util.Set;
import java.util.regex.Pattern;
import org.bilbrook.protocol.Limits;

/**
 * A firm to add. Firm ids and gateway ids are assigned consecutively from 0, in order of addition.
 *
 * @param name unique name
 * @param roles what the firm may do
 * @param gatewayCount number of gateway ids to assign
 * @param zone location of the firm's hosts, or {@link Firm#NO_ZONE}
 */
public record FirmSpec(
    String name, Set<FirmRole> roles, int gatewayCount, String zone, FirmLimits limits) {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");

  /** Validates the fields. */
  public FirmSpec {
    roles = Set.copyOf(roles);
    if (!isValidName(name)) {
      throw new IllegalArgumentException(
          "a firm name has up to 63 ASCII letters, digits, '.', '_' or '-', but got \""
              + name
              + "\"");
    }
    checkZone(zone);
    checkRoles(roles);
    int minCount = getDefaultGatewayCount(roles);
    int maxCount = minCount * Limits.MAX_GATEWAY_COUNT;
    if (gatewayCount < minCount || gatewayCount > maxCount) {
      throw new IllegalArgumentException(
          "the gateway count for roles %s must be in [%d, %d], but is %d"
              .formatted(roles, minCount, maxCount, gatewayCount));
    }
    if (limits.maxOrdersPerSecond() < 0) {
      throw new IllegalArgumentException(
          "the rate limit is negative: " + limits.maxOrdersPerSecond());
    }
    checkRateLimit(name, roles, limits);
  }

  /** Creates a firm without a zone, whose only limit is {@code maxOrdersPerSecond}. */
  public FirmSpec(String name, Set<FirmRole> roles, int gatewayCount, long maxOrdersPerSecond) {
    this(
        name,
        roles,
        gatewayCount,
        Firm.NO_ZONE,
        FirmLimits.NONE.withMaxOrdersPerSecond(maxOrdersPerSecond));
  }

  /** Returns the number of gateway ids that a firm with {@code roles} gets by default. */
  public static int getDefaultGatewayCount(Set<FirmRole> roles) {
    return roles.contains(FirmRole.GATEWAY) || roles.contains(FirmRole.PUBLISHER) ? 1 : 0;
  }

  /** Results are never refused, so a publisher's rate limit would have no effect. */
  static void checkRateLimit(String name, Set<FirmRole> roles, FirmLimits limits) {
    if (roles.contains(FirmRole.PUBLISHER) && limits.maxOrdersPerSecond() != Firm.NO_RATE_LIMIT) {
      throw new IllegalArgumentException(
          name + " is a publisher, and a rate limit applies only to orders");
    }
  }

  static void checkRoles(Set<FirmRole> roles) {
    if (roles.contains(FirmRole.PARTICIPANT) && roles.contains(FirmRole.RESULTS)) {
      throw new IllegalArgumentException(
          "the roles participant (the full feed) and results (results only) exclude each other");
    }
    boolean isGateway = roles.contains(FirmRole.GATEWAY);
    boolean isPublisher = roles.contains(FirmRole.PUBLISHER);
    if (roles.isEmpty() || (isGateway && isPublisher)) {
      throw new IllegalArgumentException(
          "a firm needs a role, and cannot be both gateway and publisher, but got " + roles);
    }
    if (roles.contains(FirmRole.REFERENCE) && !isGateway) {
      throw new IllegalArgumentException(
          "the role reference requires the role gateway, but got " + roles);
    }
  }

  static void checkZone(String zone) {
    if (!zone.equals(Firm.NO_ZONE) && !NAME.matcher(zone).matches()) {
      throw new IllegalArgumentException(
          "a zone has up to 63 ASCII letters, digits, '.', '_' or '-', but got \"" + zone + "\"");
    }
  }

  /** Returns a firm with one gateway and no rate limit. */
  public static FirmSpec createGateway(String name) {
    return new FirmSpec(name, Set.of(FirmRole.GATEWAY), 1, Firm.NO_RATE_LIMIT);
  }

  /** Returns a firm that only receives the feed. */
  public static FirmSpec createParticipant(String name) {
    return new FirmSpec(name, Set.of(FirmRole.PARTICIPANT), 0, Firm.NO_RATE_LIMIT);
  }

  public static boolean isValidName(String name) {
    return NAME.matcher(name).matches();
  }
}
