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
  void failsRunWhosePunctualOrdersAreAllRefusedAsLate() {
    history.batches.clear();
    history.orders.forEach(order -> order.outcome = History.Outcome.REFUSED);

    assertNotEquals(0, history.checkHistory().computeExitStatus(true));
  }
}
