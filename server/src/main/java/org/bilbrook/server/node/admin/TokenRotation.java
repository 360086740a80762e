package org.bilbrook.server.node.admin;

import java.time.Duration;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The options of a token rotation.
 *
 * @param overlap how long the replaced token and its sessions stay valid
 * @param isReinstating whether a revoked firm is reinstated; otherwise its rotation is refused
 * @param gatewayCount a larger total of gateway ids for the firm, or null to keep the total
 * @param roles the firm's new roles, or null to keep them
 */
public record TokenRotation(
    Duration overlap,
    boolean isReinstating,
    @Nullable Integer gatewayCount,
    @Nullable Set<FirmRole> roles) {
  /** Ends the sessions of the replaced token at once. */
  public static final TokenRotation IMMEDIATE = new TokenRotation(Duration.ZERO, false, null);

  /** A session keeps the roles of its logon, so a change of roles must end it. */
  public TokenRotation {
    if (roles != null && !overlap.isZero()) {
      throw new IllegalArgumentException(
          "a change of roles ends the firm's sessions, so it can have no overlap");
    }
  }

  /** Creates a rotation that keeps the roles. */
  public TokenRotation(Duration overlap, boolean isReinstating, @Nullable Integer gatewayCount) {
    this(overlap, isReinstating, gatewayCount, null);
  }
}
