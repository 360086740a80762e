package org.bilbrook.transport;

import java.util.ArrayDeque;
import org.agrona.ErrorHandler;

/**
 * The connections of one network that have unflushed messages or undelivered events, and the
 * storage of their queues.
 */
final class ConnectionScheduler {
  private final ArrayDeque<FramedConnection> flushQueue = new ArrayDeque<>();
  private final ArrayDeque<FramedConnection> eventQueue = new ArrayDeque<>();
  private final ByteQueuePool queuePool = new ByteQueuePool();
  private final ErrorHandler handlerErrorObserver;

  ConnectionScheduler(ErrorHandler handlerErrorObserver) {
    this.handlerErrorObserver = handlerErrorObserver;
  }

  ByteQueuePool getQueuePool() {
    return queuePool;
  }

  void scheduleFlush(FramedConnection connection) {
    flushQueue.add(connection);
  }

  void scheduleEvents(FramedConnection connection) {
    eventQueue.add(connection);
  }

  void reportHandlerError(RuntimeException error) {
    handlerErrorObserver.onError(error);
  }

  boolean hasEvents() {
    return !eventQueue.isEmpty();
  }

  /** Flushes in the order of each connection's first queued message. */
  void flushAll() {
    for (var connection = flushQueue.poll(); connection != null; connection = flushQueue.poll()) {
      connection.runScheduledFlush();
    }
  }

  /** Delivers the events scheduled before this call, and returns their count. */
  int deliverEvents() {
    int eventCount = eventQueue.size();
    for (int i = 0; i < eventCount; i++) {
      eventQueue.remove().deliverScheduledEvents();
    }
    return eventCount;
  }
}
