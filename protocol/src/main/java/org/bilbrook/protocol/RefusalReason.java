package org.bilbrook.protocol;

/** Why an order was refused. A refusal is logged and final: the order never enters the feed. */
public enum RefusalReason {
  /** The order arrived after the window for its corrected time had closed. */
  WINDOW_CLOSED(1),
  /** The gateway's clock error or bound, or the order's stamp, is beyond {@code max_window}. */
  CLOCK_OUT_OF_RANGE(2),
  /** The firm exceeded its rate limit. */
  RATE_LIMITED(3),
  /** The service's queues are full. */
  OVERLOADED(4),
  /** Trading is halted: by an operator, after a restore, or for lack of disk space. */
  HALTED(5),
  /** An operator has suspended the firm. */
  SUSPENDED(6),
  /** No firm has the name of the result's recipient. */
  UNKNOWN_RECIPIENT(7);

  private static final RefusalReason[] VALUES = values();

  private final int code;

  RefusalReason(int code) {
    this.code = code;
  }

  /** Returns the wire code, which is never 0. */
  public int getCode() {
    return code;
  }

  /** Returns the reason whose wire code is {@code code}. */
  public static RefusalReason fromCode(int code) {
    for (RefusalReason reason : VALUES) {
      if (reason.code == code) {
        return reason;
      }
    }
    throw new FormatException("unknown refusal reason code " + code);
  }
}
