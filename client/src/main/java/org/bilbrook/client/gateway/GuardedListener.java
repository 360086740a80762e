package org.bilbrook.client.gateway;

import java.util.function.Consumer;
import org.bilbrook.core.clock.ClockStatus;
import org.bilbrook.protocol.RefusalReason;
import org.slf4j.LoggerFactory;

/**
 * Calls the application's listener, so that the transport never takes its exception for its own.
 */
final class GuardedListener implements GatewayListener {
  private final GatewayListener listener;
  private final Consumer<Throwable> failureHandler;
  private boolean hasFailed;

  GuardedListener(GatewayListener listener, Consumer<Throwable> failureHandler) {
    this.listener = listener;
    this.failureHandler = failureHandler;
  }

  boolean hasFailed() {
    return hasFailed;
  }

  @Override
  public void onAcknowledged(long gatewaySequence, long sequence, long declaredBoundNs) {
    try {
      listener.onAcknowledged(gatewaySequence, sequence, declaredBoundNs);
    } catch (Throwable e) {
      handleFailure(e);
    }
  }

  @Override
  public void onRefused(long gatewaySequence, RefusalReason reason) {
    try {
      listener.onRefused(gatewaySequence, reason);
    } catch (Throwable e) {
      handleFailure(e);
    }
  }

  @Override
  public void onLoggedOn(long nextGatewaySequence) {
    try {
      listener.onLoggedOn(nextGatewaySequence);
    } catch (Throwable e) {
      handleFailure(e);
    }
  }

  @Override
  public void onOutcomesExpired(long firstGatewaySequence, long endGatewaySequence) {
    try {
      listener.onOutcomesExpired(firstGatewaySequence, endGatewaySequence);
    } catch (Throwable e) {
      handleFailure(e);
    }
  }

  @Override
  public boolean isReadyForStoredOutcomes() {
    try {
      return listener.isReadyForStoredOutcomes();
    } catch (Throwable e) {
      handleFailure(e);
      return false;
    }
  }

  @Override
  public void onClockStatus(ClockStatus status) {
    try {
      listener.onClockStatus(status);
    } catch (Throwable e) {
      handleFailure(e);
    }
  }

  @Override
  public void onStateChanged(GatewayState state, String reason) {
    try {
      listener.onStateChanged(state, reason);
    } catch (Throwable e) {
      handleFailure(e);
    }
  }

  @Override
  public long getConfirmationLimit() {
    try {
      return listener.getConfirmationLimit();
    } catch (Throwable e) {
      handleFailure(e);
      return 0;
    }
  }

  /** An {@link Error} may concern the whole thread, so it also propagates. */
  private void handleFailure(Throwable cause) {
    hasFailed = true;
    failureHandler.accept(cause);
    LoggerFactory.getLogger(GuardedListener.class).error("The gateway listener failed", cause);
    if (cause instanceof Error error) {
      throw error;
    }
  }
}
