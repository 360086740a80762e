package org.bilbrook.checker;

import static org.bilbrook.checker.BatchTable.Field.DIGEST;
import static org.bilbrook.checker.BatchTable.Field.FIRST_DELIVERY;
import static org.bilbrook.checker.BatchTable.Field.FIRST_UNTIMED_DELIVERY;
import static org.bilbrook.checker.BatchTable.Field.LAST_UNMARKED_DELIVERY;
import static org.bilbrook.checker.BatchTable.Field.MIN_EARLY_ALLOWANCE;
import static org.bilbrook.checker.BatchTable.Field.RECORD_COUNT;
import static org.bilbrook.checker.BatchTable.Field.RELEASE_TIME;

import java.util.ArrayDeque;
import java.util.Arrays;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Consumes the deliveries to all participants: gaps, divergence, early release, late marks, spread
 * and lead. A non-empty batch is <i>open</i>, with a time for each participant, until the feed
 * audit closes it; by then every healthy participant has it, unless one is very far behind.
 */
final class DeliveryAudit implements DeliveryRecorder {
  /** Indexed by slot, in which healthy participants come first. */
  private final class OpenBatch {
    final long[] deliveryTimesNs = new long[participants.length];
    final boolean[] isLate = new boolean[participants.length];
    int healthyDeliveryCount;
  }

  private static final long MAX_OPEN_DELIVERY_COUNT = 1 << 24;

  private final RunDescription run;
  private final RunPeriods periods;
  private final ViolationLog violations;
  private final ParticipantProgress[] participants;
  private final int[] slotByParticipant;
  private final int[] participantBySlot;
  private final int healthyCount;
  private final BatchTable batches = new BatchTable();
  private final Long2ObjectHashMap<OpenBatch> openBatches = new Long2ObjectHashMap<>();
  private final ArrayDeque<OpenBatch> freeBatches = new ArrayDeque<>();
  private final DurationSeries spread;
  private final LeadStatistics leads;
  private final long[] lateBySecond;
  private long closedBatchNumber = Long.MIN_VALUE;
  private long healthyDeliveryCount;
  private long lastEventTimeNs;

  DeliveryAudit(RunDescription run, ViolationLog violations) {
    this.run = run;
    this.periods = new RunPeriods(run);
    this.violations = violations;
    participants = new ParticipantProgress[run.participants().size()];
    Arrays.setAll(
        participants, i -> new ParticipantProgress(i, run.participants().get(i), violations));
    slotByParticipant = new int[participants.length];
    participantBySlot = new int[participants.length];
    int nextHealthySlot = 0;
    int nextOtherSlot = participants.length - 1;
    for (int i = 0; i < participants.length; i++) {
      slotByParticipant[i] = participants[i].isHealthy() ? nextHealthySlot++ : nextOtherSlot--;
      participantBySlot[slotByParticipant[i]] = i;
    }
    healthyCount = nextHealthySlot;
    spread = new DurationSeries(periods);
    leads = new LeadStatistics(healthyCount);
    lateBySecond = new long[periods.getSecondCount()];
  }

  @Override
  public void onDelivered(
      int participantIndex,
      long batchNumber,
      long firstSequence,
      int recordCount,
      long digest,
      boolean late,
      long releaseTimeNs,
      long earlyAllowanceNs,
      long nowNs) {
    ParticipantProgress participant = participants[participantIndex];
    participant.advancePosition(batchNumber, firstSequence, recordCount);
    lastEventTimeNs = Math.max(lastEventTimeNs, nowNs);
    if (!compareCopy(batchNumber, recordCount, digest)) {
      return;
    }
    batches.lowerField(batchNumber, FIRST_DELIVERY, nowNs);
    participant.recordLiveness(late, batches.getField(batchNumber, FIRST_DELIVERY), nowNs);
    checkReleaseTime(participantIndex, batchNumber, releaseTimeNs, earlyAllowanceNs, nowNs);
    if (participant.isHealthy() && periods.isMeasured(nowNs)) {
      healthyDeliveryCount++;
      lateBySecond[periods.getSecondIndex(nowNs)] += late ? 1 : 0;
    }
    if (recordCount > 0 && batchNumber > closedBatchNumber) {
      OpenBatch batch = getOpenBatch(batchNumber);
      int slot = slotByParticipant[participantIndex];
      if (batch.deliveryTimesNs[slot] == RunDescription.NEVER) {
        batch.deliveryTimesNs[slot] = nowNs;
        batch.isLate[slot] = late;
        batch.healthyDeliveryCount += participant.isHealthy() ? 1 : 0;
      }
    } else if (!late) {
      checkUnmarkedDelivery(participantIndex, batchNumber, nowNs);
    }
  }

