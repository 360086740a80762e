package org.bilbrook.tools.load;

import org.bilbrook.checker.FeedRecorder;
import org.bilbrook.protocol.BatchView;

/** Passes each batch to the feed recorder once, from the participant that receives it first. */
final class FeedTap {
  private final FeedRecorder recorder;
  private volatile long lastBatchNumber;

  FeedTap(FeedRecorder recorder) {
    this.recorder = recorder;
  }

  /** Thread-safe. The number is published before the copy, so that other threads do not wait. */
  void offerBatch(BatchView batch, long digest) {
    long batchNumber = batch.getBatchNumber();
    if (batchNumber <= lastBatchNumber) {
      return;
    }
    synchronized (this) {
      if (batchNumber > lastBatchNumber) {
        lastBatchNumber = batchNumber;
        recorder.onBatch(batch.getBuffer(), batch.getOffset(), batch.getLength(), digest);
      }
    }
  }
}
