package org.bilbrook.client.participant;

import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;
import org.bilbrook.client.clock.ClockSource;
import org.bilbrook.client.clock.ProbeSampler;
import org.bilbrook.core.clock.Probe;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.sbe.feed.ProgressEncoder;
import org.bilbrook.protocol.sbe.feed.RelayTimeDecoder;
import org.bilbrook.transport.Connection;
import org.jspecify.annotations.Nullable;

/** One session's exchange of times with its relay: the probes, and the bounds that they give. */
final class RelayClock {
  private static final long PROGRESS_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The first probes come faster, so that the relay soon knows the path delay. */
  private static final long INITIAL_PROGRESS_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final int INITIAL_PROGRESS_COUNT = 12;

  /** The echo of an older probe is ignored; it would give a wider bound than any spread target. */
  private static final int RECENT_PROBE_COUNT = 64;

  static final long UNKNOWN_LAG = -1;

  private final FeedCodec codec = new FeedCodec();
  private final ProgressEncoder progressEncoder = new ProgressEncoder();
  private final MarketTimeBracket marketTime;
  private final ProbeSampler probeSampler;
  private final SuspensionDetector suspensions;

  /** The clock of {@link #marketTime}, or null if that is the monotonic clock. */
  private final @Nullable NanoClock unslewedClock;

  private final long[] probeMonotonicTimesNs = new long[RECENT_PROBE_COUNT];
  private final long[] probeUnslewedTimesNs = new long[RECENT_PROBE_COUNT];
  private long nextProgressTimeNs;
  private long progressCount;
  private long echoTransitNs;
  private boolean hasFreshEcho;
  private long maxLagNs;
  private long minRelayTimeNs = Long.MAX_VALUE;

  /** The minimum width of {@link #marketTime}, which a backlog does not increase. */
  private long minRoundTripNs = Long.MAX_VALUE;

  RelayClock(ClockSource clockSource, NanoClock clock, @Nullable NanoClock unslewedClock) {
    this.unslewedClock = clock.equals(unslewedClock) ? null : unslewedClock;
    marketTime = new MarketTimeBracket(/* isClockRaw= */ unslewedClock != null);
    probeSampler = new ProbeSampler(clockSource, clock, unslewedClock);
    suspensions = new SuspensionDetector(clockSource);
    nextProgressTimeNs = clock.nanoTime();
  }

  void recordRelayTime(RelayTimeDecoder time, long receiveTimeNs) {
    if (time.sendTimeNs() == 0) {
      return;
    }
    minRelayTimeNs = Math.min(minRelayTimeNs, time.sendTimeNs());
    // Echo the message with the shortest transit since the last probe, which queued least.
    long transitNs = receiveTimeNs - time.sendTimeNs();
    if (!hasFreshEcho || transitNs - echoTransitNs < 0) {
      hasFreshEcho = true;
      echoTransitNs = transitNs;
      probeSampler.recordServiceTime(time.sendTimeNs(), receiveTimeNs);
    }
    long timeNs = readBracketTimeNs(receiveTimeNs);
    marketTime.addRelayTime(time.sendTimeNs(), timeNs);
    if (time.probeReceiveTimeNs() != 0) {
      recordProbeArrival(time.probeMonotonicNs(), time.probeReceiveTimeNs());
    }
    if (marketTime.isKnown()) {
      long widthNs = marketTime.getUpperBoundNs(timeNs) - marketTime.getLowerBoundNs(timeNs);
      minRoundTripNs = Math.min(minRoundTripNs, Math.max(0, widthNs));
    }
  }

