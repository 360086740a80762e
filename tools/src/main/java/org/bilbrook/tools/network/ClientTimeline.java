package org.bilbrook.tools.network;

import java.util.function.LongUnaryOperator;
import org.agrona.concurrent.NanoClock;
import org.bilbrook.tools.scenario.MonotonicOscillator;
import org.bilbrook.tools.scenario.SimulatedPath;

/**
 * Time as one client experiences it, and the delays of its path. As a {@link NanoClock} it is the
 * client's monotonic clock.
 *
 * <p>An uplink delay can be injected in two ways. <em>Holding</em> queues each message until it is
 * due; the thread may be busy or asleep at that moment, and that lateness looks like path
 * asymmetry. <em>Lagging</em> runs the whole client in the past by its uplink delay and writes each
 * message at once, which the service cannot distinguish from an exact delay. Gateways lag, because
 * a microsecond of asymmetry decides races. Participants hold, so that their delivery times are
 * plain readings of the true clock. See journal/delay-injection.md.
 */
public final class ClientTimeline implements NanoClock {
  private final NanoClock trueClock;
  private final SimulatedPath path;
  private final MonotonicOscillator rawOscillator;
  private final long oscillatorStartNs;
  private final boolean isLagging;
  private MonotonicOscillator oscillator;
  private NanoClock rawClock = this;
  private LongUnaryOperator monotonicSlewNs = _ -> 0;
  private long lagNs;
  private long timeNs;

  private ClientTimeline(
      NanoClock trueClock,
      SimulatedPath path,
      MonotonicOscillator oscillator,
      long oscillatorStartNs,
      boolean isLagging) {
    this.trueClock = trueClock;
    this.path = path;
    this.oscillator = oscillator;
    rawOscillator = oscillator;
    this.oscillatorStartNs = oscillatorStartNs;
    this.isLagging = isLagging;
    lagNs = isLagging ? path.drawUplinkDelayNs() : 0;
    timeNs = trueClock.nanoTime() - lagNs;
  }

  /** Creates a timeline that injects the uplink delay by running behind {@code trueClock}. */
  public static ClientTimeline createLagging(
      NanoClock trueClock, SimulatedPath path, MonotonicOscillator oscillator) {
    return new ClientTimeline(trueClock, path, oscillator, trueClock.nanoTime(), true);
  }

  /** Creates a timeline that follows {@code trueClock} and holds outbound messages. */
  public static ClientTimeline createHolding(
      NanoClock trueClock, SimulatedPath path, MonotonicOscillator oscillator) {
    return new ClientTimeline(trueClock, path, oscillator, trueClock.nanoTime(), false);
  }

  /** Creates a timeline without delays whose monotonic clock equals {@code clock}. */
  public static ClientTimeline createDirect(NanoClock clock) {
    return new ClientTimeline(
        clock, SimulatedPath.createDirect(), new MonotonicOscillator(0, 0), 0, false);
  }

  /**
   * Disciplines the monotonic clock as a time daemon does: its error becomes {@code slewNs}, a
   * continuous function of true time. Only the raw clock keeps the oscillator's rate error. Call it
   * before a client reads either clock.
   */
  public void setMonotonicSlew(LongUnaryOperator slewNs) {
    monotonicSlewNs = slewNs;
    oscillator = new MonotonicOscillator(rawOscillator.originNs(), 0);
    rawClock = () -> rawOscillator.toReadingNs(getTimeNs() - oscillatorStartNs);
  }

  NanoClock getRawClock() {
    return rawClock;
  }

  @Override
  public long nanoTime() {
    return toMonotonicNs(getTimeNs());
  }

  /** Returns the true time at the client. It never decreases. */
  public long getTimeNs() {
    return advanceTo(trueClock.nanoTime());
  }

  /** Returns the latest result of {@link #getTimeNs()} without reading a clock. */
  public long getLastTimeNs() {
    return timeNs;
  }

  /** Like {@link #getTimeNs()}, for a reading that the caller took from the true clock. */
  public long advanceTo(long trueClockNs) {
    timeNs = Math.max(timeNs, trueClockNs - lagNs);
    return timeNs;
  }

  /** Converts a true time at the client to a reading of its monotonic clock. */
  public long toMonotonicNs(long clientTimeNs) {
    return oscillator.toReadingNs(clientTimeNs - oscillatorStartNs)
        + monotonicSlewNs.applyAsLong(clientTimeNs);
  }

  /** Converts a recent reading of the monotonic clock to true time. */
  public long toTrueTimeNs(long monotonicNs) {
    return oscillatorStartNs
        + oscillator.toElapsedNs(monotonicNs - monotonicSlewNs.applyAsLong(timeNs));
  }

  /** Returns the reading of the true clock at which the client reaches {@code clientTimeNs}. */
  long toTrueClockNs(long clientTimeNs) {
    return clientTimeNs + lagNs;
  }

  /** Returns how long to hold the message that is being sent. */
  long drawUplinkHoldNs() {
    if (!isLagging) {
      return path.drawUplinkDelayNs();
    }
    // The current lag is this message's delay; the new one is the next message's.
    lagNs = path.drawUplinkDelayNs();
    return 0;
  }

  /** Returns whether a message can be written at the moment that the client sends it. */
  boolean isUplinkImmediate() {
    return isLagging || !path.hasUplinkDelay();
  }

  boolean drawLoss(double lossShare) {
    return path.drawLoss(lossShare);
  }

  long drawFlowDelayNs() {
    return path.drawFlowDelayNs();
  }

  long drawDownlinkDelayNs() {
    return path.drawDownlinkDelayNs();
  }
}
