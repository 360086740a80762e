package org.bilbrook.core.clock;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingDouble;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import org.apache.commons.math3.distribution.NormalDistribution;

/**
 * Splits every baseline into its worker's centre, its path group's skew, its own path's asymmetry
 * and its clock's error, by expectation-maximization. See journal/path-asymmetry.md.
 *
 * <p>A correction must earn its weight from evidence, and so must a narrow published distribution.
 * Corrections therefore come from a fit that presumes good clocks on paths as uneven as the round
 * trips allow, and deviations from one that presumes typical clocks.
 */
final class ErrorFitter {
  /**
   * What a fit presumes until the evidence says otherwise.
   *
   * @param classShares relative weights; only a clock with a tight report can be in the last class
   * @param firmCount the weight of {@code classShares}, in firms
   * @param pathRisk the probability that a group's paths are more uneven than presumed
   * @param sampleDeviationNs the error of a mean beyond its standard error, times its firm count
   * @param maxScatterNs up to this distance from a mean, a clock adds to the mean's standard error
   *     even if the clock has no weight in it
   * @param maxSkewOdds the odds that a distant group shares an asymmetry against the reference
   *     group. High odds leave a small group's chance mean error uncorrected
   */
  private record Prior(
      List<Double> classShares,
      double firmCount,
      double pathRisk,
      double sampleDeviationNs,
      double maxScatterNs,
      double maxSkewOdds) {}

  private static final Prior GOOD_CLOCKS =
      new Prior(List.of(0.85, 0.05, 0.08, 0.02, 0.2), 3, 0.05, 12_000, 0, 0.4);
  private static final Prior TYPICAL_CLOCKS =
      new Prior(List.of(0.2, 0.05, 0.5, 0.25, 6.0), 2, 0.67, 10_000, 50_000, 4);

  /** The weight of the presumption that no path has a hidden skew, in firms. */
  private static final double PRIOR_FIRM_COUNT = 3;

  /** How far polling delays move the probes of two workers with one market time apart. */
  private static final double WORKER_DEVIATION_NS = 1_500;

  /** Two workers' market times differ if their centres do by more standard errors than this. */
  private static final double MAX_CENTRE_SCORE = 5;

  /** A nearer group has fewer links of its own, so its odds of a skew are lower in proportion. */
  private static final double MAX_SKEW_ODDS_DISTANCE_NS = 250_000;

  /** The deviation of a near group's shared error, in median distances from the group's mean. */
  private static final double SHARED_ERROR_RATIO = 0.7;

  /** A shared error is at most this many of its deviations. */
  private static final double MAX_SHARED_ERROR_SCORE = 2;

  // For each class of hidden skew. A share of 0 would stay 0, and their sum must be below 1.
  private static final double INITIAL_HIDDEN_SKEW_SHARE = 0.2;
  private static final double MAX_HIDDEN_SKEW_SHARE = 0.45;

  // A published normal distribution matches the posterior's quantiles at these probabilities.
  private static final double[] MATCHED_PROBABILITIES = {0.2, 0.8};
  private static final double MATCHED_SCORE =
      new NormalDistribution(null, 0, 1).inverseCumulativeProbability(MATCHED_PROBABILITIES[1]);

  private static final int ITERATION_COUNT = 30;

  /** Shares converge slowly if paths vary more than clocks. See journal/calibration.md. */
  private static final int REFINEMENT_COUNT = 500;

  private static final class Gateway {
    final ClockSummary summary;
    final ErrorModel model;

    /** The gateway's share of its firm's one vote. */
    final double vote;

    final double usualPathVariance;
    final double flooredPathVariance;
    final double logVarianceError;
    final int groupIndex;
    double pathVariance;

    /** The shares of the classes of clock under which its deviation is published. */
    double[] publishedShares = {};

    Mean centre = new Mean(0, 0);
    Mean skew = new Mean(0, 0);
    ZoneBias.Estimate bias = ZoneBias.Estimate.NONE;
    double falseShiftNs;

    /** The part of the baseline that is a {@link SharedOffset}. */
    double sharedOffsetNs;

