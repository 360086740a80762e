package org.bilbrook.server.replica.session;

import org.bilbrook.core.ordering.BoundLimits;
import org.bilbrook.server.replica.merge.FragmentProgress;
import org.jspecify.annotations.Nullable;

/** What a leader knows about one ingress worker. */
public final class Source {
  /** A closed connection is evidence of a failure, so it shortens the eviction timeout. */
  private static final int SHORT_TIMEOUT_DIVISOR = 4;

  /** A replica that has just started needs longer to complete its TLS handshakes. */
  private static final int NEVER_CONNECTED_TIMEOUT_FACTOR = 5;

  /** After a long outage, a source gets this long to reconnect before its gateways must move. */
  static final long RECONNECT_GRACE_NS = 1_000_000_000;

  public final int sourceId;

  /** The connection on which the source resumed in this leadership; it may have closed since. */
  public @Nullable SourceLink link;

  public FragmentProgress progress = new FragmentProgress();
  long incarnation;
  public long closedThroughNs = Long.MIN_VALUE;

  /** The sessions for whose orders the market waits, including {@link #predecessorCount}. */
  public int sessionCount;

  /** The sessions whose gateways have moved on, and whose last orders have not arrived. */
  int predecessorCount;

  /** The market time at which the last fragment arrived. */
  long fragmentTimeNs;

  /** The last fragment's {@code isLosingGateways}. */
  boolean isLosingGateways;

  /** The market time of the last resumption. Fragments below it were retained in an outage. */
  long resumeTimeNs;

  /** After a resumption, the last fragment with orders of a handover until it arrives; else 0. */
  long awaitedFragmentNumber;

  /** Whether the leader has stopped reading, to bound its backlog. */
  boolean isPaused;

  /** Whether the placement function has drained the source's ingress. */
  public boolean isExcluded;

  /** Whether that ingress is slow at present. An exclusion outlasts its cause by seconds. */
  boolean isLagging;

  /** The length of the fragments since {@link IngressMeter} last reset it. */
  public long receivedLength;

  private long sinceFragmentNs = Long.MAX_VALUE / 2;

  /** The sum of {@link #recordLag} in the current exclusion. */
  private long excludedNs;

  /** For how long the leader has waited for a fragment. */
  private long silentNs;

  /** The part of {@link #silentNs} since a gateway last left. */
  private long sinceDepartureNs;

  /** The part of {@link #sinceDepartureNs} since the link closed. */
  private long disconnectedNs;

  /** For how long {@link #hasFailed} has been true. */
  private long failedNs;

  /** {@link #closedThroughNs} at the last {@link #recordLag}. */
  private long laggedThroughNs;

  /** Whether the excluded source is so far behind that resending is faster than waiting. */
  private boolean isOverdue;

  private boolean isSuspected;
  private boolean isSuspicionReported;

  /** Whether the current failure has interrupted a gateway's move, which must then log on again. */
  private boolean hasInterruptedMove;

  /** Unlike {@link #isSuspected}, this also holds without a session, as after an eviction. */
  private boolean isSilent;

  /** The first part of the current stall, in which the gateways stay; 0 for an ordinary stall. */
  private long graceNs;

  private long recentStallStartNs = Long.MAX_VALUE;
  private long sinceSuspicionNs;

  public Source(int sourceId) {
    this.sourceId = sourceId;
  }

  /** Returns the link if it is open. */
  public @Nullable SourceLink getOpenLink() {
    return link == null || link.getConnection().isClosed() ? null : link;
  }

  /** Returns the time below which the leader has all orders that the source has accepted. */
  public long getCompleteThroughNs() {
    return awaitedFragmentNumber > 0 ? 0 : Math.max(0, closedThroughNs);
  }

  /** Returns the evidence for a move of the source's gateways, or for its eviction. */
  String describeFailure() {
    return isSuspected
        ? "it sent no fragment for %d ms%s"
            .formatted(silentNs / 1_000_000, isLinkClosed() ? ", and its link is closed" : "")
        : "it has lagged for %d ms since its ingress was drained".formatted(excludedNs / 1_000_000);
  }

  /** Returns true once for each suspicion that makes the source's gateways move. */
  boolean pollNewSuspicion() {
    boolean wasReported = isSuspicionReported;
    isSuspicionReported = isSuspected && isDisplacingGateways();
    return isSuspicionReported && !wasReported;
  }

  /** Returns whether the link has closed, or half the eviction timeout has passed in silence. */
  boolean isSuspected() {
    return isSuspected;
  }

  /** Returns whether the source is failing, slow or stopping, so that its gateways must move. */
  boolean isLeaving() {
    return isExcluded || !isAvailable();
  }

  boolean isAvailable() {
    return !isUnreachable() && !isDraining();
  }

  boolean isUnreachable() {
    return isSuspected || isSilent || isLinkClosed();
  }

  /** Returns whether the source's pending orders must be resent, instead of awaited. */
  boolean hasFailed() {
    return isOverdue || (isSuspected && silentNs > graceNs);
  }

  /** Returns what remains of the one hold for this failure, but enough for one resend. */
  long computeHoldNs(long timeoutNs) {
    return Math.max(timeoutNs - failedNs, timeoutNs / SHORT_TIMEOUT_DIVISOR);
  }

  /** Returns whether the other sources must request this source's gateways to move. */
  boolean isDisplacingGateways() {
    return mustEvacuate() || hasFailed();
  }

  boolean mustEvacuate() {
    return isExcluded || isDraining();
  }

  boolean isResponsive(long timeoutNs) {
    return isPaused || sinceFragmentNs <= timeoutNs / 2;
  }

