package org.bilbrook.server.simulation;

/** A broken promise. */
record Violation(Kind kind, String detail) {
  enum Kind {
    ACKNOWLEDGED_BEFORE_COMMIT,
    DELIVERED_BEFORE_COMMIT,
    REVEALED_BEFORE_RELEASE,
    COMMITTED_ENTRY_CHANGED,
    DUPLICATE_ORDER,
    WRONG_OUTCOME,
    WRONG_FEED,
    GATEWAY_SEQUENCE,
    TRUE_TIME_ORDER,
    UNMARKED_LATE,
    NO_PROGRESS,
    EXCEPTION
  }
}