    /** The firms' common shift if the baseline agrees with them only since that, and else 0. */
    double consensusShiftNs;

    /** The correction that will apply, less {@link #bias}. */
    double correctionNs;

    Gateway(
        ClockSummary summary,
        ErrorModel model,
        double vote,
        double pathVariance,
        PathGroup group,
        int groupIndex) {
      this.groupIndex = groupIndex;
      this.summary = summary;
      this.model = model;
      this.vote = vote;
      this.pathVariance = pathVariance;
      usualPathVariance = pathVariance;
      flooredPathVariance =
          Math.min(
              group.computeFlooredVariance(summary, pathVariance),
              1 + Numbers.square(2 * getDelayNs()));
      logVarianceError = group.computeLogVarianceError();
    }

    double getDelayNs() {
      return summary.path().halfRoundTripNs();
    }

    /** Returns the baseline less the zone's bias, the shared offset and the consensus shift. */
    double getBaselineNs() {
      return summary.path().baselineNs() - bias.valueNs() - sharedOffsetNs - consensusShiftNs;
    }

    /**
     * Returns whether the gateway's own round trip excludes {@code errorNs} but allows 0. Queues of
     * its peers have then misplaced the centre.
     */
    boolean isErrorExcluded(double errorNs, MarketOffset marketOffset, long commonShiftNs) {
      PathEvidence path = summary.path();
      double offsetNs =
          path.baselineNs()
              - consensusShiftNs
              + path.commonOffsetNs()
              - marketOffset.offsetNs()
              + commonShiftNs;
      double radiusNs = getDelayNs() + path.marketBoundNs() + marketOffset.getBoundMarginNs();
      return Math.abs(offsetNs) <= radiusNs && Math.abs(offsetNs - errorNs) > radiusNs;
    }

    /**
     * A clock that has not shifted with the firms may have had their present time all along, or
     * have logged on with it. Otherwise its path would be uneven by just the size of their shift.
     */
    void selectConsensus(double commonShiftNs) {
      double shiftNs = summary.path().shiftNs();
      double distanceNs = getBaselineNs() - centre.valueNs - skew.valueNs - commonShiftNs;
      if (Math.abs(shiftNs) < Math.abs(shiftNs - commonShiftNs)
          && Math.abs(distanceNs) < Math.abs(commonShiftNs) / 3) {
        consensusShiftNs = commonShiftNs;
      }
    }

    /** Returns the variance that covers a shared offset of the clock, if its report allows that. */
    double computeSharedOffsetVariance() {
      double sizeNs = Math.abs(sharedOffsetNs);
      return sizeNs > summary.path().errorLimitNs()
          ? 0
          : Numbers.square(ErrorModel.estimateDeviationNs(sizeNs));
    }

    /** Returns the baseline's Fisher information on the log variance of typical clocks. */
    double computeInformation() {
      double clockVariance = Numbers.square(ErrorModel.TYPICAL_ERROR_NS);
      return vote * Numbers.square(clockVariance / (clockVariance + flooredPathVariance)) / 2;
    }

    /** Computes the posterior under {@code hypothesis}, and returns its log likelihood. */
    double applyHypothesis(MarketHypotheses.Hypothesis hypothesis, double[] skewShares) {
      publishedShares = hypothesis.shares();
      pathVariance =
          usualPathVariance + hypothesis.floorShare() * (flooredPathVariance - usualPathVariance);
      pathVariance *= Math.exp(hypothesis.pathScore() * logVarianceError);
      model.setOutlierProbability(hypothesis.outlierShare());
      computePosterior(skew.variance, publishedShares, skewShares);
      return vote * Math.log(model.getDensity());
    }

    /** Computes the posterior, if the centre and the skew together have {@code sharedVariance}. */
    void computePosterior(double sharedVariance, double[] shares, double[] skewShares) {
      model.computePosterior(
          getOffsetNs(), skew.valueNs, pathVariance + sharedVariance, shares, skewShares);
    }

