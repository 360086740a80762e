package org.bilbrook.server.ingress;

import org.bilbrook.core.SplitMix64;

/** What {@link FramePacer} knows about one session, and what it has announced to it. */
final class SessionPace {
  /** Counts frames from an arbitrary start, which gives the session's replies their phase. */
  long frameCount;

  /** Orders with distinct stamps since the pacer's last update. */
  int arrivalCount;

  double arrivalsPerSecond;

  /** The learned uplink delay plus the clock's uncertainty: the age of a watermark on arrival. */
  long transitNs;

  /** Until this monotonic time the session sends periodically, so that its clock is learned. */
  long learningEndNs;

  /** True if the gateway is to send when it has orders, and only rarely otherwise. */
  boolean isOnDemand;

  /** The mode from the next frame on, which is when the gateway's window can follow it. */
  boolean isNextOnDemand;

  long announcedIntervalNs;
  long announcedLingerNs;

  SessionPace(int gatewayId) {
    frameCount = SplitMix64.mixBits(gatewayId) >>> Integer.SIZE;
  }

  /** Returns whether the last announcement asked for frames on demand. */
  boolean isAnnouncedOnDemand() {
    return announcedLingerNs < announcedIntervalNs;
  }
}
