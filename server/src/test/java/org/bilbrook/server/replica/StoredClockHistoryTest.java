package org.bilbrook.server.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.HexFormat;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.core.clock.ClockHistory;
import org.bilbrook.core.clock.ClockSummary;
import org.bilbrook.core.clock.KnownError;
import org.bilbrook.server.replica.state.ReplicatedState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoredClockHistoryTest {
  private static final ClockHistory HISTORY =
      new ClockHistory(
          true, true, 300_000, 150_000, 1_000_000, 100, new KnownError(-500_000, 400_000, 900_000));

  /** {@link #HISTORY} in format version 1. It must never change. */
  private static final String VERSION_1_HEX =
      "01030000b49376e2fa18e093040040420f0064000000"
          + "0000000080841ec100000000006a18410000000040772b41";

  @Test
  void decodesVersion1() {
    var buffer = new UnsafeBuffer(HexFormat.of().parseHex(VERSION_1_HEX));

    assertEquals(HISTORY, ClockHistory.decode(buffer, 0, buffer.capacity()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartedReplicaHasHistory(boolean isFromSnapshot) {
    var fixture = new SequencerFixture(1, 1);
    ScriptedSource source = fixture.sources.getFirst();
    fixture.logOn(source, 7);
    source.reportClockSummary(ClockSummary.createCold(7).replaceHistory(HISTORY));
    fixture.closeAllSlots();
    fixture.replaceLeader(isFromSnapshot);
    fixture.awaitResumption();

    var state = ReplicatedState.decodeSnapshot(fixture.sequencer.createSnapshot());
    assertEquals(HISTORY, state.copyClockHistories()[7]);
  }
}
