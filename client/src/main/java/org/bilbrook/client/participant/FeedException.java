package org.bilbrook.client.participant;

/** An error that a retry cannot resolve, and that therefore ends the feed. */
public final class FeedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** The cause of a {@link FeedException}. */
  public enum Reason {
    /** The token is unknown or revoked, or the firm lacks the participant role. */
    UNAUTHORIZED,

    /** The relay does not implement this client's protocol version. */
    UNSUPPORTED_VERSION,

    /** The requested position is older than the oldest retained batch. */
    BEFORE_START,

    /** The requested sequence number is beyond the next one to be released. */
    BEYOND_END,

    /** The log does not continue what this client has received, as after a restore. */
    HISTORY_CHANGED,

    /** A relay has omitted a result of a selected topic, or of the firm's private stream. */
    MISSING_RESULT,

    /** No relay supplied the feed within the configured timeout. */
    TIMEOUT,

    /** The listener threw an exception, which is the cause. */
    LISTENER_FAILED
  }

  private final Reason reason;

  FeedException(Reason reason, String message) {
    super(message);
    this.reason = reason;
  }

  public Reason getReason() {
    return reason;
  }
}
