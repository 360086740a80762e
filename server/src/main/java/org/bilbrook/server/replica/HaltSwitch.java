package org.bilbrook.server.replica;

import java.util.concurrent.CompletableFuture;
import org.bilbrook.log.ReplicatedLog;
import org.bilbrook.server.replica.state.ControlWriter;
import org.bilbrook.server.replica.state.HaltCause;
import org.bilbrook.server.replica.state.ReplicatedState;
import org.bilbrook.server.replica.state.RestorePoint;
import org.bilbrook.server.replica.state.TradingDecision;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Whether a leadership refuses orders as halted, including changes that have not committed. */
final class HaltSwitch {
  private static final Logger LOG = LoggerFactory.getLogger(HaltSwitch.class);

  /** Longer than it takes to replace a leader that alone is cut off from the relays. */
  private static final long FEED_TIMEOUT_NS = 1_500_000_000;

  private final ReplicatedLog log;
  private final ProposalTracker proposals;
  private boolean isSpaceExhausted;
  private boolean isPublisherMissing;
  private long feedOutageNs;
  private boolean isFeedHaltLogged;
  private TradingDecision decision;
  private boolean isDecisionUnwritten;
  private @Nullable RestorePoint restorePoint;
  private RestorePoint writtenRestorePoint;
  private @Nullable CompletableFuture<Boolean> pendingFuture;

  HaltSwitch(ReplicatedState state, ReplicatedLog log, ProposalTracker proposals) {
    this.log = log;
    this.proposals = proposals;
    isSpaceExhausted = state.isHalted();
    isFeedHaltLogged = state.isFeedHalted();
    feedOutageNs = isFeedHaltLogged ? FEED_TIMEOUT_NS : 0;
    decision = state.getTradingDecision();
    restorePoint = RestorePoint.findCurrent(state, log);
    writtenRestorePoint = state.getRestorePoint();
    HaltCause cause = decision.findHaltCause(log);
    if (cause != null) {
      LOG.warn("Trading is halted, because {}", cause.getDescription());
    }
  }

  /** Returns the epoch's restore point, also before it is logged, or null if it has none. */
  @Nullable RestorePoint getRestorePoint() {
    return restorePoint;
  }

  void setRestorePoint(RestorePoint point) {
    restorePoint = point;
  }

  boolean isHalted() {
    return findCause() != null;
  }

  /** Returns null while trading is open. */
  @Nullable HaltCause findCause() {
    HaltCause cause = decision.findHaltCause(log);
    if (cause != null) {
      return cause;
    } else if (isFeedDown()) {
      return HaltCause.NO_FEED;
    } else if (isSpaceExhausted) {
      return HaltCause.DISK_SPACE;
    }
    return isPublisherMissing ? HaltCause.NO_PUBLISHER : null;
  }

  boolean isPublisherMissing() {
    return isPublisherMissing;
  }

  void setPublisherMissing(boolean isMissing) {
    if (isMissing != isPublisherMissing) {
      LOG.warn(
          isMissing ? "Halting: no publisher is logged on" : "Resuming: a publisher is logged on");
    }
    isPublisherMissing = isMissing;
  }

  boolean isFeedDown() {
    return feedOutageNs >= FEED_TIMEOUT_NS;
  }

  /** Records the feed's state during the last {@code elapsedNs}. */
  void recordFeedState(boolean isReachable, long elapsedNs) {
    boolean wasFeedDown = isFeedDown();
    feedOutageNs = isReachable ? 0 : feedOutageNs + elapsedNs;
    if (isFeedDown() != wasFeedDown) {
      LOG.warn(wasFeedDown ? "Resuming: an edge relay reports" : "Halting: no edge relay reports");
    }
  }

  boolean isSpaceExhausted() {
    return isSpaceExhausted;
  }

  /** Completes {@code future} once the change is committed, or with false if another is pending. */
  void startChange(boolean isHalted, CompletableFuture<Boolean> future) {
    if (pendingFuture != null && !pendingFuture.isDone()) {
      future.complete(false);
      return;
    }
    LOG.warn("{} trading at an operator's request", isHalted ? "Halting" : "Resuming");
    decision = new TradingDecision(log.getEpoch(), isHalted);
    isDecisionUnwritten = true;
    pendingFuture = future;
  }

  /** Writes the changes. An operator's halt waits for the accepted orders, so none follows it. */
  void writeChanges(ControlWriter control, boolean hasAcceptedOrders) {
    if (restorePoint != null && !restorePoint.equals(writtenRestorePoint)) {
      control.writeRestorePoint(restorePoint);
      writtenRestorePoint = restorePoint;
    }
    if (log.isSpaceExhausted() != isSpaceExhausted) {
      isSpaceExhausted = !isSpaceExhausted;
      LOG.warn(
          isSpaceExhausted
              ? "Halting: log space is exhausted"
              : "Resuming: log space is available");
      control.writeHalt(isSpaceExhausted);
    }
    if (isFeedDown() != isFeedHaltLogged) {
      isFeedHaltLogged = isFeedDown();
      control.writeFeedHalt(isFeedHaltLogged);
    }
    CompletableFuture<Boolean> future = pendingFuture;
    if (isDecisionUnwritten && future != null && !(decision.isHalted() && hasAcceptedOrders)) {
      isDecisionUnwritten = false;
      control.writeTradingDecision(decision);
      proposals.addReleaseAction(() -> future.complete(true));
    }
  }

  /** Reports an unknown result as false, since a repeated change is harmless. */
  void failPendingChange() {
    if (pendingFuture != null) {
      pendingFuture.complete(false);
    }
  }
}
