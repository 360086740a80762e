package org.bilbrook.server.relay;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import org.agrona.UnsafeApi;
import org.agrona.concurrent.Agent;

/**
 * Prepares a spool's memory on a thread of its own. In a virtual machine, the first touch of a
 * chunk can take longer than the feed takes to fill it. See journal/peak-regression.md.
 */
final class SpoolAllocator implements Agent {
  private static final int PAGE_LENGTH = 4096;

  private final RelayState state;
  private final boolean isReserving;

  /**
   * With {@code isReserving}, it prepares all of {@code spool_bytes} before the feed needs them.
   */
  SpoolAllocator(RelayState state, boolean isReserving) {
    this.state = state;
    this.isReserving = isReserving;
  }

  /** Returns touched memory that is never freed, and is outside the direct memory limit. */
  @SuppressWarnings("restricted") // The JDK's allocators fill the memory without a safepoint.
  static ByteBuffer allocateChunk(int length) {
    ByteBuffer chunk =
        MemorySegment.ofAddress(UnsafeApi.allocateMemory(length))
            .reinterpret(length)
            .asByteBuffer();
    for (int offset = 0; offset < length; offset += PAGE_LENGTH) {
      chunk.put(offset, (byte) 0);
      // A native call, at which a collection can stop this thread.
      var _ = Thread.holdsLock(chunk);
    }
    return chunk;
  }

  @Override
  public int doWork() {
    Spool spool = state.spool;
    return spool != null && (spool.prepareSpareChunk() || (isReserving && spool.reserveChunk()))
        ? 1
        : 0;
  }

  @Override
  public String roleName() {
    return "spool";
  }
}
