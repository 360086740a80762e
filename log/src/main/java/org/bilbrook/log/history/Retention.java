package org.bilbrook.log.history;

import org.bilbrook.log.LogSettings;
import org.bilbrook.log.history.SegmentExporter.Export;
import org.bilbrook.log.storage.LogFiles;
import org.bilbrook.log.storage.SegmentAllocator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the oldest segments once they exceed the operator's limits, after exporting them. A
 * segment expires by age only if a majority of the replicas, this one included, find it too old.
 * One that an outage or damage has separated from the rest of the log needs only the majority, and
 * either an export or a replica that has measured an age above this one's limit.
 */
public final class Retention {
  private static final Logger LOGGER = LoggerFactory.getLogger(Retention.class);

  private final LogSettings settings;
  private final @Nullable SegmentExporter exporter;
  private volatile long firstUnexpiredNumber;
  private volatile long majorityUnexpiredNumber;
  private volatile long firstNumberWithinAge;
  private volatile long reportedNumberWithinAge;
  private @Nullable SegmentAges ages;
  private @Nullable Export export;

  /** Creates the policy; {@code exporter} is null for no export. */
  public Retention(LogSettings settings, @Nullable SegmentExporter exporter) {
    this.settings = settings;
    this.exporter = exporter;
  }

  /**
   * Returns the number below which this replica has deleted segments or finds them too old.
   * Thread-safe.
   */
  public long getFirstUnexpiredNumber() {
    return firstUnexpiredNumber;
  }

  /** Sets the {@link #getFirstUnexpiredNumber} that a majority has reached. Thread-safe. */
  public void setMajorityUnexpiredNumber(long segmentNumber) {
    majorityUnexpiredNumber = segmentNumber;
  }

  /** Returns the age limit, or 0 for none. */
  public long getMaxAgeNs() {
    return settings.retentionAgeNs();
  }

  /** Returns the number below which segments exceed {@link #getMaxAgeNs}. Thread-safe. */
  public long getFirstNumberWithinAge() {
    return firstNumberWithinAge;
  }

  /**
   * Sets the highest {@link #getFirstNumberWithinAge} of the replicas whose age limit is at least
   * this one's. Thread-safe.
   */
  public void setReportedNumberWithinAge(long segmentNumber) {
    reportedNumberWithinAge = segmentNumber;
  }

  void startAging(HistoryContext context) {
    ages = new SegmentAges(context, settings.retentionAgeNs());
  }

  /** Takes the next step in removing the oldest segment; {@code WAITING} if there is none now. */
  HistoryTask.Progress runStep(HistoryContext context) {
    if (ages != null) {
      ages.advanceTime();
      firstNumberWithinAge = ages.findFirstNumberWithinAge();
    }
    if (export != null) {
      return finishExport(context, export);
    }
    History history = context.history();
    long number = history.getOldestNumber();
    // The last complete segment stays, because the previous snapshot needs it.
    if (!isExpired(context, number) || number + 1 >= history.getEndNumber()) {
      return HistoryTask.Progress.WAITING;
    }
    if (exporter == null) {
      deleteSegment(context, number);
      return HistoryTask.Progress.DONE;
    }
    // A deletion would end the backfill, and the segments below may not have been exported.
    if (history.canBackfillAdvance()) {
      return HistoryTask.Progress.WAITING;
    }
    // A damaged segment is exported after its repair.
    if (history.isServable(number)) {
      export = exporter.startExport(number, history.findLastChecksum(number));
    }
    return HistoryTask.Progress.WAITING;
  }

  private HistoryTask.Progress finishExport(HistoryContext context, Export started) {
    if (!started.result().isDone()) {
      return HistoryTask.Progress.WAITING;
    }
    export = null;
    SegmentExporter.Result result = started.result().join();
    History history = context.history();
    long number = started.segmentNumber();
    if (result == SegmentExporter.Result.FAILED) {
      return HistoryTask.Progress.FAILED;
    }
    if (number != history.getOldestNumber()) {
      return HistoryTask.Progress.DONE; // The backfill has added an older one, which goes first.
    }
    if (result == SegmentExporter.Result.EXPORTED) {
      deleteSegment(context, number);
    } else if (number >= history.getFirstCompleteNumber()) {
      history.reportDamage(number);
    } else if (history.isDeletedOnPeer(number)) {
      history.abandonOldestSegment();
    } else {
      // A peer's unexported copy can be verified and fetched once the backfill has filled the gap.
      return HistoryTask.Progress.FAILED;
    }
    return HistoryTask.Progress.DONE;
  }

  private boolean isExpired(HistoryContext context, long number) {
    boolean isTooOld = number < firstNumberWithinAge;
    firstUnexpiredNumber = isTooOld ? number + 1 : context.history().getFirstRetainedNumber();
    long size = (context.history().getEndNumber() + 1 - number) * context.segmentLength();
    // Downtime adds no age here, but the backfill cannot end while segments lie below its gap.
    // Damage that has expired on the other replicas is such a gap too. They may have deleted by
    // size or by a lower age limit, so a copy that is not exported needs a measured age.
    boolean isBelowGap =
        settings.retentionAgeNs() > 0
            && (exporter != null || number < reportedNumberWithinAge)
            && (number < context.history().getFirstCompleteNumber()
                || context.history().hasDamage(number, majorityUnexpiredNumber));
    // A limit above the peers' would keep the segments below a gap that they can no longer fill.
    // Without an exporter they stay, because they are the only copies and within retentionBytes.
    long firstCompleteNumber = context.history().getFirstCompleteNumber();
    boolean isBelowExpiredGap =
        exporter != null
            && ((number < firstCompleteNumber && firstCompleteNumber <= majorityUnexpiredNumber)
                || context.history().hasDamage(number, majorityUnexpiredNumber));
    return (settings.retentionBytes() > 0
            && (size > settings.retentionBytes() || isBelowExpiredGap))
        || ((isTooOld || isBelowGap) && number < majorityUnexpiredNumber);
  }

  private static void deleteSegment(HistoryContext context, long number) {
    LOGGER.info("Retention deletes {}", LogFiles.getSegmentName(number));
    context.history().raiseFirstRetainedNumber(number + 1);
    SegmentAllocator.recycleSegment(context.disk(), number);
  }
}
