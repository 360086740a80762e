package org.bilbrook.tools.load;

import java.util.ArrayList;
import java.util.List;
import org.bilbrook.checker.Stall;

/** Merges the overlapping delays of one thread into {@link Stall}s, which another thread takes. */
public final class StallTracker {
  /** A lasting stall is reported in parts, each with its own longest delay. */
  static final long MAX_DURATION_NS = 100_000_000;

  private List<Stall> stalls = new ArrayList<>();
  private long startNs;
  private long endNs;
  private long delayNs;

  /** Records that work which was due at {@code dueNs} waited until {@code nowNs}. */
  public synchronized void recordDelay(long dueNs, long nowNs) {
    if (dueNs >= endNs || endNs - startNs >= MAX_DURATION_NS + delayNs) {
      closeStall();
    }
    startNs = delayNs == 0 ? dueNs : Math.min(startNs, dueNs);
    endNs = nowNs;
    delayNs = Math.max(delayNs, nowNs - dueNs);
  }

  /** Returns the stalls since the previous call. */
  public synchronized List<Stall> takeStalls() {
    closeStall();
    List<Stall> takenStalls = stalls;
    stalls = new ArrayList<>();
    return takenStalls;
  }

  private void closeStall() {
    if (delayNs > 0) {
      stalls.add(new Stall(startNs, endNs, delayNs));
      delayNs = 0;
    }
  }
}
