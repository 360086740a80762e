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
 * and, if any member may have an export directory, a replica has exported it.
 *
 * @param reports those of the connected replicas in this epoch, with the local one
 */
record RetentionPlanner(Configuration current, List<ReplicaReport> reports) {
  RetentionState selectState() {
    RetentionState state = current.retention().withNonExporters(listNonExporterNames());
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
    if (state.nonExporterNames().size() == current.members().size()) {
      return state.releaseBelow(expiredNumber);
    }
    long exportedNumber = findMax(RetentionReport::exportedNumber);
    if (exportedNumber > state.firstRetainedNumber()) {
      return state.releaseBelow(Math.min(expiredNumber, exportedNumber));
    }
    // An absent replica may hold the only intact copy.
    return listAbsentNames().isEmpty()
        ? state.recordLoss(Math.min(expiredNumber, findMin(RetentionReport::firstIntactNumber)) - 1)
        : state;
  }

  /** Returns the absent members that keep an expired segment from being released. */
  List<String> listAwaitedNames() {
    long firstNumber = selectState().firstRetainedNumber();
    boolean isExportPossible =
        findMax(RetentionReport::exportedNumber) != RetentionReport.NO_EXPORT
            && findMin(RetentionReport::firstIntactNumber) <= firstNumber;
    return findMajorityExpiredNumber() > firstNumber && !isExportPossible
        ? listAbsentNames()
        : List.of();
  }

  /**
   * Checks that the operator may give up {@code segmentNumber}.
   *
   * @throws IllegalArgumentException if a replica may still have an intact copy, or if older
   *     segments would never be exported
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
    for (ReplicaReport report : reports) {
      if (report.storage().retention().isApproachingSegment(segmentNumber)) {
        throw new IllegalArgumentException(
            "%s may have %s; repeat the command once its backfill has reached that segment"
                .formatted(report.name(), LogFiles.getSegmentName(segmentNumber)));
      }
    }
    checkOlderSegments(segmentNumber);
  }

  /**
   * The loss also releases the older segments, which a replica without an export directory then
   * deletes. No backfill passes {@code lostNumber}, so an exporter must already hold them.
   */
  private void checkOlderSegments(long lostNumber) {
    long exportedNumber = findMax(RetentionReport::exportedNumber);
    if (exportedNumber == RetentionReport.NO_EXPORT) {
      return;
    }
    for (ReplicaReport report : reports) {
      RetentionReport holder = report.storage().retention();
      long firstNumber = Math.max(exportedNumber, holder.firstIntactNumber());
      if (!holder.hasExport()
          && firstNumber < lostNumber
          && streamReports()
              .noneMatch(it -> it.hasExport() && it.holdsRange(firstNumber, lostNumber))) {
        throw new IllegalArgumentException(
            "%s has older segments, from %s, that no exporting replica holds and that it would delete; restart it with an export_directory, and repeat the command"
                .formatted(report.name(), LogFiles.getSegmentName(firstNumber)));
      }
    }
  }

  /** Returns the number below which a majority finds the segments expired. */
  long findMajorityExpiredNumber() {
    long[] numbers =
        reports.stream()
            .filter(report -> current.coreNames().contains(report.name()))
            .mapToLong(report -> report.storage().retention().expiredNumber())
            .sorted()
            .toArray();
    int index = numbers.length - current.newVoters().quorumSize();
    return index < 0 ? 0 : numbers[index];
  }

  /** Returns the highest release in any reported log, or the maximum without a majority. */
  long findMaxLoggedNumber() {
    return reports.size() < current.newVoters().quorumSize()
        ? Long.MAX_VALUE
        : reports.stream()
            .mapToLong(report -> report.configuration().retention().firstRetainedNumber())
            .max()
            .orElse(0);
  }

  /** A connected member's report replaces what the log knows of it. */
  private List<String> listNonExporterNames() {
    Stream<String> connectedNames =
        reports.stream()
            .filter(it -> !it.storage().retention().hasExport())
            .map(ReplicaReport::name)
            .filter(current::hasMember);
    return Stream.concat(
            connectedNames,
            listAbsentNames().stream().filter(current.retention().nonExporterNames()::contains))
        .toList();
  }

  private List<String> listAbsentNames() {
    return current.members().stream()
        .map(member -> member.name())
        .filter(name -> reports.stream().noneMatch(report -> report.name().equals(name)))
        .toList();
  }

  Stream<RetentionReport> streamReports() {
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
