package org.bilbrook.client.participant;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.reflect.Proxy;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.client.clock.ClockSource;
import org.bilbrook.protocol.sbe.feed.RelayTimeDecoder;
import org.bilbrook.protocol.sbe.feed.RelayTimeEncoder;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ExpectedFailure;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The late mark across steps of the participant's wall clock, on a path without delay. */
class RelayClockTest implements ClockSource {
  private static final long MILLISECOND_NS = 1_000_000;
  private static final long SPREAD_TARGET_NS = 2 * MILLISECOND_NS;

  private long monotonicNs = 1;
  private long marketTimeNs = 1_000_000_000_000L;
  private long wallClockErrorNs;
  private int stepCount;
  private final NanoClock clock = () -> monotonicNs;
  private final RelayClock relayClock = new RelayClock(this, clock, clock);

  @BeforeEach
  void measurePath() {
    receiveMessage(sendProbe());
    assertFalse(isLate(marketTimeNs));
  }

  /** The messages that were queued at the suspension fit the earlier bounds. */
  @Test
  void marksQueuedBatchesAfterSuspension() {
    RelayTimeDecoder queuedEcho = sendProbe();
    long releaseTimeNs = marketTimeNs;

    marketTimeNs += 800 * MILLISECOND_NS;
    stepCount++;

    assertTrue(isLate(releaseTimeNs));
    receiveMessage(queuedEcho);
    assertTrue(isLate(releaseTimeNs));
    receiveMessage(sendProbe());
    assertFalse(isLate(marketTimeNs));
  }

  @Test
  @ExpectedFailure("journal/bugs/suspended-participant-hides-lateness.md")
  void marksQueuedBatchesAfterPauseOfEveryClock() {
    long releaseTimeNs = marketTimeNs;

    marketTimeNs += 800 * MILLISECOND_NS;
    wallClockErrorNs -= 800 * MILLISECOND_NS;

    assertTrue(isLate(releaseTimeNs));
  }

  @Test
  void marksBatchesAfterForwardStepOnlyUntilNextEcho() {
    stepWallClock(37_000 * MILLISECOND_NS);

    assertTrue(isLate(marketTimeNs));
    receiveMessage(sendProbe());
    assertFalse(isLate(marketTimeNs));
  }

  @Test
  void smallForwardStepMarksNoBatchAndBackwardStepHidesNone() {
    stepWallClock(100_000);
    assertFalse(isLate(marketTimeNs));

    stepWallClock(-37_000 * MILLISECOND_NS);
    assertFalse(isLate(marketTimeNs));
    assertTrue(isLate(marketTimeNs - 2 * SPREAD_TARGET_NS));
  }

  @Override
  public long getTimeNs() {
    return marketTimeNs + wallClockErrorNs;
  }

  @Override
  public long getBoundNs() {
    return NO_BOUND;
  }

  @Override
  public int getStepCount() {
    return stepCount;
  }

  private void stepWallClock(long stepNs) {
    wallClockErrorNs += stepNs;
    stepCount++;
  }

  /** Sends the next probe when it is due, and returns the relay's reply. */
  private RelayTimeDecoder sendProbe() {
    monotonicNs += 100 * MILLISECOND_NS;
    marketTimeNs += 100 * MILLISECOND_NS;
    Object connection =
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Connection.class},
            (proxy, method, arguments) -> true);
    relayClock.sendProgress((Connection) connection, 1, monotonicNs);
    var buffer = new UnsafeBuffer(new byte[RelayTimeEncoder.ENCODED_LENGTH]);
    new RelayTimeEncoder()
        .wrap(buffer, 0)
        .sendTimeNs(marketTimeNs)
        .probeMonotonicNs(monotonicNs)
        .probeReceiveTimeNs(marketTimeNs);
    return new RelayTimeDecoder().wrap(buffer, 0);
  }

  private void receiveMessage(RelayTimeDecoder message) {
    relayClock.recordRelayTime(message, monotonicNs);
  }

  private boolean isLate(long releaseTimeNs) {
    var batch = new PendingBatch();
    batch.releaseTimeNs = releaseTimeNs;
    return relayClock.measureLateness(batch, SPREAD_TARGET_NS, monotonicNs);
  }
}
