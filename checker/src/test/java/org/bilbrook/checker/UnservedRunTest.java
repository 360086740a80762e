package org.bilbrook.checker;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import org.junit.jupiter.api.Test;

/** Runs in which healthy clients get no wrong answer, but no service either. */
class UnservedRunTest {
  private final History history = new History().addRegularBatches(100, 0);

  @Test
  void passesUneditedRun() {
    assertEquals(0, history.checkHistory().computeExitStatus(true));
  }

  @Test
  void failsRunWhoseDeliveriesAreAllLate() {
    for (History.Batch batch : history.batches) {
      for (int index = 0; index < History.PARTICIPANT_COUNT; index++) {
        batch.deliveries[index].timeNs += (index + 1) * History.SECOND;
        batch.deliveries[index].isLate = true;
      }
    }

    assertNotEquals(0, history.checkHistory().computeExitStatus(true));
  }

  @Test
  void declaresRunVoidAbove5PercentRefusedOnBusyHost() {
    refuseLastBatchesOnBusyHost(5);
    assertEquals(0, history.checkHistory().computeExitStatus(true));

    refuseLastBatchesOnBusyHost(1);
    assertEquals(2, history.checkHistory().computeExitStatus(true));
  }

  @Test
  void exemptsOnlyOverloadedRefusalsIfOverloadIsAllowed() {
    refuseLastBatchesOnBusyHost(80);
    history.refusalReason = "OVERLOADED";
    assertEquals(2, history.checkHistory().computeExitStatus(true));

    history.isOverloadAllowed = true;
    assertEquals(0, history.checkHistory().computeExitStatus(true));

    history.refusalReason = "WINDOW_CLOSED";
    assertEquals(2, history.checkHistory().computeExitStatus(true));
  }

  @Test
  void failsRunWhosePunctualOrdersAreAllRefusedAsLate() {
    history.batches.clear();
    history.orders.forEach(order -> order.outcome = History.Outcome.REFUSED);

    assertNotEquals(0, history.checkHistory().computeExitStatus(true));
  }

  private void refuseLastBatchesOnBusyHost(int batchCount) {
    history.stallHost(0, 10, 1);
    for (int index = 0; index < batchCount; index++) {
      history.batches.removeLast().orders.forEach(order -> order.outcome = History.Outcome.REFUSED);
    }
  }
}
