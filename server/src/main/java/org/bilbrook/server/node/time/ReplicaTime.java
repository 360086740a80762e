package org.bilbrook.server.node.time;

import org.jspecify.annotations.Nullable;

/**
 * One replica's clocks, as a node sees them at one instant.
 *
 * @param index the replica's position in the cluster file
 * @param hostTimeNs its host's real time
 * @param slew its market time's rate against this node's monotonic clock, minus 1
 * @param boundNs how far {@code marketTimeNs} can be from the common market time
 * @param stepFloorNs the latest logged time to which its market time was stepped
 * @param sharedMapping its mapping, if it reads the same monotonic clock as this node
 */
record ReplicaTime(
    int index,
    boolean isSynchronized,
    long hostTimeNs,
    long marketTimeNs,
    double slew,
    long boundNs,
    long stepFloorNs,
    @Nullable TimeMapping sharedMapping) {}
