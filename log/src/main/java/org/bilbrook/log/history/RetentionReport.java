package org.bilbrook.log.history;

/**
 * One replica's input to the retention decision. All values but the last are segment numbers. The
 * <em>retained range</em> is that of the last decision that the replica has applied.
 *
 * @param expiredNumber lower segments exceed this replica's limits
 * @param exportedNumber the retained range is in this replica's export below this one; {@link
 *     #NO_EXPORT} without an export directory
 * @param releasedNumber lower segments are not part of this replica's copy of the log
 * @param oldestNumber the lowest segment on disk
 * @param firstCompleteNumber no segment is missing from this one on
 * @param firstIntactNumber the first of the retained range that is on disk, even unverified, and
 *     not known to be damaged
 * @param firstDamagedNumber the first of the retained range that awaits repair, or -1
 * @param unavailableNumber the segment that this replica needs, if every peer has answered without
 *     an intact copy; or -1
 * @param expiredAgeNs the segments below {@code expiredNumber} are older than this, which may be 0
 */
public record RetentionReport(
    long expiredNumber,
    long exportedNumber,
    long releasedNumber,
    long oldestNumber,
    long firstCompleteNumber,
    long firstIntactNumber,
    long firstDamagedNumber,
    long unavailableNumber,
    long expiredAgeNs) {
  public static final long NO_EXPORT = -1;

  /**
   * Returns whether the backfill has yet to try the local copy of {@code segmentNumber}, if any.
   */
  public boolean isApproachingSegment(long segmentNumber) {
    return releasedNumber <= segmentNumber
        && firstCompleteNumber > segmentNumber
        && unavailableNumber < segmentNumber;
  }

  public boolean hasExport() {
    return exportedNumber != NO_EXPORT;
  }

  /** Returns whether no segment is missing or known as damaged, excluding {@code endNumber}. */
  public boolean holdsRange(long firstNumber, long endNumber) {
    return firstCompleteNumber <= firstNumber
        && (firstDamagedNumber < 0 || firstDamagedNumber >= endNumber);
  }

  /** Before the directory is listed. It claims every segment, so it permits no decision. */
  public static RetentionReport createUnlisted(boolean hasExport) {
    return new RetentionReport(0, hasExport ? 0 : NO_EXPORT, 0, 0, 0, 0, -1, -1, 0);
  }
}
