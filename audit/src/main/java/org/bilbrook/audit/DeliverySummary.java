package org.bilbrook.audit;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.bilbrook.server.relay.DeliveryRecordReader;
import org.bilbrook.server.relay.DeliveryRecordReader.Event;
import org.bilbrook.server.relay.DeliveryRecordReader.Kind;
import org.jspecify.annotations.Nullable;

/**
 * Compares each firm's deliveries with those of the whole audience. A delivery's time is the send
 * time of its key plus its path compensation. It reads the records twice, and keeps 28 bytes for
 * each batch and 2 bits for each firm that received it.
 */
public final class DeliverySummary {
  private static final int PAGE_LENGTH = 4096;

  /**
   * The deliveries of one firm.
   *
   * @param firmName empty if unknown
   * @param firstShare the share of its on-time batches that no other firm was sent earlier
   * @param fairShare the value of {@code firstShare} that a random order of the firms would give
   * @param meanLeadNs how much earlier its on-time deliveries were than their batches' mean
   * @param lateShare the share of its deliveries that were marked late or replayed
   */
  public record FirmRow(
      int firmId,
      String firmName,
      long deliveryCount,
      double firstShare,
      double fairShare,
      double meanLeadNs,
      double lateShare) {}

  /** Identifies a firm. Its id alone does not, since a restore can free that for another firm. */
  private record FirmKey(int id, String name) {}

  /** The on-time deliveries of consecutive batches. */
  private static final class BatchPage {
    final int[] minLagsNs = new int[PAGE_LENGTH];
    final int[] deliveryCounts = new int[PAGE_LENGTH];
    final long[] lagSumsNs = new long[PAGE_LENGTH];
    final long[] releaseTimesNs = new long[PAGE_LENGTH];
    final int[] firmCounts = new int[PAGE_LENGTH];
    final Map<FirmKey, FirmBatches> batchesByFirm = new HashMap<>();

    /** The batches that have the same numbers but other release times, as after a restore. */
    @Nullable BatchPage next;

    BatchPage() {
      Arrays.fill(minLagsNs, Integer.MAX_VALUE);
    }

    FirmBatches getFirmBatches(FirmKey firm) {
      return batchesByFirm.computeIfAbsent(firm, _ -> new FirmBatches());
    }
  }

  /** The indexes in a page that count once for a firm, however many connections it has. */
  private static final class FirmBatches {
    final BitSet uncounted = new BitSet();
    final BitSet first = new BitSet();
  }

  private static final class FirmTotals {
    long onTimeCount;
    long onTimeBatchCount;
    long lateCount;
    long firstCount;
    double fairFirstCount;
    double leadSumNs;

    FirmRow createRow(FirmKey firm) {
      double divisor = Math.max(1, onTimeBatchCount);
      long deliveryCount = onTimeCount + lateCount;
      return new FirmRow(
          firm.id(),
          firm.name(),
          deliveryCount,
          firstCount / divisor,
          fairFirstCount / divisor,
          leadSumNs / Math.max(1, onTimeCount),
          (double) lateCount / Math.max(1, deliveryCount));
    }
  }

  private final Long2ObjectHashMap<BatchPage> pages = new Long2ObjectHashMap<>();
  private final Map<FirmKey, FirmTotals> totalsByFirm = new HashMap<>();
  private final boolean isSingleBatch;
  private final List<String> defaultNames;

  private DeliverySummary(boolean isSingleBatch, List<String> defaultNames) {
    this.defaultNames = defaultNames;
    this.isSingleBatch = isSingleBatch;
  }

  /**
   * Summarizes the relays' {@code dataDirectories}, in order of firm id.
   *
   * @param batchNumber the only batch to count, or null for all
   * @param defaultNames by firm id, for the records that name no firms
   */
  public static List<FirmRow> summarizeDeliveries(
      List<Path> dataDirectories, @Nullable Long batchNumber, List<String> defaultNames)
      throws IOException {
    var summary = new DeliverySummary(batchNumber != null, defaultNames);
    for (Consumer<Event> pass : List.<Consumer<Event>>of(summary::addToBatch, summary::addToFirm)) {
      for (Path directory : dataDirectories) {
        DeliveryRecordReader.readEvents(
            DeliveryRecordReader.getDirectory(directory),
            event -> {
              if (event.kind() != Kind.REPORT
                  && (batchNumber == null || event.containsBatch(batchNumber))) {
                pass.accept(event);
              }
            });
      }
    }
    return summary.totalsByFirm.entrySet().stream()
        .map(entry -> entry.getValue().createRow(entry.getKey()))
        .sorted(Comparator.comparingInt(FirmRow::firmId).thenComparing(FirmRow::firmName))
        .toList();
  }

  private void addToBatch(Event event) {
    if (event.kind() == Kind.ON_TIME) {
      BatchPage page = getPage(event);
      int index = (int) (event.firstBatchNumber() % PAGE_LENGTH);
      page.minLagsNs[index] = Math.min(page.minLagsNs[index], (int) event.lagNs());
      page.lagSumsNs[index] += event.lagNs();
      page.deliveryCounts[index]++;
      page.releaseTimesNs[index] = event.releaseTimeNs();
      BitSet uncounted = page.getFirmBatches(getFirmKey(event)).uncounted;
      page.firmCounts[index] += uncounted.get(index) ? 0 : 1;
      uncounted.set(index);
    }
  }

  private void addToFirm(Event event) {
    FirmTotals totals = totalsByFirm.computeIfAbsent(getFirmKey(event), _ -> new FirmTotals());
    if (event.kind() != Kind.ON_TIME) {
      totals.lateCount +=
          isSingleBatch ? 1 : event.lastBatchNumber() - event.firstBatchNumber() + 1;
      return;
    }
    BatchPage page = getPage(event);
    int index = (int) (event.firstBatchNumber() % PAGE_LENGTH);
    double audienceSize = page.deliveryCounts[index];
    // A running relay appends batches between the two passes.
    if (audienceSize > 0) {
      totals.onTimeCount++;
      FirmBatches batches = page.getFirmBatches(getFirmKey(event));
      if (batches.uncounted.get(index)) {
        batches.uncounted.clear(index);
        totals.onTimeBatchCount++;
        totals.fairFirstCount += 1.0 / page.firmCounts[index];
      }
      if (event.lagNs() == page.minLagsNs[index] && !batches.first.get(index)) {
        batches.first.set(index);
        totals.firstCount++;
      }
      totals.leadSumNs += page.lagSumsNs[index] / audienceSize - event.lagNs();
    }
  }

  private FirmKey getFirmKey(Event event) {
    int id = event.firmId();
    boolean hasDefault = event.firmName().isEmpty() && id >= 0 && id < defaultNames.size();
    return new FirmKey(id, hasDefault ? defaultNames.get(id) : event.firmName());
  }

  private BatchPage getPage(Event event) {
    BatchPage page =
        pages.computeIfAbsent(event.firstBatchNumber() / PAGE_LENGTH, _ -> new BatchPage());
    int index = (int) (event.firstBatchNumber() % PAGE_LENGTH);
    while (page.deliveryCounts[index] > 0 && page.releaseTimesNs[index] != event.releaseTimeNs()) {
      if (page.next == null) {
        page.next = new BatchPage();
      }
      page = page.next;
    }
    return page;
  }
}
