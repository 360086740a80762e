package org.bilbrook.server.replica.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.agrona.MutableDirectBuffer;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.MarketEvent;
import org.bilbrook.protocol.MarketEvent.Kind;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmRegistry;

/**
 * What the feed's market events have announced. A leader writes the difference between this and the
 * actual state, so no failover loses or repeats an event. A change that could be undone before the
 * next batch is queued for that batch. See journal/market-events.md.
 */
public final class AnnouncedState {
  /** Half of the promised second, and a divisor of it, so that each full second gets an event. */
  private static final long TIME_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A resumption discards an announced time that is further ahead, instead of waiting for it. */
  private static final long MAX_TIME_LEAD_NS = TimeUnit.DAYS.toNanos(1);

  /** Keeps the events of one batch below 256 KiB. Beyond it, only the net change is announced. */
  private static final int MAX_QUEUED_COUNT = 4 * Limits.MAX_GATEWAY_COUNT;

  /** The last event of each gateway whose firm is suspended or revoked. */
  private final Map<Integer, MarketEvent> restrictions = new TreeMap<>();

  /** The events that the next batch starts with. They have no time yet. */
  private final List<MarketEvent> queuedEvents = new ArrayList<>();

  private boolean isHalted;
  private long lastTimeNs;
  private FirmRegistry registry = FirmRegistry.NOT_LOADED;
  private TradingDecision decision = TradingDecision.NONE;
  private boolean isRegistryAnnounced;
  private long utcIntervalIndex = Long.MAX_VALUE;

  /** Returns the state that a leader advances with its proposals. */
  public AnnouncedState copyState() {
    var copy = new AnnouncedState();
    copy.restoreState(listEvents(), queuedEvents);
    copy.registry = registry;
    copy.decision = decision;
    return copy;
  }

  /** Returns the time of the last {@code time} event, which no later order may precede. */
  public long getLastTimeNs() {
    return lastTimeNs;
  }

  /** Follows the committed registry and the operator's committed decision. */
  public void applyCommittedState(FirmRegistry newRegistry, TradingDecision newDecision) {
    if (newRegistry.getVersion() != registry.getVersion()) {
      queueEvents(createQueuedState().listFirmChanges(registry));
      registry = newRegistry;
      isRegistryAnnounced = false;
    }
    if (!newDecision.equals(decision)) {
      boolean isResumption = decision.isHalted() && !newDecision.isHalted();
      decision = newDecision;
      if (createQueuedState().isHalted ? isResumption : decision.isHalted()) {
        queueEvents(List.of(new MarketEvent(isResumption ? Kind.RESUME : Kind.HALT, 0, 0, false)));
      }
    }
  }

  /**
   * Writes and applies the events that lead to the actual state, and returns their length.
   *
   * @param utcNs no order of this or a later batch has an earlier time
   * @param isHaltedNow must become true only once every accepted order is in an earlier batch
   */
  public int writeChanges(MutableDirectBuffer buffer, long utcNs, boolean isHaltedNow) {
    boolean isTimeDiscarded = isHalted && !isHaltedNow && lastTimeNs - utcNs > MAX_TIME_LEAD_NS;
    long timeNs = isTimeDiscarded ? utcNs : Math.max(utcNs, lastTimeNs);
    int limit = writeEvents(buffer, 0, timeNs, queuedEvents);
    queuedEvents.clear();
    // A halted log stays unchanged, so that its backup has everything that participants have.
    if (pollTimeEvent(utcNs, timeNs) && !isHaltedNow) {
      limit = writeEvent(buffer, limit, new MarketEvent(Kind.TIME, timeNs, 0, false));
    }
    if (isHaltedNow != isHalted) {
      limit =
          writeEvent(
              buffer,
              limit,
              new MarketEvent(isHaltedNow ? Kind.HALT : Kind.RESUME, timeNs, 0, false));
    }
    if (!isRegistryAnnounced) {
      isRegistryAnnounced = true;
      limit = writeEvents(buffer, limit, timeNs, listFirmChanges(registry));
    }
    return limit;
  }

