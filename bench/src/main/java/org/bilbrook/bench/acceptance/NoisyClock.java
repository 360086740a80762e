package org.bilbrook.bench.acceptance;

import java.time.Duration;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.bilbrook.client.clock.ClockSource;
import org.bilbrook.client.clock.HostClocks;

/**
 * A gateway's clock: true time plus an offset, a periodic drift and symmetric or skewed jitter. Its
 * reported bound is always true and has no margin. One clock in ten reports none, and the jitter of
 * one in forty grows to 500 microseconds.
 */
final class NoisyClock implements ClockSource {
  private static final long HOST_OFFSET_NS = HostClocks.SYSTEM.measureOffsetNs();
  private static final double DEGRADED_JITTER_NS = 500_000;
  private static final double DEGRADATION_DURATION_NS = 5e9;

  private final RandomGenerator random;
  private final long startNs = System.nanoTime();
  private final long epochOffsetNs;
  private final double offsetNs;
  private final double driftAmplitudeNs;
  private final double driftPeriodNs;
  private final double jitterNs;
  private final int skewSign;
  private final boolean isReportingBound;
  private final double degradationStartNs;

  /** True time is {@code commonOffset} ahead of the host's clock. */
  NoisyClock(long seed, int gatewayId, Duration commonOffset) {
    epochOffsetNs = HOST_OFFSET_NS + commonOffset.toNanos();
    random = new SplittableRandom(Payloads.mixBits(seed + gatewayId));
    offsetNs = random.nextDouble(-30_000, 30_000);
    driftAmplitudeNs = random.nextDouble(1_000, 5_000);
    driftPeriodNs = random.nextDouble(4e9, 20e9);
    jitterNs = random.nextDouble(2_000, 15_000);
    skewSign = random.nextInt(-1, 2);
    int clockClass = random.nextInt(40);
    isReportingBound = clockClass >= 4;
    degradationStartNs = clockClass == 4 ? random.nextDouble(5e9, 20e9) : Double.POSITIVE_INFINITY;
  }

  /** Returns a reading at the monotonic time {@code trueTimeNs}. */
  long readClock(long trueTimeNs) {
    double phase = (trueTimeNs - startNs) / driftPeriodNs;
    double drift = 4 * Math.abs(phase - Math.floor(phase) - 0.5) - 1;
    double uniform = random.nextDouble();
    double jitter =
        skewSign == 0 ? 2 * uniform - 1 : skewSign * (2 * uniform * uniform * uniform - 1);
    double errorNs = offsetNs + drift * driftAmplitudeNs + jitter * getJitterNs(trueTimeNs);
    return epochOffsetNs + trueTimeNs + (long) errorNs;
  }

  @Override
  public long getTimeNs() {
    return readClock(System.nanoTime());
  }

  @Override
  public long getBoundNs() {
    return isReportingBound
        ? (long) Math.ceil(Math.abs(offsetNs) + driftAmplitudeNs + getJitterNs(System.nanoTime()))
        : NO_BOUND;
  }

  private double getJitterNs(long trueTimeNs) {
    double progress = (trueTimeNs - startNs - degradationStartNs) / DEGRADATION_DURATION_NS;
    return jitterNs + Math.clamp(progress, 0, 1) * (DEGRADED_JITTER_NS - jitterNs);
  }
}
