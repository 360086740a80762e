package org.bilbrook.log.history;

/** Work on one segment that proceeds in chunks, so that its disk traffic can be paced. */
interface HistoryTask {
  /** What one step achieved. */
  enum Progress {
    /** One chunk was processed. */
    ADVANCED,
    /** Nothing can be done until a message arrives. */
    WAITING,
    DONE,
    /** The task was abandoned, and may be tried again later. */
    FAILED
  }

  Progress runStep(long nowNs);

  /** Releases files and connections. */
  default void close() {}
}
