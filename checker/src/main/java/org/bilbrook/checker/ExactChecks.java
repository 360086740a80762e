package org.bilbrook.checker;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Enables the checks of docs/concepts/guarantees.md that go beyond the benchmark's definitions:
 * ordering and late marks without a tolerance, true declared bounds, refusal reasons, flags and
 * revocation.
 *
 * @param hasAllFaults false if faults were injected that the run's description does not list
 * @param requiredFlags by gateway identifier, the period in which its jitter must be flagged
 */
public record ExactChecks(
    boolean hasAllFaults,
    Map<Integer, RunDescription.Degradation> requiredFlags,
    @Nullable Revocation revocation) {

  /**
   * What the revoked firm's clients observed. Each payload of its gateway is the order's true time.
   *
   * @param confirmedNs when every ingress and relay had confirmed the revocation
   * @param lastLogonNs the start of the last gateway client that logged on
   * @param lastBatchNumber the highest batch that any of its participants received
   */
  public record Revocation(
      int gatewayId,
      long confirmedNs,
      long lastLogonNs,
      long lastBatchNumber,
      int rejectedGatewayCount,
      int rejectedParticipantCount) {
    /** The time allowed for sessions to end after {@code confirmedNs}. */
    public static final long TIMEOUT_NS = 1_000_000_000;
  }
}
