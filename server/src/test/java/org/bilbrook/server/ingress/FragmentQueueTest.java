package org.bilbrook.server.ingress;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.RefusalReason;
import org.junit.jupiter.api.Test;

class FragmentQueueTest {
  private final FragmentQueue queue = new FragmentQueue();

  @Test
  void bufferOfEarlierSurgeDoesNotCountAgainstLaterFragments() {
    long expectedBytes = passFragment(40);
    passFragment(60_000);
    // Two buffers alternate.
    passFragment(40);
    passFragment(40);

    assertEquals(expectedBytes, passFragment(40));
    assertEquals(expectedBytes, passFragment(40));
  }

  @Test
  void growsBufferForFinalRunWithoutRecords() {
    var records = new UnsafeBuffer(new byte[4096]);
    for (int recordsLength = 0; recordsLength <= records.capacity(); recordsLength++) {
      var newQueue = new FragmentQueue();
      newQueue.prepareWriter(0).startRun(1, 1, 1, 0).addResults(1, records, 0, recordsLength);
      newQueue.prepareWriter(0).startRun(2, 2, 1, 0).addRefusals(1, RefusalReason.RATE_LIMITED);
      newQueue.sealIfNotEmpty(0, 0);

      assertTrue(
          newQueue.getBacklogLength() <= newQueue.getRetainedBytes(),
          "the fragment exceeds its buffer with recordsLength " + recordsLength);
    }
  }

  /** Seals and resolves a fragment, and returns the memory that it retained. */
  private long passFragment(int recordsLength) {
    var records = new UnsafeBuffer(new byte[recordsLength]);
    queue.prepareWriter(0).startRun(1, 1, 1, 0).addResults(1, records, 0, recordsLength);
    queue.sealIfNotEmpty(0, 0);
    long retainedBytes = queue.getRetainedBytes();
    queue.resolveThrough(Long.MAX_VALUE);
    return retainedBytes;
  }
}
