package org.bilbrook.client.clock;

import org.agrona.concurrent.NanoClock;
import org.bilbrook.core.clock.Probe;
import org.bilbrook.transport.TimestampConverter;
import org.jspecify.annotations.Nullable;

/** Fills the probe fields of outgoing frames. One per connection; not thread-safe. */
public final class ProbeSampler {
  private static final long MAX_READ_NS = 2_000;
  private static final int MAX_ATTEMPT_COUNT = 3;

  /** Above every max_window, so that the service refuses the frame's orders. */
  public static final long UNOBSERVED_BOUND_NS = 3_600_000_000_000L;

  private final ClockSource source;
  private final NanoClock monotonicClock;
  private final @Nullable NanoClock rawClock;
  private final @Nullable TimestampConverter rawConverter;
  private final SendDelayTracker sendDelay = new SendDelayTracker();
  private final Probe probe = new Probe();
  private long echoNs = Probe.NO_ECHO;

  /** On the raw clock, if there is one. */
  private long echoReceiveTimeNs;

  private long previousBoundNs;
  private long readDurationNs;
  private int coveredStepCount;

  /** The steps that certainly precede the last probe's reading. */
  private int probedStepCount;

  /** Creates the sampler of a host without a raw clock. */
  public ProbeSampler(ClockSource source, NanoClock monotonicClock) {
    this(source, monotonicClock, null);
  }

  /** {@code rawClock} is a monotonic clock that no time daemon slews, or null. */
  public ProbeSampler(ClockSource source, NanoClock monotonicClock, @Nullable NanoClock rawClock) {
    this.source = source;
    this.monotonicClock = monotonicClock;
    this.rawClock = rawClock;
    rawConverter =
        rawClock == null || rawClock.equals(monotonicClock)
            ? null
            : new TimestampConverter(monotonicClock, rawClock);
    coveredStepCount = source.getStepCount();
  }

  /**
   * Records a timestamp from the service, to be echoed.
   *
   * @param receiveTimeNs time of the socket read, on this sampler's monotonic clock
   */
  public void recordServiceTime(long serviceTimeNs, long receiveTimeNs) {
    echoNs = serviceTimeNs;
    echoReceiveTimeNs =
        rawConverter == null
            ? receiveTimeNs
            : rawConverter.convertTimestamp(receiveTimeNs, rawConverter.sampleClocks());
  }

  /**
   * Records how long after its reading the last probe left this host. The service would take half
   * of that for clock error, so later probes understate their held time by it.
   */
  public void recordSendDelay(long delayNs) {
    sendDelay.recordDelay(delayNs, probe.getMonotonicNs());
  }

  /** Discards the echo. Call it when the connection closes. */
  public void clearEcho() {
    echoNs = Probe.NO_ECHO;
  }

  /**
   * Reads the clocks. Call it immediately before the socket write, since any delay in between looks
   * like a longer uplink.
   *
   * @return a probe that is valid until the next call
   */
  public Probe sampleProbe() {
    long boundNs = source.getBoundNs();
    // The frame's orders were stamped since the previous probe, possibly under a larger bound.
    long frameBoundNs = combineBounds(boundNs, previousBoundNs);
    previousBoundNs = boundNs;
    probedStepCount = source.getStepCount();
    // The wall clock is read last, so that a stall cannot overstate the held time. A stall would
    // still look like jitter, so the clocks are read again and the fastest attempt is kept.
    NanoClock heldClock = rawClock == null ? monotonicClock : rawClock;
    long heldUntilNs = 0;
    long monotonicNs = 0;
    long readingNs = 0;
    long minDurationNs = Long.MAX_VALUE;
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT && minDurationNs > MAX_READ_NS; attempt++) {
      long startNs = heldClock.nanoTime();
      long attemptMonotonicNs = rawConverter == null ? startNs : monotonicClock.nanoTime();
      long timeNs = source.getTimeNs();
      long durationNs = heldClock.nanoTime() - startNs;
      if (durationNs < minDurationNs) {
        minDurationNs = durationNs;
        heldUntilNs = startNs;
        monotonicNs = attemptMonotonicNs;
        readingNs = timeNs;
      }
    }
    readDurationNs = minDurationNs;
    // The send delay lengthens the uplink, so this lengthens the downlink by as much.
    long heldNs =
        echoNs == Probe.NO_ECHO
            ? 0
            : Math.max(0, heldUntilNs - echoReceiveTimeNs - sendDelay.getMinDelayNs());
    return probe
        .set(readingNs, monotonicNs, echoNs, heldNs, frameBoundNs, source.getStepCount())
        .setRawMonotonicNs(rawClock == null ? Probe.NO_RAW_TIME : heldUntilNs);
  }

  /** Returns how long after its monotonic time the last probe's reading was taken at most. */
  public long getReadDurationNs() {
    return readDurationNs;
  }

  /**
   * Widens the last probe's bound to cover every order stamped since the previous call. Call it
   * once the frame's orders are fixed, since the clock can be stepped after its reading.
   *
   * @param hasOrders whether any order waits to be sent
   * @return whether the clock was stepped since the previous call
   */
  public boolean coverOrders(boolean hasOrders) {
    int stepCount = source.getStepCount();
    long boundNs = source.getBoundNs();
    // Between two steps the clock had an error for which no bound was read.
    int newStepCount = source.getStepCount() - coveredStepCount;
    long frameBoundNs = combineBounds(boundNs, probe.getReportedBoundNs());
    // Without a bound, only the probe's reading can show the size of a step.
    boolean isObserved =
        Integer.compareUnsigned(newStepCount, 1) <= 0
            && (frameBoundNs > 0 || stepCount == probedStepCount);
    coveredStepCount = stepCount;
    previousBoundNs = combineBounds(boundNs, previousBoundNs);
    probe.setReportedBoundNs(hasOrders && !isObserved ? UNOBSERVED_BOUND_NS : frameBoundNs);
    return newStepCount != 0;
  }

  private static long combineBounds(long firstNs, long secondNs) {
    return firstNs < 0 || secondNs < 0 ? Probe.NO_BOUND : Math.max(firstNs, secondNs);
  }
}
