package org.bilbrook.log.consensus;

/** Measures for how long another thread has had work without making progress. */
final class StallDetector {
  private long lastProgress;
  private long lastProgressNs;
  private long stallNs;

  void updateProgress(long nowNs, boolean hasWork, long progress) {
    if (!hasWork || progress != lastProgress) {
      lastProgress = progress;
      lastProgressNs = nowNs;
    }
    stallNs = nowNs - lastProgressNs;
  }

  long getStallNs() {
    return stallNs;
  }
}
