package org.bilbrook.server.relay;

import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.bilbrook.server.node.admin.FirmRegistry;

/** Decides which leader a relay follows. Terms are comparable only within an epoch. */
final class LeaderTracker {
  /** Another epoch is adopted only after this long without the current one's leader. */
  static final long LEADER_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(200);

  private final Supplier<FirmRegistry> registry;
  private final LongConsumer onEpochChanged;
  private long epoch;
  private long term;
  private long heartbeatIndex;
  private long contactTimeNs;

  LeaderTracker(Supplier<FirmRegistry> registry, LongConsumer onEpochChanged, long nowNs) {
    this.registry = registry;
    this.onEpochChanged = onEpochChanged;
    contactTimeNs = nowNs - LEADER_TIMEOUT_NS;
  }

  /** Returns whether a message is from the current leader, which it may have just made so. */
  boolean acceptLeader(long messageEpoch, long messageTerm, long nowNs) {
    if (messageEpoch != epoch
        && getSilenceNs(nowNs) >= LEADER_TIMEOUT_NS
        && registry.get().permitsEpoch(messageEpoch)) {
      epoch = messageEpoch;
      term = 0;
      onEpochChanged.accept(epoch);
    }
    if (messageEpoch != epoch || messageTerm < term) {
      return false;
    }
    heartbeatIndex = messageTerm > term ? 0 : heartbeatIndex;
    term = messageTerm;
    contactTimeNs = nowNs;
    return true;
  }

  /** Returns whether no other parent has delivered this periodic message of the leader yet. */
  boolean acceptHeartbeat(long messageTerm, long index) {
    boolean isNew = messageTerm == term && index > heartbeatIndex;
    heartbeatIndex = isNew ? index : heartbeatIndex;
    return isNew;
  }

  long getEpoch() {
    return epoch;
  }

  long getTerm() {
    return term;
  }

  long getSilenceNs(long nowNs) {
    return nowNs - contactTimeNs;
  }
}
