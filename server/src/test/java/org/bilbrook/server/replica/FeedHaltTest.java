package org.bilbrook.server.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.server.replica.ScriptedSource.OrderId;
import org.bilbrook.server.replica.ScriptedSource.Outcome;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FeedHaltTest {
  private final SequencerFixture fixture = new SequencerFixture(1, 1);
  private final ScriptedSource source = fixture.sources.getFirst();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newLeaderKeepsHaltUntilRelayReports(boolean isFromSnapshot) {
    fixture.logOn(source, 0);
    fixture.isFeedReachable = false;
    fixture.runMilliseconds(2000);
    assertEquals(RefusalReason.HALTED, submitAfterFailover(isFromSnapshot).refusalReason());

    fixture.isFeedReachable = true;
    fixture.runMilliseconds(100);
    // No relay has reported to a leader that has just been elected.
    fixture.isFeedReachable = false;
    assertNull(submitAfterFailover(isFromSnapshot).refusalReason());
  }

  private Outcome submitAfterFailover(boolean isFromSnapshot) {
    fixture.replaceLeader(isFromSnapshot);
    fixture.awaitResumption();
    OrderId order = source.addOrder(0, fixture.getTimeNs());
    fixture.closeAllSlots();
    return source.outcomes.get(order);
  }
}
