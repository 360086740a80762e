package org.bilbrook.server.node.admin;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The options of a token rotation.
 *
 * @param overlap how long the replaced token and its sessions stay valid
 * @param isReinstating whether a revoked firm is reinstated; otherwise its rotation is refused
 * @param gatewayCount a larger total of gateway ids for the firm, or null to keep the total
 */
public record TokenRotation(
    Duration overlap, boolean isReinstating, @Nullable Integer gatewayCount) {
  /** Ends the sessions of the replaced token at once. */
  public static final TokenRotation IMMEDIATE = new TokenRotation(Duration.ZERO, false, null);
}
