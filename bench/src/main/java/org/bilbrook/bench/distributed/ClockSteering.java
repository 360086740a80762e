package org.bilbrook.bench.distributed;

import java.util.ArrayDeque;
import java.util.Deque;
import org.apache.commons.math3.stat.regression.SimpleRegression;
import org.bilbrook.bench.load.TrueClock;

/**
 * Steers a {@link TrueClock} towards a reference on another machine, and bounds its error.
 *
 * <p>Each window keeps the exchange with the shortest round trip. A line fitted through the recent
 * windows gives the target, which the clock approaches by changing its rate: following each sample
 * would add network noise to every simulated gateway clock. The reference was read within the round
 * trip, so the error is at most the measured offset plus half of it, on any path.
 */
final class ClockSteering {
  private static final long WINDOW_NS = 500_000_000;
  private static final int LOCK_WINDOW_COUNT = 6;
  private static final int FITTED_WINDOW_COUNT = 60;
  private static final double CONVERGENCE_TIME_NS = 5e9;
  private static final double MAX_RATE_CORRECTION = 500e-6;

  /** A window whose best round trip is this many times the shortest one shows only a queue. */
  private static final int MAX_ROUND_TRIP_FACTOR = 3;

  private record Exchange(long hostNs, long referenceNs, long roundTripNs) {}

  private final TrueClock clock;
  private final Deque<Exchange> windows = new ArrayDeque<>();
  private Exchange best = new Exchange(0, 0, Long.MAX_VALUE);
  private long windowStartNs;
  private long shortestRoundTripNs = Long.MAX_VALUE;
  private volatile boolean isLocked;
  private volatile long uncertaintyNs;

  ClockSteering(TrueClock clock) {
    this.clock = clock;
  }

  /** Adds an exchange whose times of sending and receiving are the host's monotonic clock. */
  void addExchange(long sendHostNs, long referenceNs, long receiveHostNs) {
    long roundTripNs = receiveHostNs - sendHostNs;
    if (best.roundTripNs() == Long.MAX_VALUE) {
      windowStartNs = receiveHostNs;
    }
    if (roundTripNs < best.roundTripNs()) {
      best = new Exchange(sendHostNs + roundTripNs / 2, referenceNs, roundTripNs);
    }
    if (receiveHostNs - windowStartNs >= WINDOW_NS) {
      closeWindow(receiveHostNs);
      best = new Exchange(0, 0, Long.MAX_VALUE);
    }
  }

  /** Returns whether the clock has been stepped to the reference; it only slews from then on. */
  boolean isLocked() {
    return isLocked;
  }

  /** Returns the largest bound on the clock's error in any window since it was locked. */
  long getUncertaintyNs() {
    return uncertaintyNs;
  }

  private void closeWindow(long hostNs) {
    shortestRoundTripNs = Math.min(shortestRoundTripNs, best.roundTripNs());
    windows.addLast(best);
    windows.removeIf(window -> window.roundTripNs() > MAX_ROUND_TRIP_FACTOR * shortestRoundTripNs);
    if (windows.size() > FITTED_WINDOW_COUNT) {
      windows.removeFirst();
    }
    if (windows.size() < LOCK_WINDOW_COUNT) {
      if (isLocked) {
        recordError(best);
      }
      return;
    }
    Exchange latest = windows.getLast();
    var regression = new SimpleRegression();
    for (Exchange window : windows) {
      long elapsedNs = window.hostNs() - latest.hostNs();
      regression.addData(
          (double) elapsedNs, (double) (window.referenceNs() - latest.referenceNs() - elapsedNs));
    }
    long elapsedNs = hostNs - latest.hostNs();
    long targetNs =
        latest.referenceNs() + elapsedNs + Math.round(regression.predict((double) elapsedNs));
    long errorNs = targetNs - clock.toTrueTimeNs(hostNs);
    if (!isLocked) {
      clock.stepClock(errorNs);
      errorNs = 0;
    }
    recordError(latest);
    clock.setRateCorrection(
        hostNs,
        Math.clamp(
            regression.getSlope() + errorNs / CONVERGENCE_TIME_NS,
            -MAX_RATE_CORRECTION,
            MAX_RATE_CORRECTION));
    isLocked = true;
  }

  private void recordError(Exchange exchange) {
    long offsetNs = exchange.referenceNs() - clock.toTrueTimeNs(exchange.hostNs());
    uncertaintyNs = Math.max(uncertaintyNs, Math.abs(offsetNs) + exchange.roundTripNs() / 2);
  }
}
