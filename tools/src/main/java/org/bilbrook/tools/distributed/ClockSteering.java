package org.bilbrook.tools.distributed;

import java.util.ArrayDeque;
import java.util.Deque;
import org.apache.commons.math3.optim.MaxEval;
import org.apache.commons.math3.optim.nonlinear.scalar.GoalType;
import org.apache.commons.math3.optim.univariate.BrentOptimizer;
import org.apache.commons.math3.optim.univariate.SearchInterval;
import org.apache.commons.math3.optim.univariate.UnivariateObjectiveFunction;
import org.bilbrook.tools.distributed.ClockErrorBound.Bound;
import org.bilbrook.tools.load.TrueClock;

/**
 * Steers a {@link TrueClock} towards a reference on another machine, and bounds its error.
 *
 * <p>The reference is read between an exchange's sending and its receipt, which bounds the offset
 * between the two hosts' oscillators from both sides. The target is the middle of the widest
 * straight band between those bounds. Only the fastest message of each direction touches the band,
 * so a congested path does not move true time, which would move every simulated clock on this host.
 * See journal/many-machines.md.
 */
final class ClockSteering {
  /** The assumed change of the relative rate of two hosts' oscillators within a run. */
  static final double OSCILLATOR_RATE_ERROR = 10e-6;

  static final long WINDOW_NS = 500_000_000;
  private static final int LOCK_WINDOW_COUNT = 20;
  private static final int FITTED_WINDOW_COUNT = 240;
  private static final double CONVERGENCE_TIME_NS = 5e9;
  private static final double MAX_RATE_CORRECTION = 500e-6;

  /** The tightest bounds of one window. */
  private record Window(Bound lower, Bound upper) {}

  private static final Window EMPTY_WINDOW =
      new Window(new Bound(0, Long.MIN_VALUE), new Bound(0, Long.MAX_VALUE));

  private final TrueClock clock;
  private final ClockErrorBound errorBound;
  private final Deque<Window> windows = new ArrayDeque<>();
  private Bound lower = EMPTY_WINDOW.lower();
  private Bound upper = EMPTY_WINDOW.upper();
  private long windowStartNs;
  private long previousHostNs;
  private long previousSteeringNs;
  private volatile boolean isLocked;

  /** {@code maxRateError} bounds how the rate of the reference's unsteered readings changes. */
  ClockSteering(TrueClock clock, double maxRateError) {
    this.clock = clock;
    errorBound = new ClockErrorBound(maxRateError);
  }

  /**
   * Adds an exchange whose times of sending and receiving are this host's monotonic clock.
   *
   * @param referenceNs the reference's reading
   * @param steeringNs that reading minus the reference host's monotonic clock, or 0 if unknown
   */
  void addExchange(long sendHostNs, long referenceNs, long steeringNs, long receiveHostNs) {
    if (upper.equals(EMPTY_WINDOW.upper())) {
      windowStartNs = receiveHostNs;
    }
    long oscillatorNs = referenceNs - steeringNs;
    if (oscillatorNs - receiveHostNs > lower.offsetNs()) {
      lower = new Bound(receiveHostNs, oscillatorNs - receiveHostNs);
    }
    if (oscillatorNs - sendHostNs < upper.offsetNs()) {
      upper = new Bound(sendHostNs, oscillatorNs - sendHostNs);
    }
    if (receiveHostNs - windowStartNs >= WINDOW_NS) {
      closeWindow();
      if (windows.size() >= LOCK_WINDOW_COUNT) {
        steerClock(receiveHostNs, steeringNs);
      }
      previousHostNs = receiveHostNs;
      previousSteeringNs = steeringNs;
    }
  }

  /** Returns whether the clock has been stepped to the reference; it only slews from then on. */
  boolean isLocked() {
    return isLocked;
  }

  /** Excludes the errors so far from the uncertainty, because no time has been recorded yet. */
  void startMeasurement() {
    errorBound.startMeasurement();
  }

  /** Returns a bound on the clock's largest error since it was locked, or the measurement began. */
  long getUncertaintyNs() {
    return errorBound.computeMaxErrorNs();
  }

  private void closeWindow() {
    windows.addLast(new Window(lower, upper));
    if (windows.size() > FITTED_WINDOW_COUNT) {
      windows.removeFirst();
    }
    lower = EMPTY_WINDOW.lower();
    upper = EMPTY_WINDOW.upper();
  }

  private void steerClock(long hostNs, long steeringNs) {
    Bound origin = new Bound(hostNs, windows.getLast().lower().offsetNs());
    double rate =
        new BrentOptimizer(1e-6, 1e-8)
            .optimize(
                new UnivariateObjectiveFunction(
                    trialRate -> findUpperNs(origin, trialRate) - findLowerNs(origin, trialRate)),
                GoalType.MAXIMIZE,
                new SearchInterval(-MAX_RATE_CORRECTION, MAX_RATE_CORRECTION),
                MaxEval.unlimited())
            .getPoint();
    long offsetNs =
        origin.offsetNs() + Math.round((findUpperNs(origin, rate) + findLowerNs(origin, rate)) / 2);
    long errorNs = hostNs + offsetNs + steeringNs - clock.toTrueTimeNs(hostNs);
    if (!isLocked) {
      clock.stepClock(errorNs);
      errorNs = 0;
    }
    var applied = new Bound(hostNs, clock.toTrueTimeNs(hostNs) - steeringNs - hostNs);
    errorBound.addWindow(windows.getLast().lower(), windows.getLast().upper(), applied, rate);
    double steeringRate = (double) (steeringNs - previousSteeringNs) / (hostNs - previousHostNs);
    clock.setRateCorrection(
        hostNs,
        Math.clamp(
            rate + steeringRate + errorNs / CONVERGENCE_TIME_NS,
            -MAX_RATE_CORRECTION,
            MAX_RATE_CORRECTION));
    isLocked = true;
  }

  private double findLowerNs(Bound origin, double rate) {
    return windows.stream()
        .mapToDouble(window -> projectBound(window.lower(), origin, rate))
        .max()
        .orElseThrow();
  }

  private double findUpperNs(Bound origin, double rate) {
    return windows.stream()
        .mapToDouble(window -> projectBound(window.upper(), origin, rate))
        .min()
        .orElseThrow();
  }

  /** Returns the offset of {@code bound}, moved along {@code rate} and relative to the origin. */
  private static double projectBound(Bound bound, Bound origin, double rate) {
    return bound.offsetNs() - origin.offsetNs() + rate * (origin.hostNs() - bound.hostNs());
  }
}
