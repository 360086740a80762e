package org.bilbrook.core.clock;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.apache.commons.math3.distribution.ChiSquaredDistribution;

/**
 * Gateways at a similar distance. If the two directions of a path vary independently, its asymmetry
 * has the variance of its half round trip, which the group reveals.
 *
 * @param variance sample variance of the half round trips; infinite for a single gateway
 */
record PathGroup(List<ClockSummary> members, double variance) {
  private static final int MIN_SIZE = 3;
  private static final Comparator<ClockSummary> BY_DELAY =
      Comparator.comparingDouble(summary -> summary.path().halfRoundTripNs());
  private static final double DISTANCE_VARIANCE_RATIO = 0.5;
  private static final double MIN_VARIANCE = Numbers.square(1_000);

  /** Fewer members do not show a floor. */
  private static final int MIN_FLOOR_SIZE = 8;

  /** Keeps the mean of {@link #computeFlooredVariance} at the group's variance. */
  private static final double UPPER_HALF_VARIANCE_RATIO = 1.35;

  /** The probability that evenly spread round trips yield a group by chance. */
  private static final double CHANCE_PROBABILITY = 0.003;

  /**
   * Divides {@code summaries} into groups. The first is the one whose mean offset is best known.
   */
  static List<PathGroup> findGroups(List<ClockSummary> summaries) {
    List<ClockSummary> remaining = new ArrayList<>(summaries);
    remaining.sort(BY_DELAY);
    List<PathGroup> groups = new ArrayList<>();
    while (remaining.size() >= MIN_SIZE) {
      groups.add(removeTightestGroup(remaining));
    }
    remaining.forEach(
        each ->
            groups.add(new PathGroup(new ArrayList<>(List.of(each)), Double.POSITIVE_INFINITY)));
    mergeOutliers(groups);
    double clockVariance = Numbers.square(ErrorModel.TYPICAL_ERROR_NS);
    groups.sort(
        Comparator.comparingDouble(
            group -> (clockVariance + group.variance) / group.members.size()));
    return groups;
  }

  double getMedianDelayNs() {
    return members.get(members.size() / 2).path().halfRoundTripNs();
  }

  /** Returns the shortest half round trip of any member of {@code groups}. */
  static double findMinDelayNs(List<PathGroup> groups) {
    return groups.stream()
        .mapToDouble(group -> Math.max(0, group.members.get(0).path().halfRoundTripNs()))
        .min()
        .orElse(0);
  }

  /** Returns the variance that the true one exceeds with {@code probability}. */
  double computeVarianceLimit(double probability) {
    int freedom = Math.max(1, members.size() - 1);
    var distribution = new ChiSquaredDistribution(null, freedom);
    return variance * freedom / distribution.inverseCumulativeProbability(probability);
  }

  /**
   * Returns the standard error of the logarithm of {@link #variance}, limited for a small group.
   */
  double computeLogVarianceError() {
    return Math.sqrt(2.0 / Math.max(MIN_FLOOR_SIZE, members.size() - 1));
  }

  /** Returns the variance of the asymmetry that a member's distance from its peers suggests. */
  double computeDistanceVariance(ClockSummary summary) {
    return DISTANCE_VARIANCE_RATIO
        * Numbers.square(summary.path().halfRoundTripNs() - getMedianDelayNs());
  }

  /**
   * Returns the variance of a member's asymmetry if no direction of any path is shorter than the
   * group's floor. A round trip near twice that floor then leaves no room for an asymmetry.
   *
   * @param usualVariance the result for a small group, or a member far from the others
   */
  double computeFlooredVariance(ClockSummary summary, double usualVariance) {
    double deviationNs = Math.sqrt(variance);
    double distanceNs = summary.path().halfRoundTripNs() - getMedianDelayNs();
    if (members.size() < MIN_FLOOR_SIZE || Math.abs(distanceNs) > 3 * deviationNs) {
      return usualVariance;
    }
    // The floor is well below the median, and somewhat below the shortest member.
    double depthNs =
        Math.max(
            2.5 * deviationNs,
            getMedianDelayNs() - members.get(0).path().halfRoundTripNs() + 0.3 * deviationNs);
    return UPPER_HALF_VARIANCE_RATIO
        * variance
        * Numbers.square(Math.min(1, 1 + distanceNs / depthNs));
  }

  /**
   * The outliers of tight groups are left over as one loose group, whose variance is only the
   * distance between those groups. This returns each of them to the nearest larger group.
   */
  private static void mergeOutliers(List<PathGroup> groups) {
    for (PathGroup source : groups) {
      int minSize = MIN_SIZE * source.members.size();
      for (ClockSummary summary : List.copyOf(source.members)) {
        groups.stream()
            .filter(group -> group.members.size() >= minSize && group.variance < source.variance)
            .min(Comparator.comparingDouble(group -> group.computeDistanceVariance(summary)))
            .filter(group -> group.computeDistanceVariance(summary) < 4 * source.variance)
            .ifPresent(
                group -> {
                  source.members.remove(summary);
                  group.members.add(summary);
                  group.members.sort(BY_DELAY);
                });
      }
    }
    groups.removeIf(group -> group.members.isEmpty());
  }

  /** Removes the run with the least variance among those that no other round trip is near to. */
  private static PathGroup removeTightestGroup(List<ClockSummary> sorted) {
    double[] delaysNs =
        sorted.stream().mapToDouble(each -> each.path().halfRoundTripNs()).toArray();
    int count = delaysNs.length;
    // In deviations. Few round trips are easily close by chance, and so need more isolation.
    double[] isolations = new double[count + 1];
    for (int size = MIN_SIZE; size <= count; size++) {
      isolations[size] = 1.1 + 1.6 * Math.pow(count / CHANCE_PROBABILITY, 1.0 / (size - 1));
    }
    int bestStart = 0;
    int bestEnd = count;
    double bestVariance = Double.POSITIVE_INFINITY;
    for (int start = 0; start < count; start++) {
      double belowNs = start == 0 ? Double.NEGATIVE_INFINITY : delaysNs[start - 1];
      double meanNs = 0;
      double squareSum = 0;
      for (int end = start + 1; end <= count; end++) {
        int size = end - start;
        double distanceNs = delaysNs[end - 1] - meanNs;
        meanNs += distanceNs / size;
        squareSum += distanceNs * (delaysNs[end - 1] - meanNs);
        double variance = MIN_VARIANCE + squareSum / Math.max(1, size - 1);
        double aboveNs = end == count ? Double.POSITIVE_INFINITY : delaysNs[end];
        double gapNs = Math.min(meanNs - belowNs, aboveNs - meanNs);
        if (size >= MIN_SIZE
            && variance < bestVariance
            && gapNs > isolations[size] * Math.sqrt(variance)) {
          bestStart = start;
          bestEnd = end;
          bestVariance = variance;
        }
      }
    }
    List<ClockSummary> members = sorted.subList(bestStart, bestEnd);
    var group = new PathGroup(new ArrayList<>(members), bestVariance);
    members.clear();
    return group;
  }
}
