package org.bilbrook.server.replica;

import org.jspecify.annotations.Nullable;

/** What a leader knows about one ingress worker. */
final class Source {
  /** A closed connection is evidence of a failure, so it shortens the eviction timeout. */
  private static final int SHORT_TIMEOUT_DIVISOR = 4;

  /** A replica that has just started needs longer to complete its TLS handshakes. */
  private static final int NEVER_CONNECTED_TIMEOUT_FACTOR = 5;

  /** After a long outage, a source gets this long to reconnect before its gateways must move. */
  static final long RECONNECT_GRACE_NS = 1_000_000_000;

  final int sourceId;

  /** The connection on which the source resumed in this leadership; it may have closed since. */
  @Nullable SourceLink link;

  FragmentProgress progress = new FragmentProgress();
  long incarnation;
  long closedThroughNs = Long.MIN_VALUE;
  int sessionCount;

  /** The market time of the last resumption. Fragments below it were retained in an outage. */
  long resumeTimeNs;

  /** After a resumption, the last fragment with orders of a handover until it arrives; else 0. */
  long awaitedFragmentNumber;

  /** Whether the leader has stopped reading, to bound its backlog. */
  boolean isPaused;

  /** Whether {@link IngressHealth} has found the source's ingress to be slow. */
  boolean isExcluded;

  /** Whether that ingress is slow at present. An exclusion outlasts its cause by seconds. */
  boolean isLagging;

  /** The length of the fragments since {@link IngressHealth} last reset it. */
  long receivedLength;

  private long sinceFragmentNs = Long.MAX_VALUE / 2;

  /** The sum of {@link #recordAvoidableLag} in the current exclusion. */
  private long excludedNs;

  /** For how long the leader has waited for a fragment. */
  private long silentNs;

  /** The part of {@link #silentNs} since a gateway last left. */
  private long sinceDepartureNs;

  /** The part of {@link #sinceDepartureNs} since the link closed. */
  private long disconnectedNs;

  private boolean isSuspected;
  private boolean isSuspicionReported;

  /** Unlike {@link #isSuspected}, this also holds without a session, as after an eviction. */
  private boolean isSilent;

  /** The first part of the current stall, in which the gateways stay; 0 for an ordinary stall. */
  private long graceNs;

  private long recentStallStartNs = Long.MAX_VALUE;
  private long sinceSuspicionNs;

  Source(int sourceId) {
    this.sourceId = sourceId;
  }

  /** Returns the link if it is open. */
  @Nullable SourceLink getOpenLink() {
    return link == null || link.getConnection().isClosed() ? null : link;
  }

  /** Returns the time below which the leader has all orders that the source has accepted. */
  long getCompleteThroughNs() {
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
    return !isSuspected && !isSilent && !isLinkClosed() && !isDraining();
  }

  /** Returns whether the other sources must request this source's gateways to move. */
  boolean isDisplacingGateways() {
    return mustEvacuate() || (isSuspected && silentNs > graceNs);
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
  void recordLiveness() {
    sinceFragmentNs = 0;
    silentNs = 0;
  }

  /** Adds time in which the excluded source lagged while another could take its gateways. */
  void recordAvoidableLag(long elapsedNs) {
    excludedNs += elapsedNs;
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
  void recordWait(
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
        || excludedNs > 2 * timeoutNs
        || (disconnectedNs > 0 && isDraining());
  }

  void setPaused(boolean shouldPause) {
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