    /**
     * Returns the variance of the normal distribution that resembles what the correction leaves.
     * The centre and the skew were fitted to these clocks, so the prior must not shrink their
     * error, of {@code sharedVariance}, a second time. It moves the offset to each side instead.
     *
     * @param noiseVariance the rest of the skew's variance, which counts as the path's
     * @param uncorrectedWeight the weight of the squared mean error that the correction leaves
     */
    double computeResidualVariance(
        double sharedVariance,
        double noiseVariance,
        double originNs,
        double uncorrectedWeight,
        double[] skewShares) {
      double squareSum = 0;
      double sumNs = 0;
      for (int sign : new int[] {-1, 1}) {
        double offsetNs = getOffsetNs() + sign * MATCHED_SCORE * Math.sqrt(sharedVariance);
        model.computePosterior(
            offsetNs, skew.valueNs, pathVariance + noiseVariance, publishedShares, skewShares);
        for (double probability : MATCHED_PROBABILITIES) {
          double residualNs = model.findQuantileNs(probability) - correctionNs - originNs;
          sumNs += residualNs;
          squareSum += residualNs * residualNs;
        }
      }
      double uncorrectedSquare = Numbers.square(sumNs / 4);
      return (squareSum / 4 - uncorrectedSquare) / Numbers.square(MATCHED_SCORE)
          + uncorrectedWeight * uncorrectedSquare;
    }

    private double getOffsetNs() {
      return getBaselineNs() - centre.valueNs - skew.valueNs;
    }
  }

  /** An estimate and the variance of its error. */
  private record Mean(double valueNs, double variance) {}

  private final List<Gateway> gateways = new ArrayList<>();

  /** The groups that can have a skew: all with several gateways, except the reference group. */
  private final List<List<Gateway>> groups = new ArrayList<>();

  /** All path groups. */
  private final List<List<Gateway>> zones;

  private final List<List<Gateway>> workers;

  private final Set<Integer> referenceIds;
  private final Prior prior;
  private final double referenceDelayNs;

  private ErrorFitter(List<PathGroup> pathGroups, Set<Integer> referenceIds, Prior prior) {
    this.referenceIds = referenceIds;
    this.prior = prior;
    Map<Integer, Long> gatewayCounts =
        pathGroups.stream()
            .flatMap(group -> group.members().stream())
            .collect(groupingBy(summary -> summary.path().firmId(), counting()));
    referenceDelayNs = pathGroups.isEmpty() ? 0 : pathGroups.get(0).getMedianDelayNs();
    double minDelayNs = PathGroup.findMinDelayNs(pathGroups);
    for (int groupIndex = 0; groupIndex < pathGroups.size(); groupIndex++) {
      PathGroup group = pathGroups.get(groupIndex);
      double groupVariance = group.computeVarianceLimit(prior.pathRisk);
      int firstIndex = gateways.size();
      for (ClockSummary summary : group.members()) {
        double delayNs = summary.path().halfRoundTripNs();
        double vote = 1.0 / gatewayCounts.getOrDefault(summary.path().firmId(), 1L);
        double variance =
            Math.min(
                Math.max(groupVariance, group.computeDistanceVariance(summary)),
                1 + 4 * delayNs * delayNs);
        var model = new ErrorModel(summary, delayNs - minDelayNs);
        gateways.add(new Gateway(summary, model, vote, variance, group, groupIndex));
      }
      if (groupIndex > 0 && group.members().size() > 1) {
        groups.add(List.copyOf(gateways.subList(firstIndex, gateways.size())));
      }
    }
    zones = List.copyOf(gateways.stream().collect(groupingBy(each -> each.groupIndex)).values());
    workers =
        List.copyOf(
            gateways.stream().collect(groupingBy(each -> each.summary.path().workerId())).values());
  }

