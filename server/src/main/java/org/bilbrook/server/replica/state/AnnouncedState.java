package org.bilbrook.server.replica.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.agrona.MutableDirectBuffer;
import org.bilbrook.protocol.MarketEvent;
import org.bilbrook.protocol.MarketEvent.Kind;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmRegistry;

/**
 * What the feed's market events have announced. A leader writes the difference between this and the
 * actual state, so no failover loses or repeats an event. See journal/market-events.md.
 */
public final class AnnouncedState {
  /** Half of the promised second, and a divisor of it, so that each full second gets an event. */
  private static final long TIME_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);

  /** The last event of each gateway whose firm is suspended or revoked. */
  private final Map<Integer, MarketEvent> restrictions = new TreeMap<>();

  private boolean isHalted;
  private long lastTimeNs;

  /** The registry whose changes are all announced. */
  private long registryVersion = FirmRegistry.NOT_LOADED.getVersion();

  /** Returns the state that a leader advances with its proposals. */
  public AnnouncedState copyState() {
    var copy = new AnnouncedState();
    listEvents().forEach(copy::applyEvent);
    return copy;
  }

  /**
   * Writes and applies the events that lead to the actual state, and returns their length.
   *
   * @param isHaltedNow must become true only once every accepted order is in an earlier batch
   */
  public int writeChanges(
      MutableDirectBuffer buffer, long utcNs, boolean isHaltedNow, FirmRegistry registry) {
    int limit = 0;
    // A halted log stays unchanged, so that its backup has everything that participants have.
    if (!isHaltedNow
        && Math.floorDiv(utcNs, TIME_INTERVAL_NS) != Math.floorDiv(lastTimeNs, TIME_INTERVAL_NS)) {
      limit = writeEvent(buffer, limit, new MarketEvent(Kind.TIME, utcNs, 0, false));
    }
    if (isHaltedNow != isHalted) {
      limit =
          writeEvent(
              buffer,
              limit,
              new MarketEvent(isHaltedNow ? Kind.HALT : Kind.RESUME, utcNs, 0, false));
    }
    if (registry.getVersion() != registryVersion) {
      registryVersion = registry.getVersion();
      for (Firm firm : registry.getFirms()) {
        limit = writeFirmChanges(buffer, limit, utcNs, firm);
      }
    }
    return limit;
  }

  void applyEvent(MarketEvent event) {
    switch (event.kind()) {
      case TIME -> lastTimeNs = event.utcNs();
      case HALT, RESUME -> isHalted = event.kind() == Kind.HALT;
      case SUSPEND, REVOKE -> restrictions.put(event.gatewayId(), event);
      case REINSTATE -> restrictions.remove(event.gatewayId());
    }
  }

  /** Returns events that rebuild this state. */
  List<MarketEvent> listEvents() {
    List<MarketEvent> events = new ArrayList<>(restrictions.values());
    events.add(new MarketEvent(Kind.TIME, lastTimeNs, 0, false));
    events.add(new MarketEvent(isHalted ? Kind.HALT : Kind.RESUME, lastTimeNs, 0, false));
    return events;
  }

  private int writeFirmChanges(MutableDirectBuffer buffer, int offset, long utcNs, Firm firm) {
    Kind kind = firm.isSuspended() ? Kind.SUSPEND : Kind.REINSTATE;
    kind = firm.isRevoked() ? Kind.REVOKE : kind;
    boolean allowsCancels = kind == Kind.SUSPEND && firm.access().allowsCancels();
    int limit = offset;
    for (int gatewayId : firm.gatewayIds()) {
      MarketEvent last = restrictions.get(gatewayId);
      if (last == null
          ? kind != Kind.REINSTATE
          : last.kind() != kind || last.allowsCancels() != allowsCancels) {
        limit = writeEvent(buffer, limit, new MarketEvent(kind, utcNs, gatewayId, allowsCancels));
      }
    }
    return limit;
  }

  private int writeEvent(MutableDirectBuffer buffer, int offset, MarketEvent event) {
    applyEvent(event);
    return event.encode(buffer, offset);
  }
}
