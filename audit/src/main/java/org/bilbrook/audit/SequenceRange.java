package org.bilbrook.audit;

import java.io.IOException;
import java.nio.file.Path;

/** The sequence numbers {@code [first, next)} that a history holds and knows to be committed. */
public record SequenceRange(long first, long next) {
  /** Reads the range of a recording or a log directory. */
  public static SequenceRange readRange(Path source) throws IOException {
    try (BatchCursor cursor = BatchCursor.createFactory(source).openCursor()) {
      return readRange(cursor);
    }
  }

  /** Moves {@code cursor}. */
  static SequenceRange readRange(BatchCursor cursor) throws IOException {
    long first = cursor.moveToFirst() ? cursor.getBatch().getFirstSequence() : 0;
    return new SequenceRange(first, cursor.moveToLast() ? cursor.getBatch().getNextSequence() : 0);
  }

  @Override
  public String toString() {
    return next > first ? "sequence numbers " + first + " to " + (next - 1) : "no orders";
  }
}