  @Override
  public void flush() {}

  /** Compares a copy of a batch with the first one seen; returns false for a stray batch number. */
  boolean compareCopy(long batchNumber, int recordCount, long digest) {
    if (!batches.extendTo(batchNumber)) {
      violations.addViolation(Violation.GAP, "batch number %d is far from all others", batchNumber);
      return false;
    }
    if (batches.getField(batchNumber, RECORD_COUNT) < 0) {
      batches.setField(batchNumber, RECORD_COUNT, recordCount);
      batches.setField(batchNumber, DIGEST, digest);
    } else if (batches.getField(batchNumber, DIGEST) != digest
        || batches.getField(batchNumber, RECORD_COUNT) != recordCount) {
      violations.addViolation(Violation.DIVERGENT, "two copies of batch %d differ", batchNumber);
    }
    return true;
  }

  boolean hasHealthyParticipants() {
    return healthyCount > 0;
  }

  boolean isOverloaded() {
    return (long) openBatches.size() * participants.length > MAX_OPEN_DELIVERY_COUNT;
  }

  /** Returns whether a non-empty batch has reached every healthy participant, and at least one. */
  boolean isDelivered(long batchNumber) {
    OpenBatch batch = openBatches.get(batchNumber);
    return batch != null && batch.healthyDeliveryCount == healthyCount;
  }

  /** Returns the time of the last healthy delivery, or NEVER if one is missing. */
  long closeBatch(long batchNumber) {
    OpenBatch batch = getOpenBatch(batchNumber);
    openBatches.remove(batchNumber);
    freeBatches.push(batch);
    closedBatchNumber = Math.max(closedBatchNumber, batchNumber);
    long firstNs = RunDescription.NEVER;
    long lastNs = Long.MIN_VALUE;
    for (int slot = 0; slot < participants.length; slot++) {
      long timeNs = batch.deliveryTimesNs[slot];
      if (timeNs != RunDescription.NEVER && !batch.isLate[slot]) {
        checkUnmarkedDelivery(participantBySlot[slot], batchNumber, timeNs);
      }
      if (slot < healthyCount) {
        firstNs = Math.min(firstNs, timeNs);
        lastNs = Math.max(lastNs, timeNs);
      }
    }
    if (firstNs == RunDescription.NEVER) {
      return RunDescription.NEVER;
    } else if (lastNs == RunDescription.NEVER) {
      spread.recordInfinite(firstNs, firstNs);
    } else {
      spread.recordDuration(firstNs, lastNs);
      if (periods.isMeasured(firstNs) && !periods.overlapsFaultWindow(firstNs, lastNs)) {
        leads.recordBatch(batch.deliveryTimesNs);
      }
    }
    return lastNs;
  }

  long getFirstDeliveryNs(long batchNumber) {
    return batches.getField(batchNumber, FIRST_DELIVERY);
  }

  /** Returns the release time in true time, or NEVER if no delivery carried one. */
  long getReleaseTimeNs(long batchNumber) {
    return batches.getField(batchNumber, RELEASE_TIME);
  }

  /** Returns the true time before which no gateway or replay may learn of the batch. */
  long getEarliestDisclosureNs(long batchNumber) {
    long releaseTimeNs = getReleaseTimeNs(batchNumber);
    return releaseTimeNs == RunDescription.NEVER
        ? Long.MIN_VALUE
        : releaseTimeNs
            - batches.getField(batchNumber, MIN_EARLY_ALLOWANCE)
            - run.timeUncertaintyNs();
  }

