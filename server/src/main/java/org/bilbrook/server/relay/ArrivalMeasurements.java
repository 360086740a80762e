package org.bilbrook.server.relay;

import org.bilbrook.protocol.sbe.feed.TreeKeyDecoder;
import org.bilbrook.server.node.release.ReleaseSettings;

/** How long keys and ciphertexts take to reach an edge relay, and how late that makes batches. */
final class ArrivalMeasurements {
  private final long spreadTargetNs;
  private final DelayTail keyDelay;
  private final DelayTail dataDelay;
  private final MeanLag lag = new MeanLag();

  /** The due time of the first key since the last complete batch, or 0. */
  private long incompleteSinceNs;

  /** Half of what the send window and the largest lead leave of the spread target. */
  private long slackNs;

  ArrivalMeasurements(ReleaseSettings settings) {
    spreadTargetNs = settings.spreadTargetNs();
    keyDelay = new DelayTail(settings.spreadTargetNs() / 10);
    dataDelay = new DelayTail(settings.spreadTargetNs() / 10);
  }

  /** Returns when a batch is due. A slow commit delays every relay alike, so it is no lag. */
  static long getDueTimeNs(TreeKeyDecoder key) {
    return Math.max(key.releaseTimeNs(), key.commitTimeNs());
  }

  void recordKey(TreeKeyDecoder key, long nowNs) {
    // A clipped delay would keep the leader from recognizing this relay as an outlier.
    keyDelay.addSample(nowNs - key.commitTimeNs());
    slackNs = Math.max(0, spreadTargetNs - key.sendWindowNs() - key.maxLeadNs()) / 2;
    incompleteSinceNs = incompleteSinceNs == 0 ? getDueTimeNs(key) : incompleteSinceNs;
  }

  /** Records that the second part of {@code entry} has arrived. */
  void recordCompletion(SpoolEntry entry, long nowNs) {
    TreeKeyDecoder key = entry.requireKey();
    if (key.ciphertextId() != 0) {
      dataDelay.addSample(entry.requireCiphertext().arrivalTimeNs() - key.proposeTimeNs());
      lag.addSample(nowNs - getDueTimeNs(key));
      incompleteSinceNs = 0;
    }
  }

  /** Returns for how long keys have been due without any ciphertext completing a batch. */
  long getIncompleteDurationNs(Spool spool, long nowNs) {
    if (spool.getCompleteEntry(spool.getLastKeyBatchNumber()) != null) {
      incompleteSinceNs = 0;
    }
    return incompleteSinceNs == 0 ? 0 : nowNs - incompleteSinceNs;
  }

  long takeLagNs(Spool spool, long nowNs) {
    return Math.max(lag.takeMeanNs(), getIncompleteDurationNs(spool, nowNs));
  }

  long computeKeyDelayNs() {
    return keyDelay.computeTailNs(slackNs);
  }

  long computeDataDelayNs() {
    return dataDelay.computeTailNs(slackNs);
  }
}
