package org.bilbrook.transport;

import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * An array of 64-bit Linux's {@code struct mmsghdr}, each with one buffer and room for a timestamp.
 * The first also serves as the {@code struct msghdr} of {@code recvmsg}.
 */
public final class ReceiveHeaders {
  // The offsets in struct mmsghdr.
  private static final int MSG_IOV = 16;
  private static final int MSG_IOVLEN = 24;
  private static final int MSG_CONTROL = 32;
  private static final int MSG_CONTROLLEN = 40;
  private static final int MSG_LEN = 56;
  private static final int HEADER_LENGTH = 64;

  private static final int IOVEC_LENGTH = 16;

  // The only control message that is enabled: struct cmsghdr, followed by struct timespec.
  private static final int TV_SEC = 16;
  private static final int TV_NSEC = 24;
  private static final int CONTROL_LENGTH = 32;

  private final UnsafeBuffer memory;
  private final int controlsOffset;

  /** {@code buffers} must be off the heap, and stay reachable while this object is used. */
  public ReceiveHeaders(DirectBuffer... buffers) {
    int count = buffers.length;
    controlsOffset = count * (HEADER_LENGTH + IOVEC_LENGTH);
    memory = new UnsafeBuffer(ByteBuffer.allocateDirect(controlsOffset + count * CONTROL_LENGTH));
    for (int index = 0; index < count; index++) {
      int vectorOffset = count * HEADER_LENGTH + index * IOVEC_LENGTH;
      memory.putLong(vectorOffset, buffers[index].addressOffset());
      memory.putLong(vectorOffset + Long.BYTES, buffers[index].capacity());
      int offset = index * HEADER_LENGTH;
      memory.putLong(offset + MSG_IOV, getAddress() + vectorOffset);
      memory.putLong(offset + MSG_IOVLEN, 1);
      memory.putLong(offset + MSG_CONTROL, getAddress() + getControlOffset(index));
      memory.putLong(offset + MSG_CONTROLLEN, CONTROL_LENGTH);
    }
  }

  public long getAddress() {
    return memory.addressOffset();
  }

  /** Returns the length that {@code recvmmsg} has stored in header {@code index}. */
  public int getMessageLength(int index) {
    return memory.getInt(index * HEADER_LENGTH + MSG_LEN);
  }

  /**
   * Returns the timestamp in header {@code index}, or {@link ReceiveClock#NO_TIMESTAMP}, and
   * prepares the header for the next read. Call it once after each successful read.
   */
  public long takeTimestampNs(int index) {
    int lengthOffset = index * HEADER_LENGTH + MSG_CONTROLLEN;
    if (memory.getLong(lengthOffset) != CONTROL_LENGTH) {
      memory.putLong(lengthOffset, CONTROL_LENGTH);
      return ReceiveClock.NO_TIMESTAMP;
    }
    int offset = getControlOffset(index);
    return memory.getLong(offset + TV_SEC) * 1_000_000_000 + memory.getLong(offset + TV_NSEC);
  }

  private int getControlOffset(int index) {
    return controlsOffset + index * CONTROL_LENGTH;
  }
}