  /** Returns an estimate for each gateway that has a baseline, by gateway identifier. */
  static Map<Integer, MarketFit.Estimate> estimateErrors(
      Collection<ClockSummary> summaries,
      Set<Integer> referenceIds,
      MarketOffset marketOffset,
      long commonShiftNs) {
    List<PathGroup> groups =
        PathGroup.findGroups(
            summaries.stream()
                .filter(summary -> summary.path().baselineId() != PathEvidence.NO_BASELINE)
                .toList());
    double[] skewShares = new double[ErrorModel.HIDDEN_SKEW_COUNT];
    Arrays.fill(skewShares, INITIAL_HIDDEN_SKEW_SHARE);
    var typical = new ErrorFitter(groups, referenceIds, TYPICAL_CLOCKS);
    double outlierShare =
        typical.selectPublishedShares(
            typical.fitGateways(skewShares, true, commonShiftNs), skewShares);
    // A fit that presumes good clocks would take a small market's wide clocks for hidden skews.
    var conservative = new ErrorFitter(groups, referenceIds, GOOD_CLOCKS);
    for (Gateway each : conservative.gateways) {
      if (!each.model.isReportTight()) {
        // Only the evidence that most wide reports have wide errors changes a correction.
        each.model.setOutlierProbability(
            ErrorModel.OUTLIER_PROBABILITY + Math.max(0, 2 * outlierShare - 1));
      }
    }
    conservative.fitGateways(skewShares, false, commonShiftNs);
    conservative.workers.forEach(
        each -> findFalseShift(each, marketOffset.offsetNs(), commonShiftNs));
    double[] errorsNs =
        conservative.gateways.stream()
            .mapToDouble(each -> each.model.findQuantileNs(0.5) + each.bias.valueNs())
            .toArray();
    for (int index = 0; index < errorsNs.length; index++) {
      if (conservative
          .gateways
          .get(index)
          .isErrorExcluded(errorsNs[index], marketOffset, commonShiftNs)) {
        errorsNs[index] = 0;
      }
    }
    double[] variances = typical.computeResidualVariances(errorsNs, skewShares);
    Map<Integer, MarketFit.Estimate> estimates = new HashMap<>();
    for (int index = 0; index < errorsNs.length; index++) {
      Gateway gateway = conservative.gateways.get(index);
      estimates.put(
          gateway.summary.gatewayId(),
          new MarketFit.Estimate(
              gateway.summary.path().baselineId(),
              Math.round(errorsNs[index] + gateway.consensusShiftNs - gateway.falseShiftNs),
              (int) Math.sqrt(variances[index])));
    }
    return estimates;
  }

  /**
   * A worker's firms can share a shift against the other firms although their clocks agree, as when
   * they log on after a common step. Their centre then differs by the opposite amount.
   */
  private static void findFalseShift(
      List<Gateway> worker, long marketOffsetNs, long commonShiftNs) {
    double shiftNs =
        findMedian(worker, each -> each.summary.path().shiftNs()).valueNs - commonShiftNs;
    double centreNs =
        worker.get(0).centre.valueNs + getCommonOffsetNs(worker) - marketOffsetNs + commonShiftNs;
    if (Math.abs(shiftNs) > ErrorModel.TYPICAL_ERROR_NS
        && Math.abs(centreNs + shiftNs) < Math.min(Math.abs(centreNs), Math.abs(shiftNs))) {
      worker.forEach(each -> each.falseShiftNs = shiftNs);
    }
  }

