package org.bilbrook.tools.network;

import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.bilbrook.transport.Network;

/** An {@link ImpairedNetwork} that owns its real network, for a thread of a node or a client. */
public final class DedicatedNetwork extends ImpairedNetwork {
  /** A selector blocks for whole milliseconds, so a shorter wait for a timer parks instead. */
  private static final long SELECTOR_RESOLUTION_NS = 1_000_000;

  /** Linux's default timer slack makes the shortest park last up to about this long. */
  private static final long MIN_PARK_NS = 100_000;

  private final Network realNetwork;
  private final Supplier<List<ActiveFault>> faultSource;

  /** {@code faultSource} is read in every poll, and must not allocate while nothing changes. */
  public DedicatedNetwork(
      Network realNetwork,
      ClientTimeline timeline,
      Peers peers,
      SendThrottle sendThrottle,
      Supplier<List<ActiveFault>> faultSource) {
    super(realNetwork, new TimerQueue(realNetwork.getClock()), timeline, peers, sendThrottle);
    this.realNetwork = realNetwork;
    this.faultSource = faultSource;
    setFaults(faultSource.get());
  }

  /** An isolated process does not poll its sockets, so not even a TLS handshake completes. */
  @Override
  public int poll() {
    setFaults(faultSource.get());
    return isIsolated() ? getTimerQueue().runDueTimers() : super.poll();
  }

  @Override
  public int awaitAndPoll(long timeoutNs) {
    setFaults(faultSource.get());
    long timerDelayNs = getTimerQueue().getDelayNs();
    if (!isIsolated() && timerDelayNs >= 2 * SELECTOR_RESOLUTION_NS) {
      return super.awaitAndPoll(Math.min(timeoutNs, timerDelayNs - SELECTOR_RESOLUTION_NS));
    }
    if (timerDelayNs > MIN_PARK_NS) {
      LockSupport.parkNanos(isIsolated() ? Math.min(timeoutNs, SELECTOR_RESOLUTION_NS) : 1);
    }
    return poll();
  }

  @Override
  public void close() {
    realNetwork.close();
  }
}
