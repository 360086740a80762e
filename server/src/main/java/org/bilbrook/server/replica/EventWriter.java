package org.bilbrook.server.replica;

import org.agrona.MutableDirectBuffer;
import org.bilbrook.server.replica.merge.OrderMerger;
import org.bilbrook.server.replica.state.AnnouncedState;
import org.bilbrook.server.replica.state.HaltCause;
import org.bilbrook.server.replica.state.ReplicatedState;

/** Decides the market events of a leadership's batches. */
final class EventWriter implements OrderMerger.EventSource {
  private final ReplicatedState state;
  private final AnnouncedState announced;
  private final HaltSwitch halt;
  private final UtcOffsetFilter utcOffsets;
  private boolean isLogConfirmed;

  EventWriter(ReplicatedState state, HaltSwitch halt, UtcOffsetFilter utcOffsets) {
    this.state = state;
    this.halt = halt;
    this.utcOffsets = utcOffsets;
    announced = state.getAnnouncedState().copyState();
  }

  /** While the log may be rolled back, a batch of events could take the number of a lost one. */
  void setLogConfirmed(boolean isConfirmed) {
    isLogConfirmed = isConfirmed;
  }

  /** Follows the commit of an entry. */
  void onEntryApplied() {
    announced.applyCommittedState(state.getRegistry(), state.getTradingDecision());
  }

  /**
   * Returns the UTC offset to log with times from {@code minTimeNs} on. After a backward step of
   * the hosts' clocks, those times stay at the last {@code time} event until UTC has caught up.
   */
  long selectUtcOffsetNs(long minTimeNs) {
    return Math.max(utcOffsets.pollOffsetNs(), announced.getLastTimeNs() - minTimeNs);
  }

  @Override
  public int writeEvents(
      MutableDirectBuffer buffer, long minTimeNs, boolean hasRecords, boolean hasOrders) {
    HaltCause cause = halt.findCause();
    if (!hasRecords && (!isLogConfirmed || cause == HaltCause.RESTORE || minTimeNs <= 0)) {
      return 0;
    }
    return announced.writeChanges(
        buffer, minTimeNs + utcOffsets.pollOffsetNs(), cause != null && !hasOrders);
  }
}
