package org.bilbrook.server.replica.metrics;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SingleWriterRecorder;
import org.bilbrook.server.node.NodeMetrics;
import org.bilbrook.transport.DurationHistogram;

/** The durations of the leader's stages. The sequencer's thread records, and any thread reads. */
public final class StageTimer {
  private static final long MAX_DURATION_NS = 60_000_000_000L;

  /** The stages of a batch, in order. */
  public enum Stage {
    /** From the end of its last slot until the merge starts. */
    WINDOW,
    MERGE,
    /** From the proposal until the commit is applied. */
    COMMIT,
    /** From then until the batch is released to every participant. */
    RELEASE
  }

  /** One stage's durations over batches. */
  record Summary(String stage, long count, long p50Us, long p99Us, long maxUs) {}

  private final Map<Stage, SingleWriterRecorder> recorders = new EnumMap<>(Stage.class);
  private final Map<Stage, DurationHistogram> histograms = new EnumMap<>(Stage.class);

  public StageTimer() {
    for (Stage stage : Stage.values()) {
      recorders.put(stage, new SingleWriterRecorder(1000, MAX_DURATION_NS, 2));
      histograms.put(stage, new DurationHistogram());
    }
  }

  public void recordDuration(Stage stage, long durationNs) {
    requireNonNull(recorders.get(stage)).recordValue(Math.clamp(durationNs, 0, MAX_DURATION_NS));
    requireNonNull(histograms.get(stage)).recordDuration(durationNs);
  }

  public void addMetrics(NodeMetrics metrics) {
    histograms.forEach(
        (stage, histogram) ->
            metrics.addHistogram(
                "sequencer_stage_seconds",
                "Time that a batch spends in each stage on the leader",
                histogram,
                "stage",
                stage.name().toLowerCase(Locale.ROOT)));
  }

  /** Returns the durations since the previous call. */
  public List<Summary> drainSummaries() {
    List<Summary> summaries = new ArrayList<>();
    for (Stage stage : Stage.values()) {
      Histogram durationsNs = requireNonNull(recorders.get(stage)).getIntervalHistogram();
      summaries.add(
          new Summary(
              stage.name().toLowerCase(Locale.ROOT),
              durationsNs.getTotalCount(),
              durationsNs.getValueAtPercentile(50) / 1000,
              durationsNs.getValueAtPercentile(99) / 1000,
              durationsNs.getMaxValue() / 1000));
    }
    return summaries;
  }
}
