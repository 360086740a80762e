package org.bilbrook.client.gateway;

import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.NanoClock;
import org.bilbrook.client.clock.ClockSource;
import org.bilbrook.client.clock.ProbeSampler;
import org.bilbrook.core.clock.Probe;
import org.bilbrook.protocol.DatagramCipher;
import org.bilbrook.protocol.GatewayMessages;
import org.bilbrook.protocol.sbe.gateway.FrameEncoder;
import org.bilbrook.protocol.sbe.gateway.MessageHeaderEncoder;
import org.bilbrook.protocol.sbe.gateway.StatusDecoder;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.SendTimer;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a gateway's next frame is due, and sends it. Periodic frames keep a fixed phase,
 * which is random unless the ingress sets it, so that the gateways of one host do not fall into
 * step after a stall.
 */
final class FrameSender {
  private static final int PROBE_OFFSET =
      GatewayMessages.HEADER_LENGTH + FrameEncoder.probeEncodingOffset();

  /** While the socket has not accepted this much, further orders stay in the order buffer. */
  private static final int MAX_QUEUED_BYTES = 256 * 1024;

  /**
   * Encrypting and copying a longer frame delays its probe measurably, which would bias the clocks
   * of the busiest gateways. A short frame follows it, to provide an unbiased probe.
   */
  private static final int MAX_UNBIASED_LENGTH = 1024;

  /** After a frame that needs the stream, so many intervals pass before datagrams are tried. */
  private static final int STREAM_INTERVAL_COUNT = 8;

  private static final long NO_PHASE = 0;
  private static final long FOLLOW_UP_DELAY_NS = TimeUnit.MICROSECONDS.toNanos(40);
  private static final long BACKLOG_RETRY_DELAY_NS = TimeUnit.MICROSECONDS.toNanos(200);

  private final MessageHeaderEncoder headerEncoder = new MessageHeaderEncoder();
  private final FrameEncoder frameEncoder = new FrameEncoder();
  private final BoundHistory bounds = new BoundHistory();
  private final DatagramPath datagrams = new DatagramPath();
  private final OrderBuffer orders;
  private final ProbeSampler sampler;
  private final NanoClock clock;
  private final RandomGenerator random;
  private OrderSupplier supplier = () -> {};

  private long intervalNs;
  private long lingerNs;
  private long periodicDueNs;
  private long dueNs;
  private long lastSendTimeNs;
  private long firstUnreceivedSequence;
  private boolean isPhaseStale;
  private boolean isAligned;
  private boolean isFollowUpDue;

  /** The shortest interval since the phase was set. A longer one does not spread the phases. */
  private long phaseRangeNs = Long.MAX_VALUE;

  /** The clock source's reading less the monotonic time, in the last probe. */
  private long readingOffsetNs;

  /** False while unsent orders may be older than the previous frame. */
  private boolean isCaughtUp;

  /** True while unsent orders may be older than the session. */
  private boolean isNewSession;

  FrameSender(OrderBuffer orders, ProbeSampler sampler, NanoClock clock, RandomGenerator random) {
    this.orders = orders;
    this.sampler = sampler;
    this.clock = clock;
    this.random = random;
  }

  void setOrderSupplier(OrderSupplier supplier) {
    this.supplier = supplier;
  }

  /** Returns the monotonic time at which {@link #sendFrames} is due. */
  long getDueNs() {
    return dueNs;
  }

  long getLingerNs() {
    return lingerNs;
  }

  /** Makes a frame due now, for a new session. */
  void startSession(long nextSequence, @Nullable DatagramCipher cipher, long nowNs) {
    firstUnreceivedSequence = nextSequence;
    datagrams.startSession(cipher, nowNs);
    isCaughtUp = false;
    isNewSession = true;
    lastSendTimeNs = nowNs;
    periodicDueNs = nowNs + random.nextLong(intervalNs);
    dueNs = nowNs;
  }

  /** Notes which orders and datagrams the ingress has received. */
  void applyReceipt(StatusDecoder status, long nowNs) {
    recordReceivedBelow(status.nextGatewaySequence());
    boolean wasActive = datagrams.isActive();
    datagrams.applyStatus(status, nowNs);
    if (wasActive && !datagrams.isActive()) {
      scheduleResend(nowNs);
    }
  }

  void recordReceivedBelow(long sequence) {
    firstUnreceivedSequence =
        Math.max(firstUnreceivedSequence, Math.min(sequence, orders.getNextSequence()));
  }

  /** Suspends datagrams, and makes a frame due with the orders that they may not have delivered. */
  void switchToStream(long minDurationNs, long nowNs) {
    if (datagrams.isActive()) {
      scheduleResend(nowNs);
    }
    datagrams.suspendPath(minDurationNs, nowNs);
  }

