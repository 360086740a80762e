package org.bilbrook.checker;

import static org.bilbrook.checker.BatchTable.Field.EARLIEST_PARTICIPANT;
import static org.bilbrook.checker.BatchTable.Field.FIRST_ACKNOWLEDGEMENT;
import static org.bilbrook.checker.BatchTable.Field.FIRST_DELIVERY;
import static org.bilbrook.checker.BatchTable.Field.FIRST_REPLAY;
import static org.bilbrook.checker.BatchTable.Field.MAX_OFFSET;
import static org.bilbrook.checker.BatchTable.Field.MAX_UNMARKED_LAG;
import static org.bilbrook.checker.BatchTable.Field.MIN_CLOCK_BOUND;
import static org.bilbrook.checker.BatchTable.Field.MIN_LAG;
import static org.bilbrook.checker.BatchTable.Field.MIN_OFFSET;
import static org.bilbrook.checker.BatchTable.Field.OFFSET_TIME;
import static org.bilbrook.checker.BatchTable.Field.RELEASE_TIME;
import static org.bilbrook.checker.RunDescription.NEVER;

import java.util.NavigableMap;

/**
 * Compares each batch's deliveries, replays and acknowledgements with its release time. The
 * <i>lag</i> of a delivery is its true time minus its release time in market time.
 */
final class ReleaseTimeCheck {
  private final RunDescription run;
  private final BatchTable batches;
  private final ViolationLog violations;
  private final long spreadTargetNs;
  private long probeKeyCount;

  ReleaseTimeCheck(RunDescription run, BatchTable batches, ViolationLog violations) {
    this.run = run;
    this.batches = batches;
    this.violations = violations;
    spreadTargetNs = run.settings().spreadTargetNs();
  }

  /**
   * Returns how long before its release time a delivery is allowed. The service states both
   * allowances itself, so each counts only up to a limit.
   */
  private long computeMaxLeadNs(DeliveryEvent event) {
    return Math.min(event.pathCompensationNs, spreadTargetNs / 2) + limitClockBoundNs(event);
  }

  private long limitClockBoundNs(DeliveryEvent event) {
    return Math.min(event.relayClockBoundNs, spreadTargetNs / 4);
  }

  void recordDelivery(DeliveryEvent event) {
    long number = event.batchNumber;
    boolean isProbe = event.recordCount == DeliveryEvent.KEY_ONLY;
    probeKeyCount += isProbe ? 1 : 0;
    if (event.releaseTimeNs == 0) {
      batches.lowerField(number, FIRST_REPLAY, event.timeNs);
      if (!event.isLate && run.hasExactChecks()) {
        violations.addViolation(
            Violation.UNMARKED_LATE,
            "participant %d got an unmarked replay of batch %d",
            event.participantIndex,
            number);
      }
      return;
    }
    long clockBoundNs = limitClockBoundNs(event);
    long maxLeadNs = computeMaxLeadNs(event);
    long lagNs = event.timeNs - event.releaseTimeNs;
    batches.lowerField(number, RELEASE_TIME, event.releaseTimeNs);
    batches.lowerField(number, MIN_CLOCK_BOUND, clockBoundNs);
    if (lagNs + maxLeadNs < batches.getField(number, MIN_LAG)) {
      batches.setField(number, MIN_LAG, lagNs + maxLeadNs);
      batches.setField(number, EARLIEST_PARTICIPANT, isProbe ? -1 : event.participantIndex);
    }
    if (!event.isLate) {
      batches.raiseField(number, MAX_UNMARKED_LAG, lagNs - clockBoundNs);
    }
  }

  /** Records what the batch's orders show of market time, if the run does not know it. */
  void recordOffset(long batchNumber, OffsetInterval offsets, long trueTimeNs) {
    if (offsets.hasOrders()) {
      batches.setField(batchNumber, OFFSET_TIME, trueTimeNs);
      batches.setField(batchNumber, MIN_OFFSET, offsets.getMinOffsetNs(trueTimeNs));
      batches.setField(batchNumber, MAX_OFFSET, offsets.getMaxOffsetNs(trueTimeNs));
    }
  }

  void addAcknowledgements(FirstAcknowledgements acknowledgements) {
    for (long number = batches.getStart(); number < batches.getEnd(); number++) {
      batches.lowerField(
          number, FIRST_ACKNOWLEDGEMENT, acknowledgements.getTimeNs(batches.getIndex(number)));
    }
  }