  /** Sends a {@code Progress} message if one is due, and returns the time until the next. */
  long sendProgress(Connection connection, long nextBatchNumber, long nowNs) {
    if (nowNs - nextProgressTimeNs >= 0) {
      codec.startMessage(progressEncoder).nextBatchNumber(nextBatchNumber).maxLagNs(maxLagNs);
      int index = (int) (progressCount % RECENT_PROBE_COUNT);
      suspensions.updateMaxSuspensionNs(nowNs);
      Probe probe = probeSampler.sampleProbe();
      suspensions.recordProbe(probe);
      probeUnslewedTimesNs[index] = probe.getRawMonotonicNs();
      probeMonotonicTimesNs[index] = probe.getMonotonicNs();
      probe.encode(
          codec.getSendBuffer(), FeedCodec.HEADER_LENGTH + ProgressEncoder.probeEncodingOffset());
      codec.sendMessage(connection::send, progressEncoder);
      connection.flush();
      hasFreshEcho = false;
      maxLagNs = 0;
      progressCount++;
      nextProgressTimeNs =
          nowNs + (isPathMeasured() ? PROGRESS_INTERVAL_NS : INITIAL_PROGRESS_INTERVAL_NS);
    }
    return nextProgressTimeNs - nowNs;
  }

  /** Returns whether the timers have not run for a whole interval, as under a slow listener. */
  boolean isProgressOverdue(long nowNs) {
    return nowNs - nextProgressTimeNs > PROGRESS_INTERVAL_NS;
  }

  /** Returns whether {@code marketTimeNs} is known to follow the start of this session. */
  boolean followsFirstRelayTime(long marketTimeNs) {
    return marketTimeNs >= minRelayTimeNs;
  }

  boolean isPathMeasured() {
    return progressCount > INITIAL_PROGRESS_COUNT;
  }

  /**
   * Records the lag, and returns whether the delivery may be beyond the spread target. The bound
   * exceeds market time by the uplink delay, so a distant client marks that much sooner.
   */
  boolean measureLateness(PendingBatch batch, long spreadTargetNs, long nowNs) {
    if (batch.isReplayed || !marketTime.isKnown()) {
      return true;
    }
    long timeNs = readBracketTimeNs(nowNs);
    maxLagNs = Math.max(maxLagNs, marketTime.getEstimateNs(timeNs) - batch.releaseTimeNs);
    long earliestDeliveryTimeNs = batch.releaseTimeNs - batch.maxLeadNs;
    long latestTimeNs =
        marketTime.getUpperBoundNs(timeNs) + suspensions.updateMaxSuspensionNs(nowNs);
    return batch.isLate || latestTimeNs - earliestDeliveryTimeNs > spreadTargetNs;
  }

  /**
   * Returns the age of {@code marketTimeNs} beyond the path delay, or {@link #UNKNOWN_LAG}. Under a
   * lasting backlog the lower bound drifts back to the messages' times, so this uses the estimate.
   */
  long measureLagNs(long marketTimeNs, long nowNs) {
    if (marketTimeNs == 0 || !marketTime.isKnown()) {
      return UNKNOWN_LAG;
    }
    long ageNs = marketTime.getEstimateNs(readBracketTimeNs(nowNs)) - marketTimeNs;
    return Math.max(0, ageNs - minRoundTripNs / 2);
  }

  /** The lower bound trails market time by the path delay, which the relay has measured. */
  long getRemainingHoldNs(PendingBatch batch, long nowNs) {
    long leadNs = Math.min(batch.pathCompensationNs, batch.maxLeadNs - batch.clockBoundNs);
    return batch.isHeld
        ? batch.releaseTimeNs - leadNs - marketTime.getLowerBoundNs(readBracketTimeNs(nowNs))
        : 0;
  }

  private void recordProbeArrival(long monotonicNs, long marketTimeNs) {
    if (suspensions.recordEcho(monotonicNs)) {
      marketTime.discardUpperBound();
    }
    if (unslewedClock == null) {
      marketTime.addProbeArrival(monotonicNs, marketTimeNs);
      return;
    }
    for (long age = 1; age <= Math.min(progressCount, RECENT_PROBE_COUNT); age++) {
      int index = (int) ((progressCount - age) % RECENT_PROBE_COUNT);
      if (probeMonotonicTimesNs[index] == monotonicNs) {
        marketTime.addProbeArrival(probeUnslewedTimesNs[index], marketTimeNs);
        return;
      }
    }
  }

  /** Returns a time on the bracket's clock between the reading {@code monotonicNs} and now. */
  private long readBracketTimeNs(long monotonicNs) {
    return unslewedClock == null ? monotonicNs : unslewedClock.nanoTime();
  }
}
