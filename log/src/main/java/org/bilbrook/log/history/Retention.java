package org.bilbrook.log.history;

import java.util.List;
import org.bilbrook.log.LogSettings;
import org.bilbrook.log.RetentionState;
import org.bilbrook.log.history.HistoryTask.Progress;
import org.bilbrook.log.history.SegmentExporter.Export;
import org.bilbrook.log.storage.LogFiles;
import org.bilbrook.log.storage.SegmentAllocator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reports which segments exceed this replica's limits, and exports those and the ones that a
 * majority finds expired. It deletes one only if the log has released it, and this replica has
 * exported it or has no export directory.
 */
public final class Retention {
  private static final Logger LOGGER = LoggerFactory.getLogger(Retention.class);

  private record Decision(
      RetentionState committed,
      RetentionState proposed,
      long expiredNumber,
      long loggedNumber,
      long agedNumber) {}

  private final LogSettings settings;
  private final @Nullable SegmentExporter exporter;
  private volatile Decision decision =
      new Decision(RetentionState.INITIAL, RetentionState.INITIAL, 0, Long.MAX_VALUE, 0);
  private volatile RetentionReport report;
  private volatile boolean isFreeingSpace;
  private boolean hasStartedFull;
  private @Nullable SegmentAges ages;
  private @Nullable Export export;

  // The last run of consecutive segments that this process has exported.
  private long firstExportedNumber;
  private long endExportedNumber;

  /** Creates the policy; {@code exporter} is null for no export. */
  public Retention(LogSettings settings, @Nullable SegmentExporter exporter) {
    this.settings = settings;
    this.exporter = exporter;
    report = RetentionReport.createUnlisted(exporter != null);
  }

  /** Thread-safe. */
  public RetentionReport getReport() {
    return report;
  }

  /**
   * Sets the state to apply. Thread-safe.
   *
   * @param proposed what a leader would log next. It applies on a full disk, which can store no
   *     record until a segment is deleted
   * @param expiredNumber a majority finds the lower segments expired
   * @param loggedNumber a replica has logged the release of the lower segments; {@link
   *     Long#MAX_VALUE} until a majority has reported
   * @param reports of the replicas of this epoch. Their ages also apply if the disk was full at the
   *     start
   */
  public void setDecision(
      RetentionState committed,
      RetentionState proposed,
      long expiredNumber,
      long loggedNumber,
      List<RetentionReport> reports) {
    long maxAgeNs = settings.retentionAgeNs();
    long agedNumber =
        reports.stream()
            .filter(it -> maxAgeNs > 0 && it.expiredAgeNs() >= maxAgeNs)
            .mapToLong(RetentionReport::expiredNumber)
            .max()
            .orElse(0);
    decision = new Decision(committed, proposed, expiredNumber, loggedNumber, agedNumber);
  }

  /**
   * Returns whether the disk has been full since the start, and still has segments that are
   * expired, or released and waiting for their age. The first write of a leader's records would end
   * the process before those are deleted. Thread-safe.
   */
  public boolean isFreeingSpace() {
    return isFreeingSpace;
  }

  void startAging(HistoryContext context) {
    hasStartedFull = isDiskFull(context);
    isFreeingSpace = hasStartedFull;
    ages = new SegmentAges(context, settings.retentionAgeNs());
  }

  /** Takes the next step in removing the oldest segments; {@code WAITING} if there is none now. */
  Progress runStep(HistoryContext context) {
    History history = context.history();
    history.applyRetention(selectState(context));
    long expiredNumber = findExpiredNumber(context);
    boolean isExpiredByAge = ages != null && ages.findFirstNumberWithinAge() >= expiredNumber;
    long expiredAgeNs = isExpiredByAge ? settings.retentionAgeNs() : 0;
    report = history.createReport(expiredNumber, expiredAgeNs, getExportedNumber(history));
    if (export != null && export.result().isDone()) {
      return finishExport(history, export);
    }
    long oldestNumber = history.getOldestNumber();
    boolean isReleased = history.isReleased(oldestNumber);
    // A segment below a gap cannot be replayed, so the export is a better location for it.
    boolean isExpired =
        oldestNumber < expiredNumber
            || (hasStartedFull
                && isReleased
                && oldestNumber < Math.min(decision.agedNumber, getMaxExpiredNumber(history)))
            || (exporter != null
                && isReleased
                && oldestNumber < history.getFirstRetainedNumber()
                && (settings.retentionAgeNs() > 0 || settings.retentionBytes() > 0));
    // Ages advance only while the process runs, so those of a replica that has exited are behind.
    boolean isAging = settings.retentionAgeNs() > 0 && oldestNumber < decision.loggedNumber;
    isFreeingSpace = isFreeingSpace && (isExpired || isAging) && isDiskFull(context);
    if (isExpired && isReleased && (exporter == null || isExported(oldestNumber))) {
      LOGGER.info("Retention deletes {}", LogFiles.getSegmentName(oldestNumber));
      history.removeOldestSegment();
      SegmentAllocator.recycleSegment(context.disk(), oldestNumber);
      return Progress.DONE;
    }
    // The export grows upwards from the start of the retained range, which the backfill reaches
    // last.
    if (exporter != null && export == null && history.isReleased(oldestNumber - 1)) {
      long firstNumber = isExpired ? oldestNumber : history.getFirstUnreleasedNumber();
      long number = isExported(firstNumber) ? endExportedNumber : firstNumber;
      boolean isDue =
          (isExpired && number == oldestNumber)
              || number < Math.max(expiredNumber, decision.expiredNumber);
      if (isDue && history.hasIntactSegment(number)) {
        export = exporter.startExport(number, history.findLastChecksum(number));
      }
    }
    return Progress.WAITING;
  }

  private RetentionState selectState(HistoryContext context) {
    Decision latest = decision;
    return !latest.proposed.equals(latest.committed) && isDiskFull(context)
        ? latest.proposed
        : latest.committed;
  }

  private static boolean isDiskFull(HistoryContext context) {
    return context.disk().getFreeBytes() < context.segmentLength();
  }

  private long findExpiredNumber(HistoryContext context) {
    long endNumber = context.history().getEndNumber();
    long number = 0;
    if (ages != null) {
      ages.advanceTime();
      number = ages.findFirstNumberWithinAge();
    }
    if (settings.retentionBytes() > 0) {
      number =
          Math.max(number, endNumber + 1 - settings.retentionBytes() / context.segmentLength());
    }
    return Math.min(number, getMaxExpiredNumber(context.history()));
  }

  /** The last complete segment stays, because the previous snapshot needs it. */
  private static long getMaxExpiredNumber(History history) {
    return Math.max(0, history.getEndNumber() - 1);
  }

  private long getExportedNumber(History history) {
    if (exporter == null) {
      return RetentionReport.NO_EXPORT;
    }
    return history.isReleased(firstExportedNumber - 1) ? endExportedNumber : 0;
  }

  private boolean isExported(long number) {
    return number >= firstExportedNumber && number < endExportedNumber;
  }

  private Progress finishExport(History history, Export finished) {
    export = null;
    long number = finished.segmentNumber();
    return switch (finished.result().join()) {
      case FAILED -> Progress.FAILED;
      case DAMAGED -> {
        history.reportExportDamage(number);
        yield Progress.DONE;
      }
      case EXPORTED -> {
        firstExportedNumber = number == endExportedNumber ? firstExportedNumber : number;
        endExportedNumber = number + 1;
        yield Progress.DONE;
      }
    };
  }
}