  /**
   * Returns the shares of the classes of clock. With {@code isSkewFitted}, also updates {@code
   * skewShares}, the shares of hidden skews.
   */
  private double[] fitGateways(double[] skewShares, boolean isSkewFitted, long commonShiftNs) {
    // After a common shift, the clocks that have logged on since share its offset.
    if (commonShiftNs == 0) {
      zones.forEach(ErrorFitter::assignSharedOffset);
    }
    startFromMedians();
    if (commonShiftNs != 0) {
      gateways.forEach(each -> each.selectConsensus((double) commonShiftNs));
      startFromMedians();
    }
    if (updateBiases()) {
      startFromMedians();
    }
    double[] shares = prior.classShares.stream().mapToDouble(share -> share).toArray();
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
      for (Gateway each : gateways) {
        each.computePosterior(each.centre.variance + each.skew.variance, shares, skewShares);
      }
      if (isSkewFitted) {
        Arrays.setAll(skewShares, this::computeHiddenSkewShare);
      }
      shares = fitClassShares(shares, 1);
      updateCentres();
      if (iteration == ITERATION_COUNT / 3) {
        // The centres are now more precise than the medians.
        updateBiases();
      }
      updateSkews();
    }
    return shares;
  }

  /**
   * Converges the shares under the fitted centres and skews, and weighs them against others.
   * Returns the share of outliers among the clocks without a tight report.
   */
  private double selectPublishedShares(double[] shares, double[] skewShares) {
    gateways.forEach(each -> each.computePosterior(each.skew.variance, shares, skewShares));
    double[] fittedShares = fitClassShares(shares, REFINEMENT_COUNT);
    gateways.forEach(each -> each.publishedShares = fittedShares);
    List<Gateway> loose = gateways.stream().filter(each -> !each.model.isReportTight()).toList();
    if (loose.isEmpty()) {
      return 0;
    }
    double information = loose.stream().mapToDouble(Gateway::computeInformation).sum();
    MarketHypotheses.Hypothesis mean =
        new MarketHypotheses(
                fittedShares, loose.size(), (double) loose.size() / gateways.size(), information)
            .computeMean(
                it ->
                    loose.stream().mapToDouble(each -> each.applyHypothesis(it, skewShares)).sum());
    loose.forEach(each -> each.applyHypothesis(mean, skewShares));
    return mean.outlierShare();
  }

  /**
   * Returns the variance that remains of each gateway's error after a correction by {@code
   * errorsNs}. Published errors are taken to be independent, but an error that a group shares
   * changes no order within it. So all are relative to the largest group, whose shared error counts
   * for the others.
   */
  private double[] computeResidualVariances(double[] errorsNs, double[] skewShares) {
    if (gateways.isEmpty()) {
      return new double[0];
    }
    List<Gateway> origin =
        gateways.stream().collect(groupingBy(each -> each.groupIndex)).values().stream()
            .max(
                Comparator.comparingDouble(
                    group -> group.stream().mapToDouble(each -> each.vote).sum()))
            .orElseThrow();
    for (int index = 0; index < errorsNs.length; index++) {
      Gateway each = gateways.get(index);
      each.correctionNs = errorsNs[index] - each.bias.valueNs();
      each.computePosterior(each.skew.variance, each.publishedShares, skewShares);
    }
    double originNs =
        findMedian(origin, each -> each.model.findQuantileNs(0.5) - each.correctionNs).valueNs;
    Map<Integer, Double> workerPrecisions = sumPrecisions(each -> each.summary.path().workerId());
    Map<Integer, Double> groupPrecisions = sumPrecisions(each -> each.groupIndex);
    // An uncorrected error is never near 0, as a normal one often is. Few of them do not average
    // out.
    double uncorrectedWeight = 1.3 + 3.0 / gateways.size();
    double originVariance = 0;
    double[] variances = new double[errorsNs.length];
    for (int index = 0; index < variances.length; index++) {
      Gateway each = gateways.get(index);
      // An error that all centres share changes no pair's order, nor does one within a worker.
      double centreVariance =
          Math.min(
              1 / workerPrecisions.getOrDefault(each.summary.path().workerId(), 0.0),
              (1 - 1.0 / workers.size()) * getTimeVariance(List.of(each)));
      double skewVariance =
          Math.min(
              each.skew.variance,
              1 / groupPrecisions.getOrDefault(each.groupIndex, 0.0)
                  + 1 / groupPrecisions.getOrDefault(0, 0.0));
      variances[index] =
          each.computeResidualVariance(
                  centreVariance + skewVariance,
                  each.skew.variance - skewVariance,
                  originNs,
                  uncorrectedWeight,
                  skewShares)
              + each.bias.variance();
      if (each.groupIndex == origin.get(0).groupIndex) {
        double ownVariance =
            each.computeResidualVariance(
                centreVariance, 0, originNs, uncorrectedWeight, skewShares);
        originVariance += (variances[index] - ownVariance) / origin.size();
        variances[index] = ownVariance;
      }
    }
    for (int index = 0; index < variances.length; index++) {
      variances[index] += gateways.get(index).computeSharedOffsetVariance();
      if (gateways.get(index).groupIndex != origin.get(0).groupIndex) {
        variances[index] += Math.max(0, originVariance);
      }
    }
    return variances;
  }

  /** Returns the precision of the mean offset of the gateways with each key. */
  private Map<Integer, Double> sumPrecisions(Function<Gateway, Integer> getKey) {
    return gateways.stream()
        .collect(
            groupingBy(
                getKey,
                summingDouble(
                    each -> each.vote / each.model.computeOffsetVariance(each.skew.variance))));
  }

  private static void assignSharedOffset(List<Gateway> zone) {
    SharedOffset offset =
        SharedOffset.findSharedOffset(zone.stream().map(each -> each.summary.path()).toList());
    zone.forEach(each -> each.sharedOffsetNs = offset.findOffsetNs(each.summary.path()));
  }

  /** Median polish, which no minority of wild baselines can mislead. */
  private void startFromMedians() {
    for (int iteration = 0; iteration < 3; iteration++) {
      for (List<Gateway> worker : workers) {
        // Until the skews have values, only the baselines of one group are comparable.
        int maxGroupIndex = iteration == 0 ? worker.get(0).groupIndex : Integer.MAX_VALUE;
        List<Gateway> members =
            worker.stream().filter(each -> each.groupIndex <= maxGroupIndex).toList();
        Mean centre = findMedian(members, each -> each.getBaselineNs() - each.skew.valueNs);
        worker.forEach(each -> each.centre = centre);
      }
      for (List<Gateway> group : groups) {
        Mean skew = findMedian(group, each -> each.getBaselineNs() - each.centre.valueNs);
        group.forEach(each -> each.skew = skew);
      }
    }
  }

  /** Returns whether any path group's time source has a bias. Each firm counts once in a group. */
  private boolean updateBiases() {
    List<ZoneBias.Estimate> biases =
        ZoneBias.estimateBiases(zones.stream().map(this::describeClocks).toList());
    for (int index = 0; index < zones.size(); index++) {
      for (Gateway each : zones.get(index)) {
        each.bias = isReference(each) ? ZoneBias.Estimate.NONE : biases.get(index);
      }
    }
    return biases.stream().anyMatch(bias -> bias.valueNs() != 0);
  }

  private List<ZoneBias.Clock> describeClocks(List<Gateway> zone) {
    Set<Integer> firmIds = new HashSet<>();
    List<ZoneBias.Clock> clocks = new ArrayList<>();
    for (Gateway each : zone) {
      PathEvidence path = each.summary.path();
      if (!each.summary.status().isFlagged() && (firmIds.add(path.firmId()) || isReference(each))) {
        double variance =
            each.pathVariance + each.centre.variance + Numbers.square(path.baselineNoiseNs());
        clocks.add(
            new ZoneBias.Clock(
                path.baselineNs() - each.centre.valueNs,
                variance,
                path.errorLimitNs(),
                isReference(each)));
      }
    }
    return clocks;
  }

  private boolean isReference(Gateway gateway) {
    return referenceIds.contains(gateway.summary.gatewayId());
  }

  private double[] fitClassShares(double[] shares, int iterationCount) {
    return ClassShares.fitShares(
        gateways.stream().map(each -> each.model).toList(),
        gateways.stream().mapToDouble(each -> each.vote).toArray(),
        prior.classShares.stream().mapToDouble(share -> prior.firmCount * share).toArray(),
        shares,
        iterationCount);
  }

  /**
   * Only baselines beyond their reports distinguish a hidden skew from clock error. One firm's vote
   * is subtracted, so that a single false report changes no other correction.
   */
  private double computeHiddenSkewShare(int skewIndex) {
    double skewedCount = -1;
    double totalCount = PRIOR_FIRM_COUNT;
    for (Gateway gateway : gateways) {
      if (gateway.model.canRevealHiddenSkew(skewIndex)) {
        skewedCount += gateway.vote * gateway.model.getHiddenSkewProbability(skewIndex);
        totalCount += gateway.vote;
      }
    }
    return Numbers.clamp(skewedCount / totalCount, 0, MAX_HIDDEN_SKEW_SHARE);
  }

  /** A worker's centre is drawn to the other workers' as far as their market times must agree. */
  private void updateCentres() {
    List<Mean> ownCentres =
        workers.stream().map(worker -> computeCentre(worker, prior.maxScatterNs)).toList();
    // A centre that has settled on one clock looks more precise than the clocks' scatter allows.
    double[] scatterVariances =
        workers.stream()
            .mapToDouble(worker -> computeCentre(worker, TYPICAL_CLOCKS.maxScatterNs).variance)
            .toArray();
    for (int index = 0; index < workers.size(); index++) {
      List<Gateway> worker = workers.get(index);
      Mean own = ownCentres.get(index);
      double precisionSum = 1 / own.variance;
      double distanceSum = 0;
      for (int otherIndex = 0; otherIndex < workers.size(); otherIndex++) {
        if (otherIndex != index) {
          List<Gateway> other = workers.get(otherIndex);
          Mean otherCentre = ownCentres.get(otherIndex);
          double distanceNs =
              otherCentre.valueNs
                  + getCommonOffsetNs(other)
                  - own.valueNs
                  - getCommonOffsetNs(worker);
          double timeVariance = getTimeVariance(worker) + getTimeVariance(other);
          double maxSquare =
              Numbers.square(MAX_CENTRE_SCORE)
                  * (scatterVariances[index] + scatterVariances[otherIndex] + timeVariance);
          double variance =
              otherCentre.variance
                  + timeVariance
                  + Math.max(0, distanceNs * distanceNs - maxSquare);
          precisionSum += 1 / variance;
          distanceSum += distanceNs / variance;
        }
      }
      var centre = new Mean(own.valueNs + distanceSum / precisionSum, 1 / precisionSum);
      worker.forEach(each -> each.centre = centre);
    }
  }

  private Mean computeCentre(List<Gateway> worker, double maxScatterNs) {
    return computeMean(worker, each -> each.getBaselineNs() - each.skew.valueNs, maxScatterNs);
  }

  private static double getCommonOffsetNs(List<Gateway> worker) {
    return worker.get(0).summary.path().commonOffsetNs();
  }

  private static double getTimeVariance(List<Gateway> worker) {
    return Numbers.square(
        WORKER_DEVIATION_NS + worker.get(0).summary.path().marketBoundNs() * 0.75);
  }

  private void updateSkews() {
    if (!groups.isEmpty()) {
      Mean reference =
          computeDistanceFromCentres(gateways.stream().filter(it -> it.groupIndex == 0).toList());
      groups.forEach(group -> updateSkew(group, reference));
    }
  }

  /** In both fits, a few clocks with equal errors must not pass for accurate ones behind a skew. */
  private Mean computeDistanceFromCentres(List<Gateway> group) {
    return computeMean(
        group, each -> each.getBaselineNs() - each.centre.valueNs, TYPICAL_CLOCKS.maxScatterNs);
  }

  private void updateSkew(List<Gateway> group, Mean reference) {
    Mean own = computeDistanceFromCentres(group);
    // A skew is at most about the difference from the reference group's half round trip.
    double skewVariance =
        Numbers.square(computeMean(group, Gateway::getDelayNs, 0).valueNs - referenceDelayNs);
    double distanceShare = Math.min(1, Math.sqrt(skewVariance) / MAX_SKEW_ODDS_DISTANCE_NS);
    // The reference group's clocks have a mean error too, which the centres have absorbed.
    double sharedVariance = (1 - distanceShare) * computeSharedErrorVariance(group, own.valueNs);
    var mean =
        new Mean(
            own.valueNs - reference.valueNs, own.variance + reference.variance + sharedVariance);
    double gain = skewVariance / (skewVariance + mean.variance);
    double squaredScore = Numbers.square(mean.valueNs) / mean.variance;
    double priorOdds = prior.maxSkewOdds * distanceShare;
    double evidenceAgainst =
        Math.exp(-gain * squaredScore / 2) * Math.sqrt(1 + skewVariance / mean.variance);
    double probability = priorOdds / (priorOdds + evidenceAgainst);
    double skewNs = gain * mean.valueNs;
    double variance = probability * (gain * mean.variance + (1 - probability) * skewNs * skewNs);
    // A distant group's path is likelier to be uneven than its clocks are to share an error.
    double nearVariance = sharedVariance * Numbers.clamp(2 - 4 * distanceShare, 0, 1);
    Mean skew =
        prior.equals(GOOD_CLOCKS)
            ? new Mean(
                discountLead(probability * skewNs, nearVariance),
                // An error that all members share must not shrink the differences between them.
                variance * (1 - nearVariance / mean.variance))
            : new Mean(probability * skewNs, variance);
    group.forEach(each -> each.skew = skew);
  }

  /**
   * A negative skew leaves its group early. If the group's clocks are slow instead, they win races
   * by their own error, so such a skew counts only beyond what their shared error can explain.
   */
  private static double discountLead(double skewNs, double sharedVariance) {
    return Math.min(
        Math.max(0, skewNs), skewNs + MAX_SHARED_ERROR_SCORE * Math.sqrt(sharedVariance));
  }

  /**
   * Returns the variance of an error that a group's clocks share, however many they are. Clocks
   * that agree closely have a good time source, so it grows with their scatter beyond that of their
   * paths.
   */
  private static double computeSharedErrorVariance(List<Gateway> group, double meanNs) {
    double scatterNs =
        findMedian(group, each -> Math.abs(each.getBaselineNs() - each.centre.valueNs - meanNs))
            .valueNs;
    double pathVariance = findMedian(group, each -> each.pathVariance).valueNs;
    // Synchronized clocks do not scatter much further, so that is the scatter of uneven paths.
    return Numbers.computeInlierWeight(scatterNs, 1.5 * ErrorModel.TYPICAL_ERROR_NS)
        * Math.max(0, Numbers.square(SHARED_ERROR_RATIO * scatterNs) - pathVariance);
  }

  private Mean computeMean(
      List<Gateway> members, ToDoubleFunction<Gateway> getValue, double maxScatterNs) {
    // Understating a bound must buy no influence.
    double[] precisions =
        members.stream().mapToDouble(each -> each.model.getPrecision()).sorted().toArray();
    double maxPrecision =
        precisions[Math.max(precisions.length / 2, (precisions.length - 1) * 4 / 5)];
    double voteSum = 0;
    double weightSum = 0;
    double valueSum = 0;
    for (Gateway gateway : members) {
      double weight = gateway.vote * Math.min(maxPrecision, gateway.model.getPrecision());
      voteSum += gateway.vote;
      weightSum += weight;
      valueSum += weight * getValue.applyAsDouble(gateway);
    }
    // A few clocks look accurate merely because the mean was fitted to them.
    double meanNs = valueSum / weightSum;
    double squareSum = 0;
    for (Gateway gateway : members) {
      double distanceNs = getValue.applyAsDouble(gateway) - meanNs;
      squareSum += gateway.vote * Numbers.square(Numbers.clampMagnitude(distanceNs, maxScatterNs));
    }
    double sampleVariance = Math.max(1 / weightSum, squareSum / Numbers.square(voteSum));
    return new Mean(meanNs, sampleVariance + Numbers.square(prior.sampleDeviationNs / voteSum));
  }

  /** Gateways on even paths count most. */
  private static Mean findMedian(List<Gateway> members, ToDoubleFunction<Gateway> getValue) {
    double typicalVariance = Numbers.square(ErrorModel.TYPICAL_ERROR_NS);
    ToDoubleFunction<Gateway> getWeight = each -> each.vote / (typicalVariance + each.pathVariance);
    List<Gateway> sorted = members.stream().sorted(Comparator.comparingDouble(getValue)).toList();
    double remainingWeight = members.stream().mapToDouble(getWeight).sum() / 2;
    int index = 0;
    while (remainingWeight > getWeight.applyAsDouble(sorted.get(index))) {
      remainingWeight -= getWeight.applyAsDouble(sorted.get(index));
      index++;
    }
    return new Mean(getValue.applyAsDouble(sorted.get(index)), typicalVariance / members.size());
  }
}
