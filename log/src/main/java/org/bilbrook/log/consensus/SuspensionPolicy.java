package org.bilbrook.log.consensus;

import java.util.function.Predicate;
import org.bilbrook.log.storage.LogTail;
import org.bilbrook.log.storage.Suspensions;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets the leader suspend a silent replica, so that the others can restart without its report, and
 * resume it as soon as it answers. model/recovery-gate.pml checks the rules.
 */
final class SuspensionPolicy {
  private static final Logger LOGGER = LoggerFactory.getLogger(SuspensionPolicy.class);

  private enum TradingState {
    /** The application has not reported in this term. */
    UNKNOWN,
    OPEN,
    HALTED
  }

  private final ConsensusContext context;
  private final LogTail tail;
  private final Quorum quorum;

  /** The end of a marker that followed the detection of a silent replica; 0 for none. */
  private long markerPosition;

  /** The end of the term's first record, or of the last one that changed the suspensions. */
  private long changePosition;

  private volatile TradingState tradingState = TradingState.UNKNOWN;

  SuspensionPolicy(ConsensusContext context, Quorum quorum) {
    this.context = context;
    this.quorum = quorum;
    tail = context.tail();
  }

  /** Appends the first record of a term, and returns false if there is no space. */
  boolean startTerm() {
    tradingState = TradingState.UNKNOWN;
    return appendChange(context.getSuspensions());
  }

  /** Records whether trading is halted. Thread-safe. */
  void setHalted(boolean isHalted) {
    tradingState = isHalted ? TradingState.HALTED : TradingState.OPEN;
  }

  /**
   * Takes the next step, once the previous one is committed. A substituted quorum suffices for the
   * steps that lead to a resumption.
   */
  void updateSuspensions() {
    boolean isCommitted = tail.getCommitPosition() >= changePosition;
    if (!isCommitted && !quorum.isDurableOnSubstitutedQuorum(changePosition)) {
      return;
    }
    int suspensions = tail.getSuspensions();
    Peer returned = findPeer(peer -> isSuspended(peer) && peer.report != null && !isSilent(peer));
    Peer silent = findPeer(peer -> !isSuspended(peer) && isSilent(peer));
    if (Suspensions.isChanging(suspensions)) {
      appendChange(Suspensions.completeChange(suspensions));
    } else if (returned != null) {
      if (appendChange(Suspensions.startChange(suspensions, returned.bit))) {
        LOGGER.info("Resuming {}", returned.name);
      }
    } else if (isCommitted && needsProvisionalChange(suspensions)) {
      appendChange(Suspensions.startChange(suspensions, Suspensions.PROVISIONAL_BIT));
    } else if (isCommitted
        && silent != null
        && Integer.bitCount(quorum.getExcludedSet()) < getMaxSuspendedCount()) {
      suspendReplica(silent);
    } else {
      markerPosition = 0;
    }
  }

  /**
   * A halt usually precedes a planned stop. If that suspends only one of five replicas, a majority
   * of the others remains after the loss of a host.
   */
  private int getMaxSuspendedCount() {
    int minoritySize = context.quorumSize() - 1;
    return tradingState == TradingState.OPEN ? minoritySize : Math.min(1, minoritySize);
  }

  /** Suspensions that begin during a halt are provisional until it ends. */
  private boolean needsProvisionalChange(int suspensions) {
    return Suspensions.isProvisional(suspensions)
        ? tradingState == TradingState.OPEN
        : tradingState == TradingState.HALTED
            && suspensions == Suspensions.NONE
            && context.supportsSubstitution();
  }

  /**
   * The others must first show that they hold every commit, and that they can commit a new record.
   */
  private void suspendReplica(Peer peer) {
    if (markerPosition == 0) {
      markerPosition = tail.appendMarker(false) ? tail.getEndPosition() : 0;
      context.writerWakeup().run();
    } else if (quorum.findDurablePosition(peer.bit)
            >= Math.max(markerPosition, tail.getCommitPosition())
        && appendChange(Suspensions.startChange(tail.getSuspensions(), peer.bit))) {
      LOGGER.warn("Suspending {}, which does not answer", peer.name);
    }
  }

  private @Nullable Peer findPeer(Predicate<Peer> condition) {
    return context.peers().stream().filter(condition).findFirst().orElse(null);
  }

  private boolean isSuspended(Peer peer) {
    return (quorum.getExcludedSet() & peer.bit) != 0;
  }

  private boolean isSilent(Peer peer) {
    return context.clock().getNowNs() - peer.lastReportNs >= context.limits().suspensionTimeoutNs();
  }

  private boolean appendChange(int suspensions) {
    if (!tail.appendSuspensions(suspensions)) {
      return false;
    }
    changePosition = tail.getEndPosition();
    markerPosition = 0;
    context.writerWakeup().run();
    return true;
  }
}
