package org.bilbrook.tools.scenario;

import org.bilbrook.protocol.Limits;
import org.bilbrook.tools.scenario.Scenario.IntRange;
import org.bilbrook.tools.scenario.Scenario.Load;

/**
 * A cursor over one gateway's arrivals in true-time order: a Poisson process of baskets, merged
 * with its race orders. Independent Poisson processes sum to a Poisson process, so no merge across
 * gateways is needed. Not thread-safe; no method allocates.
 */
public final class GatewaySchedule {
  /** The time of the next arrival once the run is over. */
  public static final long END = Long.MAX_VALUE;

  /** The race identifier of a base-load arrival. */
  public static final int NO_RACE = -1;

  private final IntRange payloadBytes;
  private final double longPayloadShare;
  private final IntRange basketOrders;
  private final RateProfile rateProfile;
  private final RaceEntries raceEntries;
  private final SeededRandom random;
  private final double arrivalsPerNs;

  private int segmentIndex = -1;
  private double segmentEndNs;
  private double meanIntervalNs;
  private double exactBasketTimeNs;
  private long basketTimeNs;
  private int raceIndex;
  private long raceTimeNs;
  private int basketOrderCount;

  GatewaySchedule(
      Load load,
      double longPayloadShare,
      double ordersPerSecond,
      long startNs,
      RateProfile rateProfile,
      RaceEntries raceEntries,
      SeededRandom random) {
    this.payloadBytes = load.payloadBytes();
    this.longPayloadShare = longPayloadShare;
    this.basketOrders = load.basketOrders();
    this.rateProfile = rateProfile;
    this.raceEntries = raceEntries;
    this.random = random;
    arrivalsPerNs = ordersPerSecond / basketOrders.getMean() / 1e9;
    exactBasketTimeNs = (double) startNs;
    raceTimeNs = raceEntries.getTimeNs(0);
    enterNextSegment();
    drawBasket();
  }

  /** Returns the scenario time of the current arrival, or {@link #END}. */
  public long getTimeNs() {
    return Math.min(basketTimeNs, raceTimeNs);
  }

  /** Returns how many orders of the current arrival share its true time and its clock reading. */
  public int getOrderCount() {
    return raceTimeNs < basketTimeNs ? 1 : basketOrderCount;
  }

  /** Returns the current arrival's race, numbered from 0 by start time, or {@link #NO_RACE}. */
  public int getRaceId() {
    return raceTimeNs < basketTimeNs ? raceEntries.getRaceId(raceIndex) : NO_RACE;
  }

  /** Draws the payload length of one order. */
  public int drawPayloadLength() {
    return longPayloadShare > 0 && random.nextDouble() < longPayloadShare
        ? random.drawInt(payloadBytes.low(), Limits.MAX_PAYLOAD_LENGTH)
        : payloadBytes.draw(random);
  }

  /** Moves to the next arrival. */
  public void advanceSchedule() {
    if (raceTimeNs < basketTimeNs) {
      raceTimeNs = raceEntries.getTimeNs(++raceIndex);
    } else {
      drawBasket();
    }
  }

  /** The process is memoryless, so a draw that crosses a change of rate restarts there. */
  private void drawBasket() {
    basketOrderCount = basketOrders.draw(random);
    while (true) {
      double timeNs = exactBasketTimeNs + meanIntervalNs * random.nextExponential();
      if (timeNs < segmentEndNs) {
        exactBasketTimeNs = timeNs;
        basketTimeNs = (long) timeNs;
        return;
      }
      if (segmentIndex + 1 == rateProfile.getSegmentCount()) {
        basketTimeNs = END;
        return;
      }
      exactBasketTimeNs = segmentEndNs;
      enterNextSegment();
    }
  }

  private void enterNextSegment() {
    segmentIndex++;
    segmentEndNs = (double) rateProfile.getSegmentEndNs(segmentIndex);
    meanIntervalNs = 1 / (arrivalsPerNs * rateProfile.getMultiplier(segmentIndex));
  }
}
