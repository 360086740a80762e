package org.bilbrook.checker;

/**
 * What is known about each batch of the run, in 128 bytes a batch. It is kept to the end, because a
 * replay of any batch can follow.
 */
final class BatchTable {
  /** Larger jumps of the batch number are reported instead of allocating a record for each. */
  private static final long MAX_BATCH_NUMBER_JUMP = 1 << 20;

  /** Allows for participants whose first batch precedes the first one that is recorded. */
  private static final long LEADING_BATCH_COUNT = 1024;

  /** A 64-bit field with its offset and the value that it has before any delivery. */
  enum Field {
    DIGEST(0, 0),
    /** -1 until a copy of the batch is seen. */
    RECORD_COUNT(8, -1),
    FIRST_DELIVERY(16, RunDescription.NEVER),
    /** The latest delivery without the late mark that has not been reported as late. */
    LAST_UNMARKED_DELIVERY(24, Long.MIN_VALUE),
    /** See {@link DeliveryEvent#firstPairProbabilityPpb}. */
    FIRST_PAIR_PROBABILITY(32, DeliveryEvent.NO_PROBABILITY),
    /** In market time. A batch can have two after a failover; this is the earlier. */
    RELEASE_TIME(40, RunDescription.NEVER),
    /** The smallest clock bound of any relay that delivered the batch. */
    MIN_CLOCK_BOUND(48, RunDescription.NEVER),
    /** The smallest lag of a delivery, plus its allowances; see {@link ReleaseTimeCheck}. */
    MIN_LAG(56, Long.MAX_VALUE),
    /** The participant that has {@link #MIN_LAG}. */
    EARLIEST_PARTICIPANT(64, -1),
    /** The largest lag of a delivery without the late mark, less its relay's clock bound. */
    MAX_UNMARKED_LAG(72, Long.MIN_VALUE),
    /** The earliest delivery that carried no release time. */
    FIRST_REPLAY(80, RunDescription.NEVER),
    FIRST_ACKNOWLEDGEMENT(88, RunDescription.NEVER),
    /**
     * The true time at which market time was ahead by {@link #MIN_OFFSET} to {@link #MAX_OFFSET}.
     */
    OFFSET_TIME(96, RunDescription.NEVER),
    MIN_OFFSET(104, 0),
    MAX_OFFSET(112, 0);

    private final int offset;
    private final long initialValue;

    Field(int offset, long initialValue) {
      this.offset = offset;
      this.initialValue = initialValue;
    }
  }

  private static final Field[] FIELDS = Field.values();

  private static final int RECORDS_PER_BATCH = 2;

  private final RecordQueue records = new RecordQueue(new RecordPool());

  long getStart() {
    return records.getStart() / RECORDS_PER_BATCH;
  }

  long getEnd() {
    return records.getEnd() / RECORDS_PER_BATCH;
  }

  /** Returns the position of {@code batchNumber} in the table, from 0. */
  int getIndex(long batchNumber) {
    return Math.toIntExact(batchNumber - getStart());
  }

  /** Extends the table to {@code batchNumber}; returns false if that is implausibly far away. */
  boolean extendTo(long batchNumber) {
    if (getStart() == getEnd()) {
      long firstRecordIndex = (batchNumber - LEADING_BATCH_COUNT) * RECORDS_PER_BATCH;
      records.setRange(firstRecordIndex, firstRecordIndex);
    }
    if (batchNumber < getStart() || batchNumber - getEnd() > MAX_BATCH_NUMBER_JUMP) {
      return false;
    }
    while (getEnd() <= batchNumber) {
      for (int count = 0; count < RECORDS_PER_BATCH; count++) {
        records.append();
      }
      for (Field field : FIELDS) {
        setField(getEnd() - 1, field, field.initialValue);
      }
    }
    return true;
  }

  long getField(long batchNumber, Field field) {
    return records.getLong(
        getRecordIndex(batchNumber, field), field.offset % RecordQueue.RECORD_LENGTH);
  }

  void setField(long batchNumber, Field field, long value) {
    records.putLong(
        getRecordIndex(batchNumber, field), field.offset % RecordQueue.RECORD_LENGTH, value);
  }

  void lowerField(long batchNumber, Field field, long value) {
    setField(batchNumber, field, Math.min(value, getField(batchNumber, field)));
  }

  void raiseField(long batchNumber, Field field, long value) {
    setField(batchNumber, field, Math.max(value, getField(batchNumber, field)));
  }

  private static long getRecordIndex(long batchNumber, Field field) {
    return batchNumber * RECORDS_PER_BATCH + field.offset / RecordQueue.RECORD_LENGTH;
  }
}
