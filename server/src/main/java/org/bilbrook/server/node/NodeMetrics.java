package org.bilbrook.server.node;

import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import org.bilbrook.transport.DurationHistogram;

/**
 * The Prometheus metrics of a node, read from suppliers at scrape time so that hot threads only
 * write their own counters. Suppliers run on the HTTP thread. Thread-safe.
 *
 * <p>Names get the prefix {@code bilbrook_}, and counters the suffix {@code _total}. A name may be
 * added several times with different label values, for example once for each worker.
 */
public final class NodeMetrics implements MultiCollector {
  private record Series(DoubleSupplier value, List<String> labels) {
    Labels createLabels() {
      return Labels.of(labels.toArray(String[]::new));
    }
  }

  private record Family(boolean isCounter, String help, List<Series> series) {}

  private record HistogramSeries(DurationHistogram histogram, List<String> labels) {}

  private record HistogramFamily(String help, List<HistogramSeries> series) {}

  private static final String NAME_PREFIX = "bilbrook_";

  private final Map<String, Family> families = new TreeMap<>();
  private final Map<String, Supplier<Family>> labeledFamilies = new TreeMap<>();
  private final Map<String, HistogramFamily> histogramFamilies = new TreeMap<>();

  /** Adds a monotonic counter; {@code labels} alternates names and values. */
  public void addCounter(String name, String help, DoubleSupplier value, String... labels) {
    addSeries(true, name.replaceFirst("_total$", ""), help, value, labels);
  }

  /** Adds a gauge; {@code labels} alternates names and values. */
  public void addGauge(String name, String help, DoubleSupplier value, String... labels) {
    addSeries(false, name, help, value, labels);
  }

  /** Adds a gauge with one series for each of the current {@code labelValues}. */
  public synchronized void addLabeledGauge(
      String name,
      String help,
      String labelName,
      Supplier<List<String>> labelValues,
      ToDoubleFunction<String> value) {
    labeledFamilies.put(
        NAME_PREFIX + name,
        () ->
            new Family(
                false,
                help,
                labelValues.get().stream()
                    .map(it -> new Series(() -> value.applyAsDouble(it), List.of(labelName, it)))
                    .toList()));
  }

  /** Adds a histogram in seconds; {@code labels} alternates names and values. */
  public synchronized void addHistogram(
      String name, String help, DurationHistogram histogram, String... labels) {
    histogramFamilies
        .computeIfAbsent(NAME_PREFIX + name, _ -> new HistogramFamily(help, new ArrayList<>()))
        .series()
        .add(new HistogramSeries(histogram, List.of(labels)));
  }

  @Override
  public synchronized MetricSnapshots collect() {
    List<MetricSnapshot> snapshots = new ArrayList<>();
    families.forEach(
        (name, family) ->
            snapshots.add(
                family.isCounter() ? collectCounter(name, family) : collectGauge(name, family)));
    labeledFamilies.forEach((name, family) -> snapshots.add(collectGauge(name, family.get())));
    histogramFamilies.forEach((name, family) -> snapshots.add(collectHistogram(name, family)));
    return new MetricSnapshots(snapshots);
  }

  private synchronized void addSeries(
      boolean isCounter, String name, String help, DoubleSupplier value, String[] labels) {
    families
        .computeIfAbsent(NAME_PREFIX + name, _ -> new Family(isCounter, help, new ArrayList<>()))
        .series()
        .add(new Series(value, List.of(labels)));
  }

  private static MetricSnapshot collectCounter(String name, Family family) {
    CounterSnapshot.Builder builder = CounterSnapshot.builder().name(name).help(family.help());
    for (Series series : family.series()) {
      builder.dataPoint(
          CounterSnapshot.CounterDataPointSnapshot.builder()
              .labels(series.createLabels())
              .value(series.value().getAsDouble())
              .build());
    }
    return builder.build();
  }

  private static MetricSnapshot collectHistogram(String name, HistogramFamily family) {
    HistogramSnapshot.Builder builder = HistogramSnapshot.builder().name(name).help(family.help());
    for (HistogramSeries series : family.series()) {
      ClassicHistogramBuckets.Builder buckets = ClassicHistogramBuckets.builder();
      for (int index = 0; index < DurationHistogram.BUCKET_COUNT; index++) {
        buckets.bucket(
            DurationHistogram.getUpperBoundSeconds(index),
            series.histogram().getBucketCount(index));
      }
      builder.dataPoint(
          HistogramSnapshot.HistogramDataPointSnapshot.builder()
              .labels(Labels.of(series.labels().toArray(String[]::new)))
              .classicHistogramBuckets(buckets.build())
              .sum(series.histogram().getSumNs() / 1e9)
              .build());
    }
    return builder.build();
  }

  private static MetricSnapshot collectGauge(String name, Family family) {
    GaugeSnapshot.Builder builder = GaugeSnapshot.builder().name(name).help(family.help());
    for (Series series : family.series()) {
      builder.dataPoint(
          GaugeSnapshot.GaugeDataPointSnapshot.builder()
              .labels(series.createLabels())
              .value(series.value().getAsDouble())
              .build());
    }
    return builder.build();
  }
}
