package org.bilbrook.cli;

import java.io.IOException;
import org.bilbrook.log.ExpiredSegmentException;

/** Reads a running replica's log, whose oldest segment retention can delete at any time. */
final class RetainedHistory {
  /** Limits a read that is slower than retention, and therefore never completes. */
  private static final int MAX_ATTEMPT_COUNT = 10;

  /** Inspects the source, and reads what it holds at that time. */
  @FunctionalInterface
  interface Read<T> {
    T readSource() throws IOException;
  }

  private RetainedHistory() {}

  /** Starts {@code read} again whenever retention overtakes it. */
  static <T> T readHistory(Read<T> read) throws IOException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return read.readSource();
      } catch (ExpiredSegmentException e) {
        if (attemptCount == MAX_ATTEMPT_COUNT) {
          throw new IOException(
              e.getMessage() + ", in each of " + attemptCount + " attempts. Read a backup", e);
        }
      }
    }
  }
}
