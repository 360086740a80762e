package org.bilbrook.tools.simulate;

import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.bilbrook.checker.InversionCounter;
import org.bilbrook.core.ordering.PairProbability;
import org.bilbrook.core.ordering.PreparedModel;
import org.bilbrook.protocol.Model;
import org.bilbrook.tools.scenario.GatewaySchedule;
import org.bilbrook.tools.simulate.SimulationReport.EventGateway;
import org.bilbrook.tools.simulate.SimulationReport.ModelResult;
import org.jspecify.annotations.Nullable;

/** Compares the service's published probabilities and declared bounds with true time. */
final class ModelScorer {
  private static final int PAIRS_PER_WINDOW = 2000;
  private static final long MAX_PAIR_GAP_NS = 500_000;
  private static final double RATIO_SCALE = 1000;

  private final ClockLearner learner;
  private final ServiceRule service;
  private final GatewayHealth health;
  private final RandomGenerator random;
  private final Calibration calibration = new Calibration();
  private final Histogram boundRatios = new Histogram(3);
  private final Histogram declaredBoundsNs = new Histogram(3);
  private final InversionCounter reportedBoundInversions = new InversionCounter();
  private @Nullable Model lastModel;
  private int modelCount;
  private double maxThreshold;
  private long outOfBoundCount;
  private long confidentPairCount;
  private long wrongConfidentPairCount;

  ModelScorer(
      ClockLearner learner, ServiceRule service, GatewayHealth health, RandomGenerator random) {
    this.learner = learner;
    this.service = service;
    this.health = health;
    this.random = random;
  }

  /** Scores the window that the service rule has just ordered. */
  void scoreWindow(OrderWindow window, List<int[]> races, long windowDurationNs) {
    Model model = learner.getModel().getModel();
    modelCount += lastModel != null && model.equals(lastModel) ? 0 : 1;
    lastModel = model;
    maxThreshold = Math.max(maxThreshold, model.getThreshold());
    scoreBounds(window);
    scoreReportedBounds(window);
    scoreRaces(window, model, races);
    int count = window.getCount();
    int maxRankGap = (int) (2 * MAX_PAIR_GAP_NS * count / windowDurationNs) + 4;
    for (int i = 0; i < PAIRS_PER_WINDOW; i++) {
      int rank = random.nextInt(count);
      // Log-uniform, because only close pairs fill the middle bins.
      int laterRank = rank + (int) Math.pow(maxRankGap, random.nextDouble());
      if (laterRank < count
          && service.getSortKeyNs(laterRank) - service.getSortKeyNs(rank) < MAX_PAIR_GAP_NS) {
        scorePair(window, model, rank, laterRank);
      }
    }
  }

  ModelResult createResult(RuleScorer serviceScorer) {
    List<EventGateway> eventGateways =
        IntStream.range(0, health.getGatewayCount())
            .filter(gatewayId -> !health.isHealthy(gatewayId))
            .mapToObj(
                gatewayId ->
                    new EventGateway(
                        gatewayId,
                        learner.getStatus(gatewayId).name(),
                        health.getDetectionMs(gatewayId),
                        learner.getModel().getPenaltyNs(gatewayId) / 1e3,
                        serviceScorer.getWinRatio(gatewayId)))
            .toList();
    long falseFlagCount =
        IntStream.range(0, health.getGatewayCount())
            .filter(gatewayId -> health.isHealthy(gatewayId) && health.wasFlagged(gatewayId))
            .count();
    return new ModelResult(
        modelCount,
        maxThreshold,
        learner.getMaxBuildDurationNs() / 1e6,
        calibration,
        confidentPairCount,
        wrongConfidentPairCount,
        boundRatios.getValueAtPercentile(50) / RATIO_SCALE,
        boundRatios.getValueAtPercentile(99) / RATIO_SCALE,
        declaredBoundsNs.getValueAtPercentile(50) / 1e3,
        outOfBoundCount,
        reportedBoundInversions.getPairCount(),
        (int) falseFlagCount,
        eventGateways);
  }

