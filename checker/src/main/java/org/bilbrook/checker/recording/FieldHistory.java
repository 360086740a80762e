package org.bilbrook.checker.recording;

import java.util.Arrays;

/**
 * The previous fields of each client's events. A recording stores each field as a variable-length
 * difference from its predecessor, which shrinks an order and its outcome from 100 bytes to 23.
 */
final class FieldHistory {
  static final int FORMAT_VERSION = 2;

  private static final int FIELDS_PER_CLIENT =
      EventType.values().length * EventType.MAX_FIELD_COUNT;

  private long[][] fieldsByClient = new long[0][];

  /** Returns the array that holds the previous fields of {@code clientIndex}. */
  long[] getFields(int clientIndex) {
    if (clientIndex >= fieldsByClient.length) {
      fieldsByClient = Arrays.copyOf(fieldsByClient, 2 * clientIndex + 1);
    }
    if (fieldsByClient[clientIndex] == null) {
      fieldsByClient[clientIndex] = new long[FIELDS_PER_CLIENT];
    }
    return fieldsByClient[clientIndex];
  }

  /** Returns the index of the first field of {@code type} in {@link #getFields}. */
  static int getFirstFieldIndex(EventType type) {
    return type.getCode() * EventType.MAX_FIELD_COUNT;
  }
}
