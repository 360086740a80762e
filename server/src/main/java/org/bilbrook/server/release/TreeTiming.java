package org.bilbrook.server.release;

import org.bilbrook.protocol.sbe.feed.TreeReportDecoder;
import org.bilbrook.protocol.sbe.feed.TreeReportEncoder;

/**
 * What a subtree of relay workers needs from the leader's schedule.
 *
 * @param keyDelayNs tail of the time from commit until the key is at the edge
 * @param dataDelayNs tail of the time from proposal until every participant was sent the ciphertext
 * @param pathCompensationNs largest compensation of any participant
 * @param sendWindowNs time to send one key to every participant of a worker
 * @param batchCostNs sending time per batch, apart from the cost per byte; 0 if the subtree has no
 *     participant
 */
public record TreeTiming(
    long keyDelayNs,
    long dataDelayNs,
    long pathCompensationNs,
    long sendWindowNs,
    long batchCostNs) {
  /** The timing of a subtree without participants. */
  public static final TreeTiming EMPTY = new TreeTiming(0, 0, 0, 0, 0);

  static TreeTiming decode(TreeReportDecoder report) {
    return new TreeTiming(
        report.keyDelayNs(),
        report.dataDelayNs(),
        report.pathCompensationNs(),
        report.sendWindowNs(),
        report.batchCostNs());
  }

  /** Writes the fields into {@code report}. */
  public void encode(TreeReportEncoder report) {
    report
        .keyDelayNs(keyDelayNs)
        .dataDelayNs(dataDelayNs)
        .pathCompensationNs(pathCompensationNs)
        .sendWindowNs(sendWindowNs)
        .batchCostNs(batchCostNs);
  }

  /** Returns a timing that satisfies both this one and {@code other}. */
  public TreeTiming combineWith(TreeTiming other) {
    return new TreeTiming(
        Math.max(keyDelayNs, other.keyDelayNs),
        Math.max(dataDelayNs, other.dataDelayNs),
        Math.max(pathCompensationNs, other.pathCompensationNs),
        Math.max(sendWindowNs, other.sendWindowNs),
        Math.max(batchCostNs, other.batchCostNs));
  }
}
