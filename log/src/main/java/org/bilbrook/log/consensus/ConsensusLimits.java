package org.bilbrook.log.consensus;

import java.util.concurrent.TimeUnit;

/**
 * The constants of consensus that a simulation scales down.
 *
 * @param flowCount the connections over which a replica spreads its requests to one peer
 * @param fragmentLength the most bytes of one request that take the same flow together
 * @param demotionTimeoutNs silence after which the leader demotes a replica
 */
public record ConsensusLimits(int flowCount, int fragmentLength, long demotionTimeoutNs) {
  /**
   * Four flows of 40 MB/s, the slowest seen between cloud hosts, carry the peak of 105 MB/s. The
   * timeout is longer than most pauses, since a demoted replica cannot replace one that fails next.
   */
  public static final ConsensusLimits DEFAULTS =
      new ConsensusLimits(4, 32 << 10, TimeUnit.MILLISECONDS.toNanos(2500));

  public ConsensusLimits {
    if (flowCount < 1 || flowCount > StripedSender.MAX_FLOW_COUNT) {
      throw new IllegalArgumentException(
          "flowCount " + flowCount + " is not between 1 and " + StripedSender.MAX_FLOW_COUNT);
    }
  }
}
