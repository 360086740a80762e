package org.bilbrook.server.replica.release;

import java.util.List;
import org.bilbrook.server.node.release.TreeTiming;

/**
 * The {@code release} section of a replica's status.
 *
 * @param releasedBatchNumber the release position as of this replica's last leadership
 * @param edgeCount edge relays whose reports reach this replica
 * @param minBatchIntervalNs batch interval that the tree can sustain
 * @param timing what the tree needs from the release schedule
 * @param excludedRelays slow edge relays whose participants are told to move
 * @param bottlenecks the slowest edge relay and its stage, and each slow parent; empty if none lags
 */
public record ReleaseStatus(
    long releasedBatchNumber,
    int edgeCount,
    long minBatchIntervalNs,
    TreeTiming timing,
    List<String> excludedRelays,
    List<String> bottlenecks) {
  static final ReleaseStatus INITIAL =
      new ReleaseStatus(0, 0, 0, TreeTiming.EMPTY, List.of(), List.of());
}
