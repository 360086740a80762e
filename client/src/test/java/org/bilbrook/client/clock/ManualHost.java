package org.bilbrook.client.clock;

import org.bilbrook.transport.HostClocks;

/** A host whose clocks a test moves. */
final class ManualHost {
  long monotonicNs = 100_000_000_000L;
  long offsetNs = 1_800_000_000_000_000_000L;

  /** Added to the monotonic time during the next read of the real-time clock. */
  long stallNs;

  final HostClocks clocks = new HostClocks(() -> monotonicNs, this::readRealTimeNs);

  private long readRealTimeNs() {
    long realTimeNs = monotonicNs + offsetNs;
    monotonicNs += stallNs;
    stallNs = 0;
    return realTimeNs;
  }
}
