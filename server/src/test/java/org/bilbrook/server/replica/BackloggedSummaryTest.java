package org.bilbrook.server.replica;

import static org.bilbrook.server.replica.SequencerFixture.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import org.bilbrook.core.clock.ClockSummary;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Market time can have slewed since a summary in a backlog was created. */
class BackloggedSummaryTest {
  @ParameterizedTest
  @CsvSource({"100, true", "30000, false"})
  void onlyRecentSummariesAreFitted(long backlogMs, boolean isFitExpected) {
    var fixture = new SequencerFixture(1, 1);
    ScriptedSource source = fixture.sources.getFirst();
    fixture.logOn(source, 0);
    long startNs = fixture.getTimeNs();

    while (fixture.getTimeNs() - startNs < 1_000 * MILLISECOND_NS) {
      source.closeThrough(fixture.getTimeNs() - backlogMs * MILLISECOND_NS);
      source.reportClockSummary(ClockSummary.createCold(0));
      fixture.runMilliseconds(1);
    }

    assertEquals(isFitExpected, source.hasReceivedFit);
  }
}
