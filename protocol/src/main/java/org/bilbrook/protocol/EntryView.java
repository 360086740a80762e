package org.bilbrook.protocol;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.sbe.control.MessageHeaderDecoder;
import org.bilbrook.protocol.sbe.control.PrivateResultsRecordDecoder;
import org.bilbrook.protocol.sbe.control.StampExtensionRecordDecoder;
import org.jspecify.annotations.Nullable;

/**
 * A flyweight over a log entry: an optional public batch, followed by private sections that never
 * reach the feed.
 *
 * <pre>
 *  0 i32 format version
 *  4 i32 batchLength: 0 if the entry has no batch
 *  8 i64 batchNumber of this entry's batch or, without one, of the next batch
 * 16 i64 firstSequence of that batch
 * 24 i64 horizonNs: no later order has a corrected time plus penalty below it
 * 32 i32 outcomesLength
 * 36 i32 controlLength
 * 40 i64 proposalTimeNs: market time
 * 48 i64 utcOffsetNs: UTC minus market time
 * 56 i64 utcVariationNs: see {@link #getUtcVariationNs}
 * 64 the batch;
 *    its orders' {@link PackedStamps}, which take the length that the other sections leave;
 *    {@link OutcomeBlock}s and, with a batch, {@link PackedOutcomes};
 *    control records, each an i32 length and a message of control-record.xml
 * </pre>
 *
 * <p>Stored entries of format version 1 end their header before proposalTimeNs, and those of
 * version 2 before utcVariationNs. Before version 4, each order has an i32 stamp minus corrected
 * time (see StampExtensionRecord), and no outcome is packed.
 */
public final class EntryView {
  public static final int HEADER_LENGTH = 64;
  public static final long UNKNOWN_VARIATION = -1;

  private static final int FORMAT_VERSION = 4;
  private static final int BATCH_LENGTH_OFFSET = 4;
  private static final int BATCH_NUMBER_OFFSET = 8;
  private static final int FIRST_SEQUENCE_OFFSET = 16;
  private static final int HORIZON_OFFSET = 24;
  private static final int OUTCOMES_LENGTH_OFFSET = 32;
  private static final int CONTROL_LENGTH_OFFSET = 36;
  private static final int PROPOSAL_TIME_OFFSET = 40;
  private static final int UTC_OFFSET_OFFSET = 48;
  private static final int UTC_VARIATION_OFFSET = 56;

  /** Receives one message of control-record.xml. */
  @FunctionalInterface
  public interface ControlRecordHandler {
    void onControlRecord(DirectBuffer buffer, int offset, int length);
  }

  private final BatchView batch = new BatchView();
  private final PackedStamps packedStamps = new PackedStamps();
  private final PackedOutcomes packedOutcomes = new PackedOutcomes();
  private final UnsafeBuffer privateResults = new UnsafeBuffer(new byte[0]);
  private DirectBuffer buffer = new UnsafeBuffer(new byte[0]);
  private int offset;
  private int headerLength;
  private int batchLength;
  private int stampsLength;
  private boolean isPacked;

  // The decoded sections, each null until it is read.
  private long @Nullable [] stampOffsetsNs;
  private @Nullable DirectBuffer outcomes;

  /** Null until the control records have been searched; empty if the entry has no extensions. */
  private @Nullable DirectBuffer stampExtensions;

  /** Writes the header of an entry that starts at offset 0 of {@code buffer}. */
  public static void writeHeader(
      MutableDirectBuffer buffer,
      long batchNumber,
      long firstSequence,
      long horizonNs,
      int batchLength,
      int outcomesLength,
      int controlLength) {
    buffer.putInt(0, FORMAT_VERSION, LITTLE_ENDIAN);
    buffer.putInt(BATCH_LENGTH_OFFSET, batchLength, LITTLE_ENDIAN);
    buffer.putLong(BATCH_NUMBER_OFFSET, batchNumber, LITTLE_ENDIAN);
    buffer.putLong(FIRST_SEQUENCE_OFFSET, firstSequence, LITTLE_ENDIAN);
    buffer.putLong(HORIZON_OFFSET, horizonNs, LITTLE_ENDIAN);
    buffer.putInt(OUTCOMES_LENGTH_OFFSET, outcomesLength, LITTLE_ENDIAN);
    buffer.putInt(CONTROL_LENGTH_OFFSET, controlLength, LITTLE_ENDIAN);
  }

  /** Completes the header that {@link #writeHeader} started. */
  public static void writeTimes(
      MutableDirectBuffer buffer, long proposalTimeNs, long utcOffsetNs, long utcVariationNs) {
    buffer.putLong(PROPOSAL_TIME_OFFSET, proposalTimeNs, LITTLE_ENDIAN);
    buffer.putLong(UTC_OFFSET_OFFSET, utcOffsetNs, LITTLE_ENDIAN);
    buffer.putLong(UTC_VARIATION_OFFSET, utcVariationNs, LITTLE_ENDIAN);
  }

