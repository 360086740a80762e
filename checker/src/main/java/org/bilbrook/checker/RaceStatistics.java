package org.bilbrook.checker;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import org.agrona.collections.Int2ObjectHashMap;
import org.bilbrook.checker.report.Report;
import org.jspecify.annotations.Nullable;

/**
 * Accuracy and win ratios of the races in the measurement period. A race consists of its sequenced
 * orders, which are exactly its rows in the sample.
 */
final class RaceStatistics {
  private static final long RACE_LIFETIME_NS = RunPeriods.NANOS_PER_SECOND;
  private static final long DEGRADED_GRACE_NS = 2 * RunPeriods.NANOS_PER_SECOND;
  private static final double MIN_EXPECTED_WINS = 100;

  /** A typical clock's error. A correction of a larger error of true time is scored as wrong. */
  static final long MAX_TIME_UNCERTAINTY_NS = 10_000;

  private record Entry(
      int gatewayId, boolean isHealthy, long trueTimeNs, long stampNs, long referenceTimeNs) {}

  /** {@code entries} is in sequence order. */
  private record Race(int raceId, long timeNs, List<Entry> entries) {}

  private final RunDescription run;
  private final RunPeriods periods;
  private final Int2ObjectHashMap<Race> raceById = new Int2ObjectHashMap<>();
  private final ArrayDeque<Race> openRaces = new ArrayDeque<>();

  /** The time from which each gateway's wins count. */
  private final long[] winStartNs;

  private final double[] wins;
  private final double[] rawWins;
  private final double[] referenceWins;
  private final double[] uncorrectedWins;
  private final double[] expectedWins;
  private long pairCount;
  private long correctCount;
  private double rawCorrectCount;
  private double referenceCorrectCount;

  RaceStatistics(RunDescription run) {
    this.run = run;
    this.periods = new RunPeriods(run);
    winStartNs = run.gateways().stream().mapToLong(RaceStatistics::getWinStartNs).toArray();
    wins = new double[winStartNs.length];
    rawWins = new double[winStartNs.length];
    referenceWins = new double[winStartNs.length];
    uncorrectedWins = new double[winStartNs.length];
    expectedWins = new double[winStartNs.length];
  }

  /** Returns whether the order's race is measured; its first sequenced order decides that. */
  boolean recordOrder(SequencedOrder order) {
    Race race = raceById.get(order.raceId);
    if (race == null) {
      while (!openRaces.isEmpty()
          && order.trueTimeNs - openRaces.element().timeNs() > RACE_LIFETIME_NS) {
        closeOldestRace();
      }
      race = new Race(order.raceId, order.trueTimeNs, new ArrayList<>());
      raceById.put(order.raceId, race);
      openRaces.add(race);
    }
    long referenceTimeNs = order.stampNs - order.meanErrorNs;
    race.entries.add(
        new Entry(
            order.gatewayId, order.isHealthy, order.trueTimeNs, order.stampNs, referenceTimeNs));
    return periods.isMeasured(race.timeNs);
  }

  void finishRaces() {
    while (!openRaces.isEmpty()) {
      closeOldestRace();
    }
  }

  long getPairCount() {
    return pairCount;
  }

  @Nullable Double getAccuracy() {
    return Ratios.divide(correctCount, pairCount);
  }

  @Nullable Double getRawAccuracy() {
    return Ratios.divide(rawCorrectCount, (double) pairCount);
  }

  @Nullable Double getReferenceAccuracy() {
    return Ratios.divide(referenceCorrectCount, (double) pairCount);
  }

  @Nullable Double getGain() {
    return Ratios.divide(correctCount - rawCorrectCount, referenceCorrectCount - rawCorrectCount);
  }

  /** Returns why true time cannot decide the races, or null if it can. */
  @Nullable String findUnjudgedReason() {
    return run.timeUncertaintyNs() > MAX_TIME_UNCERTAINTY_NS
        ? "true time is uncertain by %d ns, more than the limit of %d ns"
            .formatted(run.timeUncertaintyNs(), MAX_TIME_UNCERTAINTY_NS)
        : null;
  }

