package org.bilbrook.checker;

import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** Checks that no gateway wins far more or fewer races than its clock's error explains. */
final class WinRatioCheck {
  private static final double MAX_FACTOR = 1.5;
  private static final double MAX_STANDARD_DEVIATION_COUNT = 4;

  /**
   * One gateway's first positions: in the feed, and under orders that favour no firm.
   *
   * @param expected by true time
   * @param raw by stamp
   * @param reference with every clock's true mean error subtracted
   * @param uncorrected with that of every other clock subtracted
   */
  record Wins(
      int gatewayId,
      double actual,
      double expected,
      double raw,
      double reference,
      double uncorrected) {}

  private final RunDescription run;
  private final ViolationLog violations;
  private final HostCapacity capacity;

  WinRatioCheck(RunDescription run, ViolationLog violations, HostCapacity capacity) {
    this.run = run;
    this.violations = violations;
    this.capacity = capacity;
  }

  void checkWins(List<Wins> winsByGateway) {
    for (Wins wins : winsByGateway) {
      RunDescription.Gateway gateway = run.gateways().get(wins.gatewayId());
      boolean isDegraded = gateway.namedByClockEvent();
      DoubleSummaryStatistics explained =
          DoubleStream.of(wins.expected(), wins.raw(), wins.reference(), wins.uncorrected())
              .summaryStatistics();
      // A degraded clock must not gain from its error, and its penalty may cost it every race.
      double maxCount = MAX_FACTOR * (isDegraded ? wins.expected() : explained.getMax());
      double minCount = isDegraded || !gateway.healthy() ? 0 : explained.getMin() / MAX_FACTOR;
      if (wins.actual() > maxCount + MAX_STANDARD_DEVIATION_COUNT * Math.sqrt(maxCount)
          || wins.actual() < minCount - MAX_STANDARD_DEVIATION_COUNT * Math.sqrt(minCount)) {
        reportWins(wins, minCount, maxCount);
      }
    }
  }

  private void reportWins(Wins wins, double minCount, double maxCount) {
    String finding =
        String.format(
            Locale.ROOT,
            "gateway %d won %.0f races, expected %.0f to %.0f, and %.0f in true time",
            wins.gatewayId(),
            wins.actual(),
            minCount,
            maxCount,
            wins.expected());
    if (run.timeUncertaintyNs() > RaceStatistics.MAX_TIME_UNCERTAINTY_NS) {
      violations.addUnjudged(
          Violation.WIN_RATIO,
          "%s; true time is uncertain by %d ns",
          finding,
          run.timeUncertaintyNs());
    } else if (!run.gateways().stream().allMatch(gateway -> gateway.path().isSymmetric())) {
      violations.addUnjudged(
          Violation.WIN_RATIO, "%s; an uneven path passes for a clock's error", finding);
    } else if (isMostlyStalled(wins.gatewayId())) {
      violations.addUnjudged(Violation.WIN_RATIO, "%s; %s", finding, capacity.describeCapacity());
    } else {
      violations.addViolation(Violation.WIN_RATIO, "%s", finding);
    }
  }

  private boolean isMostlyStalled(int gatewayId) {
    var seconds = new RunSeconds(run);
    long stalledCount =
        IntStream.range(seconds.getWarmUpCount(), seconds.getCount())
            .filter(index -> !capacity.hasCapacity(index, gatewayId))
            .count();
    return 2 * stalledCount > seconds.getCount() - seconds.getWarmUpCount();
  }
}
