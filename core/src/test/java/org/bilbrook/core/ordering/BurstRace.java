package org.bilbrook.core.ordering;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.agrona.collections.LongArrayList;
import org.bilbrook.core.clock.ClockSettings;
import org.bilbrook.core.clock.ClockStatus;
import org.bilbrook.core.clock.ClockSummary;
import org.bilbrook.core.clock.GatewayClockEstimator;
import org.bilbrook.core.clock.Probe;
import org.bilbrook.core.clock.WorkerClocks;

/**
 * A noisy gateway, whose traffic an estimator learns, in exact six-way ties against clocks with 3
 * us of jitter. The racing order is the first of a burst. Parameters are in microseconds.
 *
 * @param ordersPerSecond the rate of the gateway's other orders
 * @param pauseUs how long before each race the gateway sends none of those
 * @param dutyCycle when the gateway sends those, independently of the races
 */
record BurstRace(
    double jitterUs,
    int burstLength,
    double spacingUs,
    double ordersPerSecond,
    double pauseUs,
    DutyCycle dutyCycle) {
  private static final int RACE_COUNT = 3_000;
  private static final int WARM_UP_RACE_COUNT = 200;
  private static final int RACES_PER_MODEL = 20;
  private static final long RACE_INTERVAL_NS = 25_000_000;
  private static final long FRAME_INTERVAL_NS = 1_000_000;
  private static final long START_NS = 1_800_000_000_000_000_000L;
  private static final int COMPETITOR_COUNT = 5;
  private static final int COMPETITOR_JITTER_NS = 3_000;

  /** For {@code offMs} of each {@code periodMs}, the rate is multiplied by {@code offRateRatio}. */
  record DutyCycle(long periodMs, long offMs, double offRateRatio) {
    static final DutyCycle ALWAYS_ON = new DutyCycle(1, 0, 0);

    boolean isOrderSent(SplittableRandom random, long timeNs) {
      return timeNs / 1_000_000 % periodMs >= offMs || random.nextDouble() < offRateRatio;
    }
  }

  BurstRace(
      double jitterUs, int burstLength, double spacingUs, double ordersPerSecond, double pauseUs) {
    this(jitterUs, burstLength, spacingUs, ordersPerSecond, pauseUs, DutyCycle.ALWAYS_ON);
  }

  /** The noisy gateway's share of the wins, and that of its racing orders below its median knot. */
  record Result(double winShare, double earlyShare) {}

  Result runRaces(long seed) {
    var random = new SplittableRandom(seed);
    GatewayClockEstimator estimator =
        new WorkerClocks(0, ClockSettings.DEFAULTS).createEstimator(0, 0);
    var builder = new ModelBuilder();
    PreparedModel model = PreparedModel.createInitial();
    var sequence = new IsotonicTimes();
    long lastTimeNs = SequenceRule.NO_TIME_NS;
    int winCount = 0;
    int earlyCount = 0;
    for (int race = -WARM_UP_RACE_COUNT; race < RACE_COUNT; race++) {
      long raceNs = START_NS + race * RACE_INTERVAL_NS;
      LongArrayList trueTimesNs = drawTrueTimesNs(random, raceNs);
      long racingTimeNs = 0;
      int index = 0;
      for (long frameNs = raceNs;
          frameNs < raceNs + RACE_INTERVAL_NS;
          frameNs += FRAME_INTERVAL_NS) {
        long endNs = frameNs + FRAME_INTERVAL_NS;
        var probe = new Probe();
        probe.set(drawStampNs(random, endNs), endNs, endNs - 50_000, 0, Probe.NO_BOUND, 0);
        estimator.addProbe(probe, endNs + 50_000, 0);
        for (; index < trueTimesNs.size() && trueTimesNs.getLong(index) < endNs; index++) {
          long stampNs = drawStampNs(random, trueTimesNs.getLong(index));
          estimator.observeOrders(1, endNs, endNs);
          estimator.getOrderGaps().addTime(stampNs);
          if (!sequence.getRule().equals(model.getSequenceRule(0))) {
            sequence.restartSequence(model.getSequenceRule(0), lastTimeNs);
          }
          sequence.addStamp(stampNs);
          int firstChangedIndex = Math.max(0, index + 1 - sequence.startReading());
          for (int changedIndex = index; changedIndex >= firstChangedIndex; changedIndex--) {
            long timeNs = sequence.readPreviousTimeNs();
            lastTimeNs = changedIndex == index ? timeNs : lastTimeNs;
            racingTimeNs = changedIndex == 0 ? timeNs : racingTimeNs;
          }
        }
      }
      if (race >= 0) {
        long errorNs = racingTimeNs - model.getShapeOffsetNs(0) - raceNs;
        winCount += errorNs + model.getPenaltyNs(0) < drawMinCompetitorNs(random) ? 1 : 0;
        earlyCount += errorNs < model.getModel().getEntry(0).getKnotNs(Shape.MEDIAN_INDEX) ? 1 : 0;
      }
      if (race % RACES_PER_MODEL == 0) {
        model = builder.buildModel(model, createSummaries(estimator.createSummary())).orElse(model);
      }
    }
    return new Result((double) winCount / RACE_COUNT, (double) earlyCount / RACE_COUNT);
  }

  private LongArrayList drawTrueTimesNs(SplittableRandom random, long raceNs) {
    var timesNs = new LongArrayList();
    for (int index = 0; index < burstLength; index++) {
      timesNs.addLong(raceNs + Math.round(1e3 * index * spacingUs));
    }
    for (double offsetNs = random.nextExponential() * 1e9 / ordersPerSecond;
        offsetNs < RACE_INTERVAL_NS - 1e3 * pauseUs;
        offsetNs += random.nextExponential() * 1e9 / ordersPerSecond) {
      if (dutyCycle.isOrderSent(random, raceNs + (long) offsetNs)) {
        timesNs.addLong(raceNs + (long) offsetNs);
      }
    }
    timesNs.sort(null);
    return timesNs;
  }

  private long drawStampNs(SplittableRandom random, long trueTimeNs) {
    return trueTimeNs + Math.round(1e3 * jitterUs * random.nextGaussian());
  }

  private static double drawMinCompetitorNs(SplittableRandom random) {
    double minNs = Double.POSITIVE_INFINITY;
    for (int index = 0; index < COMPETITOR_COUNT; index++) {
      minNs = Math.min(minNs, COMPETITOR_JITTER_NS * random.nextGaussian());
    }
    return minNs;
  }

  /** The stamps need no correction, so the summary keeps only the jitter and the rate. */
  private static List<ClockSummary> createSummaries(ClockSummary learned) {
    List<ClockSummary> summaries = new ArrayList<>();
    summaries.add(
        new ClockSummary(
            0,
            ClockStatus.HEALTHY,
            learned.jitterKnotsNs(),
            0,
            learned.ordersPerSecond(),
            0,
            learned.path()));
    int[] knotsNs = ResidualQuantiles.computeNormalQuantiles(COMPETITOR_JITTER_NS);
    for (int gatewayId = 1; gatewayId <= COMPETITOR_COUNT; gatewayId++) {
      summaries.add(TestClocks.createSummary(gatewayId, ClockStatus.HEALTHY, knotsNs));
    }
    return summaries;
  }
}
