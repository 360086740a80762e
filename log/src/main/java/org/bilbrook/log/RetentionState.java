package org.bilbrook.log;

import java.util.List;

/**
 * The log's decision on its old segments. See journal/logged-retention.md.
 *
 * @param firstRetainedNumber every replica must hold the segments from this one on, and may delete
 *     only lower ones
 * @param lostNumber the last segment that was released because no replica had it intact, or -1
 * @param nonExporterNames the members that are known to have no export directory. Any other member
 *     may require an export, also while it is absent
 */
public record RetentionState(
    long firstRetainedNumber, long lostNumber, List<String> nonExporterNames) {
  /** The state at the start of an epoch. */
  public static final RetentionState INITIAL = new RetentionState(0, -1, List.of());

  public RetentionState {
    nonExporterNames = nonExporterNames.stream().distinct().sorted().toList();
  }

  /** Returns the state that retains no segment below {@code segmentNumber}. */
  public RetentionState releaseBelow(long segmentNumber) {
    return new RetentionState(
        Math.max(firstRetainedNumber, segmentNumber), lostNumber, nonExporterNames);
  }

  /** Returns the state that retains no segment up to the lost {@code segmentNumber}. */
  public RetentionState recordLoss(long segmentNumber) {
    return segmentNumber < firstRetainedNumber
        ? this
        : new RetentionState(segmentNumber + 1, segmentNumber, nonExporterNames);
  }

  public RetentionState withNonExporters(List<String> names) {
    return new RetentionState(firstRetainedNumber, lostNumber, names);
  }
}
