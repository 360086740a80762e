package org.bilbrook.tools.peer;

import java.util.Locale;
import org.bilbrook.checker.report.Report;

/**
 * One run of the service or the peer at one rate.
 *
 * @param p99Us a refused or missing order counts as infinitely slow
 */
public record TrialResult(
    double ordersPerSecond,
    double p50Us,
    double p99Us,
    double p999Us,
    double refusedShare,
    Outcome outcome) {
  private static final double MAX_REFUSED_SHARE = 1e-4;
  static final double MAX_P99_US = 20_000;

  /** How a run ended. */
  public enum Outcome {
    COMPLETE,

    /** The load was not offered or not delivered in full. */
    INCOMPLETE,

    PROMISE_BROKEN,

    /** The run measured nothing, so it is no evidence of the system's capacity. */
    ERROR
  }

  static TrialResult createError(double ordersPerSecond) {
    return new TrialResult(
        ordersPerSecond,
        Report.INFINITE_US,
        Report.INFINITE_US,
        Report.INFINITE_US,
        1,
        Outcome.ERROR);
  }

  String formatFigures() {
    return String.format(
        Locale.ROOT,
        "p50 %,9.0f us  p99 %,9.0f us  p99.9 %,9.0f us  refused %.4f%%%s",
        p50Us,
        p99Us,
        p999Us,
        100 * refusedShare,
        outcome != Outcome.COMPLETE ? "  failed: " + outcome : carriesLoad() ? "" : "  failed");
  }

  /** Returns whether the system carried the load with p99 under 20 ms. */
  boolean holdsRate() {
    return carriesLoad() && p99Us < MAX_P99_US;
  }

  /** Returns whether the system carried the load, at any latency. */
  boolean carriesLoad() {
    return outcome == Outcome.COMPLETE && refusedShare <= MAX_REFUSED_SHARE;
  }
}
