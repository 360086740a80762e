package org.bilbrook.core.health;

/**
 * What the leader has measured about one node.
 *
 * @param causeMask for a slow leader, a bit for each measure in which it lags; 0 if unknown
 * @param cause what is slow, for the log
 */
public record NodeReport(
    String name,
    NodeGroup group,
    Condition condition,
    Lag lag,
    Load load,
    int causeMask,
    String cause) {

  /** A node's state, compared with its peers. */
  public enum Condition {
    /** It can take no work. If it has failed, its clients leave without a drain. */
    UNAVAILABLE,
    HEALTHY,
    /** It is slow in a way that its load may explain. */
    SLOW,
    /** It is slow in a way that does not follow its clients. */
    IMPAIRED,
    /** It cannot do its work at any load, so neither the budget nor spare capacity applies. */
    FAULTY
  }

  /**
   * The node's delay.
   *
   * @param sustainedNs a delay that it has had throughout the last second
   * @param peakNs its recent maximum, which decays
   * @param durationNs the time since its present lag began, or 0
   * @param sinceReturnNs the time since its readmission, or since its return from a failure
   * @param provenClientCount the clients that it had throughout its last 2 s without delay
   */
  public record Lag(
      long delayNs,
      long sustainedNs,
      long peakNs,
      long durationNs,
      long sinceSlowNs,
      long sinceReturnNs,
      int provenClientCount) {}

  /**
   * The node's work and capacity.
   *
   * @param rate in a unit that is common to the group
   * @param maxRate the most that the node can carry, if it has the CPU time
   * @param busyThreadCount the sum over its threads of the share of time in which each runs or
   *     waits for a CPU
   * @param isSurging whether {@code rate} has risen since its lag began, which no fault causes
   */
  public record Load(
      int clientCount,
      double rate,
      double maxRate,
      double busyThreadCount,
      int threadCount,
      boolean isSurging) {
    public static final Load NONE = new Load(0, 0, 0, 0, 1, false);
  }

  /** Returns whether the node's work should move. */
  public boolean isDegraded() {
    return condition != Condition.UNAVAILABLE && condition != Condition.HEALTHY;
  }

  /** Returns whether its lag may be due to clients that it has taken over. */
  boolean hasUnprovenLoad() {
    return load.clientCount() > lag.provenClientCount();
  }
}
