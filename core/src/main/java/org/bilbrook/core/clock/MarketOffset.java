package org.bilbrook.core.clock;

import static java.util.stream.Collectors.groupingBy;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import org.apache.commons.math3.stat.StatUtils;

/**
 * The firms' consensus minus market time. See journal/market-offset.md.
 *
 * @param uncertaintyNs how far causality lets the true consensus be from {@code offsetNs}
 * @param isProven whether reported bounds prove {@code uncertaintyNs}. Otherwise it is an estimate
 */
record MarketOffset(long offsetNs, long uncertaintyNs, boolean isProven) {
  static final MarketOffset INITIAL = new MarketOffset(0, 100_000, false);

  /** The most that the report or the path of one firm adds to the other firms' bounds. */
  private static final long MAX_SINGLE_FIRM_UNCERTAINTY_NS = 250_000;

  /** In the vote, a clock without a report counts as one with this bound. */
  private static final double UNREPORTED_BOUND_NS = 50_000;

  /** The share of the firms whose intervals may be false at either end. */
  private static final double TAIL_PERCENT = 25;

  /**
   * Keeps the offset in force unless another has more votes. A firm votes for each offset under
   * which one of its clocks is right. The service hosts' wall clocks have one vote, and no offset
   * is elected that is beyond max_window from both them and market time.
   */
  static MarketOffset electOffset(Collection<ClockSummary> summaries, long utcOffsetNs) {
    List<PathEvidence> paths = findPaths(summaries, summary -> true);
    if (paths.isEmpty()) {
      return INITIAL;
    }
    long[] offsetsInForceNs =
        paths.stream().mapToLong(PathEvidence::marketOffsetNs).sorted().toArray();
    long offsetNs = offsetsInForceNs[paths.size() / 2];
    // OFFSET_BEYOND_WINDOW depends on the offset in force, so such a gateway keeps its vote.
    List<PathEvidence> voters =
        findPaths(summaries, summary -> summary.status() != ClockStatus.BOUND_BEYOND_WINDOW);
    if (!voters.isEmpty()) {
      for (long anchorNs : new long[] {0, utcOffsetNs}) {
        offsetNs = electAroundAnchor(voters, anchorNs, offsetNs, utcOffsetNs);
      }
    }
    return createWithUncertainty(voters, offsetNs);
  }

  /** Returns what a bound that rests on a report adds for the uncertainty. */
  long getBoundMarginNs() {
    return isProven ? uncertaintyNs : Math.min(uncertaintyNs, MAX_SINGLE_FIRM_UNCERTAINTY_NS);
  }

  /** Returns the firms' median shift if this offset has followed it, and otherwise 0. */
  long findCommonShiftNs(Collection<ClockSummary> summaries) {
    List<PathEvidence> paths = findPaths(summaries, summary -> true);
    if (paths.isEmpty()) {
      return 0;
    }
    long shiftNs = findConsensusNs(paths, PathEvidence::shiftNs, 0);
    long distanceNs = findConsensusNs(paths, MarketOffset::getMiddleNs, offsetNs) - offsetNs;
    boolean isFollowed = Math.abs(distanceNs) < Math.abs(distanceNs - shiftNs);
    return isFollowed && Math.abs(shiftNs) > UNREPORTED_BOUND_NS ? shiftNs : 0;
  }

  private static List<PathEvidence> findPaths(
      Collection<ClockSummary> summaries, Predicate<ClockSummary> isIncluded) {
    return summaries.stream()
        .filter(isIncluded)
        .map(ClockSummary::path)
        .filter(path -> path.minOffsetNs() <= path.maxOffsetNs())
        .toList();
  }

  /** Returns {@code offsetNs}, or a better offset within max_window of {@code anchorNs}. */
  private static long electAroundAnchor(
      List<PathEvidence> paths, long anchorNs, long offsetNs, long utcOffsetNs) {
    long maxWindowNs = paths.get(0).maxWindowNs();
    // The middle of a wide interval, as behind a long queue, can be anywhere. It only votes.
    List<PathEvidence> proposers =
        paths.stream()
            .filter(path -> Math.abs(getMiddleNs(path) - anchorNs) <= (double) maxWindowNs)
            .toList();
    if (proposers.isEmpty()) {
      long candidateNs = clampToIntervals(paths, anchorNs, anchorNs, maxWindowNs);
      return countVotes(paths, candidateNs) > countVotes(paths, offsetNs) ? candidateNs : offsetNs;
    }
    long consensusNs = findConsensusNs(proposers, MarketOffset::getMiddleNs, anchorNs);
    long candidateNs = clampToIntervals(paths, consensusNs, anchorNs, maxWindowNs);
    int hostVote =
        Long.signum(Math.abs(offsetNs - utcOffsetNs) - Math.abs(candidateNs - utcOffsetNs));
    // While most proposers support both offsets, only a large move is worth its wider bounds.
    boolean isMoveNeeded =
        2 * countVotes(removeAgreeingPaths(proposers, offsetNs), candidateNs)
                > countVotes(proposers, candidateNs)
            || Math.abs(consensusNs - offsetNs) > maxWindowNs / 8;
    return isMoveNeeded && countVotes(paths, candidateNs) + hostVote > countVotes(paths, offsetNs)
        ? candidateNs
        : offsetNs;
  }

  /** Returns the median over the firms of each firm's median value. */
  static long findConsensusNs(
      List<PathEvidence> paths, ToDoubleFunction<PathEvidence> getValue, long anchorNs) {
    List<Double> firmOffsetsNs =
        paths.stream().collect(groupingBy(PathEvidence::firmId)).values().stream()
            .map(own -> findMedian(own.stream().map(getValue::applyAsDouble).toList(), anchorNs))
            .toList();
    return Math.round(findMedian(firmOffsetsNs, anchorNs));
  }

