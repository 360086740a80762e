package org.bilbrook.server.node.admin;

/**
 * The limits that the operator has set for a firm.
 *
 * @param maxOrdersPerSecond rate limit over all the firm's gateways, or {@link Firm#NO_RATE_LIMIT}
 * @param pinnedDelayNs one-way delay for path compensation, or {@link Firm#MEASURED_DELAY}
 * @param maxUplinkDelayNs largest one-way delay from the firm's gateways to an ingress that the
 *     service credits, or {@link Firm#NO_UPLINK_LIMIT}
 * @param cancelsOnDisconnect whether the feed reports the end of each of the firm's sessions
 */
public record FirmLimits(
    long maxOrdersPerSecond,
    long pinnedDelayNs,
    long maxUplinkDelayNs,
    boolean cancelsOnDisconnect) {
  public static final FirmLimits NONE =
      new FirmLimits(Firm.NO_RATE_LIMIT, Firm.MEASURED_DELAY, Firm.NO_UPLINK_LIMIT, false);

  public FirmLimits withMaxOrdersPerSecond(long value) {
    return new FirmLimits(value, pinnedDelayNs, maxUplinkDelayNs, cancelsOnDisconnect);
  }

  public FirmLimits withCancelsOnDisconnect(boolean value) {
    return new FirmLimits(maxOrdersPerSecond, pinnedDelayNs, maxUplinkDelayNs, value);
  }

  public FirmLimits withPinnedDelayNs(long value) {
    return new FirmLimits(maxOrdersPerSecond, value, maxUplinkDelayNs, cancelsOnDisconnect);
  }
}
