package org.bilbrook.server.node.release;

/**
 * The {@code release} section of a replica's status.
 *
 * @param releasedBatchNumber the released watermark as of this replica's last leadership
 * @param relayWorkerCount root relay workers that are connected
 * @param minBatchIntervalNs batch interval that the tree can sustain
 * @param timing what the tree needs from the release schedule
 */
public record ReleaseStatus(
    long releasedBatchNumber, int relayWorkerCount, long minBatchIntervalNs, TreeTiming timing) {}
