package org.bilbrook.server.ingress;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * A worker's estimates of the rates at which the leader resolves its backlog, and of the delay that
 * remains without a queue. Outcomes arrive in bursts up to one such base delay apart, so time
 * constants grow in proportion to a long one, which keeps the control loop's gain constant.
 */
final class LeaderRates {
  /** A younger backlog is orders in flight, however large it is. */
  static final long IN_FLIGHT_AGE_NS = MILLISECONDS.toNanos(30);

  // The fast average follows the start of a surge, and the slow one bridges bursts of outcomes.
  private static final double FAST_TIME_CONSTANT_NS = (double) MILLISECONDS.toNanos(80);
  private static final long SLOW_TIME_CONSTANT_NS = MILLISECONDS.toNanos(250);

  /** With a queue, the capacity falls to the resolved rate with this time constant. */
  static final long CAPACITY_MEASUREMENT_NS = 2 * SLOW_TIME_CONSTANT_NS;

  /** Without a queue the resolved rate is only the load, so the capacity is kept for longer. */
  private static final long IDLE_CAPACITY_TIME_CONSTANT_NS = MILLISECONDS.toNanos(20_000);

  /** Behind a queue that has lasted this long, a peak is only a burst of outcomes. */
  private static final long MAX_BURST_QUEUE_NS = MILLISECONDS.toNanos(2000);

  private long queueDurationNs;
  private long previousBacklogAgeNs;
  private double fastBytesPerNs;
  private double slowBytesPerNs;

  /** The resolved rate while there is a queue, without even short stalls. */
  private double runningBytesPerNs;

  private double capacityBytesPerNs;
  private double equalShareBytesPerNs;
  private double baseDelayNs;

  double getResolvedBytesPerNs() {
    return slowBytesPerNs;
  }

  /** Returns the recent peak rate, at which the leader drains a backlog while it runs. */
  double getCapacityBytesPerNs() {
    return capacityBytesPerNs;
  }

  /** Returns the mean rate at which the leader reads from a worker, or 0 under one of 0.4.0. */
  double getEqualShareBytesPerNs() {
    return equalShareBytesPerNs;
  }

  /** Returns the time from an order's arrival to its outcome without a queue. */
  double getBaseDelayNs() {
    return baseDelayNs;
  }

  /** Scales {@code durationNs} by the factor that makes the slow average span a base delay. */
  double scaleDurationNs(long durationNs) {
    return durationNs * Math.max(1, baseDelayNs / SLOW_TIME_CONSTANT_NS);
  }

  /** At the start of a surge, the slow average still shows the earlier load. */
  void adoptFastRate() {
    slowBytesPerNs = Math.max(slowBytesPerNs, fastBytesPerNs);
  }

  /** Adds the measurements of an interval of {@code elapsedNs}. */
  void addInterval(
      long elapsedNs,
      long resolvedLength,
      long equalShareLength,
      long currentBaseDelayNs,
      long backlogAgeNs) {
    fastBytesPerNs =
        computeAverage(fastBytesPerNs, resolvedLength, FAST_TIME_CONSTANT_NS, elapsedNs);
    // A slow leader can resolve a long queue in one burst, which took it that queue's age.
    double slowTimeConstantNs =
        Math.max(
            scaleDurationNs(SLOW_TIME_CONSTANT_NS),
            resolvedLength > slowBytesPerNs * elapsedNs ? (double) previousBacklogAgeNs : 0);
    previousBacklogAgeNs = backlogAgeNs;
    slowBytesPerNs = computeAverage(slowBytesPerNs, resolvedLength, slowTimeConstantNs, elapsedNs);
    equalShareBytesPerNs =
        computeAverage(equalShareBytesPerNs, equalShareLength, FAST_TIME_CONSTANT_NS, elapsedNs);
    baseDelayNs +=
        (currentBaseDelayNs - baseDelayNs) * elapsedNs / (FAST_TIME_CONSTANT_NS + elapsedNs);
    boolean hasQueue = backlogAgeNs > IN_FLIGHT_AGE_NS + baseDelayNs;
    queueDurationNs = hasQueue ? queueDurationNs + elapsedNs : 0;
    if (queueDurationNs > scaleDurationNs(MAX_BURST_QUEUE_NS)) {
      capacityBytesPerNs = slowBytesPerNs;
      return;
    }
    double timeConstantNs =
        hasQueue ? scaleDurationNs(CAPACITY_MEASUREMENT_NS) : IDLE_CAPACITY_TIME_CONSTANT_NS;
    capacityBytesPerNs =
        Math.max(fastBytesPerNs, computeAverage(capacityBytesPerNs, 0, timeConstantNs, elapsedNs));
    if (hasQueue && elapsedNs <= IN_FLIGHT_AGE_NS) {
      runningBytesPerNs =
          computeAverage(runningBytesPerNs, resolvedLength, FAST_TIME_CONSTANT_NS, elapsedNs);
      capacityBytesPerNs = Math.max(capacityBytesPerNs, runningBytesPerNs);
    }
  }

  /** Returns an exponential moving average after {@code length} bytes in {@code elapsedNs}. */
  static double computeAverage(
      double bytesPerNs, long length, double timeConstantNs, long elapsedNs) {
    return (bytesPerNs * timeConstantNs + length) / (timeConstantNs + elapsedNs);
  }
}
