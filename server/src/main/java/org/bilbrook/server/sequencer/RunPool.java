package org.bilbrook.server.sequencer;

import org.jspecify.annotations.Nullable;

/** Recycles {@link Run}s, and counts those in use so that the leader can bound them. */
final class RunPool {
  private @Nullable Run freeList;
  private int usedCount;

  Run acquireRun() {
    usedCount++;
    Run run = freeList;
    if (run == null) {
      return new Run();
    }
    freeList = run.next;
    run.next = null;
    return run;
  }

  void releaseRun(Run run) {
    usedCount--;
    run.progress = null;
    run.next = freeList;
    freeList = run;
  }

  int getUsedCount() {
    return usedCount;
  }
}
