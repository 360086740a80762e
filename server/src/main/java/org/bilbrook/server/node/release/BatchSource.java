package org.bilbrook.server.node.release;

import org.bilbrook.protocol.BatchView;
import org.jspecify.annotations.Nullable;

/** Where a {@link ReplayServer} finds batches: a replica's log, or a relay's cache of it. */
public interface BatchSource {
  /** Returns the last batch that may be served: the released watermark, if firms are served. */
  long getLastBatchNumber();

  /** Returns whether {@link #getLastBatchNumber} is recent enough to declare the end of the log. */
  boolean isCurrent();

  /** Returns the batch if it is available at once. The view is valid until the next call. */
  @Nullable BatchView getBatch(long batchNumber);

  /** Completes {@code lookup}, now or in a later duty cycle of the same thread. */
  void startLookup(BatchLookup lookup);
}
