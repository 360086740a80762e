package org.bilbrook.server.simulation;

/** A broken promise. {@code key} is that of a {@link Kind}, or a violation key of the checker. */
record Violation(String key, String detail) {
  /** What only the simulation observes. */
  enum Kind {
    ACKNOWLEDGED_BEFORE_COMMIT,
    DELIVERED_BEFORE_COMMIT,
    COMMITTED_ENTRY_CHANGED,
    WRONG_FEED,
    WRONG_EVENT,
    WRONG_RESULT,
    RESULT_LEAKED,
    RESULT_MISSING,
    GAP_DETECTED_BY_CLIENT,
    WRONG_SNAPSHOT,
    GATEWAY_SEQUENCE,
    NO_PROGRESS,
    EXCEPTION
  }
}
