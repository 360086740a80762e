package org.bilbrook.server.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.EntryView;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The log keeps a gateway's stamp, however far its clock is from market time. */
class LoggedStampTest {
  private final SequencerFixture fixture = new SequencerFixture(1, 1);
  private long timeNs;

  @ParameterizedTest
  @ValueSource(
      longs = {
        Integer.MAX_VALUE,
        Integer.MIN_VALUE,
        1L << 31,
        3_600_000_000_000L,
        -3_600_000_000_000L,
        -1_800_000_000_000_000_000L
      })
  void keepsExactStamp(long correctionNs) {
    EntryView entry = logTwoOrders(correctionNs);

    assertEquals(timeNs + correctionNs, entry.getStampNs(0));
    assertEquals(timeNs + 95, entry.getStampNs(1));
    assertTrue(entry.hasStamp(0));
  }

  @ParameterizedTest
  @ValueSource(ints = {Integer.MAX_VALUE, Integer.MIN_VALUE})
  void reportsSaturatedOffsetOfEarlierReleaseAsUnknown(int stampOffsetNs) {
    EntryView entry = logTwoOrders(0);
    new UnsafeBuffer(entry.getBuffer())
        .putInt(entry.getOutcomesOffset() - 2 * Integer.BYTES, stampOffsetNs);

    assertFalse(entry.hasStamp(0));
    assertTrue(entry.hasStamp(1));
  }

  private EntryView logTwoOrders(long firstCorrectionNs) {
    ScriptedSource source = fixture.sources.getFirst();
    fixture.logOn(source, 0);
    timeNs = fixture.getTimeNs();
    source.correctionNs = firstCorrectionNs;
    source.addOrder(0, timeNs);
    source.correctionNs = -5;
    source.addOrder(0, timeNs + 100);
    fixture.closeAllSlots();
    byte[] bytes = fixture.log.committed.getLast();
    return new EntryView().wrap(new UnsafeBuffer(bytes), 0, bytes.length);
  }
}
