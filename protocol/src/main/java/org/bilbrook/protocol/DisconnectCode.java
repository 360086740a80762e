package org.bilbrook.protocol;

/** Why an ingress closes a gateway's connection. */
public enum DisconnectCode {
  /** A message was malformed, of another version, or out of sequence. */
  PROTOCOL_ERROR(1, false),
  /** The firm is unknown or revoked, or the token is wrong. */
  NOT_AUTHENTICATED(2, false),
  /** The firm may not use this gateway identifier or this role. */
  NOT_AUTHORIZED(3, false),
  /** Another client instance logged on as this gateway. */
  FENCED(4, false),
  /** This ingress cannot reach the log; another may be available. */
  UNAVAILABLE(5, true),
  /** The client did not log on, send frames or read its messages in time. */
  TIMEOUT(6, true),
  /** The gateway logs on, or sends frames, too often. */
  THROTTLED(7, true),
  /** The log closed the session while this ingress was stalled; the ingress is available again. */
  EVICTED(8, true),
  /** The log was restored or recovered by force since the client's first logon. */
  HISTORY_CHANGED(9, false),
  /** The logon is conditional, and another publisher is live on this gateway. */
  OCCUPIED(10, false);

  private final int code;
  private final boolean isRetryable;

  DisconnectCode(int code, boolean isRetryable) {
    this.code = code;
    this.isRetryable = isRetryable;
  }

  /** Returns the constant whose wire code is {@code code}. */
  public static DisconnectCode fromCode(int code) {
    for (DisconnectCode candidate : values()) {
      if (candidate.code == code) {
        return candidate;
      }
    }
    throw new FormatException("unknown disconnect code " + code);
  }

  public int getCode() {
    return code;
  }

  /** Returns whether the client should log on again by itself. */
  public boolean isRetryable() {
    return isRetryable;
  }
}
