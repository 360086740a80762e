package org.bilbrook.server.replica;

import static org.bilbrook.server.replica.SequencerFixture.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A restarted leader receives a reconnection while its clock is still its host's. */
class LogonBeforeMarketTimeTest {
  @ParameterizedTest
  @CsvSource({"1, 0", "-20000, 0", "20000, 0", "20000, 200"})
  void acceptsReconnectionOnceHorizonReachesSynchronization(long clockErrorMs, long sourceLagMs) {
    var fixture = new SequencerFixture(1, 1);
    ScriptedSource source = fixture.sources.getFirst();
    fixture.logOn(source, 0);
    fixture.unsynchronizedErrorNs = clockErrorMs * MILLISECOND_NS;
    fixture.replaceLeader(false);
    fixture.awaitResumption();
    source.isPublisher = false;
    source.requestLogon(0, 2, 1, 2);
    fixture.runMilliseconds(5);

    fixture.unsynchronizedErrorNs = 0;
    for (int count = 0; count < 30; count++) {
      source.closeThrough(fixture.getTimeNs() - sourceLagMs * MILLISECOND_NS);
      fixture.runMilliseconds(10);
    }

    assertEquals(Set.of(1L, 2L), source.nextSequencesBySession.keySet());
  }
}