  /** Applies the parameters that the ingress announces. */
  void setIntervals(long newIntervalNs, long newLingerNs, long nowNs) {
    phaseRangeNs = Math.min(phaseRangeNs, newIntervalNs);
    isPhaseStale |= newIntervalNs > phaseRangeNs + phaseRangeNs / 4;
    intervalNs = newIntervalNs;
    lingerNs = newLingerNs;
    if (periodicDueNs - nowNs > intervalNs + intervalNs / 4) {
      periodicDueNs = nowNs + random.nextLong(intervalNs);
      limitDueTime(periodicDueNs);
    }
  }

  /** Applies {@code Status.framePhaseNs}, after the intervals of the same message. */
  void setPhase(long phaseNs) {
    if (phaseNs == NO_PHASE) {
      isPhaseStale |= isAligned;
    } else {
      // The ingress tolerates a gap that is a quarter longer than the interval.
      long latestNs = periodicDueNs + intervalNs / 4;
      long alignedNs = latestNs - Math.floorMod(latestNs - phaseNs, intervalNs);
      if (dueNs == periodicDueNs && (isPeriodicOnly() || !orders.hasUnsentOrders())) {
        dueNs = alignedNs;
      }
      periodicDueNs = alignedNs;
      limitDueTime(alignedNs);
      isPhaseStale = false;
      phaseRangeNs = intervalNs;
    }
    isAligned = phaseNs != NO_PHASE;
  }

  /** Returns whether an order waits for the next periodic frame, and cannot make one due. */
  boolean isPeriodicOnly() {
    return lingerNs >= intervalNs;
  }

  /** Records the clock's state for an order that is submitted while no frames are sent. */
  void recordClock(ClockSource source) {
    bounds.recordBound(source.getBoundNs());
    long monotonicNs = clock.nanoTime();
    long readingNs = source.getTimeNs();
    bounds.recordReading(readingNs, monotonicNs, clock.nanoTime() - monotonicNs);
  }

  /**
   * Starts the linger time of a record that has no unsent predecessor. An order's time runs from
   * {@code stampNs}, since its slot waits no longer for an order that was submitted late.
   */
  void startLinger(long stampNs, boolean isOrder) {
    if (lingerNs <= 0) {
      // A time that has passed, so that the caller's next duty cycle need not read a later one.
      limitDueTime(lastSendTimeNs);
    } else if (!isPeriodicOnly()) {
      long nowNs = clock.nanoTime();
      long ageNs = isOrder ? Math.max(0, nowNs + readingOffsetNs - stampNs) : 0;
      // A linger time of 1 ns means at once, also if the next duty cycle reads the same time.
      limitDueTime(nowNs + (lingerNs == 1 ? 0 : Math.max(0, lingerNs - ageNs)));
    }
  }

  /** Sends a clock reading with the unsent orders, in one socket write. */
  void sendFrames(Connection connection, long confirmedSequence, long nowNs) {
    supplier.submitPendingOrders();
    Probe probe = sampler.sampleProbe();
    if (connection instanceof SendTimer timer) {
      timer.startSendTimer();
    }
    supplier.submitPendingOrders();
    if (sampler.coverOrders(orders.hasUnsentOrders())
        && confirmedSequence < orders.getNextSequence() - 1) {
      bounds.recordStep();
    }
    readingOffsetNs = probe.getReadingNs() - probe.getMonotonicNs();
    bounds.recordBound(probe.getReportedBoundNs());
    bounds.recordReading(probe.getReadingNs(), probe.getMonotonicNs(), sampler.getReadDurationNs());
    if (!canUseDatagram()) {
      switchToStream(STREAM_INTERVAL_COUNT * intervalNs, nowNs);
    }
    if (!isCaughtUp && orders.hasUnsentOrders()) {
      probe.setReportedBoundNs(bounds.getMaxBoundNs(isNewSession));
    }
    bounds.discardConfirmed(confirmedSequence, orders.getNextSequence());
    if (datagrams.isActive()) {
      sendAsDatagram(connection, probe, confirmedSequence, nowNs);
      recordSendDelay(connection);
    } else {
      if (isFollowUpDue && canUseDatagram() && datagrams.canSendCopy(connection, nowNs)) {
        // A datagram is microseconds faster, so probes on the stream alone would bias this clock.
        writeDatagram(connection, probe, confirmedSequence);
      }
      long sentSequence = orders.getRunFirstSequence();
      sendOnStream(connection, probe, confirmedSequence, nowNs);
      recordSendDelay(connection);
      datagrams.testPath(connection, probe.getMonotonicNs(), sentSequence, nowNs);
    }
    isNewSession &= !isCaughtUp;
  }

