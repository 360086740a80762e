package org.bilbrook.log.consensus;

import org.bilbrook.log.history.RetentionReport;

/**
 * The state of a replica's files, as far as other replicas need it.
 *
 * @param isSpaceLow whether free space is below the reserve
 * @param damagedSegmentNumber the highest segment that awaits repair, or -1
 */
public record StorageHealth(
    boolean isHistoryComplete,
    boolean isSpaceLow,
    long damagedSegmentNumber,
    RetentionReport retention) {}
