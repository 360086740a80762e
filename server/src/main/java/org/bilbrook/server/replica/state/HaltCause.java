package org.bilbrook.server.replica.state;

/** Why orders are refused as {@code HALTED}. */
public enum HaltCause {
  RESTORE("the log was restored or recovered by force; run 'bilbrook resume' to open the market"),
  OPERATOR("an operator ran 'bilbrook halt'; run 'bilbrook resume' to open the market"),
  NO_FEED("no edge relay reaches the leader, so no participant could see a trade"),
  NO_PUBLISHER("no publisher is logged on, and sequencer.publisher_timeout is set"),
  DISK_SPACE("free disk space is below reserved_space_bytes");

  private final String description;

  HaltCause(String description) {
    this.description = description;
  }

  public String getDescription() {
    return description;
  }
}
