package org.bilbrook.tools.scenario;

import java.util.random.RandomGenerator;

/** Distributions with mean 0 and standard deviation 1, clipped at 4 standard deviations. */
public enum JitterShape {
  GAUSSIAN(-4, 4),
  UNIFORM(-Math.sqrt(3), Math.sqrt(3)),
  LAPLACE(-4, 4),
  SKEW_LATE(-1, 4),
  SKEW_EARLY(-4, 1),
  BIMODAL(-4, 4);

  private static final double LAPLACE_SCALE = Math.sqrt(0.5);

  private final double minimum;
  private final double maximum;

  JitterShape(double minimum, double maximum) {
    this.minimum = minimum;
    this.maximum = maximum;
  }

  /** Draws one value in {@code [getMinimum(), getMaximum()]}. */
  public double drawJitter(RandomGenerator random) {
    double value =
        switch (this) {
          case GAUSSIAN -> random.nextGaussian();
          case UNIFORM -> minimum + (maximum - minimum) * random.nextDouble();
          case LAPLACE -> Math.copySign(random.nextExponential() * LAPLACE_SCALE, random.nextInt());
          case SKEW_LATE -> random.nextExponential() - 1;
          case SKEW_EARLY -> 1 - random.nextExponential();
          case BIMODAL ->
              (random.nextDouble() < 0.7 ? -0.62 : 1.447) + 0.32 * random.nextGaussian();
        };
    return value < minimum ? minimum : value > maximum ? maximum : value;
  }

  public double getMinimum() {
    return minimum;
  }

  public double getMaximum() {
    return maximum;
  }
}
