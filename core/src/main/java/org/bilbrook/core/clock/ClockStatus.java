package org.bilbrook.core.clock;

/** The service's assessment of a gateway's clock. Codes are part of the wire formats. */
public enum ClockStatus {
  COLD(0, "too few probes to model the clock"),
  HEALTHY(1, "the clock is healthy"),
  BOUND_REFUTED(2, "the measured clock error exceeds the reported bound, or has grown without one"),
  HIGH_DEVIATION(3, "the clock's standard deviation exceeds max_clock_deviation"),
  BACKDATING(4, "orders are older at sending than the probes explain"),
  OFFSET_BEYOND_WINDOW(5, "the clock's error exceeds max_window"),
  BOUND_BEYOND_WINDOW(6, "the clock's error bound exceeds max_window");

  private static final ClockStatus[] VALUES = values();

  private final int code;
  private final String reason;

  ClockStatus(int code, String reason) {
    this.code = code;
    this.reason = reason;
  }

  /** Returns the status whose {@link #getCode()} is {@code code}. */
  public static ClockStatus fromCode(int code) {
    for (ClockStatus status : VALUES) {
      if (status.code == code) {
        return status;
      }
    }
    throw new IllegalArgumentException("unknown clock status code " + code);
  }

  public int getCode() {
    return code;
  }

  /** Returns the explanation given to the firm and the operator. */
  public String getReason() {
    return reason;
  }

  /** Returns whether the gateway trades with a wider bound and a race penalty. */
  public boolean isDegraded() {
    return this == BOUND_REFUTED || this == HIGH_DEVIATION || this == BACKDATING;
  }

  /** Returns whether the gateway's orders are refused and no window waits for it. */
  public boolean isBeyondWindow() {
    return this == OFFSET_BEYOND_WINDOW || this == BOUND_BEYOND_WINDOW;
  }

  /** Returns whether the firm and the operator are notified. */
  public boolean isFlagged() {
    return isDegraded() || isBeyondWindow();
  }
}
