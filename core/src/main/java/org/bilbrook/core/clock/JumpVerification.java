package org.bilbrook.core.clock;

/**
 * Awaits two successive answers to this node's time probes. The first probe after a loss can have
 * queued for as long as a jump, and then looks like one without a jump.
 */
final class JumpVerification {
  private static final int ANSWER_COUNT = 2;

  private long minVerifiedTimeNs;
  private int remainingAnswerCount;

  /** Starts to wait, unless {@code verifiedTimeNs} has reached {@code newMinVerifiedTimeNs}. */
  void startWaiting(long newMinVerifiedTimeNs, long verifiedTimeNs) {
    minVerifiedTimeNs = newMinVerifiedTimeNs;
    remainingAnswerCount = verifiedTimeNs < newMinVerifiedTimeNs ? ANSWER_COUNT : 0;
  }

  /** Records the node's verified time at {@code marketTimeNs}. */
  void recordVerifiedTime(long verifiedTimeNs, long marketTimeNs) {
    if (isPending() && verifiedTimeNs >= minVerifiedTimeNs) {
      remainingAnswerCount--;
      minVerifiedTimeNs = WorkerClocks.computeMinVerifiedTimeNs(marketTimeNs, verifiedTimeNs);
    }
  }

  boolean isPending() {
    return remainingAnswerCount > 0;
  }
}
