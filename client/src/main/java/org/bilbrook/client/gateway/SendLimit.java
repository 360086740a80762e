package org.bilbrook.client.gateway;

/**
 * The most unsent bytes that a client accepts: about what it has been able to send within half a
 * frame interval. It starts low, because a new JVM sends slowly. See journal/client-bursts.md.
 */
final class SendLimit {
  private static final int MIN_LENGTH = 4 * 1024;
  private static final int MAX_LENGTH = 128 * 1024;
  private static final int GROWTH_DIVISOR = 16;
  private static final long MIN_TARGET_DELAY_NS = 500_000;

  private int maxLength = MIN_LENGTH;

  int getMaxLength() {
    return maxLength;
  }

  /** Records a frame of {@code length} bytes that left {@code delayNs} after it was due. */
  void recordFrame(int length, long delayNs, long lingerNs) {
    if (length < maxLength / 8) {
      // Such a frame says nothing about the limit.
      return;
    }
    boolean isLate = delayNs > Math.max(MIN_TARGET_DELAY_NS, lingerNs / 2);
    maxLength =
        isLate
            ? Math.max(MIN_LENGTH, maxLength * 3 / 4)
            : Math.min(MAX_LENGTH, maxLength + maxLength / GROWTH_DIVISOR);
  }
}
