package org.bilbrook.tools.acceptance;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.agrona.CloseHelper;
import org.bilbrook.protocol.BatchView;
import org.jspecify.annotations.Nullable;

/** Checks every participant's deliveries against the final replay and the release times. */
final class DeliveryCheck implements Closeable {
  private final long spreadTargetNs;
  private final Findings findings;
  private final FirstDeliveryCheck firstDeliveries;
  private final List<RowReader> readers = new ArrayList<>();
  private final List<@Nullable DeliveryRow> nextRows = new ArrayList<>();

  DeliveryCheck(Path directory, Manifest manifest, Findings findings) throws IOException {
    spreadTargetNs = manifest.spreadTargetNs();
    this.findings = findings;
    firstDeliveries = new FirstDeliveryCheck(manifest.participantCount(), spreadTargetNs, findings);
    for (int index = 0; index < manifest.participantCount(); index++) {
      readers.add(
          new RowReader(Manifest.getDeliveryFile(directory, index), DeliveryRow.COLUMN_COUNT));
      nextRows.add(DeliveryRow.readRow(readers.getLast()));
    }
  }

  void checkBatch(BatchView batch, long fingerprint, long probabilityPpb, BatchTiming timing)
      throws IOException {
    List<DeliveryRow> rows = new ArrayList<>();
    List<@Nullable DeliveryRow> rowsByIndex = new ArrayList<>();
    for (int index = 0; index < readers.size(); index++) {
      DeliveryRow row = nextRows.get(index);
      rowsByIndex.add(null);
      if (row != null
          && row.isResumed()
          && row.batchNumber() > batch.getBatchNumber()
          && batch.getRecordCount() == 0) {
        // A client resumes at a sequence number, so it may skip a batch that has only a model.
        continue;
      }
      nextRows.set(index, DeliveryRow.readRow(readers.get(index)));
      if (row != null
          && row.batchNumber() == batch.getBatchNumber()
          && row.fingerprint() == fingerprint) {
        rows.add(row);
        rowsByIndex.set(index, row);
        if (Math.abs(row.probabilityPpb() - probabilityPpb) > 1) {
          findings.reportViolation(
              Violation.PUBLISHED_PROBABILITY,
              "expected " + probabilityPpb + " ppb, but got " + row);
        }
      } else if (row != null || timing.getFirstAcknowledgementNs() != Long.MAX_VALUE) {
        // Participants stop after the last acknowledged record, so they may lack later batches.
        findings.reportViolation(
            Violation.FEED_DIFFERENCE,
            "participant %d has %s instead of batch %d"
                .formatted(index, row, batch.getBatchNumber()));
      }
    }
    firstDeliveries.addBatch(rowsByIndex);
    if (!rows.isEmpty()) {
      checkLateMarks(rows, timing);
      if (timing.hasOrders()) {
        checkReleaseTime(rows, timing);
      }
    }
  }

  void finishCheck() throws IOException {
    firstDeliveries.finishCheck();
    for (int index = 0; index < readers.size(); index++) {
      DeliveryRow row = nextRows.get(index);
      if (row != null) {
        findings.reportViolation(
            Violation.FEED_DIFFERENCE,
            "participant " + index + " has " + row + " beyond the final replay");
      }
    }
  }

  @Override
  public void close() {
    CloseHelper.closeAll(readers);
  }

  private void checkLateMarks(List<DeliveryRow> rows, BatchTiming timing) {
    DeliveryRow first = Collections.min(rows, Comparator.comparingLong(DeliveryRow::timeNs));
    long maxSpreadNs = 0;
    for (DeliveryRow row : rows) {
      findings.addToTotal(row.isLate() ? "deliveries.late" : "deliveries.on_time", 1);
      if (row.isLate()) {
        continue;
      }
      long spreadNs = row.timeNs() - first.timeNs();
      maxSpreadNs = Math.max(maxSpreadNs, spreadNs);
      long limitNs = spreadTargetNs + row.relayClockBoundNs();
      if (row.releaseTimeNs() == 0
          || spreadNs > limitNs + first.pathCompensationNs() + first.relayClockBoundNs()
          || (timing.hasOrders()
              && timing.getEarliestMarketTimeNs(row.timeNs()) > row.releaseTimeNs() + limitNs)) {
        findings.reportViolation(
            Violation.LATE_MARK, row + " is " + spreadNs + " ns after " + first);
      }
    }
    findings.updateMaximum("max_on_time_spread_us", maxSpreadNs / 1000);
    findings.addToTotal(
        "batches_with_on_time_spread_above_target", maxSpreadNs > spreadTargetNs ? 1 : 0);
  }

  private void checkReleaseTime(List<DeliveryRow> rows, BatchTiming timing) {
    long releaseTimeNs =
        rows.stream()
            .mapToLong(DeliveryRow::releaseTimeNs)
            .filter(time -> time != 0)
            .min()
            .orElse(0);
    if (releaseTimeNs == 0) {
      return;
    }
    findings.addToTotal("batches_with_checked_release_time", 1);
    for (DeliveryRow row : rows) {
      long leadNs =
          releaseTimeNs
              - row.pathCompensationNs()
              - row.relayClockBoundNs()
              - timing.getLatestMarketTimeNs(row.timeNs());
      if (leadNs > 0) {
        findings.reportViolation(Violation.EARLY_RELEASE, row + " is " + leadNs + " ns early");
      }
    }
    long acknowledgementNs = timing.getFirstAcknowledgementNs();
    long leadNs =
        acknowledgementNs == Long.MAX_VALUE
            ? 0
            : releaseTimeNs - timing.getLatestMarketTimeNs(acknowledgementNs);
    if (leadNs > 0) {
      findings.reportViolation(
          Violation.EARLY_RELEASE,
          "an acknowledgement of batch %d is %d ns early"
              .formatted(rows.getFirst().batchNumber(), leadNs));
    }
  }
}
