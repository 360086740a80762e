package org.bilbrook.checker;

import static org.bilbrook.checker.BatchTable.Field.DIGEST;
import static org.bilbrook.checker.BatchTable.Field.FIRST_DELIVERY;
import static org.bilbrook.checker.BatchTable.Field.FIRST_PAIR_PROBABILITY;
import static org.bilbrook.checker.BatchTable.Field.LAST_UNMARKED_DELIVERY;
import static org.bilbrook.checker.BatchTable.Field.RECORD_COUNT;

import java.util.ArrayDeque;
import java.util.Arrays;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Consumes the deliveries to all participants: gaps, divergence, early release, late marks, spread
 * and lead. A non-empty batch is <i>open</i>, with a time for each participant, until the feed
 * audit closes it; by then every healthy participant has it, unless one is very far behind.
 */
final class DeliveryAudit {
  /** Indexed by slot, in which healthy participants come first. */
  private final class OpenBatch {
    final long[] deliveryTimesNs = new long[participants.length];
    final boolean[] isLate = new boolean[participants.length];
    final boolean[] isComparable = new boolean[participants.length];
    final int[] clockBoundsNs = new int[participants.length];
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
  private final SpreadStatistics statistics;
  private final ReleaseTimeCheck releaseTimes;
  private final SpreadCheck spreads;
  private final FirstDeliveryCheck firstDeliveries;
  private long closedBatchNumber = Long.MIN_VALUE;
  private long lastEventTimeNs;

  DeliveryAudit(RunDescription run, ViolationLog violations, HostCapacity capacity) {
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
    statistics = new SpreadStatistics(run);
    releaseTimes = new ReleaseTimeCheck(run, batches, violations);
    spreads = new SpreadCheck(run, participantBySlot, violations, capacity);
    firstDeliveries = new FirstDeliveryCheck(run, participantBySlot);
  }

  void recordDelivery(DeliveryEvent event, int threadIndex) {
    long batchNumber = event.batchNumber;
    if (event.recordCount == DeliveryEvent.KEY_ONLY) {
      if (batches.extendTo(batchNumber)) {
        releaseTimes.recordDelivery(event);
      }
      return;
    }
    long nowNs = event.timeNs;
    int slot = slotByParticipant[event.participantIndex];
    ParticipantProgress participant = participants[event.participantIndex];
    participant.advancePosition(batchNumber, event.firstSequence, event.recordCount);
    lastEventTimeNs = Math.max(lastEventTimeNs, nowNs);
    if (!compareCopy(batchNumber, event.recordCount, event.digest)) {
      return;
    }
    compareProbability(batchNumber, event.firstPairProbabilityPpb);
    batches.lowerField(batchNumber, FIRST_DELIVERY, nowNs);
    participant.recordLiveness(event.isLate, getFirstDeliveryNs(batchNumber), nowNs);
    releaseTimes.recordDelivery(event);
    if (participant.isHealthy()) {
      statistics.recordDelivery(slot, event.isLate, nowNs);
    } else {
      spreads.checkReturnedParticipant(
          event.participantIndex, getFirstDeliveryNs(batchNumber), nowNs, event.isLate);
    }
    firstDeliveries.setThreadIndex(slot, threadIndex);
    if (event.recordCount > 0 && batchNumber > closedBatchNumber) {
      OpenBatch batch = getOpenBatch(batchNumber);
      if (batch.deliveryTimesNs[slot] == RunDescription.NEVER) {
        batch.deliveryTimesNs[slot] = nowNs;
        batch.isLate[slot] = event.isLate;
        batch.clockBoundsNs[slot] = event.relayClockBoundNs;
        batch.isComparable[slot] =
            !event.isLate && event.pathCompensationNs < run.settings().spreadTargetNs() / 2;
        batch.healthyDeliveryCount += participant.isHealthy() ? 1 : 0;
      }
    } else if (!event.isLate) {
      checkUnmarkedDelivery(event.participantIndex, batchNumber, nowNs);
    }
  }

