package org.bilbrook.protocol;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A flyweight over the outcomes of consecutive orders of one gateway, which are either all
 * acknowledged in one batch or all refused for one reason. The same bytes are sent to the ingress
 * and forwarded to the gateway. The log stores acknowledgements as {@link PackedOutcomes}.
 *
 * <pre>
 *  0 u16 gatewayId
 *  2 u16 refusal reason code, or 0 for acknowledgements
 *  4 i32 count
 *  8 i64 firstGatewaySequence
 * 16 i64 confirmedGatewaySequence: the gateway has confirmed the outcomes up to and including it
 * 24 i64 baseSequence: the batch's first sequence number; for refusals maxOrdersPerSecond
 * 32 i32 declaredBoundNs; for refusals firmGatewayCount
 * 36 u16[count] sequence number minus baseSequence; acknowledgements only
 * </pre>
 *
 * <p>maxOrdersPerSecond is the firm's rate limit that the ingress applied, divided among
 * firmGatewayCount gateways. Both are 0 for a reason other than {@link RefusalReason#RATE_LIMITED},
 * in blocks logged before 0.4.0, and if an overloaded leader merged refusals under different
 * limits.
 */
public final class OutcomeBlock {
  public static final int HEADER_LENGTH = 36;

  static final int REASON_OFFSET = 2;
  static final int COUNT_OFFSET = 4;
  static final int FIRST_GATEWAY_SEQUENCE_OFFSET = 8;
  static final int CONFIRMED_OFFSET = 16;
  static final int BASE_SEQUENCE_OFFSET = 24;
  static final int BOUND_OFFSET = 32;
  private static final int RATE_LIMIT_OFFSET = BASE_SEQUENCE_OFFSET;
  private static final int FIRM_GATEWAY_COUNT_OFFSET = BOUND_OFFSET;

  private DirectBuffer buffer = new UnsafeBuffer(new byte[0]);
  private int offset;

  /** Writes a block of refusals at {@code offset} and returns its length. */
  public static int writeRefusals(
      MutableDirectBuffer buffer,
      int offset,
      int gatewayId,
      long firstGatewaySequence,
      int count,
      long confirmedGatewaySequence,
      RefusalReason reason) {
    writeHeader(buffer, offset, gatewayId, firstGatewaySequence, count, confirmedGatewaySequence);
    buffer.putShort(offset + REASON_OFFSET, (short) reason.getCode(), LITTLE_ENDIAN);
    buffer.putLong(offset + BASE_SEQUENCE_OFFSET, 0);
    buffer.putInt(offset + BOUND_OFFSET, 0);
    return HEADER_LENGTH;
  }

  /** Sets the applied rate limit in the block of refusals at {@code offset}. */
  public static void writeRateLimit(
      MutableDirectBuffer buffer, int offset, long maxOrdersPerSecond, int firmGatewayCount) {
    buffer.putLong(offset + RATE_LIMIT_OFFSET, maxOrdersPerSecond, LITTLE_ENDIAN);
    buffer.putInt(offset + FIRM_GATEWAY_COUNT_OFFSET, firmGatewayCount, LITTLE_ENDIAN);
  }

  /**
   * Writes a block of acknowledgements at {@code offset} and returns its length. The orders'
   * indexes in their batch are the {@code count} elements of {@code batchIndexes} from {@code
   * fromIndex}.
   */
  public static int writeAcknowledgements(
      MutableDirectBuffer buffer,
      int offset,
      int gatewayId,
      long firstGatewaySequence,
      int count,
      long confirmedGatewaySequence,
      long baseSequence,
      int declaredBoundNs,
      short[] batchIndexes,
      int fromIndex) {
    writeHeader(buffer, offset, gatewayId, firstGatewaySequence, count, confirmedGatewaySequence);
    buffer.putShort(offset + REASON_OFFSET, (short) 0);
    buffer.putLong(offset + BASE_SEQUENCE_OFFSET, baseSequence, LITTLE_ENDIAN);
    buffer.putInt(offset + BOUND_OFFSET, declaredBoundNs, LITTLE_ENDIAN);
    for (int i = 0; i < count; i++) {
      buffer.putShort(
          offset + HEADER_LENGTH + i * Short.BYTES, batchIndexes[fromIndex + i], LITTLE_ENDIAN);
    }
    return HEADER_LENGTH + count * Short.BYTES;
  }

  private static void writeHeader(
      MutableDirectBuffer buffer,
      int offset,
      int gatewayId,
      long firstGatewaySequence,
      int count,
      long confirmedGatewaySequence) {
    buffer.putShort(offset, (short) gatewayId, LITTLE_ENDIAN);
    buffer.putInt(offset + COUNT_OFFSET, count, LITTLE_ENDIAN);
    buffer.putLong(offset + FIRST_GATEWAY_SEQUENCE_OFFSET, firstGatewaySequence, LITTLE_ENDIAN);
    buffer.putLong(offset + CONFIRMED_OFFSET, confirmedGatewaySequence, LITTLE_ENDIAN);
  }

  public OutcomeBlock wrap(DirectBuffer buffer, int offset) {
    this.buffer = buffer;
    this.offset = offset;
    return this;
  }

  public DirectBuffer getBuffer() {
    return buffer;
  }

  public int getOffset() {
    return offset;
  }

  /** Returns the encoded length of this block, which is the distance to the next. */
  public int getLength() {
    return computeLength(isRefusal(), getCount());
  }

  static int computeLength(boolean isRefusal, int count) {
    return isRefusal ? HEADER_LENGTH : HEADER_LENGTH + count * Short.BYTES;
  }

  /**
   * Throws {@link FormatException} unless the block has a valid count and ends by {@code limit}.
   */
  public OutcomeBlock checkLength(int limit) {
    checkLength(false, 0, limit - offset);
    checkLength(isRefusal(), getCount(), limit - offset);
    return this;
  }

  /** Returns the length of a block, if {@code count} is valid and it has at most {@code space}. */
  static int checkLength(boolean isRefusal, int count, int space) {
    int length = computeLength(isRefusal, count);
    if (count < 0 || (!isRefusal && count > Limits.MAX_BATCH_RECORD_COUNT) || space < length) {
      throw new FormatException("an outcome block is truncated or has an invalid count");
    }
    return length;
  }

  public int getGatewayId() {
    return buffer.getShort(offset, LITTLE_ENDIAN) & 0xffff;
  }

  public boolean isRefusal() {
    return buffer.getShort(offset + REASON_OFFSET) != 0;
  }

  /** Returns the reason; valid only if {@link #isRefusal}. */
  public RefusalReason getRefusalReason() {
    return RefusalReason.fromCode(buffer.getShort(offset + REASON_OFFSET, LITTLE_ENDIAN));
  }

  /** Valid only if {@link #isRefusal}. */
  public long getMaxOrdersPerSecond() {
    return buffer.getLong(offset + RATE_LIMIT_OFFSET, LITTLE_ENDIAN);
  }

  /** Valid only if {@link #isRefusal}. */
  public int getFirmGatewayCount() {
    return buffer.getInt(offset + FIRM_GATEWAY_COUNT_OFFSET, LITTLE_ENDIAN);
  }

  public int getCount() {
    return buffer.getInt(offset + COUNT_OFFSET, LITTLE_ENDIAN);
  }

  public long getFirstGatewaySequence() {
    return buffer.getLong(offset + FIRST_GATEWAY_SEQUENCE_OFFSET, LITTLE_ENDIAN);
  }

  /** Returns the gateway sequence number after this block's last. */
  public long getNextGatewaySequence() {
    return getFirstGatewaySequence() + getCount();
  }

  public long getConfirmedGatewaySequence() {
    return buffer.getLong(offset + CONFIRMED_OFFSET, LITTLE_ENDIAN);
  }

  public int getDeclaredBoundNs() {
    return buffer.getInt(offset + BOUND_OFFSET, LITTLE_ENDIAN);
  }

  /** Returns the sequence number in the total order of the acknowledged order at {@code index}. */
  public long getSequence(int index) {
    return buffer.getLong(offset + BASE_SEQUENCE_OFFSET, LITTLE_ENDIAN)
        + (buffer.getShort(offset + HEADER_LENGTH + index * Short.BYTES, LITTLE_ENDIAN) & 0xffff);
  }
}
