package org.bilbrook.tools.acceptance;

import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.bilbrook.client.clock.ClockSource;
import org.bilbrook.transport.HostClocks;

/**
 * A gateway's clock: true time plus an offset, a periodic drift and symmetric or skewed jitter. Its
 * reported bound is always true and has no margin; one clock in ten reports none.
 *
 * <p>With {@link FaultKind#CLOCK}, the jitter of one clock in twenty grows to 500 microseconds and
 * later recovers. Another one in twenty steps away and back at intervals of 30 ms to 6 s, by up to
 * 3 ms or by the offset of TAI, and signals each step.
 */
final class NoisyClock implements ClockSource {
  private static final long HOST_OFFSET_NS = HostClocks.SYSTEM.measureOffsetNs();
  private static final double DEGRADED_JITTER_NS = 500_000;
  private static final long RAMP_DURATION_NS = 5_000_000_000L;
  private static final long DEGRADED_DURATION_NS = 20_000_000_000L;
  private static final double TAI_OFFSET_NS = 37e9;

  private final int gatewayId;
  private final RandomGenerator random;
  private final long startNs;
  private final long epochOffsetNs;
  private final double offsetNs;
  private final double driftAmplitudeNs;
  private final double driftPeriodNs;
  private final double jitterNs;
  private final int skewSign;
  private final boolean isReportingBound;
  private final boolean isDegrading;
  private final long degradationStartNs;
  private final double stepNs;
  private final long stepIntervalNs;

  /** Equal arguments give the same clock; {@code startNs} is the start of the recording. */
  NoisyClock(RecordOptions options, int gatewayId, long startNs) {
    this.gatewayId = gatewayId;
    this.startNs = startNs;
    epochOffsetNs = HOST_OFFSET_NS + options.commonOffset().toNanos();
    random = new SplittableRandom(Payloads.mixBits(options.seed() + gatewayId));
    offsetNs = random.nextDouble(-30_000, 30_000);
    driftAmplitudeNs = random.nextDouble(1_000, 5_000);
    driftPeriodNs = random.nextDouble(4e9, 20e9);
    jitterNs = random.nextDouble(2_000, 15_000);
    skewSign = random.nextInt(-1, 2);
    int faultClass = options.faultKinds().contains(FaultKind.CLOCK) ? random.nextInt(20) : -1;
    isDegrading = faultClass == 0;
    degradationStartNs = startNs + RAMP_DURATION_NS + random.nextLong(15_000_000_000L);
    stepNs = faultClass == 1 ? drawStepNs(random) : 0;
    isReportingBound = isDegrading || random.nextInt(stepNs == 0 ? 10 : 3) > 0;
    // Without a reported bound, nothing is promised about a step that no probe shows.
    double minIntervalNs = isReportingBound ? 3e7 : 1e9;
    stepIntervalNs = (long) Math.exp(random.nextDouble(Math.log(minIntervalNs), Math.log(6e9)));
  }

  /** Returns a reading at the monotonic time {@code trueTimeNs}. */
  long readClock(long trueTimeNs) {
    double phase = (trueTimeNs - startNs) / driftPeriodNs;
    double drift = 4 * Math.abs(phase - Math.floor(phase) - 0.5) - 1;
    double uniform = random.nextDouble();
    double jitter =
        skewSign == 0 ? 2 * uniform - 1 : skewSign * (2 * uniform * uniform * uniform - 1);
    double errorNs =
        getOffsetNs(trueTimeNs) + drift * driftAmplitudeNs + jitter * getJitterNs(trueTimeNs);
    return epochOffsetNs + trueTimeNs + (long) errorNs;
  }

  /** Returns the period in which the jitter is at its maximum, if this clock degrades. */
  Optional<Manifest.Degradation> getDegradation() {
    return isDegrading
        ? Optional.of(
            new Manifest.Degradation(
                gatewayId, degradationStartNs, degradationStartNs + DEGRADED_DURATION_NS))
        : Optional.empty();
  }

  @Override
  public long getTimeNs() {
    return readClock(System.nanoTime());
  }

  @Override
  public long getBoundNs() {
    if (!isReportingBound) {
      return NO_BOUND;
    }
    long nowNs = System.nanoTime();
    return (long) Math.ceil(Math.abs(getOffsetNs(nowNs)) + driftAmplitudeNs + getJitterNs(nowNs));
  }

  @Override
  public int getStepCount() {
    return stepNs == 0 ? 0 : countSteps(System.nanoTime());
  }

  private static double drawStepNs(RandomGenerator random) {
    double lengthNs = random.nextInt(4) == 0 ? TAI_OFFSET_NS : random.nextDouble(1e5, 3e6);
    return random.nextBoolean() ? lengthNs : -lengthNs;
  }

  private int countSteps(long trueTimeNs) {
    return (int) ((trueTimeNs - startNs) / stepIntervalNs);
  }

  private double getOffsetNs(long trueTimeNs) {
    return stepNs != 0 && countSteps(trueTimeNs) % 2 == 1 ? offsetNs + stepNs : offsetNs;
  }

  private double getJitterNs(long trueTimeNs) {
    long ageNs = trueTimeNs - degradationStartNs;
    if (!isDegrading || ageNs > DEGRADED_DURATION_NS) {
      return jitterNs;
    }
    double progress = Math.clamp(1 + (double) ageNs / RAMP_DURATION_NS, 0, 1);
    return jitterNs + progress * (DEGRADED_JITTER_NS - jitterNs);
  }
}
