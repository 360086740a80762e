package org.bilbrook.tools.scenario;

/**
 * An Ornstein-Uhlenbeck process, sampled exactly on a fixed grid and interpolated linearly, so that
 * its path depends on the seed alone and not on when it is read. A time before the current grid
 * step, which is only ever microseconds before it, gets the value at the start of the step.
 */
final class Wander {
  static final double CLIP_DEVIATIONS = 4;
  private static final long MIN_STEP_NS = 100_000;
  private static final long MAX_STEP_NS = 10_000_000;
  private static final int STEPS_PER_TIME_CONSTANT = 50;

  private final SeededRandom random;
  private final double deviationNs;
  private final long stepNs;
  private final double decay;
  private long stepStartNs;
  private double startValueNs;
  private double endValueNs;
  private double slope;

  Wander(double deviationNs, double timeConstantNs, long startNs, SeededRandom random) {
    this.random = random;
    this.deviationNs = deviationNs;
    stepNs = Math.clamp((long) timeConstantNs / STEPS_PER_TIME_CONSTANT, MIN_STEP_NS, MAX_STEP_NS);
    decay = Math.exp(-stepNs / timeConstantNs);
    stepStartNs = startNs - stepNs;
    endValueNs = clipValue(deviationNs * random.nextGaussian());
    advanceStep();
  }

  double getErrorNs(long timeNs) {
    while (timeNs - stepStartNs >= stepNs) {
      advanceStep();
    }
    return startValueNs + slope * Math.max(0, timeNs - stepStartNs);
  }

  private void advanceStep() {
    stepStartNs += stepNs;
    startValueNs = endValueNs;
    double innovationNs = deviationNs * Math.sqrt(1 - decay * decay) * random.nextGaussian();
    endValueNs = clipValue(startValueNs * decay + innovationNs);
    slope = (endValueNs - startValueNs) / stepNs;
  }

  private double clipValue(double valueNs) {
    return Math.clamp(valueNs, -CLIP_DEVIATIONS * deviationNs, CLIP_DEVIATIONS * deviationNs);
  }
}
