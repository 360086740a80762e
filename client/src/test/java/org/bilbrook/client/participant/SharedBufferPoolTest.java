package org.bilbrook.client.participant;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotSame;
import static org.junit.jupiter.api.Assertions.assertSame;

import java.nio.ByteBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SharedBufferPoolTest {
  private static final int WRAP_OFFSET = 3;
  private static final int OFFSET = 5;

  private final SharedBufferPool pool = new SharedBufferPool();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sharesOnlyCopiesThatAreEqualInEveryByte(boolean isDirect) {
    SharedBuffer first = acquireText(1, "batch", isDirect);

    assertSame(first, acquireText(1, "batch", isDirect));
    assertEquals("batcH", readText(acquireText(1, "batcH", isDirect)));
    assertEquals("batc", readText(acquireText(1, "batc", isDirect)));
    assertEquals(1025, acquireText(1025, "batc", isDirect).getId());
    assertEquals("batch", readText(first));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reusesBufferOnlyAfterItsLastRelease(boolean isDirect) {
    SharedBuffer shared = acquireText(1, "one", isDirect);
    acquireText(1, "one", isDirect);

    pool.releaseBuffer(shared);
    assertNotSame(shared, acquireText(2, "two", isDirect));
    assertEquals("one", readText(shared));

    pool.releaseBuffer(shared);
    assertSame(shared, acquireText(3, "three", isDirect));
    assertEquals("one", readText(acquireText(1, "one", isDirect)));
  }

  private SharedBuffer acquireText(long id, String text, boolean isDirect) {
    ByteBuffer memory = isDirect ? ByteBuffer.allocateDirect(32) : ByteBuffer.allocate(32);
    var source = new UnsafeBuffer(memory, WRAP_OFFSET, 20);
    return pool.acquireBuffer(id, source, OFFSET, source.putStringWithoutLengthAscii(OFFSET, text));
  }

  private static String readText(SharedBuffer buffer) {
    return buffer.getBuffer().getStringWithoutLengthAscii(0, buffer.getLength());
  }
}
