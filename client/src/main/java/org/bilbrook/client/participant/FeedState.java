package org.bilbrook.client.participant;

/** The state of a {@link ParticipantClient}. */
public enum FeedState {
  /** Not logged on to a relay. The client keeps trying its relays in turn. */
  CONNECTING,

  /**
   * Logged on, and more than 250 ms behind, so that batches are marked late, or lacking a batch
   * that was released before the start was located, or waiting for the leader to confirm the live
   * end.
   */
  REPLAYING,

  /** Logged on, and receiving batches by timed key. */
  LIVE,

  /** Closed by the application or by an error. This state is final. */
  CLOSED
}
