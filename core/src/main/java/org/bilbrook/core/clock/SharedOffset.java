package org.bilbrook.core.clock;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collector;
import java.util.stream.Collectors;
import org.apache.commons.math3.stat.StatUtils;
import org.apache.commons.math3.util.CombinatoricsUtils;

/**
 * An offset that several firms of a {@link PathGroup} share against its majority. Independent
 * clocks do not coincide, so it is either their route's or their time source's. Unless their
 * reports show it, it is taken for the route's, which leaves their stamps as they are. See
 * journal/bugs/probabilities-on-uneven-paths.md.
 *
 * @param baselineNs the median of those firms' baselines
 * @param radiusNs how far each of them can be from that
 * @param offsetNs its distance from the majority's baselines
 */
record SharedOffset(double baselineNs, double radiusNs, double offsetNs) {
  private static final SharedOffset NONE = new SharedOffset(0, 0, 0);

  /** The radius of baselines that agree, in widths of the densest half of the group. */
  private static final double RADIUS_FACTOR = 1.5;

  private static final double MIN_RADIUS_NS = 7_000;
  private static final double MIN_VARIANCE = Numbers.square(1_000);

  /** The least offset, in radii, that the tail of the majority does not explain. */
  private static final double MIN_OFFSET_FACTOR = 1.5;

  /** The log likelihood ratio of two sets of baselines to one, which chance rarely reaches. */
  private static final double MIN_LOG_RATIO = 4;

  /** Among many outliers, a few coincide by chance. */
  private static final double MIN_OUTLIER_SHARE = 0.6;

  private static final Collector<PathEvidence, ?, HashMap<Integer, Long>> COUNT_BY_WORKER =
      Collectors.groupingBy(PathEvidence::workerId, HashMap::new, Collectors.counting());

  /** Returns the offset that most outliers of one group's {@code paths} share, which can be 0. */
  static SharedOffset findSharedOffset(List<PathEvidence> paths) {
    double[] sortedNs = paths.stream().mapToDouble(SharedOffset::getBaselineNs).sorted().toArray();
    int halfCount = sortedNs.length / 2;
    double widthNs = Double.POSITIVE_INFINITY;
    int startIndex = 0;
    for (int index = 0; index + halfCount < sortedNs.length; index++) {
      if (sortedNs[index + halfCount] - sortedNs[index] < widthNs) {
        widthNs = sortedNs[index + halfCount] - sortedNs[index];
        startIndex = index;
      }
    }
    double centreNs = sortedNs[startIndex] + widthNs / 2;
    double radiusNs = Math.max(MIN_RADIUS_NS, RADIUS_FACTOR * widthNs);
    double[] outliersNs =
        Arrays.stream(sortedNs).filter(each -> Math.abs(each - centreNs) > radiusNs).toArray();
    double medianNs = StatUtils.percentile(outliersNs, 50);
    var candidate = new SharedOffset(medianNs, radiusNs, medianNs - centreNs);
    List<PathEvidence> members =
        paths.stream().filter(each -> candidate.findOffsetNs(each) != 0).toList();
    boolean isShared =
        members.stream().mapToInt(PathEvidence::firmId).distinct().count() > 1
            && Math.abs(candidate.offsetNs) > MIN_OFFSET_FACTOR * radiusNs
            && members.size() >= MIN_OUTLIER_SHARE * outliersNs.length
            && candidate.computeLogRatio(paths, members.size()) > MIN_LOG_RATIO
            && !isOffsetOfWorkers(members, paths)
            && !isReported(Math.abs(candidate.offsetNs), members, paths);
    return isShared ? candidate : NONE;
  }

  /** Returns the offset if {@code path} shares it and is long enough to cause it, and else 0. */
  double findOffsetNs(PathEvidence path) {
    double distanceNs = Math.abs(getBaselineNs(path) - baselineNs);
    return distanceNs < Math.min(radiusNs, Math.abs(offsetNs) / 2)
            && Math.abs(offsetNs) < path.halfRoundTripNs()
        ? offsetNs
        : 0;
  }

  /** Compares normal distributions with and without this offset, less the cost of the members. */
  private double computeLogRatio(List<PathEvidence> paths, int memberCount) {
    double[] baselinesNs = paths.stream().mapToDouble(SharedOffset::getBaselineNs).toArray();
    double[] residualsNs =
        paths.stream().mapToDouble(each -> getBaselineNs(each) - findOffsetNs(each)).toArray();
    double varianceRatio =
        StatUtils.variance(baselinesNs) / (MIN_VARIANCE + StatUtils.variance(residualsNs));
    return (paths.size() - 2) / 2.0 * Math.log(varianceRatio)
        - CombinatoricsUtils.binomialCoefficientLog(paths.size(), memberCount);
  }

  /** Returns whether most members dominate their workers, whose market time can differ. */
  private static boolean isOffsetOfWorkers(List<PathEvidence> members, List<PathEvidence> paths) {
    Map<Integer, Long> memberCounts = members.stream().collect(COUNT_BY_WORKER);
    Map<Integer, Long> totalCounts = paths.stream().collect(COUNT_BY_WORKER);
    memberCounts
        .entrySet()
        .removeIf(each -> 2 * each.getValue() <= totalCounts.getOrDefault(each.getKey(), 0L));
    return 2 * memberCounts.values().stream().mapToLong(count -> count).sum() > members.size();
  }

  /** Returns whether the members' reports exceed the group's by about {@code distanceNs}. */
  private static boolean isReported(
      double distanceNs, List<PathEvidence> members, List<PathEvidence> paths) {
    double limitNs = findMedianLimitNs(members);
    return Double.isFinite(limitNs)
        && limitNs - findMedianLimitNs(paths) > Math.max(distanceNs, limitNs) / 2;
  }

  private static double findMedianLimitNs(List<PathEvidence> paths) {
    return paths.stream()
        .mapToDouble(PathEvidence::errorLimitNs)
        .sorted()
        .toArray()[paths.size() / 2];
  }

  private static double getBaselineNs(PathEvidence path) {
    return path.baselineNs() + path.commonOffsetNs();
  }
}
