package org.bilbrook.core.clock;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Collection;
import org.agrona.DirectBuffer;

/**
 * The market-wide distribution of path asymmetry, and the market-wide clock offset. Immutable.
 *
 * <p>A probe measures a clock's offset plus half the difference between its path's two delays. That
 * asymmetry is modelled as a mixture of logistic distributions whose scales are fixed shares of the
 * half round trip. The weights say how far probes can be trusted in this market.
 */
public final class AsymmetryPrior {
  private static final double[] RELATIVE_SCALES = {0, 0.04, 0.15, 0.45};
  private static final double MIN_SCALE_NS = 100;

  /** The scale of a logistic distribution with a standard deviation of 1. */
  private static final double SCALE_PER_DEVIATION = 0.55;

  private static final byte VERSION = 1;

  /** A bound covers the worst case, so most clocks stay within this share of their limit. */
  static final double USUAL_LIMIT_SHARE = 0.6;

  static final int COMPONENT_COUNT = RELATIVE_SCALES.length;

  /** The largest offset between market time and the gateways' reference that can be learned. */
  static final long MAX_MARKET_OFFSET_NS = 1_000_000_000;

  public static final int ENCODED_LENGTH = 34 + Double.BYTES * COMPONENT_COUNT;

  /** The prior before any fit. */
  public static final AsymmetryPrior INITIAL =
      new AsymmetryPrior(false, 0, 100_000, 0, 0, 0.3, new double[] {0.55, 0.1, 0.15, 0.2});

  private final boolean isFitted;
  private final long marketOffsetNs;
  private final long marketUncertaintyNs;
  private final long centreNs;
  private final long nodeShiftNs;
  private final double tightProbability;
  private final double[] weights;

  AsymmetryPrior(
      boolean isFitted,
      long marketOffsetNs,
      long marketUncertaintyNs,
      long centreNs,
      long nodeShiftNs,
      double tightProbability,
      double[] weights) {
    this.isFitted = isFitted;
    this.marketOffsetNs = marketOffsetNs;
    this.marketUncertaintyNs = marketUncertaintyNs;
    this.centreNs = centreNs;
    this.nodeShiftNs = nodeShiftNs;
    this.tightProbability = tightProbability;
    this.weights = weights;
  }

  /**
   * Fits a prior to the latest summary of each gateway. Takes milliseconds: call it off the hot
   * path.
   *
   * @param previous the prior in force, or {@link #INITIAL}; returned if too few gateways report
   */
  public static AsymmetryPrior fitPrior(
      AsymmetryPrior previous, Collection<ClockSummary> summaries) {
    return AsymmetryPriorFitter.fitPrior(previous, summaries);
  }

  /** Returns {@link #ENCODED_LENGTH} bytes. */
  public byte[] encode() {
    ByteBuffer output = ByteBuffer.allocate(ENCODED_LENGTH).order(ByteOrder.LITTLE_ENDIAN);
    output.put(VERSION).put((byte) (isFitted ? 1 : 0));
    output
        .putLong(marketOffsetNs)
        .putLong(marketUncertaintyNs)
        .putLong(centreNs)
        .putDouble(tightProbability);
    for (double weight : weights) {
      output.putDouble(weight);
    }
    return output.array();
  }

  /** Decodes the result of {@link #encode()}; throws IllegalArgumentException for other input. */
  public static AsymmetryPrior decode(DirectBuffer buffer, int offset, int length) {
    ByteBuffer input =
        Encodings.readVersioned("asymmetry prior", buffer, offset, length, ENCODED_LENGTH, VERSION);
    boolean isFitted = input.get() != 0;
    long marketOffsetNs = input.getLong();
    long marketUncertaintyNs = input.getLong();
    long centreNs = input.getLong();
    double tightProbability = input.getDouble();
    double[] weights = new double[COMPONENT_COUNT];
    input.asDoubleBuffer().get(weights);
    return new AsymmetryPrior(
        isFitted, marketOffsetNs, marketUncertaintyNs, centreNs, 0, tightProbability, weights);
  }

  /**
   * Returns the gateways' reference time minus market time. Corrected times are the reference time
   * less this. It changes only when most gateways' causal brackets exclude it.
   */
  public long getMarketOffsetNs() {
    return marketOffsetNs;
  }

  /** Returns whether enough gateways contributed to know the market-wide offset. */
  boolean isFitted() {
    return isFitted;
  }

  /** Returns how far causality lets the true market-wide offset be from the one in force. */
  long getMarketUncertaintyNs() {
    return marketUncertaintyNs;
  }

  /** Returns the apparent offset of a perfect clock on a typical path. */
  long getCentreNs() {
    return centreNs + nodeShiftNs;
  }

  /**
   * Returns the part of the centre that is due to this node's market time error. It is not encoded.
   */
  long getNodeShiftNs() {
    return nodeShiftNs;
  }

  AsymmetryPrior withNodeShift(long shiftNs) {
    return new AsymmetryPrior(
        isFitted,
        marketOffsetNs,
        marketUncertaintyNs,
        centreNs,
        shiftNs,
        tightProbability,
        weights);
  }

  double getWeight(int component) {
    return weights[component];
  }

  /** Returns the probability that a clock uses its whole limit, not only the usual share. */
  double getTightProbability() {
    return tightProbability;
  }

  /**
   * Returns the posterior mass, not normalized, of the asymmetries below {@code valueNs}.
   *
   * @param offsetNs the apparent offset net of the centre; must not be positive, since only the
   *     lower tail keeps its precision
   * @param limitNs the largest true offset that the report admits
   * @param noiseNs standard deviation of the error of {@code offsetNs}
   */
  double computeMass(
      double valueNs, double offsetNs, double limitNs, double halfRoundTripNs, double noiseNs) {
    double mass = 0;
    for (int component = 0; component < COMPONENT_COUNT; component++) {
      double scaleNs = getScaleNs(component, halfRoundTripNs, noiseNs);
      mass +=
          weights[component]
              * (tightProbability * computeComponentMass(valueNs, offsetNs, limitNs, 1, scaleNs)
                  + (1 - tightProbability)
                      * computeComponentMass(
                          valueNs, offsetNs, limitNs, USUAL_LIMIT_SHARE, scaleNs));
    }
    return mass;
  }

  static double getScaleNs(int component, double halfRoundTripNs, double noiseNs) {
    return MIN_SCALE_NS
        + SCALE_PER_DEVIATION * noiseNs
        + RELATIVE_SCALES[component] * halfRoundTripNs;
  }

  /** Like {@link #computeMass}, for one scale and a true offset uniform in a share of its limit. */
  static double computeComponentMass(
      double valueNs, double offsetNs, double limitNs, double limitShare, double scaleNs) {
    double lowNs = offsetNs - limitShare * limitNs;
    double highNs = Math.min(valueNs, offsetNs + limitShare * limitNs);
    return highNs <= lowNs
        ? 0
        : (1 / (1 + Math.exp(-highNs / scaleNs)) - 1 / (1 + Math.exp(-lowNs / scaleNs)))
            / limitShare;
  }
}
