package org.bilbrook.core.ordering;

import org.bilbrook.protocol.GatewayModel;
import org.bilbrook.protocol.Model;

/**
 * The published probability that one order came before another. It is a function of feed data
 * alone, and exact for the model's piecewise-uniform distributions. A call takes about a
 * microsecond. Thread-safe.
 */
public final class PairProbability {
  private PairProbability() {}

  /**
   * Returns the probability by which the service ranks order A ahead of order B: each gateway's
   * race penalty is added to its corrected time first.
   *
   * <p>It applies to orders of different gateways; one gateway's orders keep their sequence.
   */
  public static double computeProbabilityFirst(
      Model model, int gatewayIdA, long correctedTimeNsA, int gatewayIdB, long correctedTimeNsB) {
    GatewayModel entryA = model.getEntry(gatewayIdA);
    GatewayModel entryB = model.getEntry(gatewayIdB);
    return computeProbabilityFirst(
        entryA,
        correctedTimeNsA + entryA.getPenaltyNs(),
        entryB,
        correctedTimeNsB + entryB.getPenaltyNs());
  }

  /**
   * Returns the probability that A's true time is before B's, for times exactly as given. The two
   * entries may come from different models.
   */
  public static double computeProbabilityFirst(
      GatewayModel entryA, long timeNsA, GatewayModel entryB, long timeNsB) {
    long medianGapNs =
        (timeNsB - entryB.getKnotNs(Shape.MEDIAN_INDEX))
            - (timeNsA - entryA.getKnotNs(Shape.MEDIAN_INDEX));
    return new Shape(entryB.copyKnotsNs())
        .getDifferenceProbability(new Shape(entryA.copyKnotsNs()), (double) medianGapNs);
  }
}
