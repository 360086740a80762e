package org.bilbrook.protocol;

import static java.lang.invoke.MethodHandles.byteArrayViewVarHandle;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.bilbrook.protocol.OutcomeBlock.BASE_SEQUENCE_OFFSET;
import static org.bilbrook.protocol.OutcomeBlock.BOUND_OFFSET;
import static org.bilbrook.protocol.OutcomeBlock.CONFIRMED_OFFSET;
import static org.bilbrook.protocol.OutcomeBlock.COUNT_OFFSET;
import static org.bilbrook.protocol.OutcomeBlock.FIRST_GATEWAY_SEQUENCE_OFFSET;
import static org.bilbrook.protocol.OutcomeBlock.HEADER_LENGTH;
import static org.bilbrook.protocol.OutcomeBlock.REASON_OFFSET;

import java.lang.invoke.VarHandle;

/**
 * Accesses the {@link OutcomeBlock} at an offset of an array. A replica visits a block of every
 * gateway in every batch, and the flyweight's calls through an interface would take most of that
 * time; see journal/leader-commit-cost.md.
 */
public final class OutcomeBlocks {
  private static final VarHandle SHORTS = byteArrayViewVarHandle(short[].class, LITTLE_ENDIAN);
  private static final VarHandle INTS = byteArrayViewVarHandle(int[].class, LITTLE_ENDIAN);
  private static final VarHandle LONGS = byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);

  private OutcomeBlocks() {}

  public static int getGatewayId(byte[] blocks, int offset) {
    return (short) SHORTS.get(blocks, offset) & 0xffff;
  }

  public static int getLength(byte[] blocks, int offset) {
    return OutcomeBlock.computeLength(isRefusal(blocks, offset), getCount(blocks, offset));
  }

  /** Returns the block's length, after the check of {@link OutcomeBlock#checkLength}. */
  public static int getCheckedLength(byte[] blocks, int offset, int limit) {
    OutcomeBlock.checkLength(false, 0, limit - offset);
    return OutcomeBlock.checkLength(
        isRefusal(blocks, offset), getCount(blocks, offset), limit - offset);
  }

  public static long getNextGatewaySequence(byte[] blocks, int offset) {
    return getFirstGatewaySequence(blocks, offset) + getCount(blocks, offset);
  }

  public static long getFirstGatewaySequence(byte[] blocks, int offset) {
    return (long) LONGS.get(blocks, offset + FIRST_GATEWAY_SEQUENCE_OFFSET);
  }

  public static long getConfirmedGatewaySequence(byte[] blocks, int offset) {
    return (long) LONGS.get(blocks, offset + CONFIRMED_OFFSET);
  }

  static int getCount(byte[] blocks, int offset) {
    return (int) INTS.get(blocks, offset + COUNT_OFFSET);
  }

  /** Writes a block of acknowledgements, except for its bound and its batch indexes. */
  static void putAcknowledgementHeader(
      byte[] blocks,
      int offset,
      int gatewayId,
      long firstGatewaySequence,
      int count,
      long confirmedGatewaySequence,
      long baseSequence) {
    SHORTS.set(blocks, offset, (short) gatewayId);
    SHORTS.set(blocks, offset + REASON_OFFSET, (short) 0);
    INTS.set(blocks, offset + COUNT_OFFSET, count);
    LONGS.set(blocks, offset + FIRST_GATEWAY_SEQUENCE_OFFSET, firstGatewaySequence);
    LONGS.set(blocks, offset + CONFIRMED_OFFSET, confirmedGatewaySequence);
    LONGS.set(blocks, offset + BASE_SEQUENCE_OFFSET, baseSequence);
  }

  static void putDeclaredBoundNs(byte[] blocks, int offset, int boundNs) {
    INTS.set(blocks, offset + BOUND_OFFSET, boundNs);
  }

  static int getFirstBatchIndex(byte[] blocks, int offset) {
    return (short) SHORTS.get(blocks, offset + HEADER_LENGTH) & 0xffff;
  }

  /** Writes a batch index at {@code indexOffset}, which is that of the index and not its block. */
  static void putBatchIndex(byte[] blocks, int indexOffset, int batchIndex) {
    SHORTS.set(blocks, indexOffset, (short) batchIndex);
  }

  private static boolean isRefusal(byte[] blocks, int offset) {
    return (short) SHORTS.get(blocks, offset + REASON_OFFSET) != 0;
  }
}
