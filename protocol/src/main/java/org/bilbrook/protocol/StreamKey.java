package org.bilbrook.protocol;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The name of a topic or recipient as the key of a hash table. A buffer is a poor key: its hash
 * code is linear, so names that differ only in their last digits collide.
 *
 * <p>A lookup reuses one key through {@link #setName}, and a table stores its {@link #copyKey}.
 */
public final class StreamKey implements Comparable<StreamKey> {
  private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

  /** The name in little-endian words, padded with zeros. */
  private final long[] words;

  private int length;
  private int hash;

  public StreamKey() {
    words = new long[StreamNames.MAX_LENGTH / Long.BYTES];
  }

  private StreamKey(StreamKey other) {
    words = Arrays.copyOf(other.words, other.getWordCount());
    length = other.length;
    hash = other.hash;
  }

  /** Sets the name to the content of {@code name}. Never call it on a copy. */
  public StreamKey setName(DirectBuffer name) {
    return setName(name, 0, name.capacity());
  }

  /** Sets a name of at most {@link StreamNames#MAX_LENGTH} bytes. Never call it on a copy. */
  public StreamKey setName(DirectBuffer buffer, int offset, int nameLength) {
    length = nameLength;
    long state = length;
    for (int index = 0; index < getWordCount(); index++) {
      long word = StreamNames.readWord(buffer, offset, length, index * Long.BYTES);
      words[index] = word;
      state = (state ^ word) * HASH_MULTIPLIER;
      state ^= state >>> Integer.SIZE;
    }
    hash = (int) ((state * HASH_MULTIPLIER) >>> Integer.SIZE);
    return this;
  }

  public StreamKey copyKey() {
    return new StreamKey(this);
  }

  /** Writes the name to {@code target}, which holds the longest one, and returns its length. */
  public int writeName(UnsafeBuffer target) {
    for (int index = 0; index < getWordCount(); index++) {
      target.putLong(index * Long.BYTES, words[index], LITTLE_ENDIAN);
    }
    return length;
  }

  @Override
  public int hashCode() {
    return hash;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof StreamKey key && compareTo(key) == 0;
  }

  /** An arbitrary order, with which a lookup among colliding names takes logarithmic time. */
  @Override
  public int compareTo(StreamKey other) {
    int order = length - other.length;
    for (int index = 0; order == 0 && index < getWordCount(); index++) {
      order = Long.compare(words[index], other.words[index]);
    }
    return order;
  }

  private int getWordCount() {
    return (length + Long.BYTES - 1) / Long.BYTES;
  }
}
