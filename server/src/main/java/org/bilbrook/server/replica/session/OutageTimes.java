package org.bilbrook.server.replica.session;

import java.util.function.IntConsumer;
import org.agrona.collections.Long2LongHashMap;
import org.bilbrook.core.ordering.BoundLimits;
import org.bilbrook.server.replica.merge.OrderMerger;
import org.jspecify.annotations.Nullable;

/**
 * Remembers for each gateway since when the service has delayed its orders. After its next logon,
 * those that miss their windows are refused as overloaded, not as late.
 */
final class OutageTimes {
  /** By evicted gateway, the market time from which its orders were still in their windows. */
  private final Long2LongHashMap evictionTimesNs = new Long2LongHashMap(Long.MAX_VALUE);

  /** By gateway that has been silent since a stall of its source, the start of that stall. */
  private final Long2LongHashMap stallStartTimesNs = new Long2LongHashMap(Long.MAX_VALUE);

  private final OrderMerger merger;
  private final long inheritedHorizonNs;

  /** The latest horizon of an earlier leader that a source has seen. An idle leader logs none. */
  private long observedHorizonNs;

  OutageTimes(OrderMerger merger) {
    this.merger = merger;
    inheritedHorizonNs = merger.getHorizonNs();
  }

  void recordObservedHorizon(long horizonNs) {
    observedHorizonNs = Math.max(observedHorizonNs, horizonNs);
  }

  /** A floor in the future would step the market time of a source. */
  void limitObservedHorizon(long marketTimeNs) {
    observedHorizonNs = Math.min(observedHorizonNs, marketTimeNs);
  }

  /** Returns the time below which a new session's orders are refused. */
  long getFloorNs() {
    return Math.max(merger.getMinOpenTimeNs(), observedHorizonNs);
  }

  /** Returns whether the oldest pending orders are too old to be resent in a handover. */
  boolean isBacklogExpired(long marketTimeNs) {
    return marketTimeNs - Math.max(merger.getHorizonNs(), observedHorizonNs)
        > BoundLimits.MAX_RESENT_AGE_NS;
  }

  void recordEviction(int gatewayId, long horizonNs) {
    evictionTimesNs.put(gatewayId, horizonNs);
  }

  /** Records the eviction of a gateway with orders that only an earlier leader had queued. */
  void recordLostOrders(int gatewayId) {
    recordEviction(gatewayId, inheritedHorizonNs);
  }

  /** Passes each evicted gateway that has not logged on again to {@code consumer}. */
  void forEachEvicted(IntConsumer consumer) {
    evictionTimesNs.forEachLong((gatewayId, _) -> consumer.accept((int) gatewayId));
  }

  void recordStall(int gatewayId, long startNs) {
    stallStartTimesNs.merge(gatewayId, startNs, Math::min);
  }

  void clearStall(int gatewayId) {
    stallStartTimesNs.remove(gatewayId);
  }

  /** Forgets the gateway's eviction, and returns its time or {@link Long#MAX_VALUE}. */
  long takeEvictionTimeNs(int gatewayId) {
    return evictionTimesNs.remove(gatewayId);
  }

  /** Forgets the gateway's stall, and returns its start or {@link Long#MAX_VALUE}. */
  long takeStallStartNs(int gatewayId, @Nullable Source source) {
    long sourceStartNs = source == null ? Long.MAX_VALUE : source.getRecentStallStartNs();
    return Math.max(
        observedHorizonNs, Math.min(stallStartTimesNs.remove(gatewayId), sourceStartNs));
  }
}
