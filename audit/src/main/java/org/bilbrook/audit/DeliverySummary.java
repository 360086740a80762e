package org.bilbrook.audit;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.bilbrook.server.relay.DeliveryRecordReader;
import org.bilbrook.server.relay.DeliveryRecordReader.Event;
import org.bilbrook.server.relay.DeliveryRecordReader.Kind;

/**
 * Compares each firm's deliveries with those of the whole audience. A delivery's time is the send
 * time of its key plus its path compensation. It reads the records twice, and keeps 16 bytes for
 * each batch.
 */
public final class DeliverySummary {
  private static final int PAGE_LENGTH = 4096;

  /**
   * The deliveries of one firm.
   *
   * @param firstShare the share of its on-time deliveries that no other delivery of the batch
   *     preceded
   * @param fairShare the value of {@code firstShare} that a random order would give
   * @param meanLeadNs how much earlier its on-time deliveries were than their batches' mean
   * @param lateShare the share of its deliveries that were marked late or replayed
   */
  public record FirmRow(
      int firmId,
      long deliveryCount,
      double firstShare,
      double fairShare,
      double meanLeadNs,
      double lateShare) {}

  /** The on-time deliveries of consecutive batches. */
  private static final class BatchPage {
    final int[] minLagsNs = new int[PAGE_LENGTH];
    final int[] deliveryCounts = new int[PAGE_LENGTH];
    final long[] lagSumsNs = new long[PAGE_LENGTH];

    BatchPage() {
      Arrays.fill(minLagsNs, Integer.MAX_VALUE);
    }
  }

  private static final class FirmTotals {
    long onTimeCount;
    long lateCount;
    long firstCount;
    double fairFirstCount;
    double leadSumNs;

    FirmRow createRow(int firmId) {
      double divisor = Math.max(1, onTimeCount);
      long deliveryCount = onTimeCount + lateCount;
      return new FirmRow(
          firmId,
          deliveryCount,
          firstCount / divisor,
          fairFirstCount / divisor,
          leadSumNs / divisor,
          (double) lateCount / Math.max(1, deliveryCount));
    }
  }

  private final Long2ObjectHashMap<BatchPage> pages = new Long2ObjectHashMap<>();
  private final Int2ObjectHashMap<FirmTotals> totalsByFirm = new Int2ObjectHashMap<>();

  private DeliverySummary() {}

  /** Summarizes the selected events in the relays' {@code dataDirectories}, in order of firm id. */
  public static List<FirmRow> summarizeDeliveries(
      List<Path> dataDirectories, Predicate<Event> isSelected) throws IOException {
    var summary = new DeliverySummary();
    for (Consumer<Event> pass : List.<Consumer<Event>>of(summary::addToBatch, summary::addToFirm)) {
      for (Path directory : dataDirectories) {
        DeliveryRecordReader.readEvents(
            DeliveryRecordReader.getDirectory(directory),
            event -> {
              if (event.kind() != Kind.REPORT && isSelected.test(event)) {
                pass.accept(event);
              }
            });
      }
    }
    return summary.totalsByFirm.entrySet().stream()
        .map(entry -> entry.getValue().createRow(entry.getKey()))
        .sorted(Comparator.comparingInt(FirmRow::firmId))
        .toList();
  }

  private void addToBatch(Event event) {
    if (event.kind() == Kind.ON_TIME) {
      BatchPage page = getPage(event);
      int index = (int) (event.firstBatchNumber() % PAGE_LENGTH);
      page.minLagsNs[index] = Math.min(page.minLagsNs[index], (int) event.lagNs());
      page.lagSumsNs[index] += event.lagNs();
      page.deliveryCounts[index]++;
    }
  }

  private void addToFirm(Event event) {
    FirmTotals totals = totalsByFirm.computeIfAbsent(event.firmId(), _ -> new FirmTotals());
    if (event.kind() != Kind.ON_TIME) {
      totals.lateCount += event.lastBatchNumber() - event.firstBatchNumber() + 1;
      return;
    }
    BatchPage page = getPage(event);
    int index = (int) (event.firstBatchNumber() % PAGE_LENGTH);
    double audienceSize = page.deliveryCounts[index];
    // A running relay appends batches between the two passes.
    if (audienceSize > 0) {
      totals.onTimeCount++;
      totals.firstCount += event.lagNs() == page.minLagsNs[index] ? 1 : 0;
      totals.fairFirstCount += 1 / audienceSize;
      totals.leadSumNs += page.lagSumsNs[index] / audienceSize - event.lagNs();
    }
  }

  private BatchPage getPage(Event event) {
    return pages.computeIfAbsent(event.firstBatchNumber() / PAGE_LENGTH, _ -> new BatchPage());
  }
}
