package org.bilbrook.log.consensus;

import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.bilbrook.log.Configuration;
import org.bilbrook.log.RetentionState;
import org.bilbrook.log.history.RetentionReport;
import org.bilbrook.log.storage.LogFiles;

/**
 * Selects the next {@link RetentionState}. A segment is released once a majority finds it expired
 * and, if one of those has an export directory, a replica has exported it.
 *
 * @param reports those of the connected replicas in this epoch, with the local one
 */
record RetentionPlanner(Configuration current, List<ReplicaReport> reports) {
  RetentionState selectState() {
    RetentionState state = current.retention();
    // A log of an earlier release or epoch has deleted segments without a decision of this epoch.
    long inheritedNumber =
        Math.min(
            findMax(RetentionReport::releasedNumber),
            findMin(RetentionReport::firstCompleteNumber));
    if (inheritedNumber > state.firstRetainedNumber()) {
      return state.releaseBelow(inheritedNumber);
    }
    long expiredNumber = findMajorityExpiredNumber();
    if (expiredNumber <= state.firstRetainedNumber()) {
      return state;
    }
    if (streamReports()
        .filter(report -> report.expiredNumber() >= expiredNumber)
        .allMatch(report -> report.exportedNumber() == RetentionReport.NO_EXPORT)) {
      return state.releaseBelow(expiredNumber);
    }
    long exportedNumber = findMax(RetentionReport::exportedNumber);
    return exportedNumber > state.firstRetainedNumber()
        ? state.releaseBelow(Math.min(expiredNumber, exportedNumber))
        : state.recordLoss(Math.min(expiredNumber, findFirstExportableNumber()) - 1);
  }

  /**
   * Checks that the operator may give up {@code segmentNumber}.
   *
   * @throws IllegalArgumentException if a replica may still have an intact copy
   */
  void checkLoss(long segmentNumber) {
    List<String> absentNames = listAbsentNames();
    if (!absentNames.isEmpty()) {
      throw new IllegalArgumentException(
          "%s may have %s; start each, on an empty directory if its disk is lost"
              .formatted(absentNames, LogFiles.getSegmentName(segmentNumber)));
    }
    if (streamReports().noneMatch(report -> report.unavailableNumber() == segmentNumber)) {
      throw new IllegalArgumentException(
          "no replica reports " + LogFiles.getSegmentName(segmentNumber) + " as unavailable");
    }
  }

  /**
   * Returns the first retained segment that a replica may have intact. While a replica is absent,
   * only a segment that is known to be damaged is passed, because a missing range is probably on
   * that replica. It exports its own copies when it returns.
   */
  private long findFirstExportableNumber() {
    long firstNumber = current.retention().firstRetainedNumber();
    long intactNumber = findMin(RetentionReport::firstIntactNumber);
    if (listAbsentNames().isEmpty()) {
      return intactNumber;
    }
    return streamReports().anyMatch(report -> report.firstDamagedNumber() == firstNumber)
        ? Math.min(intactNumber, firstNumber + 1)
        : firstNumber;
  }

  private long findMajorityExpiredNumber() {
    long[] numbers =
        reports.stream()
            .filter(report -> current.coreNames().contains(report.name()))
            .mapToLong(report -> report.storage().retention().expiredNumber())
            .sorted()
            .toArray();
    int index = numbers.length - current.newVoters().quorumSize();
    return index < 0 ? 0 : numbers[index];
  }

  private List<String> listAbsentNames() {
    return current.members().stream()
        .map(member -> member.name())
        .filter(name -> reports.stream().noneMatch(report -> report.name().equals(name)))
        .toList();
  }

  private Stream<RetentionReport> streamReports() {
    return reports.stream().map(report -> report.storage().retention());
  }

  private long findMin(ToLongFunction<RetentionReport> field) {
    return streamNumbers(field).min().orElse(0);
  }

  private long findMax(ToLongFunction<RetentionReport> field) {
    return streamNumbers(field).max().orElse(0);
  }

  private LongStream streamNumbers(ToLongFunction<RetentionReport> field) {
    return streamReports().mapToLong(field);
  }
}