  /**
   * Clamps {@code valueNs} to the intersection of the intervals within {@code radiusNs} of {@code
   * anchorNs}. An interval that is disjoint from nearer ones is left out.
   */
  private static long clampToIntervals(
      List<PathEvidence> paths, long valueNs, long anchorNs, long radiusNs) {
    Comparator<PathEvidence> byDistance =
        Comparator.comparingDouble(
            path -> Math.max(getLowEndNs(path) - valueNs, valueNs - getHighEndNs(path)));
    double lowNs = (double) (anchorNs - radiusNs);
    double highNs = (double) (anchorNs + radiusNs);
    for (PathEvidence path : paths.stream().sorted(byDistance).toList()) {
      double newLowNs = Math.max(lowNs, Math.ceil(getLowEndNs(path)));
      double newHighNs = Math.min(highNs, Math.floor(getHighEndNs(path)));
      if (newLowNs <= newHighNs) {
        lowNs = newLowNs;
        highNs = newHighNs;
      }
    }
    return (long) Numbers.clamp((double) valueNs, lowNs, highNs);
  }

  /** Of two middle values, returns the one nearer to {@code anchorNs}. */
  private static double findMedian(List<Double> valuesNs, long anchorNs) {
    return valuesNs.stream()
        .sorted()
        .skip((valuesNs.size() - 1) / 2)
        .limit(2 - valuesNs.size() % 2)
        .min(Comparator.comparingDouble(valueNs -> Math.abs(valueNs - anchorNs)))
        .orElseThrow();
  }

  private static long countVotes(List<PathEvidence> paths, long offsetNs) {
    return paths.stream()
        .filter(path -> supportsOffset(path, offsetNs))
        .mapToInt(PathEvidence::firmId)
        .distinct()
        .count();
  }

  private static List<PathEvidence> removeAgreeingPaths(List<PathEvidence> paths, long offsetNs) {
    return paths.stream().filter(path -> !supportsOffset(path, offsetNs)).toList();
  }

  /**
   * Each right clock confines the consensus to its interval, and a true report does for certain.
   */
  private static MarketOffset createWithUncertainty(List<PathEvidence> paths, long offsetNs) {
    List<PathEvidence> agreeingPaths =
        paths.stream().filter(path -> supportsOffset(path, offsetNs)).toList();
    if (agreeingPaths.isEmpty()) {
      return new MarketOffset(offsetNs, INITIAL.uncertaintyNs, false);
    }
    List<PathEvidence> reporters =
        agreeingPaths.stream().filter(path -> Double.isFinite(path.reportedBoundNs())).toList();
    if (!reporters.isEmpty()) {
      long uncertaintyNs =
          computeUncertaintyNs(
              reporters,
              offsetNs,
              selectTailPercent(reporters, agreeingPaths.size() < paths.size()));
      long limitNs =
          countVotes(reporters, offsetNs) == 1
              ? MAX_SINGLE_FIRM_UNCERTAINTY_NS
              : ClockSettings.computeMaxBracketNs(paths.get(0).maxWindowNs());
      if (uncertaintyNs <= limitNs) {
        return new MarketOffset(offsetNs, uncertaintyNs, true);
      }
    }
    return new MarketOffset(
        offsetNs, computeUncertaintyNs(agreeingPaths, offsetNs, TAIL_PERCENT), false);
  }

  /**
   * Among a few firms the quartile is one firm's value. A single false report must not refute a
   * clock that disputes the offset, so the second value then counts.
   */
  private static double selectTailPercent(List<PathEvidence> reporters, boolean isDisputed) {
    long firmCount = reporters.stream().mapToInt(PathEvidence::firmId).distinct().count();
    return isDisputed && firmCount > 2
        ? Math.max(TAIL_PERCENT, 200.0 / (firmCount + 1))
        : TAIL_PERCENT;
  }

  private static long computeUncertaintyNs(
      List<PathEvidence> voters, long offsetNs, double tailPercent) {
    return Math.round(
        Math.max(
            offsetNs - computePercentile(voters, MarketOffset::getLowEndNs, 100 - tailPercent),
            computePercentile(voters, MarketOffset::getHighEndNs, tailPercent) - offsetNs));
  }

  private static double computePercentile(
      List<PathEvidence> paths, ToDoubleFunction<PathEvidence> getValue, double percent) {
    double[] firmValues =
        paths.stream().collect(groupingBy(PathEvidence::firmId)).values().stream()
            .mapToDouble(own -> getValue.applyAsDouble(own.get(0)))
            .toArray();
    return StatUtils.percentile(firmValues, percent);
  }

  private static boolean supportsOffset(PathEvidence path, long offsetNs) {
    return getLowEndNs(path) <= (double) offsetNs && (double) offsetNs <= getHighEndNs(path);
  }

  private static double getMiddleNs(PathEvidence path) {
    return (path.minOffsetNs() + path.maxOffsetNs()) / 2;
  }

  private static double getLowEndNs(PathEvidence path) {
    return path.minOffsetNs() - getBoundNs(path);
  }

  private static double getHighEndNs(PathEvidence path) {
    return path.maxOffsetNs() + getBoundNs(path);
  }

  private static double getBoundNs(PathEvidence path) {
    return Double.isFinite(path.reportedBoundNs()) ? path.reportedBoundNs() : UNREPORTED_BOUND_NS;
  }
}
