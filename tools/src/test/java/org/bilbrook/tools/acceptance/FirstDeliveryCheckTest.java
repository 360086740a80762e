package org.bilbrook.tools.acceptance;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Arrays;
import java.util.Set;
import org.junit.jupiter.api.Test;

class FirstDeliveryCheckTest {
  @Test
  void acceptsLeadAtTheLimit() {
    assertEquals(Set.of(), listViolations(900, false));
  }

  @Test
  void detectsEitherParticipantBeingReliablyFirst() {
    assertEquals(Set.of(Violation.FIRST_DELIVERY), listViolations(901, false));
    assertEquals(Set.of(Violation.FIRST_DELIVERY), listViolations(99, false));
  }

  @Test
  void ignoresLateDeliveries() {
    assertEquals(Set.of(), listViolations(1000, true));
  }

  /**
   * Participant 1 is ahead of participant 2 in {@code firstCount} of 1,000 batches. Participant 0,
   * on another thread, is always first.
   */
  private static Set<Violation> listViolations(int firstCount, boolean isSecondLate) {
    var findings = new Findings();
    var check = new FirstDeliveryCheck(3, 2_000_000, findings);
    for (int index = 0; index < FirstDeliveryCheck.MIN_BATCH_COUNT; index++) {
      check.addBatch(
          Arrays.asList(
              createRow(0, false),
              createRow(index < firstCount ? 10 : 30, false),
              createRow(20, isSecondLate)));
    }
    check.finishCheck();
    return findings.getViolationKinds();
  }

  private static DeliveryRow createRow(long timeNs, boolean isLate) {
    return new DeliveryRow(1, 0, isLate, 1, timeNs, 0, 0, false, DeliveryRow.NO_PAIR);
  }
}
