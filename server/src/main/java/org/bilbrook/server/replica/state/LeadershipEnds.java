package org.bilbrook.server.replica.state;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.bilbrook.server.node.witness.Lineage;
import org.bilbrook.server.node.witness.Lineage.Span;

/**
 * The log's end position at the end of recent leaderships, as their own leaders have seen it. A
 * commit of a leadership at or beyond that position proves that its leader had resumed from a
 * snapshot of its memory. Thread-safe.
 */
public final class LeadershipEnds {
  private static final int MAX_LEADERSHIP_COUNT = 256;

  private final SequencedMap<Long, Long> positionsByLeadershipId = new LinkedHashMap<>();
  private final Runnable additionListener;

  /** {@code additionListener} runs after each {@link #addPositions}. */
  public LeadershipEnds(Runnable additionListener) {
    this.additionListener = additionListener;
  }

  /** Adds end positions by leadership identifier. Of two for one leadership, the lower applies. */
  public synchronized void addPositions(Map<Long, Long> positions) {
    positions.forEach((id, position) -> positionsByLeadershipId.merge(id, position, Math::min));
    while (positionsByLeadershipId.size() > MAX_LEADERSHIP_COUNT) {
      positionsByLeadershipId.pollFirstEntry();
    }
    additionListener.run();
  }

  /** Returns the end positions by leadership identifier, oldest first. */
  public synchronized Map<Long, Long> copyPositions() {
    return new LinkedHashMap<>(positionsByLeadershipId);
  }

  /**
   * Returns {@code witnessed} without the identifier of its last leadership in common with {@code
   * applied}, if the two may be different histories of that leadership.
   */
  synchronized Lineage resolveFork(Lineage witnessed, Lineage applied) {
    Span commonEnd = applied.findCommonEnd(witnessed);
    if (commonEnd == null) {
      return witnessed;
    }
    long leadershipId = commonEnd.leadershipId();
    long endPosition = positionsByLeadershipId.getOrDefault(leadershipId, Long.MAX_VALUE);
    return witnessed.reachesPosition(leadershipId, endPosition)
            && !applied.reachesPosition(leadershipId, endPosition)
        ? witnessed.createForkAt(leadershipId)
        : witnessed;
  }
}
