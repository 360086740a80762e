package org.bilbrook.tools.acceptance;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.CloseHelper;
import org.bilbrook.protocol.RefusalReason;

/**
 * Reads one gateway's orders in sequence, each with its outcome, and checks that it has one.
 *
 * <p>A gateway sequence number belongs to the last client whose logon named that number or a lower
 * one. An earlier client's order of that number was discarded. A later client may repeat the
 * outcome.
 */
final class GatewayCursor implements Closeable {
  private final int gatewayId;
  private final boolean isPublisher;
  private final RefusalCheck refusalCheck;
  private final Findings findings;
  private final long[] firstSequences;
  private final RowReader[] orders;
  private final RowReader[] outcomes;
  private final boolean[] hasOutcomeRow;
  private final Map<Long, Long> refusalCounts = new TreeMap<>();
  private int instanceIndex;
  private long gatewaySequence;
  private long result;
  private long boundNs;
  private long outcomeTimeNs;
  private long acknowledgedCount;
  private long repeatedOutcomeCount;
  private long maxLatencyNs;

  GatewayCursor(
      Path directory,
      Manifest manifest,
      int gatewayId,
      RefusalCheck refusalCheck,
      Findings findings)
      throws IOException {
    this.gatewayId = gatewayId;
    this.refusalCheck = refusalCheck;
    this.findings = findings;
    isPublisher = gatewayId == manifest.publisherId();
    firstSequences = manifest.listFirstSequences(gatewayId);
    orders = new RowReader[firstSequences.length];
    outcomes = new RowReader[firstSequences.length];
    hasOutcomeRow = new boolean[firstSequences.length];
    for (int index = 0; index < firstSequences.length; index++) {
      orders[index] =
          new RowReader(
              Manifest.getOrderFile(directory, gatewayId, index), Manifest.ORDER_COLUMN_COUNT);
      outcomes[index] =
          new RowReader(
              Manifest.getOutcomeFile(directory, gatewayId, index), Manifest.OUTCOME_COLUMN_COUNT);
      hasOutcomeRow[index] = outcomes[index].readRow();
    }
  }

  /** Returns the index of the client to which the gateway sequence number belongs. */
  int findInstanceIndex(long number) {
    int index = firstSequences.length - 1;
    while (index > 0 && firstSequences[index] > number) {
      index--;
    }
    return index;
  }

  /**
   * Advances to order {@code target}, and returns false if it was never submitted. The orders
   * before it are absent from the feed, so they must not have been acknowledged.
   */
  boolean advanceTo(long target) throws IOException {
    while (true) {
      for (int next = findInstanceIndex(gatewaySequence + 1);
          instanceIndex < next;
          instanceIndex++) {
        while (orders[instanceIndex].readRow()) {
          refusalCheck.addDiscardedOrder(gatewayId);
        }
      }
      if (!orders[instanceIndex].readRow()) {
        return false;
      }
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
  }

  /** Checks the orders after the end of the feed, and reports the totals. */
  void finishCheck() throws IOException {
    advanceTo(Long.MAX_VALUE);
    if (instanceIndex != firstSequences.length - 1) {
      findings.reportViolation(
          Violation.OUTCOME, "a logon skipped the number after " + describeOrder());
    }
    for (boolean hasRow : hasOutcomeRow) {
      if (hasRow) {
        findings.reportViolation(Violation.OUTCOME, "an extra outcome follows " + describeOrder());
      }
    }
    String prefix = isPublisher ? "results" : "orders";
    findings.addToTotal(prefix + ".submitted", gatewaySequence);
    findings.addToTotal(prefix + ".acknowledged", acknowledgedCount);
    findings.addToTotal("outcomes_repeated_after_restart", repeatedOutcomeCount);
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
    return orders[instanceIndex].getValue(0);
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
    CloseHelper.closeAll(orders);
    CloseHelper.closeAll(outcomes);
  }

  private void readOutcome() throws IOException {
    result = 0;
    for (int index = instanceIndex; index < outcomes.length; index++) {
      RowReader reader = outcomes[index];
      while (hasOutcomeRow[index] && reader.getValue(0) < gatewaySequence) {
        findings.reportViolation(Violation.OUTCOME, "an extra outcome precedes " + describeOrder());
        hasOutcomeRow[index] = reader.readRow();
      }
      if (hasOutcomeRow[index] && reader.getValue(0) == gatewaySequence) {
        acceptOutcome(reader);
        hasOutcomeRow[index] = reader.readRow();
      }
    }
    if (result != 0 && !isPublisher) {
      refusalCheck.checkOutcome(
          gatewayId,
          getTrueTimeNs(),
          outcomeTimeNs,
          result > 0 ? null : RefusalReason.fromCode((int) -result));
    }
    if (result > 0) {
      acknowledgedCount++;
    } else if (result == 0) {
      findings.reportViolation(Violation.OUTCOME, describeOrder() + " has no outcome");
    } else if (isPublisher) {
      findings.reportViolation(Violation.OUTCOME, describeOrder() + " has the outcome " + result);
    } else {
      refusalCounts.merge(-result, 1L, Long::sum);
    }
  }

  private void acceptOutcome(RowReader reader) {
    if (result == 0) {
      result = reader.getValue(1);
      boundNs = reader.getValue(2);
      outcomeTimeNs = reader.getValue(3);
      maxLatencyNs = Math.max(maxLatencyNs, outcomeTimeNs - getTrueTimeNs());
    } else if (reader.getValue(1) == result) {
      repeatedOutcomeCount++;
      boundNs = Math.min(boundNs, reader.getValue(2));
      outcomeTimeNs = Math.min(outcomeTimeNs, reader.getValue(3));
    } else {
      findings.reportViolation(
          Violation.OUTCOME,
          describeOrder() + " has the outcomes " + result + " and " + reader.getValue(1));
    }
  }
}
