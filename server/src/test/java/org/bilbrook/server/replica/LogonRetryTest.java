package org.bilbrook.server.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Set;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.sbe.sequencer.CloseReason;
import org.junit.jupiter.api.Test;

/** A client repeats its logon while the leader commits nothing. */
class LogonRetryTest {
  private static final int MAX_WAITING_COUNT = 4 * Limits.MAX_GATEWAY_COUNT;
  private static final int EXCESS_COUNT = 1000;

  @Test
  void refusesLogonsBeyondLimitAtOnceAndRecovers() {
    var fixture = new SequencerFixture(1, 1);
    ScriptedSource source = fixture.sources.getFirst();
    fixture.logOn(source, 0);
    fixture.log.isCommitting = false;
    long sessionId = 2;
    for (; sessionId < 2 + MAX_WAITING_COUNT + EXCESS_COUNT; sessionId++) {
      source.requestLogon(0, sessionId, 1, sessionId);
      if (sessionId % 500 == 0) {
        fixture.closeAllSlots();
      }
    }
    fixture.closeAllSlots();

    assertEquals(EXCESS_COUNT, source.closeReasonsBySession.size());
    assertEquals(Set.of(CloseReason.EXCLUDED), Set.copyOf(source.closeReasonsBySession.values()));

    fixture.log.isCommitting = true;
    fixture.closeAllSlots();
    source.requestLogon(0, sessionId, 1, sessionId);
    fixture.closeAllSlots();

    assertTrue(source.nextSequencesBySession.containsKey(sessionId));
  }
}
