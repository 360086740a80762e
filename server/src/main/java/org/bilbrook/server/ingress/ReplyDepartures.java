package org.bilbrook.server.ingress;

import org.bilbrook.core.clock.Probe;

/**
 * When the recent timestamps for one gateway left this host. Encrypting and writing a reply takes
 * longer after a datagram than after a TLS read, which would otherwise bias the gateway's clock.
 */
final class ReplyDepartures {
  /** Covers a round trip of 32 reply intervals. A power of two. */
  private static final int CAPACITY = 32;

  private final long[] timestampsNs = new long[CAPACITY];
  private final long[] departureTimesNs = new long[CAPACITY];
  private int count;

  /** {@code sendDelayNs} is on the raw clock, and starts after {@code timestampNs} was read. */
  void recordReply(long timestampNs, long sendDelayNs) {
    int index = count++ & (CAPACITY - 1);
    timestampsNs[index] = timestampNs;
    departureTimesNs[index] = timestampNs + Probe.computeMinDurationNs(sendDelayNs);
  }

  /** Returns the departure time of {@code echoNs}, or {@code echoNs} if that is unknown. */
  long findDepartureTimeNs(long echoNs) {
    for (int age = 1; age <= CAPACITY; age++) {
      int index = (count - age) & (CAPACITY - 1);
      if (timestampsNs[index] <= echoNs) {
        return timestampsNs[index] == echoNs ? departureTimesNs[index] : echoNs;
      }
    }
    return echoNs;
  }
}
