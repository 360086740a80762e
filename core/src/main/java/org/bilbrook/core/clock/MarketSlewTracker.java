package org.bilbrook.core.clock;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Measures, on the leader, the slew against market time that most firms of the whole market share.
 * The firms of one worker cannot tell that from a drift of their own. Not thread-safe.
 */
public final class MarketSlewTracker {
  /** The movement of a clock on each worker that has followed only the market's slew. */
  private Map<Integer, Double> expectedOffsetsNsByWorker = Map.of();

  private Set<Long> baselineIds = Set.of();

  /**
   * Returns the slew since the previous call, for {@link WorkerClocks#confirmMarketSlew}, or empty
   * if no baseline has lasted since then.
   */
  public OptionalLong measureSlewNs(Collection<ClockSummary> summaries) {
    List<PathEvidence> paths =
        summaries.stream()
            .map(ClockSummary::path)
            .filter(path -> path.baselineId() != PathEvidence.NO_BASELINE)
            .toList();
    // A worker that has restarted has another common offset, and only new baselines.
    Map<Integer, Double> expectedNs = new HashMap<>();
    for (PathEvidence path : paths) {
      Double offsetNs = expectedOffsetsNsByWorker.get(path.workerId());
      if (offsetNs != null && baselineIds.contains(path.baselineId())) {
        expectedNs.put(path.workerId(), offsetNs);
      }
    }
    List<PathEvidence> voters =
        paths.stream().filter(path -> expectedNs.containsKey(path.workerId())).toList();
    long slewNs =
        voters.isEmpty()
            ? 0
            : MarketOffset.findConsensusNs(
                voters,
                path -> getMovementNs(path) - expectedNs.getOrDefault(path.workerId(), 0.0),
                0);
    expectedNs.replaceAll((workerId, offsetNs) -> offsetNs + slewNs);
    paths.stream()
        .collect(groupingBy(PathEvidence::workerId))
        .forEach(
            (workerId, own) ->
                expectedNs.putIfAbsent(
                    workerId,
                    (double)
                        MarketOffset.findConsensusNs(own, MarketSlewTracker::getMovementNs, 0)));
    baselineIds = paths.stream().map(PathEvidence::baselineId).collect(toSet());
    expectedOffsetsNsByWorker = expectedNs;
    return voters.isEmpty() ? OptionalLong.empty() : OptionalLong.of(slewNs);
  }

  /** A clock that has not followed its worker's firms has a shift that cancels their offset. */
  private static double getMovementNs(PathEvidence path) {
    return path.commonOffsetNs() + path.shiftNs();
  }
}
