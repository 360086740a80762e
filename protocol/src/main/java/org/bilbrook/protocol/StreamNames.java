package org.bilbrook.protocol;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.util.Collection;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The names of topics and recipients: 1 to {@link #MAX_LENGTH} bytes of UTF-8 without commas or
 * ASCII control codes. An encoded name is a u8 length and those bytes.
 */
public final class StreamNames {
  public static final int MAX_LENGTH = 64;

  /** The most topics that one session selects. Their list fits a message of 1 MiB. */
  public static final int MAX_SELECTED_COUNT = 16_000;

  /** What a decoder substitutes for invalid input. A client refuses a name that has it. */
  public static final char REPLACEMENT_CHARACTER = 0xFFFD;

  /** What the text of a file can start with. A client refuses a name that does. */
  public static final String BYTE_ORDER_MARK = "\uFEFF";

  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  /** Receives the bytes of one name, without its length. */
  @FunctionalInterface
  public interface NameHandler {
    void onName(DirectBuffer buffer, int offset, int length);
  }

  private StreamNames() {}

  /** Returns the encoded {@code name}, or throws {@link IllegalArgumentException}. */
  public static byte[] encodeName(String field, String name) {
    byte[] bytes = name.getBytes(UTF_8);
    if (!isValid(new UnsafeBuffer(bytes), 0, bytes.length)
        || !name.equals(new String(bytes, UTF_8))) {
      throw new IllegalArgumentException(
          "a %s must be 1 to %d bytes of UTF-8 without commas or control codes, but is \"%.80s\""
              .formatted(field, MAX_LENGTH, name));
    }
    if (name.indexOf(REPLACEMENT_CHARACTER) >= 0) {
      throw new IllegalArgumentException(
          "the %s \"%s\" has U+FFFD, so it was decoded in the wrong charset"
              .formatted(field, name));
    }
    if (name.startsWith(BYTE_ORDER_MARK)) {
      throw new IllegalArgumentException(
          "the %s \"%s\" starts with a byte-order mark, U+FEFF".formatted(field, name));
    }
    byte[] encoded = new byte[1 + bytes.length];
    encoded[0] = (byte) bytes.length;
    System.arraycopy(bytes, 0, encoded, 1, bytes.length);
    return encoded;
  }

  /** Returns the encoded names in sequence, or throws {@link IllegalArgumentException}. */
  public static byte[] encodeTopics(Collection<String> topics) {
    if (topics.size() > MAX_SELECTED_COUNT) {
      throw new IllegalArgumentException(
          "%d topics are selected; the limit is %d".formatted(topics.size(), MAX_SELECTED_COUNT));
    }
    var output = new ByteArrayOutputStream();
    topics.forEach(topic -> output.writeBytes(encodeName("topic", topic)));
    return output.toByteArray();
  }

  /** Reverses {@link #encodeTopics}, or throws {@link FormatException}. */
  public static void visitTopics(DirectBuffer topics, NameHandler handler) {
    for (int offset = 0, count = 0; offset < topics.capacity(); count++) {
      if (count == MAX_SELECTED_COUNT) {
        throw new FormatException("more than " + MAX_SELECTED_COUNT + " topics are selected");
      }
      int length = readLength(topics, offset, topics.capacity());
      handler.onName(topics, offset + 1, length);
      offset += 1 + length;
    }
  }

  /** Returns the length of the name at {@code offset}, or throws {@link FormatException}. */
  static int readLength(DirectBuffer buffer, int offset, int limit) {
    int length = offset < limit ? buffer.getByte(offset) & 0xff : 0;
    if (length >= limit - offset || !isValid(buffer, offset + 1, length)) {
      throw new FormatException(
          "a topic or recipient of length %d is truncated or invalid".formatted(length));
    }
    return length;
  }

  /** Returns up to 8 bytes from {@code index} of a name, little-endian and padded with zeros. */
  static long readWord(DirectBuffer buffer, int offset, int length, int index) {
    int excessCount = Math.max(0, index + Long.BYTES - length);
    int wordOffset = offset + index - excessCount;
    if (wordOffset >= 0) {
      return buffer.getLong(wordOffset, LITTLE_ENDIAN) >>> (excessCount * Byte.SIZE);
    }
    long word = 0;
    for (int position = length - 1; position >= index; position--) {
      word = (word << Byte.SIZE) | (buffer.getByte(offset + position) & 0xff);
    }
    return word;
  }

  private static boolean isValid(DirectBuffer buffer, int offset, int length) {
    if (length == 0 || length > MAX_LENGTH) {
      return false;
    }
    long invalidBits = 0;
    for (int index = 0; index < length; index += Long.BYTES) {
      long word = readWord(buffer, offset, length, index);
      long bits =
          findBytesBelow(word, ' ')
              | findBytesBelow(word ^ (0x7f * LOW_BITS), 1)
              | findBytesBelow(word ^ (',' * LOW_BITS), 1);
      // The shift discards the padding. A borrow marks only bytes above an invalid one.
      invalidBits |= bits << (Math.max(0, index + Long.BYTES - length) * Byte.SIZE);
    }
    return invalidBits == 0;
  }

  /** Sets the high bit of the lowest byte below {@code limit}, and of none beneath that byte. */
  private static long findBytesBelow(long word, int limit) {
    return (word - limit * LOW_BITS) & ~word & HIGH_BITS;
  }
}
