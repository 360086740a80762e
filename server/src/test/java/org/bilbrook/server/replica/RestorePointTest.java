package org.bilbrook.server.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestorePointTest {
  private final SequencerFixture fixture = new SequencerFixture(1, 1);
  private final ScriptedSource source = fixture.sources.getFirst();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keptSequenceExcludesSessionEndAfterRestore(boolean isFromSnapshot) {
    source.cancelsOnDisconnect = true;
    fixture.logOn(source, 0);
    source.addOrder(0, fixture.getTimeNs());
    fixture.closeAllSlots();
    assertNull(fixture.sequencer.getCounters().getKeptSequence());

    restoreLog();
    source.requestLogon(0, 2, 2, 1);
    fixture.closeAllSlots();
    fixture.replaceLeader(isFromSnapshot);
    fixture.runMilliseconds(10);
    assertEquals(2, fixture.sequencer.getCounters().committedSequence.get());
    assertEquals(1, fixture.sequencer.getCounters().getKeptSequence());

    restoreLog();
    assertEquals(1, fixture.sequencer.getCounters().getKeptSequence());

    fixture.haltTrading();
    restoreLog();
    assertEquals(2, fixture.sequencer.getCounters().getKeptSequence());
  }

  private void restoreLog() {
    fixture.log.restoreEntries(fixture.log.committed.size());
    fixture.replaceLeader(false);
    fixture.runMilliseconds(10);
  }
}
