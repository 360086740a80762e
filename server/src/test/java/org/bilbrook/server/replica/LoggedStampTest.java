package org.bilbrook.server.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.EntryView;
import org.bilbrook.protocol.sbe.control.MessageHeaderEncoder;
import org.bilbrook.protocol.sbe.control.StampExtensionRecordEncoder;
import org.junit.jupiter.api.Test;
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
    EntryView entry = createVersion3Entry(stampOffsetNs, new byte[0]);

    assertFalse(entry.hasStamp(0));
    assertTrue(entry.hasStamp(1));
  }

  @Test
  void readsStampExtensionOfEarlierRelease() {
    EntryView entry = createVersion3Entry(Integer.MIN_VALUE, new byte[] {3, 0, 0, 0, 0, 0, 0, 0});

    assertTrue(entry.hasStamp(0));
    assertEquals(timeNs + (3L << 32) + Integer.MIN_VALUE, entry.getStampNs(0));
    assertEquals(timeNs + 100, entry.getStampNs(1));
  }

  /** Returns an entry of two orders, the second with a stamp offset of 0, and no outcomes. */
  private EntryView createVersion3Entry(int firstStampOffsetNs, byte[] extensions) {
    BatchView batch = logTwoOrders(0).getBatch();
    var buffer = new ExpandableArrayBuffer();
    buffer.putBytes(
        EntryView.HEADER_LENGTH, batch.getBuffer(), batch.getOffset(), batch.getLength());
    int stampsOffset = EntryView.HEADER_LENGTH + batch.getLength();
    buffer.putLong(stampsOffset, Integer.toUnsignedLong(firstStampOffsetNs));
    int controlOffset = stampsOffset + 2 * Integer.BYTES;
    int limit = controlOffset;
    if (extensions.length > 0) {
      limit =
          new StampExtensionRecordEncoder()
              .wrapAndApplyHeader(buffer, controlOffset + Integer.BYTES, new MessageHeaderEncoder())
              .putExtensions(extensions, 0, extensions.length)
              .limit();
      buffer.putInt(controlOffset, limit - controlOffset - Integer.BYTES);
    }
    EntryView.writeHeader(buffer, 1, 1, 0, batch.getLength(), 0, limit - controlOffset);
    buffer.putInt(0, 3);
    return new EntryView().wrap(buffer, 0, limit);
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
