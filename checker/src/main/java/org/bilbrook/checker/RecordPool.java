package org.bilbrook.checker;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.agrona.collections.IntArrayList;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Off-heap pages for {@link RecordQueue}s. The page released last is reused first, so that the
 * queues of all gateways together touch few pages, even after an outage has made them large.
 */
final class RecordPool {
  static final int PAGE_LENGTH = 4096;
  private static final int PAGES_PER_SLAB = 256;

  private final IntArrayList freePages = new IntArrayList();
  private UnsafeBuffer[] slabs = {};

  int acquirePage() {
    if (freePages.isEmpty()) {
      addSlab();
    }
    return freePages.popInt();
  }

  void releasePage(int page) {
    freePages.pushInt(page);
  }

  UnsafeBuffer getBuffer(int page) {
    return slabs[page / PAGES_PER_SLAB];
  }

  static int getOffset(int page) {
    return (page & (PAGES_PER_SLAB - 1)) * PAGE_LENGTH;
  }

  private void addSlab() {
    int slabIndex = slabs.length;
    slabs = Arrays.copyOf(slabs, slabIndex + 1);
    ByteBuffer memory = ByteBuffer.allocateDirect((PAGES_PER_SLAB + 1) * PAGE_LENGTH);
    slabs[slabIndex] = new UnsafeBuffer(memory.alignedSlice(PAGE_LENGTH));
    for (int i = PAGES_PER_SLAB - 1; i >= 0; i--) {
      freePages.pushInt(slabIndex * PAGES_PER_SLAB + i);
    }
  }
}
