package org.bilbrook.server.ingress;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import java.util.ArrayDeque;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * The sessions whose replies wait for the end of a burst of aligned frames. A reply costs as much
 * as three frames, and no slot closes before the burst's last frame. See journal/frame-cost.md.
 */
final class DeferredReplies {
  /** A burst has ended after this time without a frame. */
  private static final long BURST_GAP_NS = MICROSECONDS.toNanos(40);

  private final ArrayDeque<GatewaySession> sessions = new ArrayDeque<>();
  private final LongArrayQueue addTimesNs = new LongArrayQueue();
  private long lastFrameTimeNs;

  void recordFrame(long nowNs) {
    lastFrameTimeNs = nowNs;
  }

  void addSession(GatewaySession session, long nowNs) {
    sessions.add(session);
    addTimesNs.addLong(nowNs);
  }

  /**
   * Removes the oldest session if its reply has waited for {@code maxDelayNs}, or if the burst has
   * ended and this is the first call since the network was polled. Returns null otherwise.
   */
  @Nullable GatewaySession pollSession(long maxDelayNs, boolean isFirstSincePoll, long nowNs) {
    boolean isIdle = isFirstSincePoll && nowNs - lastFrameTimeNs >= BURST_GAP_NS;
    if (sessions.isEmpty() || (!isIdle && nowNs - addTimesNs.peekLong() < maxDelayNs)) {
      return null;
    }
    addTimesNs.pollLong();
    return sessions.remove();
  }
}
