package org.bilbrook.checker.report;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The result of one run. Components are the keys of report.json in snake case, and null means that
 * a figure has no data. Violations cover the whole run, and figures the measurement period.
 *
 * @param ordersPerSecond acknowledged orders a second
 * @param unjudged by violation key, why the run shows neither that the promise held nor that it
 *     broke
 * @param failures the nodes and clients that failed by themselves
 * @param voidReason why the run does not count, or null if it does
 * @param exemptTrueTimeInversions pairs against true time with a backdated order, or with an order
 *     from an undeclared clock event before its gateway was flagged
 * @param maxFlaggedRefusalShare the highest refusal share of an honest gateway while it is flagged
 * @param timeUncertaintyUs the amount by which time comparisons across machines were widened
 */
public record Report(
    String scenario,
    @Nullable Double offeredShare,
    long ordersPerSecond,
    Orders orders,
    Map<String, Long> violations,
    Map<String, List<String>> unjudged,
    List<String> failures,
    @Nullable String voidReason,
    long reportedBoundInversions,
    @Nullable Double healthyRefusalShare,
    @Nullable Double maxGatewayRefusalShare,
    Latency latencyUs,
    Percentiles coreLatencyUs,
    Percentiles ackLatencyUs,
    Percentiles spreadUs,
    Percentiles coreSpreadUs,
    @Nullable Double maxOnTimeSpreadUs,
    @Nullable Double maxLeadUs,
    @Nullable Double healthyLateShare,
    Fairness fairness,
    @Nullable Double maxDetectionMs,
    long falseFlagCount,
    @Nullable Double maxOutageMs,
    @Nullable Double fullRestartMs,
    @Nullable Double maxCatchUpMs,
    long exemptTrueTimeInversions,
    @Nullable Double maxFlaggedRefusalShare,
    double timeUncertaintyUs,
    ThreadedClients threadedClients,
    Details details) {

  /** Stands for the latency of an order that was refused or never delivered. */
  public static final double INFINITE_US = 1e12;

  /** The violation keys of the promises that assume spare capacity. */
  public static final Set<String> CAPACITY_DEPENDENT_KEYS =
      Set.of(
          "spread",
          "punctual_refusal",
          "clock_flag",
          "false_flag",
          "reported_bound",
          "loose_bound",
          "first_delivery",
          "win_ratio");

  private static final ObjectMapper MAPPER =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  /** {@code fenced} orders were outstanding when their gateway restarted without memory. */
  public record Orders(
      long submitted,
      long acknowledged,
      long refused,
      long unresolved,
      long fenced,
      Map<String, Long> refusedByReason) {}

  /** A distribution in microseconds. */
  public record Percentiles(
      @Nullable Double p50, @Nullable Double p99, @Nullable Double p999, @Nullable Double max) {}

  /** {@link Percentiles} with the highest p99 of any one second. */
  public record Latency(
      @Nullable Double p50,
      @Nullable Double p99,
      @Nullable Double p999,
      @Nullable Double max,
      @Nullable Double worstSecondP99) {
    public Latency(Percentiles all, @Nullable Double worstSecondP99) {
      this(all.p50, all.p99, all.p999, all.max, worstSecondP99);
    }
  }

  /**
   * {@code minWinRatio} and {@code maxWinRatio} cover healthy gateways.
   *
   * @param unjudgedReason why the figures that compare with true time may be wrong, or null
   */
  public record Fairness(
      @Nullable Double accuracy,
      @Nullable Double rawAccuracy,
      @Nullable Double referenceAccuracy,
      @Nullable Double gain,
      @Nullable Double minWinRatio,
      @Nullable Double maxWinRatio,
      @Nullable Double minDegradedWinRatio,
      @Nullable Double maxDegradedWinRatio,
      @Nullable Double calibrationError,
      @Nullable Double maxThreshold,
      @Nullable Double boundRatioP50,
      @Nullable Double boundRatioP99,
      long racePairCount,
      @Nullable String unjudgedReason) {}

  /**
   * The figures of the healthy threaded clients, which the other figures include.
   *
   * @param spreadUs from a batch's first delivery to each threaded participant's
   */
  public record ThreadedClients(
      long gatewayCount,
      long participantCount,
      @Nullable Double refusalShare,
      Percentiles latencyUs,
      Percentiles ackLatencyUs,
      Percentiles spreadUs,
      @Nullable Double lateShare) {}

  /**
   * Data for diagnosis and plots. Times in seconds count from the end of warm-up.
   *
   * @param checkedReleaseCount batches whose release time was known, and so checked
   * @param probeKeyCount keys received by the sessions that ask for batches early
   * @param ordersWithoutModel orders whose model was published before the recording began, so that
   *     their probabilities were not checked
   * @param participantsBehind participants that had not reached the end of the feed
   * @param slowestBatches the slowest 1%, and at most 1,000, with the slowest first
   * @param leadsUs the median lead of each healthy participant
   */
  public record Details(
      double durationSeconds,
      int gatewayCount,
      int participantCount,
      long batchCount,
      long modelCount,
      long checkedReleaseCount,
      long probeKeyCount,
      long ordersWithoutModel,
      long participantsBehind,
      Orders warmupOrders,
      long warmupFalseFlagCount,
      Map<String, List<String>> violationExamples,
      Map<String, Percentiles> stagesUs,
      @JsonIgnore List<SlowBatch> slowestBatches,
      List<Fault> faults,
      List<Detection> detections,
      List<Second> seconds,
      List<WinRatio> winRatios,
      List<CalibrationBin> calibration,
      List<Double> leadsUs,
      List<ParticipantCounts> participants,
      List<GatewayCounts> gateways,
      List<ClockError> clockErrors,
      List<ClockTrace> clockTraces) {}

  /** The true times at which clients observed a batch. */
  public record SlowBatch(
      long batchNumber,
      long oldestOrderNs,
      long releaseTimeNs,
      long firstDeliveryNs,
      long lastDeliveryNs,
      int lastParticipantIndex) {
    public long getLatencyNs() {
      return lastDeliveryNs - oldestOrderNs;
    }
  }

  /**
   * One injected fault, with the longest outage that overlaps it and the refusals until the next
   * fault.
   */
  public record Fault(
      String description,
      double startSeconds,
      double endSeconds,
      @Nullable Double outageMs,
      Map<String, Long> refusedByReason) {}

  /** The batches that a healthy participant received last, and those marked late. */
  public record ParticipantCounts(int index, long lastCount, long lateCount) {}

  /** A healthy gateway's outcomes outside fault windows. */
  public record GatewayCounts(int gatewayId, long outcomeCount, long refusalCount) {}

  /** One undeclared clock error above 150 microseconds. */
  public record Detection(
      int gatewayId, double startSeconds, double detectionMs, boolean flagged) {}

  /** One second of the measurement period, fault windows included. */
  public record Second(
      int second,
      long acknowledged,
      long refused,
      long healthyLateDeliveries,
      Percentiles latencyUs,
      Percentiles spreadUs,
      double stallShare) {}

  /** {@code rawRatio} is the ratio that sorting by stamp would give. */
  public record WinRatio(
      int gatewayId, boolean degraded, double expectedWins, double ratio, double rawRatio) {}

  /** The mean published probability of a tenth of the range, and the observed frequency. */
  public record CalibrationBin(double published, double observed, long pairCount) {}

  /** A gateway's mean stamp error, and the mean correction that the service applied. */
  public record ClockError(int gatewayId, double trueUs, double learnedUs) {}

  /** One gateway's clock over time. */
  public record ClockTrace(int gatewayId, List<ClockPoint> points) {}

  /** The means over a short interval of one gateway's orders. */
  public record ClockPoint(
      double seconds, double trueUs, double learnedUs, double declaredBoundUs, boolean flagged) {}

  public boolean hasViolation() {
    return violations.values().stream().anyMatch(count -> count > 0);
  }

  /** Returns whether a promise was broken that must hold even under overload. */
  public boolean hasSafetyViolation() {
    return violations.entrySet().stream()
        .anyMatch(
            entry -> entry.getValue() > 0 && !CAPACITY_DEPENDENT_KEYS.contains(entry.getKey()));
  }

  /** Returns whether a promise was broken, or a node or client failed by itself. */
  public boolean hasFailed() {
    return hasViolation() || !failures.isEmpty();
  }

  @JsonIgnore
  public boolean isVoid() {
    return voidReason != null;
  }

  /**
   * Returns 1 if the run {@link #hasFailed}, otherwise 2 if it is void, otherwise 0.
   *
   * @param areOutcomesRequired whether an unresolved order is a failure too
   */
  public int computeExitStatus(boolean areOutcomesRequired) {
    if (hasFailed() || (areOutcomesRequired && orders.unresolved() > 0)) {
      return 1;
    }
    return isVoid() ? 2 : 0;
  }

  public String formatSummary() {
    return SummaryFormatter.formatSummary(this);
  }

  public void writeJson(Path file) throws IOException {
    writeJson(file, Map.of());
  }

  /** Also writes each entry of {@code extraValues} as a top-level key. */
  public void writeJson(Path file, Map<String, ?> extraValues) throws IOException {
    ObjectNode root = MAPPER.valueToTree(this);
    extraValues.forEach((key, value) -> root.set(key, MAPPER.valueToTree(value)));
    Files.writeString(
        file, MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(root) + "\n");
  }
}
