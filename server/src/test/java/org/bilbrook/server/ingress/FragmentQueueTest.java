package org.bilbrook.server.ingress;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.agrona.concurrent.UnsafeBuffer;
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
