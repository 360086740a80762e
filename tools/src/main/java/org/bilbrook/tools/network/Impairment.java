package org.bilbrook.tools.network;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.bilbrook.tools.scenario.Scenario.Fault.Kind;

/**
 * The combined effect of the active faults on the link to one peer.
 *
 * @param isReadSlow reads at a tenth of the rate at which bytes arrived before
 * @param isReadPaused reads nothing, like a stopped process; messages in flight still arrive
 * @param isPartitioned no message, connect or close passes, and neither side is told. Dropped bytes
 *     never arrive, so an established connection is reset when the partition ends
 * @param isDisconnected every connection is closed, and each new one fails
 * @param delayNs added to everything that is sent
 * @param bytesPerSecond the limit on what the process sends over all throttled links, or infinity
 * @param lossShare the share of datagrams that are dropped
 */
record Impairment(
    boolean isReadSlow,
    boolean isReadPaused,
    boolean isPartitioned,
    boolean isDisconnected,
    long delayNs,
    double bytesPerSecond,
    double lossShare) {

  static Impairment combineFaults(List<ActiveFault> faults, String peerName) {
    Set<Kind> kinds = EnumSet.noneOf(Kind.class);
    long delayNs = 0;
    double bytesPerSecond = Double.POSITIVE_INFINITY;
    double deliveredShare = 1;
    for (ActiveFault fault : faults) {
      if (fault.affectsPeer(peerName)) {
        switch (fault.kind()) {
          case DELAY -> delayNs += Math.round(fault.magnitude());
          case THROTTLE -> bytesPerSecond = Math.min(bytesPerSecond, fault.magnitude());
          case PACKET_LOSS -> deliveredShare *= 1 - fault.magnitude();
          default -> kinds.add(fault.kind());
        }
      }
    }
    return new Impairment(
        kinds.contains(Kind.SLOW_READ),
        kinds.contains(Kind.PAUSE),
        kinds.contains(Kind.PARTITION),
        kinds.contains(Kind.DISCONNECT),
        delayNs,
        bytesPerSecond,
        1 - deliveredShare);
  }

  boolean isReadBlocked() {
    return isReadPaused || isPartitioned;
  }

  double getInboundLossShare() {
    if (isReadBlocked() || isDisconnected) {
      return 1;
    }
    return isReadSlow ? 1 - 1.0 / ReadThrottle.SLOWDOWN_FACTOR : 0;
  }

  boolean isThrottled() {
    return Double.isFinite(bytesPerSecond);
  }
}
