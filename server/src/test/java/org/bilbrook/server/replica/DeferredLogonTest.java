package org.bilbrook.server.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Map;
import java.util.Set;
import org.bilbrook.protocol.sbe.sequencer.CloseReason;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The logon of instance 2, as session 20, waits for the session end of instance 1. */
class DeferredLogonTest {
  private final SequencerFixture fixture = new SequencerFixture(1, 2);
  private final ScriptedSource source = fixture.sources.get(1);

  @BeforeEach
  void deferLogon() {
    fixture.sources.getFirst().cancelsOnDisconnect = true;
    fixture.logOn(fixture.sources.getFirst(), 0);
    source.requestLogon(0, 20, 2, 1);
  }

  @Test
  void fencesReconnectionOfPreviousInstance() {
    source.requestLogon(0, 10, 1, 2);
    fixture.runMilliseconds(20);

    assertEquals(Map.of(10L, CloseReason.REPLACED), source.closeReasonsBySession);
    assertEquals(Set.of(20L), source.nextSequencesBySession.keySet());
  }

  @Test
  void fencesDeferredInstanceWhenLaterInstanceLogsOn() {
    source.requestLogon(0, 30, 3, 1);
    fixture.runMilliseconds(20);

    assertEquals(Map.of(20L, CloseReason.REPLACED), source.closeReasonsBySession);
    assertEquals(Set.of(30L), source.nextSequencesBySession.keySet());
  }
}
