package org.bilbrook.server.node.time;

import org.jspecify.annotations.Nullable;

/**
 * What a node tells its peers about its clocks.
 *
 * @param hostOffsetNs its host's real-time clock minus its monotonic clock
 * @param hostSlew the rate at which {@code hostOffsetNs} grows
 * @param stepFloorNs the latest logged time to which its market time was stepped
 * @param medianLinkBoundNs the median error bound of its links
 * @param majorityBoundNs the error bound within which it reads a majority of the replicas' clocks
 * @param reference the estimate over its direct link to the reference, or null without one
 */
record NodeTime(
    TimeMapping mapping,
    long hostOffsetNs,
    double hostSlew,
    long stepFloorNs,
    long medianLinkBoundNs,
    long majorityBoundNs,
    @Nullable ReferenceEstimate reference,
    boolean isSynchronized,
    boolean isDoubtful) {
  /** Returns whether the node is the reference, or reads the same monotonic clock. */
  boolean isReference() {
    return reference != null && reference.boundNs() == 0;
  }
}
