package org.bilbrook.bench.acceptance;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.CloseHelper;
import org.bilbrook.protocol.RefusalReason;

/** Reads one gateway's orders in sequence, each with its outcome, and checks that it has one. */
final class GatewayCursor implements Closeable {
  private final int gatewayId;
  private final boolean isPublisher;
  private final Findings findings;
  private final RowReader orders;
  private final RowReader outcomes;
  private final Map<Long, Long> refusalCounts = new TreeMap<>();
  private boolean hasOutcomeRow;
  private long gatewaySequence;
  private long result;
  private long boundNs;
  private long outcomeTimeNs;
  private long acknowledgedCount;
  private long maxLatencyNs;

  GatewayCursor(Path directory, int gatewayId, boolean isPublisher, Findings findings)
      throws IOException {
    this.gatewayId = gatewayId;
    this.isPublisher = isPublisher;
    this.findings = findings;
    orders =
        new RowReader(Manifest.getOrderFile(directory, gatewayId), Manifest.ORDER_COLUMN_COUNT);
    outcomes =
        new RowReader(Manifest.getOutcomeFile(directory, gatewayId), Manifest.OUTCOME_COLUMN_COUNT);
    hasOutcomeRow = outcomes.readRow();
  }

  /**
   * Advances to order {@code target}, and returns false if it was never submitted. The orders
   * before it are absent from the feed, so they must not have been acknowledged.
   */
  boolean advanceTo(long target) throws IOException {
    while (orders.readRow()) {
      gatewaySequence++;
      readOutcome();
      if (gatewaySequence == target) {
        return true;
      }
      if (result > 0) {
        findings.reportViolation(
            Violation.ACKNOWLEDGED_ORDER,
            describeOrder() + " was acknowledged at sequence " + result + ", but is not there");
      }
    }
    return false;
  }

  /** Checks the orders after the end of the feed, and reports the totals. */
  void finishCheck() throws IOException {
    advanceTo(Long.MAX_VALUE);
    if (hasOutcomeRow) {
      findings.reportViolation(Violation.OUTCOME, "an extra outcome follows " + describeOrder());
    }
    String prefix = isPublisher ? "results" : "orders";
    findings.addToTotal(prefix + ".submitted", gatewaySequence);
    findings.addToTotal(prefix + ".acknowledged", acknowledgedCount);
    findings.updateMaximum("max_outcome_latency_ms", maxLatencyNs / 1_000_000);
    refusalCounts.forEach(
        (code, count) ->
            findings.addToTotal(
                prefix + ".refused." + RefusalReason.fromCode(code.intValue()), count));
  }

  long getGatewaySequence() {
    return gatewaySequence;
  }

  long getTrueTimeNs() {
    return orders.getValue(0);
  }

  /** Returns the acknowledged sequence number, a negated refusal code, or 0 without an outcome. */
  long getResult() {
    return result;
  }

  long getAcknowledgedBoundNs() {
    return boundNs;
  }

  long getOutcomeTimeNs() {
    return outcomeTimeNs;
  }

  String describeOrder() {
    return "order " + gatewaySequence + " of gateway " + gatewayId;
  }

  @Override
  public void close() {
    CloseHelper.closeAll(orders, outcomes);
  }

  private void readOutcome() throws IOException {
    while (hasOutcomeRow && outcomes.getValue(0) < gatewaySequence) {
      findings.reportViolation(Violation.OUTCOME, "an extra outcome precedes " + describeOrder());
      hasOutcomeRow = outcomes.readRow();
    }
    if (!hasOutcomeRow || outcomes.getValue(0) > gatewaySequence) {
      findings.reportViolation(Violation.OUTCOME, describeOrder() + " has no outcome");
      result = 0;
      return;
    }
    result = outcomes.getValue(1);
    boundNs = outcomes.getValue(2);
    outcomeTimeNs = outcomes.getValue(3);
    hasOutcomeRow = outcomes.readRow();
    maxLatencyNs = Math.max(maxLatencyNs, outcomeTimeNs - getTrueTimeNs());
    if (result > 0) {
      acknowledgedCount++;
    } else if (result == 0 || isPublisher) {
      findings.reportViolation(Violation.OUTCOME, describeOrder() + " has the outcome " + result);
    } else {
      refusalCounts.merge(-result, 1L, Long::sum);
    }
  }
}