  private void scoreBounds(OrderWindow window) {
    PreparedModel model = learner.getModel();
    for (int index = 0; index < window.getCount(); index++) {
      int gatewayId = window.gatewayIds.getInt(index);
      long boundNs = learner.getBoundNs(index);
      long errorNs = learner.getAssignedTimeNs(index) - window.trueTimesNs.getLong(index);
      outOfBoundCount += Math.abs(errorNs) > boundNs && !health.isBackdater(gatewayId) ? 1 : 0;
      if (health.isHealthy(gatewayId)) {
        long declaredNs =
            boundNs
                + Math.abs(model.getShapeOffsetNs(gatewayId))
                + model.getMovementBoundNs(gatewayId);
        declaredBoundsNs.recordValue(declaredNs);
        long reportedNs = window.reportedBoundsNs.getLong(index);
        if (reportedNs > 0) {
          boundRatios.recordValue(Math.round(RATIO_SCALE * declaredNs / reportedNs));
        }
      }
    }
  }

  private void scoreReportedBounds(OrderWindow window) {
    for (int rank = 0; rank < window.getCount(); rank++) {
      int index = service.getIndex(rank);
      if (health.isHealthy(window.gatewayIds.getInt(index))
          && window.reportedBoundsNs.getLong(index) > 0) {
        long trueTimeNs = window.trueTimesNs.getLong(index);
        long boundNs = window.reportedBoundsNs.getLong(index);
        reportedBoundInversions.addInterval(trueTimeNs - boundNs, trueTimeNs + boundNs);
      }
    }
  }

  private void scorePair(OrderWindow window, Model model, int rankA, int rankB) {
    int indexA = service.getIndex(rankA);
    int indexB = service.getIndex(rankB);
    int gatewayIdA = window.gatewayIds.getInt(indexA);
    int gatewayIdB = window.gatewayIds.getInt(indexB);
    if (gatewayIdA == gatewayIdB
        || !health.isHealthy(gatewayIdA)
        || !health.isHealthy(gatewayIdB)
        || window.raceIds.getInt(indexA) != GatewaySchedule.NO_RACE
        || window.raceIds.getInt(indexB) != GatewaySchedule.NO_RACE) {
      return;
    }
    double probability = computeProbabilityFirst(window, model, rankA, rankB);
    calibration.addPair(
        probability, window.trueTimesNs.getLong(indexA) < window.trueTimesNs.getLong(indexB));
  }

  private void scoreRaces(OrderWindow window, Model model, List<int[]> races) {
    int[] ranks = new int[window.getCount()];
    for (int rank = 0; rank < ranks.length; rank++) {
      ranks[service.getIndex(rank)] = rank;
    }
    for (int[] race : races) {
      int[] indices =
          Arrays.stream(race).filter(i -> health.isHealthy(window.gatewayIds.getInt(i))).toArray();
      for (int first : indices) {
        for (int second : indices) {
          double probability = computeProbabilityFirst(window, model, ranks[first], ranks[second]);
          long gapNs = window.trueTimesNs.getLong(second) - window.trueTimesNs.getLong(first);
          if (probability >= 0.9 && probability <= 0.999 && gapNs != 0) {
            confidentPairCount++;
            wrongConfidentPairCount += gapNs < 0 ? 1 : 0;
          }
        }
      }
    }
  }

  private double computeProbabilityFirst(OrderWindow window, Model model, int rankA, int rankB) {
    return PairProbability.computeProbabilityFirst(
        model.getEntry(window.gatewayIds.getInt(service.getIndex(rankA))),
        service.getSortKeyNs(rankA),
        model.getEntry(window.gatewayIds.getInt(service.getIndex(rankB))),
        service.getSortKeyNs(rankB));
  }
}
