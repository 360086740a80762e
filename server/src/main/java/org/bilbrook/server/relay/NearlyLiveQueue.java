package org.bilbrook.server.relay;

import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Serves a worker's nearly live streams in the order of their firms' draws, as every worker does.
 */
final class NearlyLiveQueue {
  private final List<ParticipantSession> sessions;
  private final RandomGenerator random;
  private final SessionQueue queue = new SessionQueue();
  private long minWaitNs = Long.MAX_VALUE;

  NearlyLiveQueue(List<ParticipantSession> sessions, RandomGenerator random) {
    this.sessions = sessions;
    this.random = random;
  }

  /** Gives one stream a turn, and returns whether any made progress. */
  boolean sendBacklog(long releasedBatchNumber, long nowNs) {
    if (serveQueue(nowNs)) {
      return true;
    }
    fillQueue(releasedBatchNumber, nowNs);
    return serveQueue(nowNs);
  }

  /** Returns the time until the next stream is due, after {@link #sendBacklog} returned false. */
  long getMinWaitNs() {
    return minWaitNs;
  }

  private boolean serveQueue(long nowNs) {
    while (queue.hasNext()) {
      if (queue.getSession(queue.takeNextIndex()).stream.sendBacklog(nowNs)) {
        return true;
      }
    }
    return false;
  }

  private void fillQueue(long releasedBatchNumber, long nowNs) {
    queue.clear();
    minWaitNs = Long.MAX_VALUE;
    long defaultSeed = random.nextLong();
    for (int index = 0; index < sessions.size(); index++) {
      ParticipantSession session = sessions.get(index);
      FeedStream stream = session.stream;
      if (stream.hasBacklog(releasedBatchNumber)
          && session.writer.isWritable()
          && stream.getPriority() == FeedStream.Priority.NEARLY_LIVE) {
        long waitNs = stream.computeWaitNs(nowNs);
        if (waitNs > 0) {
          minWaitNs = Math.min(minWaitNs, waitNs);
        } else {
          long seed = stream.findOrderSeed(defaultSeed, nowNs);
          queue.addSession(
              session, SendPlan.drawOffsetNs(seed, session.getFirm().id(), Integer.MAX_VALUE));
        }
      }
    }
    queue.sortByKey();
  }
}