  /** Points this view at an entry, after checking its version and its sections' lengths. */
  public EntryView wrap(DirectBuffer buffer, int offset, int length) {
    if (length < PROPOSAL_TIME_OFFSET) {
      throw new FormatException("log entry length " + length + " is shorter than its header");
    }
    int version = buffer.getInt(offset, LITTLE_ENDIAN);
    FormatException.checkVersion("log entry", version, 1, FORMAT_VERSION);
    headerLength =
        switch (version) {
          case 1 -> PROPOSAL_TIME_OFFSET;
          case 2 -> UTC_VARIATION_OFFSET;
          default -> HEADER_LENGTH;
        };
    this.buffer = buffer;
    this.offset = offset;
    stampExtensions = null;
    stampOffsetsNs = null;
    outcomes = null;
    batchLength = buffer.getInt(offset + BATCH_LENGTH_OFFSET, LITTLE_ENDIAN);
    if ((batchLength | getOutcomesLength() | getControlLength()) < 0
        || (long) batchLength + getOutcomesLength() + getControlLength() > length - headerLength) {
      throw new FormatException(
          "log entry length %d cannot hold batchLength %d, outcomesLength %d and controlLength %d"
              .formatted(length, batchLength, getOutcomesLength(), getControlLength()));
    }
    if (hasBatch()) {
      batch.wrap(buffer, offset + headerLength, batchLength);
    }
    isPacked = version >= 4 && hasBatch();
    int orderCount = hasBatch() ? batch.getOrderCount() : 0;
    stampsLength =
        isPacked && orderCount > 0
            ? Math.max(
                PackedStamps.computeMinLength(orderCount),
                length - headerLength - batchLength - getOutcomesLength() - getControlLength())
            : orderCount * Integer.BYTES;
    int expectedLength = getControlOffset() + getControlLength() - offset;
    if (length != expectedLength) {
      throw new FormatException(
          "log entry has length " + length + ", but its sections total " + expectedLength);
    }
    return this;
  }

  public int getFormatVersion() {
    return buffer.getInt(offset, LITTLE_ENDIAN);
  }

  public DirectBuffer getBuffer() {
    return buffer;
  }

  public boolean hasBatch() {
    return batchLength > 0;
  }

  /** Returns the batch; valid only if {@link #hasBatch}, and until the next {@link #wrap}. */
  public BatchView getBatch() {
    return batch;
  }

  public long getBatchNumber() {
    return buffer.getLong(offset + BATCH_NUMBER_OFFSET, LITTLE_ENDIAN);
  }

  /** Returns the number of the first batch after this entry. */
  public long getNextBatchNumber() {
    return hasBatch() ? getBatchNumber() + 1 : getBatchNumber();
  }

  public long getFirstSequence() {
    return buffer.getLong(offset + FIRST_SEQUENCE_OFFSET, LITTLE_ENDIAN);
  }

  /** Returns the first sequence number after this entry. */
  public long getNextSequence() {
    return hasBatch() ? batch.getNextSequence() : getFirstSequence();
  }

  public long getHorizonNs() {
    return buffer.getLong(offset + HORIZON_OFFSET, LITTLE_ENDIAN);
  }

  /**
   * Returns the market time at which the leader wrote this entry; the horizon in format version 1.
   */
  public long getProposalTimeNs() {
    return hasTimes()
        ? buffer.getLong(offset + PROPOSAL_TIME_OFFSET, LITTLE_ENDIAN)
        : getHorizonNs();
  }

  /** Returns UTC minus market time; 0 in format version 1. */
  public long getUtcOffsetNs() {
    return hasTimes() ? buffer.getLong(offset + UTC_OFFSET_OFFSET, LITTLE_ENDIAN) : 0;
  }

  /**
   * Returns the sum of the absolute changes of the UTC offset from the term's first entry to this
   * one, which bounds the offsets between two entries; {@link #UNKNOWN_VARIATION} in format version
   * 2.
   */
  public long getUtcVariationNs() {
    if (!hasTimes()) {
      return 0;
    }
    return headerLength > UTC_VARIATION_OFFSET
        ? buffer.getLong(offset + UTC_VARIATION_OFFSET, LITTLE_ENDIAN)
        : UNKNOWN_VARIATION;
  }

