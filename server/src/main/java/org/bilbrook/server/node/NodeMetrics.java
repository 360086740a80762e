package org.bilbrook.server.node;

import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.DoubleSupplier;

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

  private final Map<String, Family> families = new TreeMap<>();

  /** Adds a monotonic counter; {@code labels} alternates names and values. */
  public void addCounter(String name, String help, DoubleSupplier value, String... labels) {
    addSeries(true, name.replaceFirst("_total$", ""), help, value, labels);
  }

  /** Adds a gauge; {@code labels} alternates names and values. */
  public void addGauge(String name, String help, DoubleSupplier value, String... labels) {
    addSeries(false, name, help, value, labels);
  }

  @Override
  public synchronized MetricSnapshots collect() {
    List<MetricSnapshot> snapshots = new ArrayList<>();
    families.forEach(
        (name, family) ->
            snapshots.add(
                family.isCounter() ? collectCounter(name, family) : collectGauge(name, family)));
    return new MetricSnapshots(snapshots);
  }

  private synchronized void addSeries(
      boolean isCounter, String name, String help, DoubleSupplier value, String[] labels) {
    families
        .computeIfAbsent("bilbrook_" + name, _ -> new Family(isCounter, help, new ArrayList<>()))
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
