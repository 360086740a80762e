package org.bilbrook.core.clock;

import java.util.Collection;
import org.agrona.DirectBuffer;

/** The market-wide distribution of path asymmetry, and the market-wide clock offset. Immutable. */
public final class AsymmetryPrior {
  /** The prior before any fit. */
  public static final AsymmetryPrior INITIAL = new AsymmetryPrior();

  private AsymmetryPrior() {}

  /**
   * Fits a prior to the latest summary of each gateway. Takes milliseconds: call it off the hot
   * path.
   *
   * @param previous the prior in force, or {@link #INITIAL}
   */
  public static AsymmetryPrior fit(AsymmetryPrior previous, Collection<ClockSummary> summaries) {
    return previous;
  }

  public byte[] encode() {
    return new byte[] {1};
  }

  /** Decodes the result of {@link #encode()}; throws IllegalArgumentException for other input. */
  public static AsymmetryPrior decode(DirectBuffer buffer, int offset, int length) {
    return INITIAL;
  }
}