  /** Applies the events of a committed batch, which include the queued ones. */
  void applyBatch(List<MarketEvent> events) {
    queuedEvents.clear();
    events.forEach(this::applyEvent);
  }

  /** Takes the results of {@link #listEvents} and {@link #getQueuedEvents}. */
  void restoreState(List<MarketEvent> events, List<MarketEvent> queued) {
    applyBatch(events);
    queuedEvents.addAll(queued);
  }

  /** Returns events that rebuild what has been announced. */
  List<MarketEvent> listEvents() {
    List<MarketEvent> events = new ArrayList<>(restrictions.values());
    events.add(new MarketEvent(Kind.TIME, lastTimeNs, 0, false));
    events.add(new MarketEvent(isHalted ? Kind.HALT : Kind.RESUME, lastTimeNs, 0, false));
    return events;
  }

  List<MarketEvent> getQueuedEvents() {
    return queuedEvents;
  }

  /**
   * Returns whether a {@code time} event with {@code timeNs} is due. While {@code utcNs} is behind
   * the last one, each of its intervals repeats that event.
   */
  private boolean pollTimeEvent(long utcNs, long timeNs) {
    long previousIndex = utcIntervalIndex;
    utcIntervalIndex = Math.floorDiv(utcNs, TIME_INTERVAL_NS);
    return utcIntervalIndex > previousIndex
        || Math.floorDiv(timeNs, TIME_INTERVAL_NS) != Math.floorDiv(lastTimeNs, TIME_INTERVAL_NS);
  }

  private void applyEvent(MarketEvent event) {
    switch (event.kind()) {
      case TIME -> lastTimeNs = event.utcNs();
      case HALT, RESUME -> isHalted = event.kind() == Kind.HALT;
      case SUSPEND, REVOKE -> restrictions.put(event.gatewayId(), event);
      case REINSTATE -> restrictions.remove(event.gatewayId());
    }
  }

  private void queueEvents(List<MarketEvent> events) {
    if (queuedEvents.size() + events.size() <= MAX_QUEUED_COUNT) {
      queuedEvents.addAll(events);
    }
  }

  /** Returns the state after the queued events. */
  private AnnouncedState createQueuedState() {
    var state = new AnnouncedState();
    state.applyBatch(listEvents());
    state.applyBatch(queuedEvents);
    return state;
  }

  private List<MarketEvent> listFirmChanges(FirmRegistry target) {
    List<MarketEvent> events = new ArrayList<>();
    for (Firm firm : target.getFirms()) {
      Kind kind = firm.isSuspended() ? Kind.SUSPEND : Kind.REINSTATE;
      kind = firm.isRevoked() ? Kind.REVOKE : kind;
      boolean allowsCancels = kind == Kind.SUSPEND && firm.access().allowsCancels();
      for (int gatewayId : firm.gatewayIds()) {
        MarketEvent last = restrictions.get(gatewayId);
        if (last == null
            ? kind != Kind.REINSTATE
            : last.kind() != kind || last.allowsCancels() != allowsCancels) {
          events.add(new MarketEvent(kind, 0, gatewayId, allowsCancels));
        }
      }
    }
    return events;
  }

  private int writeEvents(
      MutableDirectBuffer buffer, int offset, long utcNs, List<MarketEvent> events) {
    int limit = offset;
    for (int index = 0; index < events.size(); index++) {
      MarketEvent event = events.get(index);
      limit =
          writeEvent(
              buffer,
              limit,
              new MarketEvent(event.kind(), utcNs, event.gatewayId(), event.allowsCancels()));
    }
    return limit;
  }

  private int writeEvent(MutableDirectBuffer buffer, int offset, MarketEvent event) {
    applyEvent(event);
    return event.encode(buffer, offset);
  }
}