  /** Returns the link if a client could log on through it. */
  @Nullable SourceLink getLogonLink(long timeoutNs) {
    SourceLink openLink = getOpenLink();
    return openLink != null && isResponsive(timeoutNs) && openLink.acceptsLogons()
        ? openLink
        : null;
  }

  /**
   * Records a fragment, whether or not it closes a slot. A worker sends one every few milliseconds
   * while it waits for its gateways, and limits that wait itself.
   */
  public void recordLiveness() {
    sinceFragmentNs = 0;
    silentNs = 0;
    hasInterruptedMove = false;
  }

  /**
   * Adds time in which an excluded source lagged. One that has only predecessors left is charged
   * only as far as it falls further behind.
   *
   * @param isAvoidable whether it is excluded and lags, while another could take its gateways
   */
  void recordLag(boolean isAvoidable, long elapsedNs, long marketTimeNs, long timeoutNs) {
    long throughNs = Math.max(0, closedThroughNs);
    long advanceNs = sessionCount > predecessorCount ? 0 : Math.max(0, throughNs - laggedThroughNs);
    laggedThroughNs = throughNs;
    excludedNs = Math.max(0, excludedNs + (isAvoidable ? elapsedNs : 0) - advanceNs);
    long lagNs = marketTimeNs - throughNs;
    isOverdue =
        isAvoidable
            && !isPaused
            && lagNs > timeoutNs / 2
            && lagNs < BoundLimits.MAX_RESENT_AGE_NS / 2;
    failedNs = hasFailed() ? failedNs + elapsedNs : 0;
  }

  /** Records that a gateway must repeat its move, so that the eviction waits for it. */
  void recordInterruptedMove() {
    hasInterruptedMove = true;
    recordDeparture();
  }

  /** Records that one of the source's gateways has logged on again. */
  void recordDeparture() {
    sinceDepartureNs = 0;
  }

  /**
   * Adds time during which the leader was ready for this source's fragments.
   *
   * @param isAnyResponsive false if no source is responsive. The leader may then be the one that is
   *     cut off, and an eviction would only refuse orders
   * @param isBacklogExpired whether the pending orders are too old for a handover, so that only
   *     this source's retained fragments can still have them accepted
   */
  public void recordWait(
      long waitedNs, long timeoutNs, boolean isAnyResponsive, boolean isBacklogExpired) {
    sinceFragmentNs = isPaused ? 0 : sinceFragmentNs + waitedNs;
    isSilent = link != null && !isResponsive(timeoutNs);
    excludedNs = isExcluded && sessionCount > 0 ? excludedNs : 0;
    silentNs = sessionCount == 0 || isPaused ? 0 : silentNs + waitedNs;
    silentNs = isAnyResponsive ? silentNs : Math.min(silentNs, timeoutNs / 2 + 1);
    sinceDepartureNs = Math.min(silentNs, sinceDepartureNs + waitedNs);
    disconnectedNs = isLinkClosed() ? Math.min(sinceDepartureNs, disconnectedNs + waitedNs) : 0;
    if (!isSuspected) {
      graceNs = isBacklogExpired ? RECONNECT_GRACE_NS : 0;
    }
    isSuspected = disconnectedNs > 0 || silentNs > timeoutNs / 2;
  }

  /**
   * Remembers a suspected stall until {@code timeoutNs} after its end.
   *
   * @return the start of the stall that this call forgets, or {@link Long#MAX_VALUE}
   */
  long updateRecentStall(long waitedNs, long timeoutNs, long horizonNs) {
    sinceSuspicionNs = isSuspected ? 0 : sinceSuspicionNs + waitedNs;
    if (isSuspected) {
      recentStallStartNs =
          Math.min(recentStallStartNs, Math.max(horizonNs, getCompleteThroughNs()));
    } else if (sinceSuspicionNs > timeoutNs) {
      long startNs = recentStallStartNs;
      recentStallStartNs = Long.MAX_VALUE;
      return startNs;
    }
    return Long.MAX_VALUE;
  }

  /**
   * Returns the market time at which a recent stall began, or {@link Long#MAX_VALUE}. A source that
   * recovers closes its slots without the gateways that have left it meanwhile.
   */
  long getRecentStallStartNs() {
    return recentStallStartNs;
  }

  /**
   * Returns whether the market must continue without this source. An eviction refuses the orders of
   * the gateways that remain, so it waits up to half a timeout longer while they are leaving.
   *
   * @param hasConnected whether the source has ever connected to this replica
   */
  boolean isEvictionDue(long timeoutNs, boolean hasConnected) {
    long shortTimeoutNs = timeoutNs / SHORT_TIMEOUT_DIVISOR;
    long silenceTimeoutNs = hasConnected ? timeoutNs : NEVER_CONNECTED_TIMEOUT_FACTOR * timeoutNs;
    long extensionNs = sinceDepartureNs > shortTimeoutNs ? 0 : timeoutNs / 2;
    boolean isOverdue =
        silentNs > silenceTimeoutNs + extensionNs || disconnectedNs > shortTimeoutNs;
    return (isOverdue && silentNs > graceNs + shortTimeoutNs)
        || excludedNs > 2 * timeoutNs + graceNs
        || (disconnectedNs > 0 && isDraining() && !hasInterruptedMove);
  }

  public void setPaused(boolean shouldPause) {
    if (isPaused != shouldPause && link != null) {
      link.setReadEnabled(!shouldPause);
      isPaused = shouldPause;
    }
  }

  private boolean isLinkClosed() {
    return link != null && link.getConnection().isClosed();
  }

  private boolean isDraining() {
    return link != null && link.isDraining();
  }
}
