package org.bilbrook.server.replica.merge;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import org.bilbrook.core.ordering.BatchOrderer;
import org.bilbrook.core.ordering.PreparedModel;
import org.jspecify.annotations.Nullable;

/**
 * Orders a large batch's keys on a helper thread, while the caller reads its records. If the helper
 * has not started by the time the keys are needed, the caller orders them itself, so the result
 * never depends on the helper. See journal/merge-layout.md.
 */
final class ConcurrentOrderer {
  /** Ordering fewer keys takes less time than waking the helper. */
  private static final int MIN_CONCURRENT_KEY_COUNT = 4096;

  private final BatchOrderer orderer = new BatchOrderer();
  private final AtomicReference<@Nullable Runnable> unclaimedTask = new AtomicReference<>();
  private final Executor helper;
  private volatile boolean isOrdered;
  private volatile @Nullable RuntimeException failure;

  ConcurrentOrderer(Executor helper) {
    this.helper = helper;
  }

  /** Takes {@code keys} until {@link #awaitKeys}; see {@link BatchOrderer#orderKeys}. */
  void startOrdering(long[] keys, int count, PreparedModel model, long baseTimeNs, long seed) {
    isOrdered = false;
    unclaimedTask.set(() -> orderer.orderKeys(keys, count, model, baseTimeNs, seed));
    if (count >= MIN_CONCURRENT_KEY_COUNT) {
      helper.execute(this::runUnclaimedTask);
    }
  }

  @SuppressWarnings("ThreadPriorityCheck")
  void awaitKeys() {
    runUnclaimedTask();
    while (!isOrdered) {
      // Yielding lets a helper finish that was woken on this processor.
      Thread.yield();
    }
    if (failure != null) {
      throw new IllegalStateException("ordering a batch's keys failed", failure);
    }
  }

  private void runUnclaimedTask() {
    Runnable task = unclaimedTask.getAndSet(null);
    if (task == null) {
      return;
    }
    try {
      task.run();
    } catch (RuntimeException e) {
      failure = e;
    }
    isOrdered = true;
  }
}
