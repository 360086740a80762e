package org.bilbrook.server.ingress;

/**
 * A session's part in its gateway's move between workers. See journal/gateway-handover.md.
 *
 * <pre>
 * UNREQUESTED, RETURNING, EVACUATING --the leader holds its horizon--> RESENDING
 * UNREQUESTED, RETURNING, EVACUATING --it does not-------------------> SETTLED
 * RESENDING --watermark or timeout----------------------------------> SETTLED
 * SETTLED --this worker is stopping or excluded--------------------> LEAVING
 * </pre>
 */
final class Handover {
  /** The first three are the states of a pending logon. */
  enum State {
    UNREQUESTED,
    /** Requested to return to its preferred worker. */
    RETURNING,
    /** Requested to leave a slow, failing or stopping worker. */
    EVACUATING,
    RESENDING,
    SETTLED,
    LEAVING
  }

  private State state;
  private long remainingNs;

  Handover(State initialState) {
    state = initialState;
  }

  State getState() {
    return state;
  }

  /** Returns whether the leader holds its horizon for the session's resent orders. */
  boolean isResending() {
    return state == State.RESENDING;
  }

  void startResending(long timeoutNs) {
    state = State.RESENDING;
    remainingNs = timeoutNs;
  }

  /** Counts {@code elapsedNs}, and returns whether the time to resend has run out. */
  boolean checkExpiry(long elapsedNs) {
    remainingNs -= elapsedNs;
    return isResending() && remainingNs < 0;
  }

  void markSettled() {
    state = State.SETTLED;
  }

  /** Returns whether the gateway must now be told to move. */
  boolean tryStartLeaving() {
    boolean isSettled = state == State.SETTLED;
    state = isSettled ? State.LEAVING : state;
    return isSettled;
  }
}
