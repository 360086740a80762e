package org.bilbrook.server.sequencer;

import org.jspecify.annotations.Nullable;

/** What a leader knows about one ingress worker. */
final class Source {
  final int sourceId;

  /** The connection on which the source resumed in this leadership; it may have closed since. */
  @Nullable SourceLink link;

  FragmentProgress progress = new FragmentProgress();
  long incarnation;
  long closedThroughNs = Long.MIN_VALUE;
  int sessionCount;

  /** For how long the leader has waited without {@link #closedThroughNs} advancing. */
  long stalledNs;

  /** The part of {@link #stalledNs} since the link closed and a gateway last left. */
  long disconnectedNs;

  /** Whether the link has closed, or half the eviction timeout has passed without progress. */
  boolean isSuspected;

  /** Whether the leader has stopped reading, to bound its backlog. */
  boolean isPaused;

  Source(int sourceId) {
    this.sourceId = sourceId;
  }

  /** Returns the link if it is open. */
  @Nullable SourceLink getOpenLink() {
    return link == null || link.getConnection().isClosed() ? null : link;
  }

  boolean isLinkClosed() {
    return link != null && link.getConnection().isClosed();
  }

  boolean isDraining() {
    return link != null && link.isDraining();
  }

  void setPaused(boolean shouldPause) {
    if (isPaused != shouldPause && link != null) {
      link.getConnection().setReadEnabled(!shouldPause);
      isPaused = shouldPause;
    }
  }
}