  /** Runs the checks that need every delivery, given the sequence range of the recorded feed. */
  void finishAudit(long firstSequence, long nextSequence) {
    for (long number : openBatches.keySet().stream().sorted().toList()) {
      closeBatch(number);
    }
    for (long number = batches.getStart(); number < batches.getEnd(); number++) {
      if (batches.getField(number, FIRST_UNTIMED_DELIVERY) < getEarliestDisclosureNs(number)) {
        violations.addViolation(
            Violation.EARLY_RELEASE, "batch %d was replayed before its release", number);
      }
      if (isTooLate(number, batches.getField(number, LAST_UNMARKED_DELIVERY))) {
        violations.addViolation(
            Violation.UNMARKED_LATE, "batch %d was late without the mark", number);
      }
    }
    for (int i = 0; i < participants.length && firstSequence < nextSequence; i++) {
      ParticipantProgress participant = participants[i];
      boolean hasStarted = participant.getFirstSequence() != Long.MAX_VALUE;
      if ((hasStarted && participant.getFirstSequence() > firstSequence)
          || (participant.isHealthy() && participant.getNextSequence() < nextSequence)) {
        violations.addViolation(
            Violation.GAP,
            "participant %d got sequences [%d, %d) of [%d, %d)",
            i,
            hasStarted ? participant.getFirstSequence() : 0,
            participant.getNextSequence(),
            firstSequence,
            nextSequence);
      }
    }
  }

  DurationSeries getSpread() {
    return spread;
  }

  LeadStatistics getLeads() {
    return leads;
  }

  long getHealthyLateCount(int secondIndex) {
    return lateBySecond[secondIndex];
  }

  @Nullable Double getHealthyLateShare() {
    return Ratios.divide(Arrays.stream(lateBySecond).sum(), healthyDeliveryCount);
  }

  long getMaxCatchUpNs() {
    return Arrays.stream(participants)
        .mapToLong(participant -> participant.getMaxCatchUpNs(lastEventTimeNs))
        .max()
        .orElse(-1);
  }

  long countParticipantsBehind(long nextSequence) {
    return Arrays.stream(participants)
        .filter(each -> each.getNextSequence() < nextSequence)
        .count();
  }

  private void checkReleaseTime(
      int participantIndex, long batchNumber, long releaseTimeNs, long allowanceNs, long nowNs) {
    if (releaseTimeNs == 0) {
      batches.lowerField(batchNumber, FIRST_UNTIMED_DELIVERY, nowNs + allowanceNs);
      return;
    }
    long trueReleaseTimeNs = releaseTimeNs - run.marketTimeOffsetNs();
    batches.lowerField(batchNumber, RELEASE_TIME, trueReleaseTimeNs);
    batches.lowerField(batchNumber, MIN_EARLY_ALLOWANCE, allowanceNs);
    if (nowNs + allowanceNs + run.timeUncertaintyNs() < trueReleaseTimeNs) {
      violations.addViolation(
          Violation.EARLY_RELEASE,
          "participant %d got batch %d %d ns before its release time, with an allowance of %d ns",
          participantIndex,
          batchNumber,
          trueReleaseTimeNs - nowNs,
          allowanceNs);
    }
  }

  private void checkUnmarkedDelivery(int participantIndex, long batchNumber, long timeNs) {
    if (isTooLate(batchNumber, timeNs)) {
      violations.addViolation(
          Violation.UNMARKED_LATE,
          "participant %d got batch %d unmarked, %d ns after its first delivery, at %.3f s",
          participantIndex,
          batchNumber,
          timeNs - getFirstDeliveryNs(batchNumber),
          periods.toSeconds(timeNs));
    } else if (timeNs > batches.getField(batchNumber, LAST_UNMARKED_DELIVERY)) {
      // An earlier first delivery may still be recorded.
      batches.setField(batchNumber, LAST_UNMARKED_DELIVERY, timeNs);
    }
  }

  private boolean isTooLate(long batchNumber, long timeNs) {
    return timeNs != Long.MIN_VALUE
        && timeNs - getFirstDeliveryNs(batchNumber)
            > 2 * run.spreadTargetNs() + run.timeUncertaintyNs();
  }

  private OpenBatch getOpenBatch(long batchNumber) {
    OpenBatch batch = openBatches.get(batchNumber);
    if (batch == null) {
      batch = freeBatches.isEmpty() ? new OpenBatch() : freeBatches.pop();
      Arrays.fill(batch.deliveryTimesNs, RunDescription.NEVER);
      batch.healthyDeliveryCount = 0;
      openBatches.put(batchNumber, batch);
    }
    return batch;
  }
}
