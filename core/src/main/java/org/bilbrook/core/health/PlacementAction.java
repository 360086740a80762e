package org.bilbrook.core.health;

/**
 * One action of {@link Placement}, as the log records it.
 *
 * @param name the drained or readmitted node, or the leader that was replaced
 * @param timeNs market time
 * @param holdDownNs how long the drained node, or the new leader, must not be slow before the
 *     action counts as past
 * @param delayNs the node's peak delay before the action
 * @param rate the group's total {@link NodeReport.Load#rate}
 * @param causeMask see {@link NodeReport#causeMask}
 */
public record PlacementAction(
    Kind kind,
    NodeGroup group,
    String name,
    long timeNs,
    long holdDownNs,
    long delayNs,
    double rate,
    int causeMask) {

  /** An action that a correction of market time has put in the future still expires. */
  long computeAgeNs(long nowNs) {
    return Math.abs(nowNs - timeNs);
  }

  /** What was done. */
  public enum Kind {
    DRAIN,
    READMIT,
    /** The readmission of a node whose drain did not help. */
    UNDO,
    TRANSFER
  }
}
