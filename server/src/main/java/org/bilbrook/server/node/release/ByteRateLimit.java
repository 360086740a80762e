package org.bilbrook.server.node.release;

import java.util.concurrent.TimeUnit;

/** Limits a mean rate of bytes, which are charged after they were sent. */
public final class ByteRateLimit {
  private final long bytesPerSecond;
  private final long burstNs;
  private long nextSendTimeNs;

  /** Sending may run {@code burstNs} ahead of the rate. */
  public ByteRateLimit(long bytesPerSecond, long burstNs, long nowNs) {
    this.bytesPerSecond = bytesPerSecond;
    this.burstNs = burstNs;
    nextSendTimeNs = nowNs;
  }

  public boolean hasAllowance(long nowNs) {
    return nextSendTimeNs - nowNs < burstNs;
  }

  public void chargeBytes(int byteCount, long nowNs) {
    long costNs = byteCount * TimeUnit.SECONDS.toNanos(1) / bytesPerSecond;
    nextSendTimeNs = (nextSendTimeNs - nowNs > 0 ? nextSendTimeNs : nowNs) + costNs;
  }
}