  long getProbeKeyCount() {
    return probeKeyCount;
  }

  /** Returns the release time in true time, or NEVER if it is unknown. */
  long getTrueReleaseTimeNs(long batchNumber) {
    long releaseTimeNs = batches.getField(batchNumber, RELEASE_TIME);
    return releaseTimeNs == NEVER || !run.hasMarketTimeOffset()
        ? NEVER
        : releaseTimeNs - run.marketTimeOffsetNs();
  }

  /** Checks every batch once all events are recorded, and returns how many could be checked. */
  long checkBatches(NavigableMap<Long, Long> marketTimeLeadsNs) {
    long checkedCount = 0;
    for (long number = batches.getStart(); number < batches.getEnd(); number++) {
      long offsetTimeNs = batches.getField(number, OFFSET_TIME);
      if (batches.getField(number, RELEASE_TIME) == NEVER) {
        continue;
      }
      if (run.hasMarketTimeOffset()) {
        checkBatch(
            number,
            run.marketTimeOffsetNs() - run.timeUncertaintyNs(),
            run.marketTimeOffsetNs()
                + run.timeUncertaintyNs()
                + findLeadNs(marketTimeLeadsNs, getTrueReleaseTimeNs(number)));
        checkedCount++;
      } else if (offsetTimeNs != NEVER) {
        long slewNs =
            OffsetInterval.computeMaxSlewNs(offsetTimeNs, batches.getField(number, FIRST_DELIVERY));
        checkBatch(
            number,
            batches.getField(number, MIN_OFFSET) - slewNs,
            batches.getField(number, MAX_OFFSET) + slewNs);
        checkedCount++;
      }
    }
    return checkedCount;
  }

  private static long findLeadNs(NavigableMap<Long, Long> leadsNs, long trueTimeNs) {
    return leadsNs.isEmpty()
        ? 0
        : leadsNs.floorEntry(Math.max(trueTimeNs, leadsNs.firstKey())).getValue();
  }

  private void checkBatch(long number, long minOffsetNs, long maxOffsetNs) {
    long minLagNs = batches.getField(number, MIN_LAG);
    if (minLagNs + maxOffsetNs < 0) {
      long index = batches.getField(number, EARLIEST_PARTICIPANT);
      reportEarlyRelease(
          number,
          "delivered to " + (index < 0 ? "the probe" : "participant " + index),
          -minLagNs - maxOffsetNs);
    }
    long releaseTimeNs = batches.getField(number, RELEASE_TIME) - maxOffsetNs;
    long clockBoundNs = batches.getField(number, MIN_CLOCK_BOUND);
    long replayLeadNs = releaseTimeNs - clockBoundNs - batches.getField(number, FIRST_REPLAY);
    if (batches.getField(number, FIRST_REPLAY) != NEVER && replayLeadNs > 0) {
      reportEarlyRelease(number, "replayed", replayLeadNs);
    }
    // The leader times acknowledgements, so no relay's clock excuses one in an exact check.
    long earliestNs = releaseTimeNs - (run.hasExactChecks() ? 0 : clockBoundNs);
    if (batches.getField(number, FIRST_ACKNOWLEDGEMENT) < earliestNs) {
      reportEarlyRelease(
          number, "acknowledged", earliestNs - batches.getField(number, FIRST_ACKNOWLEDGEMENT));
    }
    long maxLagNs = batches.getField(number, MAX_UNMARKED_LAG);
    if (run.hasExactChecks() && maxLagNs != Long.MIN_VALUE) {
      // No delivery precedes the release time, so the first one also bounds the offset.
      long delayNs = maxLagNs + Math.max(minOffsetNs, -minLagNs);
      if (delayNs > spreadTargetNs) {
        violations.addViolation(
            Violation.UNMARKED_LATE,
            "batch %d was delivered unmarked %d ns after its release time",
            number,
            delayNs);
      }
    }
  }

  private void reportEarlyRelease(long batchNumber, String action, long leadNs) {
    violations.addViolation(
        Violation.EARLY_RELEASE,
        "at %.3f s, batch %d was %s %d ns earlier than its release time allows",
        new RunPeriods(run).toSeconds(batches.getField(batchNumber, FIRST_DELIVERY)),
        batchNumber,
        action,
        leadNs);
  }
}
