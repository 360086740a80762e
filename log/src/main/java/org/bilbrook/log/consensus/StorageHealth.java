package org.bilbrook.log.consensus;

/**
 * The state of a replica's files, as far as other replicas need it.
 *
 * @param isSpaceLow whether free space is below the reserve
 * @param damagedSegmentNumber the highest segment that awaits repair, or -1
 * @param firstUnexpiredNumber lower segments are deleted, or too old by this replica's ages
 * @param firstNumberWithinAge lower segments are older than {@code retentionAgeNs}
 */
public record StorageHealth(
    boolean isHistoryComplete,
    boolean isSpaceLow,
    long damagedSegmentNumber,
    long firstUnexpiredNumber,
    long retentionAgeNs,
    long firstNumberWithinAge) {}
