package org.bilbrook.core.ordering;

import org.bilbrook.protocol.Limits;

/**
 * Limits on the terms of a declared bound, under which their sum always fits its 32-bit field.
 *
 * <p>The terms are the ingress's bound, the shape movement, the penalty and the clamp to the
 * horizon. A pending time is at most {@link #MAX_LATENESS_NS} below the horizon: either it was
 * admitted so, or a batch passed it over, and then it is below the new horizon by at most a penalty
 * and a shape offset. A key is at most a shape offset below its time. The sum is therefore at most
 * 1,000 + 100 + 100 + (840 + 100) = 2,140 ms, and rounding adds 3 ms to the first and the last. See
 * journal/declared-bounds.md.
 */
public final class BoundLimits {
  /** An order with a larger bound before the leader's additions is refused. */
  public static final int MAX_INGRESS_BOUND_NS = 1_000_000_000;

  /** An older order is refused in a handover, because its age is part of its bound. */
  public static final int MAX_RESENT_AGE_NS = 800_000_000;

  /** The leader refuses a run with a time that is further below its horizon. */
  public static final int MAX_LATENESS_NS = 840_000_000;

  public static final int MAX_PENALTY_NS = 100_000_000;

  /** Limits {@link SequenceRule#getMaxRoundingNs()}. */
  public static final int MAX_ROUNDING_NS = 3_000_000;

  /** Limits the magnitude of a shape offset plus the neighbour pass's movement bound. */
  public static final int MAX_SHAPE_MOVEMENT_NS = 100_000_000;

  private BoundLimits() {}

  /** Throws IllegalStateException if {@code model} exceeds {@link #MAX_SHAPE_MOVEMENT_NS}. */
  static void checkShapeMovements(PreparedModel model) {
    for (int gatewayId = 0; gatewayId < Limits.MAX_GATEWAY_COUNT; gatewayId++) {
      long movementNs =
          Math.abs((long) model.getShapeOffsetNs(gatewayId)) + model.getMovementBoundNs(gatewayId);
      if (movementNs > MAX_SHAPE_MOVEMENT_NS) {
        throw new IllegalStateException(
            "the shape movement of gateway %d is %d ns, above %d ns"
                .formatted(gatewayId, movementNs, MAX_SHAPE_MOVEMENT_NS));
      }
    }
  }
}
