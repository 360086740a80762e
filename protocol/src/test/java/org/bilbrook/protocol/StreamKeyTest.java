package org.bilbrook.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** Names are validated, hashed and compared 8 bytes at a time. */
class StreamKeyTest {
  @Test
  void validatesEveryByteAtEveryIndex() {
    for (int length : new int[] {1, 2, 7, 8, 9, 15, 16, 63, 64}) {
      for (int offset : new int[] {0, 9}) {
        // The bytes before the name are invalid.
        var buffer = new UnsafeBuffer(new byte[offset + 1 + length]);
        buffer.putByte(offset, (byte) length);
        for (int index = 0; index < length; index++) {
          for (int value = 0; value < 256; value++) {
            buffer.setMemory(offset + 1, length, (byte) (value % 2 == 0 ? ' ' : 0xff));
            buffer.putByte(offset + 1 + index, (byte) value);

            boolean isExpected = value >= ' ' && value != 0x7f && value != ',';
            assertEquals(isExpected, isValid(buffer, offset), "byte " + value + " at " + index);
          }
        }
      }
    }
  }

  @Test
  void dependsOnlyOnName() {
    byte[] text = "0123456789abcdefghijklmnopqrstuvwxyz".repeat(2).getBytes(UTF_8);
    var target = new UnsafeBuffer(new byte[StreamNames.MAX_LENGTH]);
    var key = new StreamKey();
    for (int length = StreamNames.MAX_LENGTH; length > 0; length--) {
      byte[] name = Arrays.copyOfRange(text, 7, 7 + length);
      StreamKey expected = new StreamKey().setName(new UnsafeBuffer(name)).copyKey();

      assertNotEquals(expected, key);
      assertEquals(expected, key.setName(new UnsafeBuffer(text), 7, length));
      assertEquals(expected.hashCode(), key.hashCode());
      assertEquals(new UnsafeBuffer(name), new UnsafeBuffer(target, 0, key.writeName(target)));
      name[length - 1]++;
      assertNotEquals(expected, new StreamKey().setName(new UnsafeBuffer(name)));
    }
  }

  @Test
  void separatesNamesThatDifferInLastDigits() {
    long hashCount =
        IntStream.range(0, 100_000)
            .mapToObj(id -> ("DE-LU-INTRADAY-Q15-20270110-" + (10_000_000 + id)).getBytes(UTF_8))
            .mapToInt(name -> new StreamKey().setName(new UnsafeBuffer(name)).hashCode())
            .distinct()
            .count();

    assertTrue(hashCount > 99_900, "hashCount is " + hashCount);
  }

  private static boolean isValid(UnsafeBuffer buffer, int offset) {
    try {
      return StreamNames.readLength(buffer, offset, buffer.capacity()) > 0;
    } catch (FormatException e) {
      return false;
    }
  }
}
