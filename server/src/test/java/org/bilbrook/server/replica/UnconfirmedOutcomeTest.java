package org.bilbrook.server.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Set;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.server.replica.ScriptedSource.OrderId;
import org.junit.jupiter.api.Test;

class UnconfirmedOutcomeTest {
  private final SequencerFixture fixture = new SequencerFixture(1, 1);
  private final ScriptedSource source = fixture.sources.getFirst();

  @Test
  void takesNoOrdersBeyondQuotaAndResendsEveryOutcome() {
    fixture.logOn(source, 0);
    // Alternating reasons give each order its own block: up to 29 MB.
    for (int index = 0; index < 400 && source.closeReasonsBySession.isEmpty(); index++) {
      for (int pairIndex = 0; pairIndex < 1000; pairIndex++) {
        source.addRefusal(0, RefusalReason.RATE_LIMITED);
        source.addRefusal(0, RefusalReason.WINDOW_CLOSED);
      }
      fixture.closeAllSlots();
    }
    int outcomeCount = source.outcomes.size();
    source.outcomes.clear();
    fixture.replaceLeader(true);
    fixture.awaitResumption();
    logOnAgain(2);
    assertEquals(outcomeCount, source.outcomes.size());
    assertTrue(fixture.sequencer.createSnapshot().length < 8 << 20);

    source.addOrder(0, fixture.getTimeNs());
    fixture.closeAllSlots();
    assertEquals(Set.of(1L, 2L), source.closeReasonsBySession.keySet());

    logOnAgain(3);
    source.confirmOutcomes(outcomeCount);
    OrderId order = source.addOrder(0, fixture.getTimeNs());
    fixture.closeAllSlots();
    assertEquals(outcomeCount + 1, order.gatewaySequence());
    assertEquals(1, source.outcomes.get(order).sequence());
  }

  private void logOnAgain(long sessionId) {
    source.requestLogon(0, sessionId, 1, sessionId);
    for (int index = 0; index < 10; index++) {
      fixture.closeAllSlots();
    }
  }
}
