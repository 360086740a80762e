package org.bilbrook.tools.peer;

import java.util.ArrayList;
import java.util.List;

/** Finds the highest rate that a system holds with p99 under 20 ms, to within 12%. */
final class RateSearch {

  private static final double RESOLUTION = 1.12;
  private static final double FIRST_STEP = 1.55;
  private static final double MIN_SHARE_OF_START_RATE = 0.05;

  /** Runs a system once. */
  @FunctionalInterface
  interface Trial {
    TrialResult runAt(double ordersPerSecond) throws InterruptedException;
  }

  private final Trial trial;
  private final List<TrialResult> trials = new ArrayList<>();
  private final List<Double> highestRates = new ArrayList<>();
  private final double minRate;
  private double startRate;

  RateSearch(Trial trial, double startRate) {
    this.trial = trial;
    this.startRate = startRate;
    minRate = MIN_SHARE_OF_START_RATE * startRate;
  }

  /** Searches once. A repetition starts at the previous result, in smaller steps. */
  void searchOnce() throws InterruptedException {
    double step = highestRates.isEmpty() ? FIRST_STEP : RESOLUTION;
    double heldRate = 0;
    double failedRate = Double.POSITIVE_INFINITY;
    double rate = startRate;
    while (failedRate > heldRate * RESOLUTION * 1.001 && rate >= minRate) {
      TrialResult result = trial.runAt(rate);
      trials.add(result);
      if (result.outcome() == TrialResult.Outcome.ERROR) {
        highestRates.add(0.0);
        return;
      }
      if (result.holdsRate()) {
        heldRate = rate;
      } else {
        failedRate = rate;
      }
      if (heldRate == 0) {
        rate /= step;
      } else {
        rate = Double.isInfinite(failedRate) ? rate * step : Math.sqrt(heldRate * failedRate);
      }
    }
    highestRates.add(heldRate);
    startRate = Math.max(heldRate, minRate);
  }

  /** Returns each search's result, which is 0 if no rate was held or a trial had an error. */
  List<Double> getHighestRates() {
    return highestRates;
  }

  List<TrialResult> getTrials() {
    return trials;
  }
}
