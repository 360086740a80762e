package org.bilbrook.client.participant;

import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;
import org.bilbrook.client.clock.ClockSource;
import org.bilbrook.client.clock.ProbeSampler;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.sbe.feed.ProgressEncoder;
import org.bilbrook.protocol.sbe.feed.RelayTimeDecoder;
import org.bilbrook.transport.Connection;

/** One session's exchange of times with its relay: the probes, and the bounds that they give. */
final class RelayClock {
  private static final long PROGRESS_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The first probes come faster, so that the relay soon knows the path delay. */
  private static final long INITIAL_PROGRESS_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final int INITIAL_PROGRESS_COUNT = 12;

  private final FeedCodec codec = new FeedCodec();
  private final ProgressEncoder progressEncoder = new ProgressEncoder();
  private final MarketTimeBracket marketTime = new MarketTimeBracket();
  private final ProbeSampler probeSampler;
  private long nextProgressTimeNs;
  private long progressCount;
  private long echoTransitNs;
  private boolean hasFreshEcho;
  private long maxLagNs;

  RelayClock(ClockSource clockSource, NanoClock clock) {
    probeSampler = new ProbeSampler(clockSource, clock);
    nextProgressTimeNs = clock.nanoTime();
  }

  void recordRelayTime(RelayTimeDecoder time, long receiveTimeNs) {
    if (time.sendTimeNs() == 0) {
      return;
    }
    // Echo the message with the shortest transit since the last probe, which queued least.
    long transitNs = receiveTimeNs - time.sendTimeNs();
    if (!hasFreshEcho || transitNs - echoTransitNs < 0) {
      hasFreshEcho = true;
      echoTransitNs = transitNs;
      probeSampler.recordServiceTime(time.sendTimeNs(), receiveTimeNs);
    }
    marketTime.addRelayTime(time.sendTimeNs(), receiveTimeNs);
    if (time.probeReceiveTimeNs() != 0) {
      marketTime.addProbeArrival(time.probeMonotonicNs(), time.probeReceiveTimeNs());
    }
  }

  /** Sends a {@code Progress} message if one is due, and returns the time until the next. */
  long sendProgress(Connection connection, long nextBatchNumber, long nowNs) {
    if (nowNs - nextProgressTimeNs >= 0) {
      codec.startMessage(progressEncoder).nextBatchNumber(nextBatchNumber).maxLagNs(maxLagNs);
      probeSampler
          .sampleProbe()
          .encode(
              codec.getSendBuffer(),
              FeedCodec.HEADER_LENGTH + ProgressEncoder.probeEncodingOffset());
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
    maxLagNs = Math.max(maxLagNs, marketTime.getEstimateNs(nowNs) - batch.releaseTimeNs);
    long earliestDeliveryTimeNs = batch.releaseTimeNs - batch.maxLeadNs;
    return batch.isLate
        || marketTime.getUpperBoundNs(nowNs) - earliestDeliveryTimeNs > spreadTargetNs;
  }

  /** The lower bound trails market time by the path delay, which the relay has measured. */
  long getRemainingHoldNs(PendingBatch batch, long nowNs) {
    long leadNs = Math.min(batch.pathCompensationNs, batch.maxLeadNs - batch.clockBoundNs);
    return batch.isHeld ? batch.releaseTimeNs - leadNs - marketTime.getLowerBoundNs(nowNs) : 0;
  }
}
