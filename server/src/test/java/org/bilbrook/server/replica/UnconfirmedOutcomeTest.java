package org.bilbrook.server.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Set;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.server.replica.ScriptedSource.OrderId;
import org.junit.jupiter.api.Test;

class UnconfirmedOutcomeTest {
  private final SequencerFixture fixture = new SequencerFixture(1, 1);
  private final ScriptedSource source = fixture.sources.getFirst();

  @Test
  void limitsGatewayBeyondQuotaAndResendsEveryOutcome() {
    int outcomeCount = exhaustQuota();
    fixture.replaceLeader(true);
    fixture.awaitResumption();
    logOnAgain(2);
    assertEquals(outcomeCount, source.outcomes.size());
    assertTrue(fixture.sequencer.createSnapshot().length < 8 << 20);

    assertTrue(source.limitedGatewayIds.get(0));

    source.confirmOutcomes(outcomeCount);
    OrderId order = source.addOrder(0, fixture.getTimeNs());
    fixture.closeAllSlots();
    assertEquals(outcomeCount + 1, order.gatewaySequence());
    assertEquals(1, source.outcomes.get(order).sequence());
    fixture.runMilliseconds(20);
    assertFalse(source.limitedGatewayIds.get(0));
  }

  @Test
  void boundsMemoryAndLogsEveryOutcomeIfGatewayIgnoresLimit() {
    fixture.logOn(source, 0);
    for (int index = 0; index < 400; index++) {
      addAlternatingRefusals();
      if (index % 10 == 0) {
        int snapshotLength = fixture.sequencer.createSnapshot().length;
        assertTrue(snapshotLength < 10 << 20, "snapshotLength is " + snapshotLength);
      }
    }

    assertEquals(800_000, source.outcomes.size());
    assertEquals(Set.of(), source.closeReasonsBySession.keySet());
  }

  @Test
  void resendDelaysNoOtherGateway() {
    int outcomeCount = exhaustQuota();
    source.requestLogon(1, 9, 1, 1);
    source.requestLogon(0, 2, 1, 2);
    fixture.closeAllSlots();
    OrderId otherOrder = source.addOrder(1, fixture.getTimeNs());
    fixture.closeAllSlots();

    assertEquals(1, source.outcomes.get(otherOrder).sequence());
    assertTrue(source.outcomes.size() < outcomeCount / 4, "resent " + source.outcomes.size());
    fixture.simulation.runUntil(
        () -> source.outcomes.size() > outcomeCount, 1000 * SequencerFixture.MILLISECOND_NS);
    assertEquals(outcomeCount + 1, source.outcomes.size());
  }

  @Test
  void acceptsOrderOfSuccessorAfterOutcomesThatPredecessorHasConfirmed() {
    source.reportConfirmation(0, 1, exhaustQuota());
    source.requestLogon(0, 2, 2, 1);
    for (int index = 0; index < 50; index++) {
      fixture.closeAllSlots();
    }

    source.addOrder(0, fixture.getTimeNs());
    fixture.closeAllSlots();

    assertEquals(1, fixture.readFeed().size());
  }

  /** Returns the number of unconfirmed outcomes of gateway 0. */
  private int exhaustQuota() {
    fixture.logOn(source, 0);
    for (int index = 0; index < 400 && !source.limitedGatewayIds.get(0); index++) {
      addAlternatingRefusals();
    }
    int outcomeCount = source.outcomes.size();
    source.outcomes.clear();
    return outcomeCount;
  }

  /** Alternating reasons give each of 2,000 orders its own block. */
  private void addAlternatingRefusals() {
    for (int pairIndex = 0; pairIndex < 1000; pairIndex++) {
      source.addRefusal(0, RefusalReason.RATE_LIMITED);
      source.addRefusal(0, RefusalReason.WINDOW_CLOSED);
    }
    fixture.closeAllSlots();
  }

  private void logOnAgain(long sessionId) {
    source.requestLogon(0, sessionId, 1, sessionId);
    for (int index = 0; index < 50; index++) {
      fixture.closeAllSlots();
    }
  }
}
