package org.bilbrook.server.ingress;

import org.bilbrook.core.SplitMix64;

/** What {@link FramePacer} knows about one session, and what it has announced to it. */
final class SessionPace {
  /** A non-negative hash of the gateway id. */
  final long gatewayHash;

  /** Counts frames from an arbitrary start, which gives the session's replies their phase. */
  long frameCount;

  /** The age of the watermarks on arrival, which follows a longer path within a few frames. */
  final RecentMinimum watermarkAgeNs = new RecentMinimum();

  /** The learned uplink delay plus the clock's uncertainty: the age of a watermark on arrival. */
  long transitNs;

  /** The market time at which the first watermark arrived. */
  long firstWatermarkArrivalNs;

  /** The latest watermark that slots wait for, or 0. */
  long watermarkNs;

  /** The time of that watermark's probe on the gateway's monotonic clock. */
  long watermarkMonotonicNs;

  /** A leaky bucket: each order moves this monotonic time further ahead. */
  long busyEndNs;

  /** True if the gateway is to send when it has orders, and only rarely otherwise. */
  boolean isOnDemand;

  /** True if the gateway is flagged as a backdater, and has few orders. */
  boolean isLightBackdater;

  /** True if the last frame was a datagram. */
  boolean isUsingDatagrams;

  final StampPositionMonitor stampPosition = new StampPositionMonitor();
  final BackdatingAudit audit = new BackdatingAudit();

  long announcedIntervalNs;
  long announcedLingerNs;

  SessionPace(int gatewayId) {
    gatewayHash = SplitMix64.mixBits(gatewayId) >>> Integer.SIZE;
    frameCount = gatewayHash;
  }

  /** Returns whether the last announcement asked for frames on demand. */
  boolean isAnnouncedOnDemand() {
    return announcedLingerNs < announcedIntervalNs;
  }
}