  /** Compares the clients' and the checker's probabilities for a batch's first pair of orders. */
  void compareProbability(long batchNumber, int probabilityPpb) {
    if (probabilityPpb == DeliveryEvent.NO_PROBABILITY) {
      return;
    }
    long firstPpb = batches.getField(batchNumber, FIRST_PAIR_PROBABILITY);
    if (firstPpb == DeliveryEvent.NO_PROBABILITY) {
      batches.setField(batchNumber, FIRST_PAIR_PROBABILITY, probabilityPpb);
    } else if (Math.abs(firstPpb - probabilityPpb) > 1) {
      violations.addViolation(
          Violation.PROBABILITY,
          "the first pair of batch %d was computed as %d and as %d ppb",
          batchNumber,
          firstPpb,
          probabilityPpb);
    }
  }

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
      violations.addDivergence(batchNumber, "has two copies that differ");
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

  SpreadStatistics.Completion closeBatch(long batchNumber) {
    OpenBatch batch = getOpenBatch(batchNumber);
    openBatches.remove(batchNumber);
    freeBatches.push(batch);
    closedBatchNumber = Math.max(closedBatchNumber, batchNumber);
    for (int slot = 0; slot < participants.length; slot++) {
      long timeNs = batch.deliveryTimesNs[slot];
      if (timeNs != RunDescription.NEVER && !batch.isLate[slot]) {
        checkUnmarkedDelivery(participantBySlot[slot], batchNumber, timeNs);
      }
    }
    firstDeliveries.addBatch(batch.deliveryTimesNs, batch.clockBoundsNs, batch.isComparable);
    spreads.checkBatch(
        batchNumber,
        releaseTimes.getTrueReleaseTimeNs(batchNumber),
        batch.deliveryTimesNs,
        batch.isLate);
    return statistics.recordBatch(batch.deliveryTimesNs);
  }

  long getFirstDeliveryNs(long batchNumber) {
    return batches.getField(batchNumber, FIRST_DELIVERY);
  }

  int getBatchIndex(long batchNumber) {
    return batches.getIndex(batchNumber);
  }

  ReleaseTimeCheck getReleaseTimes() {
    return releaseTimes;
  }

  /** Runs the checks that need every delivery, given the sequence range of the recorded feed. */
  void finishAudit(long firstSequence, long nextSequence) {
    for (long number : openBatches.keySet().stream().sorted().toList()) {
      closeBatch(number);
    }
    firstDeliveries.finishCheck(violations);
    for (long number = batches.getStart(); number < batches.getEnd(); number++) {
      if (isTooLate(number, batches.getField(number, LAST_UNMARKED_DELIVERY))) {
        violations.addViolation(
            Violation.UNMARKED_LATE, "batch %d was late without the mark", number);
      }
    }
    for (int i = 0; i < participants.length && firstSequence < nextSequence; i++) {
      ParticipantProgress participant = participants[i];
      boolean hasStarted = participant.getFirstSequence() != Long.MAX_VALUE;
      if ((hasStarted && participant.getFirstSequence() > firstSequence)
          || participant.getNextSequence() < nextSequence) {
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

  SpreadStatistics getStatistics() {
    return statistics;
  }

  SpreadCheck getSpreads() {
    return spreads;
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
            > 2 * run.settings().spreadTargetNs() + run.timeUncertaintyNs();
  }

  private OpenBatch getOpenBatch(long batchNumber) {
    OpenBatch batch = openBatches.get(batchNumber);
    if (batch == null) {
      batch = freeBatches.isEmpty() ? new OpenBatch() : freeBatches.pop();
      Arrays.fill(batch.deliveryTimesNs, RunDescription.NEVER);
      Arrays.fill(batch.isComparable, false);
      batch.healthyDeliveryCount = 0;
      openBatches.put(batchNumber, batch);
    }
    return batch;
  }
}
