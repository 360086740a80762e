package org.bilbrook.client.selection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import org.bilbrook.client.Endpoint;

/** The workers of one node at one address, which fail together and share a backoff. */
final class Host {
  private static final long MIN_RETRY_DELAY_NS = MILLISECONDS.toNanos(5);

  final List<Endpoint> workers = new ArrayList<>();
  boolean isInUse;
  int failureCount;

  /** Whether its last status said that the client is on the same machine. */
  boolean isLocal;

  /** Until this time the host is avoided, because it did not serve this client. */
  long impairedEndNs;

  private int workerIndex;
  private int fullWorkerCount;
  private long failureTimeNs;

  Host(long nowNs) {
    impairedEndNs = nowNs;
    failureTimeNs = nowNs;
  }

  Endpoint getNextWorker() {
    return workers.get(workerIndex % workers.size());
  }

  /** A full worker counts as a failure of the host only once every worker has been full. */
  void recordFailure(boolean isWorkerFull, long nowNs) {
    workerIndex++;
    if (!isWorkerFull || ++fullWorkerCount >= workers.size()) {
      fullWorkerCount = 0;
      failureCount++;
      failureTimeNs = nowNs;
    }
  }

  /** The end of a stable connection starts the backoff again, at the first worker. */
  void recordLoss(long nowNs) {
    workerIndex = 0;
    fullWorkerCount = 0;
    failureCount = 1;
    failureTimeNs = nowNs;
  }

  void shortenBackoff() {
    failureCount = Math.min(failureCount, 1);
  }

  boolean hasUntriedWorker() {
    return fullWorkerCount > 0;
  }

  /** Returns the remaining backoff, which is at least {@code minDelayNs} after a failure. */
  long computeWaitNs(long minDelayNs, long maxDelayNs, long nowNs) {
    if (failureCount == 0 || hasUntriedWorker()) {
      return 0;
    }
    long delayNs =
        computeBackoffNs(Math.max(minDelayNs, MIN_RETRY_DELAY_NS), failureCount - 1, maxDelayNs);
    return Math.max(0, failureTimeNs + delayNs - nowNs);
  }

  static long computeBackoffNs(long initialDelayNs, int doublingCount, long maxDelayNs) {
    return Math.min(maxDelayNs, initialDelayNs << Math.min(doublingCount, 16));
  }
}
