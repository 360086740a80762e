package org.bilbrook.server.node.release;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Random;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class CiphertextRingTest {
  private final CiphertextRing ring = new CiphertextRing(30_000_001);
  private final UnsafeBuffer source = new UnsafeBuffer(new byte[2 << 20]);

  @Test
  void laggingReaderGetsEveryMessageAcrossWraps() {
    var random = new Random(1);
    long position = 0;
    long nextReadId = 1;

    for (long id = 1; id <= 300; id++) {
      int length = Long.BYTES + random.nextInt(source.capacity() - Long.BYTES);
      source.putLong(length - Long.BYTES, -id);
      while (!ring.append(id, source, 0, length, 7 * id, position)) {
        long entry = ring.findEntry(position);
        int end = ring.getMessageOffset(entry) + ring.getMessageLength(entry);
        assertEquals(nextReadId, ring.getCiphertextId(entry));
        assertEquals(7 * nextReadId, ring.getArrivalTimeNs(entry));
        assertEquals(-nextReadId++, ring.getBuffer().getLong(end - Long.BYTES));
        position = ring.getEntryEnd(entry);
      }
      assertFalse(ring.isOverwritten(position));
    }

    assertTrue(nextReadId > 250);
    assertTrue(ring.isOverwritten(0));
  }
}
