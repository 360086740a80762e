package org.bilbrook.server.node.release;

import org.bilbrook.protocol.sbe.feed.Status;
import org.jspecify.annotations.Nullable;

/** A request to a {@link BatchSource}: to load a batch, or to locate a sequence number. */
public final class BatchLookup {
  private final long sequence;
  private final long lastBatchNumber;
  private long batchNumber;
  private boolean isPreferred;
  private @Nullable Status status;
  private String reason = "";

  /**
   * Creates a pending lookup.
   *
   * @param batchNumber the batch to load, or 0 to locate {@code sequence}
   * @param lastBatchNumber the lookup treats the log as if it ended with this batch
   */
  public BatchLookup(long batchNumber, long sequence, long lastBatchNumber) {
    this.batchNumber = batchNumber;
    this.sequence = sequence;
    this.lastBatchNumber = lastBatchNumber;
  }

  /** Returns the batch to load, 0 while a sequence number is being located, and then its batch. */
  public long getBatchNumber() {
    return batchNumber;
  }

  public long getSequence() {
    return sequence;
  }

  public long getLastBatchNumber() {
    return lastBatchNumber;
  }

  /** Returns whether the {@link ReplayServer} prefers the reader. */
  public boolean isPreferred() {
    return isPreferred;
  }

  public void setPreferred(boolean preferred) {
    isPreferred = preferred;
  }

  /** Completes the lookup with the batch that was loaded or located. */
  public void completeLookup(long foundBatchNumber) {
    batchNumber = foundBatchNumber;
    status = Status.OK;
  }

  /** Completes the lookup with an error. */
  public void failLookup(Status errorStatus, String errorReason) {
    status = errorStatus;
    reason = errorReason;
  }

  /** Returns null while the lookup is pending. */
  public @Nullable Status getStatus() {
    return status;
  }

  String getReason() {
    return reason;
  }
}