  /** Returns the gateways that have enough expected wins for a ratio. */
  List<Report.WinRatio> getWinRatios() {
    List<Report.WinRatio> ratios = new ArrayList<>();
    for (int i = 0; i < wins.length; i++) {
      double expected = expectedWins[i];
      if (expected >= MIN_EXPECTED_WINS) {
        boolean isDegraded = run.gateways().get(i).namedByClockEvent();
        ratios.add(
            new Report.WinRatio(
                i, isDegraded, expected, wins[i] / expected, rawWins[i] / expected));
      }
    }
    return ratios;
  }

  /** Returns the gateways that have enough expected wins for a ratio. */
  List<WinRatioCheck.Wins> listWins() {
    return getWinRatios().stream()
        .map(Report.WinRatio::gatewayId)
        .map(
            id ->
                new WinRatioCheck.Wins(
                    id,
                    wins[id],
                    expectedWins[id],
                    rawWins[id],
                    referenceWins[id],
                    uncorrectedWins[id]))
        .toList();
  }

  List<Double> getWinRatios(IntPredicate gatewayFilter) {
    return getWinRatios().stream()
        .filter(each -> gatewayFilter.test(each.gatewayId()))
        .map(Report.WinRatio::ratio)
        .toList();
  }

  private void closeOldestRace() {
    Race race = openRaces.remove();
    raceById.remove(race.raceId);
    if (!periods.isMeasured(race.timeNs)) {
      return;
    }
    List<Entry> entries = race.entries;
    for (int second = 1; second < entries.size(); second++) {
      for (int first = 0; first < second; first++) {
        recordPair(entries.get(first), entries.get(second));
      }
    }
    addWin(wins, entries.getFirst(), 1);
    shareWin(rawWins, entries, Entry::stampNs);
    shareWin(referenceWins, entries, Entry::referenceTimeNs);
    shareWin(expectedWins, entries, Entry::trueTimeNs);
    for (Entry entry : entries) {
      if (entries.stream()
          .allMatch(
              other ->
                  other.gatewayId == entry.gatewayId || entry.stampNs < other.referenceTimeNs)) {
        addWin(uncorrectedWins, entry, 1);
      }
    }
  }

  private void recordPair(Entry first, Entry second) {
    int trueOrder = Long.signum(second.trueTimeNs - first.trueTimeNs);
    if (first.isHealthy && second.isHealthy && trueOrder != 0) {
      pairCount++;
      correctCount += trueOrder > 0 ? 1 : 0;
      rawCorrectCount += scoreOrder(trueOrder, second.stampNs - first.stampNs);
      referenceCorrectCount +=
          scoreOrder(trueOrder, second.referenceTimeNs - first.referenceTimeNs);
    }
  }

  /** Gives the entries with the lowest time an equal share of one win. */
  private void shareWin(double[] counts, List<Entry> entries, ToLongFunction<Entry> timeGetter) {
    long minTimeNs = Long.MAX_VALUE;
    int tieCount = 0;
    for (Entry entry : entries) {
      long timeNs = timeGetter.applyAsLong(entry);
      if (timeNs <= minTimeNs) {
        tieCount = timeNs == minTimeNs ? tieCount + 1 : 1;
        minTimeNs = timeNs;
      }
    }
    for (Entry entry : entries) {
      if (timeGetter.applyAsLong(entry) == minTimeNs) {
        addWin(counts, entry, 1.0 / tieCount);
      }
    }
  }

  private void addWin(double[] counts, Entry entry, double share) {
    if (entry.trueTimeNs >= winStartNs[entry.gatewayId]) {
      counts[entry.gatewayId] += share;
    }
  }

  /** Returns 1 for the true order, 0 for the opposite, and 0.5 for a tie. */
  private static double scoreOrder(int trueOrder, long differenceNs) {
    return 0.5 + 0.5 * trueOrder * Long.signum(differenceNs);
  }

  private static long getWinStartNs(RunDescription.Gateway gateway) {
    if (!gateway.namedByClockEvent()) {
      return Long.MIN_VALUE;
    }
    return gateway.degradations().isEmpty()
        ? RunDescription.NEVER
        : gateway.degradations().getFirst().startNs() + DEGRADED_GRACE_NS;
  }
}
