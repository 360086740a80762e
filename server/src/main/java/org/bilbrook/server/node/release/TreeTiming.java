package org.bilbrook.server.node.release;

import org.bilbrook.protocol.sbe.feed.RelayReportDecoder;
import org.bilbrook.protocol.sbe.feed.RelayReportEncoder;

/**
 * What a subtree of relay workers needs from the leader's schedule.
 *
 * @param keyDelayNs tail of the time from commit until the key is at the edge
 * @param dataDelayNs tail of the time from proposal until the ciphertext is at the edge
 * @param pathCompensationNs largest compensation of any participant
 * @param sendWindowNs period over which a worker spreads one key
 * @param keyCostNs a worker's time to send one key; 0 if the subtree has no participant
 * @param roundCostNs a worker's time to send one ciphertext, apart from the cost per byte
 * @param maxLeadNs largest compensation, plus the error by which its relay's clock may be ahead
 */
public record TreeTiming(
    long keyDelayNs,
    long dataDelayNs,
    long pathCompensationNs,
    long sendWindowNs,
    long keyCostNs,
    long roundCostNs,
    long maxLeadNs) {
  /** The timing of a subtree without participants. */
  public static final TreeTiming EMPTY = new TreeTiming(0, 0, 0, 0, 0, 0, 0);

  /** Reads the fields from {@code report}. */
  public static TreeTiming decode(RelayReportDecoder report) {
    return new TreeTiming(
        report.keyDelayNs(),
        report.dataDelayNs(),
        report.pathCompensationNs(),
        report.sendWindowNs(),
        report.keyCostNs(),
        report.roundCostNs(),
        report.maxLeadNs());
  }

  /** Writes the fields into {@code report}. */
  public void encode(RelayReportEncoder report) {
    report
        .keyDelayNs(keyDelayNs)
        .dataDelayNs(dataDelayNs)
        .pathCompensationNs(pathCompensationNs)
        .sendWindowNs(sendWindowNs)
        .keyCostNs(keyCostNs)
        .roundCostNs(roundCostNs)
        .maxLeadNs(maxLeadNs);
  }

  /** Returns a timing that satisfies both this one and {@code other}. */
  public TreeTiming combineWith(TreeTiming other) {
    return new TreeTiming(
        Math.max(keyDelayNs, other.keyDelayNs),
        Math.max(dataDelayNs, other.dataDelayNs),
        Math.max(pathCompensationNs, other.pathCompensationNs),
        Math.max(sendWindowNs, other.sendWindowNs),
        Math.max(keyCostNs, other.keyCostNs),
        Math.max(roundCostNs, other.roundCostNs),
        Math.max(maxLeadNs, other.maxLeadNs));
  }
}
