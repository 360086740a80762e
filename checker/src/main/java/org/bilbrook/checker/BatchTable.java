package org.bilbrook.checker;

/**
 * What is known about each batch of the run, in 64 bytes a batch. It is kept to the end, because a
 * replay of any batch can follow.
 */
final class BatchTable {
  /** Larger jumps of the batch number are reported instead of allocating a record for each. */
  private static final long MAX_BATCH_NUMBER_JUMP = 1 << 20;

  /** Allows for participants whose first batch precedes the first one that is recorded. */
  private static final long LEADING_RECORD_COUNT = 1024;

  /** A 64-bit field with its offset and the value that it has before any delivery. */
  enum Field {
    DIGEST(0, 0),
    /** -1 until a copy of the batch is seen. */
    RECORD_COUNT(8, -1),
    FIRST_DELIVERY(16, RunDescription.NEVER),
    /** The latest delivery without the late mark that has not been reported as late. */
    LAST_UNMARKED_DELIVERY(24, Long.MIN_VALUE),
    /** The earliest delivery that carried no release time, plus its allowance. */
    FIRST_UNTIMED_DELIVERY(32, RunDescription.NEVER),
    /** In true time. A batch can have two after a failover; this is the earlier. */
    RELEASE_TIME(40, RunDescription.NEVER),
    /** The smallest allowance of any delivery, which is the closest to a relay's clock bound. */
    MIN_EARLY_ALLOWANCE(48, RunDescription.NEVER);

    private final int offset;
    private final long initialValue;

    Field(int offset, long initialValue) {
      this.offset = offset;
      this.initialValue = initialValue;
    }
  }

  private static final Field[] FIELDS = Field.values();

  private final RecordQueue records = new RecordQueue(new RecordPool());

  long getStart() {
    return records.getStart();
  }

  long getEnd() {
    return records.getEnd();
  }

  /** Extends the table to {@code batchNumber}; returns false if that is implausibly far away. */
  boolean extendTo(long batchNumber) {
    if (getStart() == getEnd()) {
      records.setRange(batchNumber - LEADING_RECORD_COUNT, batchNumber - LEADING_RECORD_COUNT);
    }
    if (batchNumber < getStart() || batchNumber - getEnd() > MAX_BATCH_NUMBER_JUMP) {
      return false;
    }
    while (getEnd() <= batchNumber) {
      records.append();
      for (Field field : FIELDS) {
        setField(getEnd() - 1, field, field.initialValue);
      }
    }
    return true;
  }

  long getField(long batchNumber, Field field) {
    return records.getLong(batchNumber, field.offset);
  }

  void setField(long batchNumber, Field field, long value) {
    records.putLong(batchNumber, field.offset, value);
  }

  void lowerField(long batchNumber, Field field, long value) {
    setField(batchNumber, field, Math.min(value, getField(batchNumber, field)));
  }
}