  /** Passes each control record to {@code handler}, in order. */
  public void visitControlRecords(ControlRecordHandler handler) {
    int limit = getControlOffset() + getControlLength();
    for (int recordOffset = getControlOffset(); recordOffset < limit; ) {
      int length = buffer.getInt(recordOffset, LITTLE_ENDIAN);
      recordOffset += Integer.BYTES;
      if (length < 0 || length > limit - recordOffset) {
        throw new FormatException("control record length " + length + " exceeds its section");
      }
      handler.onControlRecord(buffer, recordOffset, length);
      recordOffset += length;
    }
  }

  /**
   * Returns whether the stamp of the order at {@code index} is known. Releases up to 0.2.0 did not
   * store a stamp that was more than 2.147 s from its corrected time.
   */
  public boolean hasStamp(int index) {
    if (isPacked) {
      return true;
    }
    int offsetNs = getStampOffsetNs(index);
    boolean isSaturated = offsetNs == Integer.MIN_VALUE || offsetNs == Integer.MAX_VALUE;
    return !isSaturated || findStampExtensions().capacity() > 0;
  }

  /** Returns the stamp that the gateway gave the order at {@code index}, if {@link #hasStamp}. */
  public long getStampNs(int index) {
    if (isPacked) {
      if (stampOffsetsNs == null) {
        stampOffsetsNs =
            packedStamps.readStampOffsets(buffer, getStampsOffset(), getOutcomesOffset(), batch);
      }
      return batch.getCorrectedTimeNs(index)
          + stampOffsetsNs[Objects.checkIndex(index, batch.getOrderCount())];
    }
    DirectBuffer extensions = findStampExtensions();
    long extension =
        extensions.capacity() == 0 ? 0 : extensions.getInt(index * Integer.BYTES, LITTLE_ENDIAN);
    return batch.getCorrectedTimeNs(index) + getStampOffsetNs(index) + (extension << Integer.SIZE);
  }

  /** Returns the batch's private results as a {@link ResultList}, until the next {@link #wrap}. */
  public DirectBuffer getPrivateResults() {
    privateResults.wrap(ResultList.NO_RECORDS);
    if (hasBatch() && batch.hasStreams()) {
      visitControlRecords(this::wrapPrivateResults);
    }
    return privateResults;
  }

  private void wrapPrivateResults(DirectBuffer records, int recordOffset, int length) {
    if (MessageSchema.CONTROL_RECORD.readTemplateId(records, recordOffset, length)
        == PrivateResultsRecordDecoder.TEMPLATE_ID) {
      new PrivateResultsRecordDecoder()
          .wrapAndApplyHeader(records, recordOffset, new MessageHeaderDecoder())
          .wrapResults(privateResults);
    }
  }

  private int getStampOffsetNs(int index) {
    return buffer.getInt(getStampsOffset() + index * Integer.BYTES, LITTLE_ENDIAN);
  }

  private DirectBuffer findStampExtensions() {
    if (stampExtensions == null) {
      var extensions = new UnsafeBuffer(new byte[0]);
      visitControlRecords(
          (records, recordOffset, length) -> {
            if (MessageSchema.CONTROL_RECORD.readTemplateId(records, recordOffset, length)
                == StampExtensionRecordDecoder.TEMPLATE_ID) {
              new StampExtensionRecordDecoder()
                  .wrapAndApplyHeader(records, recordOffset, new MessageHeaderDecoder())
                  .wrapExtensions(extensions);
            }
          });
      stampExtensions = extensions;
    }
    return stampExtensions;
  }

  /**
   * Returns a buffer of exactly this entry's {@link OutcomeBlock}s, until the next {@link #wrap}.
   * It starts at offset 0 of its byte array.
   */
  public DirectBuffer getOutcomes() {
    if (outcomes == null && isPacked) {
      outcomes =
          packedOutcomes.unpackBlocks(buffer, getOutcomesOffset(), getControlOffset(), batch);
    } else if (outcomes == null) {
      outcomes = packedOutcomes.copyBlocks(buffer, getOutcomesOffset(), getOutcomesLength());
    }
    return outcomes;
  }

  /** Returns the offset of the stored section that {@link #getOutcomes} decodes. */
  public int getOutcomesOffset() {
    return getStampsOffset() + stampsLength;
  }

  public int getOutcomesLength() {
    return buffer.getInt(offset + OUTCOMES_LENGTH_OFFSET, LITTLE_ENDIAN);
  }

  public int getControlOffset() {
    return getOutcomesOffset() + getOutcomesLength();
  }

  public int getControlLength() {
    return buffer.getInt(offset + CONTROL_LENGTH_OFFSET, LITTLE_ENDIAN);
  }

  private boolean hasTimes() {
    return headerLength > PROPOSAL_TIME_OFFSET;
  }

  private int getStampsOffset() {
    return offset + headerLength + batchLength;
  }
}
