package org.bilbrook.audit;

import java.util.List;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import org.bilbrook.core.ordering.PairProbability;
import org.bilbrook.protocol.GatewayModel;

/**
 * Why one record precedes another.
 *
 * @param first the record with the lower sequence number
 * @param probabilityFirst the published probability, with penalties, that {@code first} came first;
 *     empty for a result or for two orders of one gateway
 * @param threshold the threshold of the model of {@code first}
 * @param cycle for {@link Rule#CYCLE}: sequence numbers from {@code first} to {@code second}, each
 *     at least as likely as not to precede the next; otherwise empty
 */
public record Explanation(
    SequencedRecord first,
    SequencedRecord second,
    Rule rule,
    OptionalDouble probabilityFirst,
    double threshold,
    List<Long> cycle) {
  private static final int RACE_STEP_COUNT = 500;

  /** Far wider than any published distribution. */
  private static final long MAX_RACE_SPREAD_NS = 1_000_000_000_000L;

  /** A smaller probability mass is a rounding error. */
  private static final double MIN_RACE_MASS = 1e-12;

  /**
   * Returns {@link #probabilityFirst} given that both true times are uniform within one interval of
   * {@code spreadNs}, or empty if the published distributions exclude that. The true gap then has a
   * triangular prior instead of a flat one.
   */
  public OptionalDouble computeRaceProbabilityFirst(long spreadNs) {
    long limitNs = Math.min(spreadNs, MAX_RACE_SPREAD_NS);
    double firstMass = integrateTrueGap(limitNs);
    double totalMass = firstMass + integrateTrueGap(-limitNs);
    return totalMass < MIN_RACE_MASS
        ? OptionalDouble.empty()
        : OptionalDouble.of(firstMass / totalMass);
  }

  /** Integrates the true gap's density from 0 to {@code endNs}, with a weight from 1 to 0. */
  private double integrateTrueGap(long endNs) {
    double mass = 0;
    double previous = computeProbabilityOfLead(0);
    for (int step = 1; step <= RACE_STEP_COUNT; step++) {
      double current = computeProbabilityOfLead(endNs * step / RACE_STEP_COUNT);
      mass += Math.abs(current - previous) * (1 - (step - 0.5) / RACE_STEP_COUNT);
      previous = current;
    }
    return mass;
  }

  private double computeProbabilityOfLead(long minLeadNs) {
    return PairProbability.computeProbabilityFirst(
        first.entry(), first.getSortKeyNs() + minLeadNs, second.entry(), second.getSortKeyNs());
  }

  /**
   * An order, a publisher's result or a session end as it was logged.
   *
   * @param isResult also true for a session end
   * @param stampNs empty for a result, and in a recording, because stamps are not public. Also
   *     empty if the log has not kept the stamp
   * @param utcOffsetNs UTC minus market time; empty in a recording
   */
  public record SequencedRecord(
      long sequence,
      long batchNumber,
      long modelVersion,
      int gatewayId,
      boolean isResult,
      boolean isSessionEnd,
      OptionalLong stampNs,
      OptionalLong utcOffsetNs,
      long correctedTimeNs,
      int declaredBoundNs,
      GatewayModel entry) {
    /** Returns the time by which the order was sorted. */
    public long getSortKeyNs() {
      return correctedTimeNs + entry.getPenaltyNs();
    }
  }

  /** The rule that decided a pair. */
  public enum Rule {
    RESULT(
        "results and session ends take no part in fair ordering; each follows the orders of its"
            + " batch"),
    GATEWAY_SEQUENCE("one gateway's orders keep the sequence in which it submitted them"),
    DISJOINT_BOUNDS("the declared bounds do not overlap, so this is the true order"),
    PENALTY("the second order has the earlier corrected time, but its gateway has a race penalty"),
    LIKELIER_ORDER("the first order has the earlier key and is the likelier first"),
    NEIGHBOUR_PASS("the first order is the likelier first, so the neighbour pass moved it ahead"),
    TIE_HASH("the keys are equal, and the hash under the batch's published seed decided"),
    BOUNDARY("the orders are in different batches, between which the key alone decides"),
    CYCLE("the pair lies on a precedence cycle, which no total order can respect in full");

    private final String description;

    Rule(String description) {
      this.description = description;
    }

    public String getDescription() {
      return description;
    }
  }
}
