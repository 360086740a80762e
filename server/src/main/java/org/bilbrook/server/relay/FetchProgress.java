package org.bilbrook.server.relay;

/** What all {@link FetchLink}s of a relay have received, with which a slow one is compared. */
final class FetchProgress {
  /** The successful replies so far. */
  long replyCount;

  /** The monotonic time at which the last part of a batch arrived. */
  long receiveTimeNs;

  FetchProgress(long nowNs) {
    receiveTimeNs = nowNs;
  }
}
