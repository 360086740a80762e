package org.bilbrook.client.participant;

import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.concurrent.NanoClock;

/** Calls the application's listener, and keeps the state and position that other threads read. */
final class FeedReporter {
  /** The relay applies the same limit to the time at which it sends a key. */
  private static final long MAX_LIVE_LAG_NS = TimeUnit.MILLISECONDS.toNanos(250);

  private final NanoClock clock;
  private final FeedHistory history;
  private final FeedListener listener;
  private final Consumer<String> closeAction;

  private volatile FeedState state = FeedState.CONNECTING;
  private volatile long nextSequence;
  private volatile long nextBatchNumber;
  private volatile boolean isStopped;

  /**
   * The remaining lag that the {@code LIVE} callback has caused. If it counted, a slow callback
   * would end the state {@code LIVE} each time.
   */
  private long callbackLagNs;

  /** {@code closeAction} closes the connections at the end of the feed, and takes the reason. */
  FeedReporter(
      ParticipantSettings settings,
      NanoClock clock,
      FeedHistory history,
      FeedListener listener,
      Consumer<String> closeAction) {
    this.clock = clock;
    this.history = history;
    this.listener = listener;
    this.closeAction = closeAction;
    nextSequence = settings.startSequence();
  }

  FeedState getState() {
    return state;
  }

  long getNextSequence() {
    return nextSequence;
  }

  long getNextBatchNumber() {
    return nextBatchNumber;
  }

  /** Thread-safe. */
  void stopDeliveries() {
    isStopped = true;
  }

  void recordStart(long startSequence) {
    nextSequence = startSequence;
  }

  void recordBatchNumber() {
    if (!isStopped) {
      nextBatchNumber = history.getNextBatchNumber();
    }
  }

  void reportBatch(Delivery delivery) {
    if (isStopped) {
      return;
    }
    try {
      listener.onBatch(delivery);
      nextSequence = history.getNextSequence();
    } catch (Throwable e) {
      handleListenerFailure(e);
    }
  }

  /** The arguments are those of {@link RelaySession.Observer#onStreaming}. */
  void reportStreaming(String relayName, boolean isReplaying, long lagNs) {
    if (state != FeedState.LIVE) {
      callbackLagNs = 0;
    } else if (lagNs != RelayClock.UNKNOWN_LAG) {
      callbackLagNs = Math.min(callbackLagNs, lagNs);
    }
    boolean isLive = !isReplaying && lagNs - callbackLagNs <= MAX_LIVE_LAG_NS;
    FeedState newState = isLive ? FeedState.LIVE : FeedState.REPLAYING;
    if (newState != state) {
      long startTimeNs = clock.nanoTime();
      setState(newState, (isLive ? "live on " : "replaying from ") + relayName);
      // The factor 2 is hysteresis: after a backlog, lagNs is just below MAX_LIVE_LAG_NS.
      callbackLagNs = 2 * (clock.nanoTime() - startTimeNs);
    }
  }

  void reportError(FeedException error) {
    if (state != FeedState.CLOSED) {
      try {
        closeFeed(String.valueOf(error.getMessage()));
      } finally {
        listener.onError(error);
      }
    }
  }

  void closeFeed(String reason) {
    isStopped = true;
    closeAction.accept(reason);
    setState(FeedState.CLOSED, reason);
  }

  void failWith(Throwable cause) {
    var error = new FeedException(FeedException.Reason.LISTENER_FAILED, cause.toString());
    error.initCause(cause);
    reportError(error);
  }

  void setState(FeedState newState, String reason) {
    if (state != newState && state != FeedState.CLOSED) {
      state = newState;
      try {
        listener.onStateChanged(newState, reason);
      } catch (Throwable e) {
        if (state == FeedState.CLOSED) {
          throw e;
        }
        handleListenerFailure(e);
      }
    }
  }

  /** An {@link Error} may concern the whole thread, so it also propagates. */
  private void handleListenerFailure(Throwable cause) {
    failWith(cause);
    if (cause instanceof Error error) {
      throw error;
    }
  }
}
