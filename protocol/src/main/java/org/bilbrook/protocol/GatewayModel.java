package org.bilbrook.protocol;

import java.util.Arrays;

/** One gateway's entry in a {@link Model}. Immutable. */
public final class GatewayModel {
  /** Knot {@code i} is the quantile at probability {@code i / (KNOT_COUNT - 1)}. */
  public static final int KNOT_COUNT = 33;

  /** Flag: the gateway's clock is degraded. */
  public static final int FLAG_DEGRADED = 1;

  /** Flag: the gateway's orders are older than its probes explain. */
  public static final int FLAG_BACKDATING = 2;

  private final int flags;
  private final int shapeOffsetNs;
  private final int penaltyNs;
  private final int[] knotsNs;

  /**
   * Creates an entry.
   *
   * @param shapeOffsetNs subtracted from the stamp, with the learned error, to give corrected time
   * @param penaltyNs added to corrected time before ordering; not negative
   * @param knotsNs strictly increasing quantiles of corrected minus true time, which is uniformly
   *     distributed between neighbouring knots
   */
  public GatewayModel(int flags, int shapeOffsetNs, int penaltyNs, int[] knotsNs) {
    if (knotsNs.length != KNOT_COUNT) {
      throw new FormatException(
          "knotsNs has " + knotsNs.length + " elements, expected " + KNOT_COUNT);
    }
    for (int i = 1; i < KNOT_COUNT; i++) {
      if (knotsNs[i] <= knotsNs[i - 1]) {
        throw new FormatException("knotsNs is not strictly increasing at index " + i);
      }
    }
    if (penaltyNs < 0) {
      throw new FormatException("penaltyNs is negative: " + penaltyNs);
    }
    this.flags = flags;
    this.shapeOffsetNs = shapeOffsetNs;
    this.penaltyNs = penaltyNs;
    this.knotsNs = knotsNs.clone();
  }

  public int getFlags() {
    return flags;
  }

  public int getShapeOffsetNs() {
    return shapeOffsetNs;
  }

  public int getPenaltyNs() {
    return penaltyNs;
  }

  public int getKnotNs(int index) {
    return knotsNs[index];
  }

  public int[] copyKnotsNs() {
    return knotsNs.clone();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof GatewayModel that
        && flags == that.flags
        && shapeOffsetNs == that.shapeOffsetNs
        && penaltyNs == that.penaltyNs
        && Arrays.equals(knotsNs, that.knotsNs);
  }

  @Override
  public int hashCode() {
    return 31 * (31 * (31 * flags + shapeOffsetNs) + penaltyNs) + Arrays.hashCode(knotsNs);
  }
}