  private void recordSendDelay(Connection connection) {
    long delayNs =
        connection instanceof SendTimer timer ? timer.stopSendTimer() : SendTimer.UNKNOWN_DELAY;
    if (delayNs != SendTimer.UNKNOWN_DELAY) {
      sampler.recordSendDelay(delayNs);
    }
  }

  private void scheduleResend(long nowNs) {
    orders.rewindTo(firstUnreceivedSequence);
    isCaughtUp = false;
    limitDueTime(nowNs);
  }

  /**
   * Long frames need the stream's congestion control, and only the loss of a periodic frame is
   * noticed in time.
   */
  private boolean canUseDatagram() {
    orders.selectRun();
    return isPeriodicOnly()
        && orders.isLastRun()
        && GatewayMessages.FRAME_HEADER_LENGTH + orders.getRunLength()
            <= DatagramPath.MAX_FRAME_LENGTH;
  }

  private void sendAsDatagram(
      Connection connection, Probe probe, long confirmedSequence, long nowNs) {
    writeDatagram(connection, probe, confirmedSequence);
    orders.markRunSent();
    isCaughtUp = true;
    scheduleNextFrame(nowNs, 0, true);
  }

  private void writeDatagram(Connection connection, Probe probe, long confirmedSequence) {
    encodeFrame(datagrams.getFrameBuffer(), probe, confirmedSequence, true);
    datagrams.sendFrame(connection, GatewayMessages.FRAME_HEADER_LENGTH + orders.getRunLength());
  }

  private void sendOnStream(
      Connection connection, Probe probe, long confirmedSequence, long nowNs) {
    int sentLength = 0;
    boolean isComplete = false;
    while (!isComplete && connection.getQueuedBytes() < MAX_QUEUED_BYTES) {
      orders.selectRun();
      int runLength = orders.getRunLength();
      MutableDirectBuffer frame = connection.claim(GatewayMessages.FRAME_HEADER_LENGTH + runLength);
      if (frame == null) {
        break;
      }
      isComplete = orders.isLastRun();
      encodeFrame(frame, probe, confirmedSequence, isComplete);
      connection.commit(GatewayMessages.FRAME_HEADER_LENGTH + runLength);
      orders.markRunSent();
      sentLength += runLength;
      if (connection.getQueuedBytes() >= MAX_QUEUED_BYTES) {
        // A backlog that waited for the next call would be late alone after a shared stall.
        connection.flush();
      }
    }
    connection.flush();
    // The stream delivers these orders, or the session ends.
    recordReceivedBelow(orders.getRunFirstSequence());
    isCaughtUp = isComplete;
    scheduleNextFrame(nowNs, sentLength, isComplete);
  }

  private void encodeFrame(
      MutableDirectBuffer frame, Probe probe, long confirmedSequence, boolean isWatermark) {
    frameEncoder
        .wrapAndApplyHeader(frame, 0, headerEncoder)
        .firstGatewaySequence(orders.getRunFirstSequence())
        .confirmedGatewaySequence(confirmedSequence)
        .baseTimeNs(orders.getRunBaseTimeNs())
        .orderCount(orders.getRunCount())
        .isWatermark(isWatermark ? 1 : 0);
    probe.encode(frame, PROBE_OFFSET);
    frame.putBytes(
        GatewayMessages.FRAME_HEADER_LENGTH,
        orders.getRunBuffer(),
        orders.getRunOffset(),
        orders.getRunLength());
  }

  private void scheduleNextFrame(long nowNs, int sentLength, boolean isComplete) {
    lastSendTimeNs = nowNs;
    boolean wasPeriodic = nowNs - periodicDueNs >= 0;
    if (isPhaseStale) {
      // Phases from a shorter interval would put all gateways' frames into one burst.
      periodicDueNs = nowNs + random.nextLong(intervalNs);
      phaseRangeNs = intervalNs;
      isPhaseStale = false;
    } else if (!wasPeriodic && !isPeriodicOnly() && !isAligned) {
      // A frame that orders caused also serves as the periodic one.
      periodicDueNs = nowNs + intervalNs;
    } else if (wasPeriodic) {
      // After a late frame, skip a period that would follow it immediately.
      periodicDueNs += ((nowNs - periodicDueNs + intervalNs / 4) / intervalNs + 1) * intervalNs;
    }
    dueNs = periodicDueNs;
    isFollowUpDue = wasPeriodic && sentLength > MAX_UNBIASED_LENGTH;
    if (!isComplete) {
      limitDueTime(nowNs + BACKLOG_RETRY_DELAY_NS);
    } else if (isFollowUpDue) {
      limitDueTime(nowNs + FOLLOW_UP_DELAY_NS);
    }
  }

  private void limitDueTime(long latestNs) {
    if (latestNs - dueNs < 0) {
      dueNs = latestNs;
    }
  }
}
