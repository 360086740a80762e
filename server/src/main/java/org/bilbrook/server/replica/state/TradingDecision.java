package org.bilbrook.server.replica.state;

import org.bilbrook.log.ReplicatedLog;
import org.jspecify.annotations.Nullable;

/**
 * An operator's last {@code halt} or {@code resume}. It holds only in its own epoch, so a restored
 * log is halted from its first entry on, without a record that says so.
 */
public record TradingDecision(long epoch, boolean isHalted) {
  static final TradingDecision NONE = new TradingDecision(0, false);

  /** Returns null if trading is open in the current epoch of {@code log}. */
  public @Nullable HaltCause findHaltCause(ReplicatedLog log) {
    if (epoch == log.getEpoch()) {
      return isHalted ? HaltCause.OPERATOR : null;
    }
    return equals(NONE) && log.isFirstEpoch() ? null : HaltCause.RESTORE;
  }
}
