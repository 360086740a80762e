package org.bilbrook.server.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.bilbrook.protocol.RefusalReason;
import org.junit.jupiter.api.Test;

/** The leader's enforcement of the total limit on unconfirmed outcomes. */
class SharedOutcomeQuotaTest {
  private static final int MAX_ORDER_COUNT = 800_000;
  private static final int ORDERS_PER_SLOT = 2000;

  private final SequencerFixture fixture = new SequencerFixture(1, 1);
  private final ScriptedSource source = fixture.sources.getFirst();

  @Test
  void quotaShrinksWithOtherFirmsOutcomesAndLeavesRoomForNewFirm() {
    int firstCount = countOutcomesUntilLimited(0);
    int secondCount = countOutcomesUntilLimited(1);

    // Each firm gets a fifth of what the earlier ones have left, so the sum stays within the total.
    assertEquals(0.8, (double) secondCount / firstCount, 0.02);
    fixture.logOn(source, 2);
    var order = source.addOrder(2, fixture.getTimeNs());
    fixture.closeAllSlots();
    assertEquals(1, source.outcomes.get(order).sequence());
  }

  private int countOutcomesUntilLimited(int gatewayId) {
    source.outcomes.clear();
    fixture.logOn(source, gatewayId);
    for (int count = 1;
        count <= MAX_ORDER_COUNT && !source.limitedGatewayIds.get(gatewayId);
        count++) {
      // Alternating reasons give each order its own block.
      source.addRefusal(
          gatewayId, count % 2 == 0 ? RefusalReason.WINDOW_CLOSED : RefusalReason.RATE_LIMITED);
      if (count % ORDERS_PER_SLOT == 0) {
        fixture.closeAllSlots();
      }
    }
    return source.outcomes.size();
  }
}
