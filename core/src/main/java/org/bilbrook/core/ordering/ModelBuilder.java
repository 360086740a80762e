package org.bilbrook.core.ordering;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.bilbrook.core.clock.ClockStatus;
import org.bilbrook.core.clock.ClockSummary;
import org.bilbrook.protocol.GatewayModel;
import org.bilbrook.protocol.Model;

/**
 * Builds the next model from the ingresses' clock summaries: residual shapes, minimax offsets, the
 * threshold and race penalties. Every model is sent to every participant, so one is built only when
 * it differs materially from the model in force, and shapes that barely moved are kept.
 *
 * <p>Takes up to a second: call it off the hot path. Not thread-safe.
 */
public final class ModelBuilder {
  /**
   * Distances are the largest difference between two distribution functions, which bounds the error
   * of any pair probability. A shape closer than this to the published one is kept.
   */
  private static final double MIN_REFRESH_DISTANCE = 0.02;

  /** A model is due when the weighted mean distance of all gateways exceeds this. */
  private static final double MAX_MEAN_DISTANCE = 0.03;

  /** A model is due when one gateway's distance exceeds this. */
  private static final double MAX_DISTANCE = 0.15;

  /** A model is due when a penalty is off by this share of its gateway's deviation. */
  private static final double MAX_PENALTY_ERROR_RATIO = 0.05;

  /** Limits how far one gateway can steer the others' offsets by sending most of the orders. */
  private static final double MAX_RATE_SHARE = 0.15;

  private static final int MIN_PENALTY_ERROR_NS = 500;
  private static final int MAX_BACKDATING_EXCESS_NS = 1_000_000_000;

  private final Map<Integer, Residual> residualByGateway = new HashMap<>();

  /**
   * Returns the successor of {@code current}, or empty if nothing changed materially. A new
   * gateway, flag or penalty always yields a model.
   *
   * @param current the model in force, or the last one returned
   * @param summaries the latest summary of each gateway. A listed gateway without one keeps its
   *     shape, flags and penalty, so a new leader loses nothing
   */
  public Optional<PreparedModel> buildModel(
      PreparedModel current, Collection<ClockSummary> summaries) {
    Model model = current.getModel();
    SortedMap<Integer, Residual> residuals = new TreeMap<>();
    for (ClockSummary summary : summaries) {
      residuals.put(summary.gatewayId(), deriveResidual(summary, model));
    }
    Map<Integer, Double> weights = computeWeights(residuals.values());
    Map<Integer, Double> distances = new HashMap<>();
    residuals.forEach(
        (gatewayId, residual) ->
            distances.put(gatewayId, computeDistance(residual, model.getEntry(gatewayId))));
    if (!hasNewGatewayOrFlag(residuals.values(), model)
        && !hasMaterialDistance(distances, weights)
        && !hasMaterialPenaltyChange(residuals.values(), model)) {
      return Optional.empty();
    }

    SortedMap<Integer, int[]> quantiles = new TreeMap<>();
    model.getEntries().forEach((gatewayId, entry) -> quantiles.put(gatewayId, getQuantiles(entry)));
    residuals.forEach(
        (gatewayId, residual) -> {
          if (!quantiles.containsKey(gatewayId)
              || residual.getFlags() != 0
              || distances.getOrDefault(gatewayId, 0.0) > MIN_REFRESH_DISTANCE) {
            quantiles.put(gatewayId, residual.quantilesNs());
          }
        });
    return Optional.of(solveModel(current, quantiles, residuals, weights));
  }

  private static PreparedModel solveModel(
      PreparedModel current,
      SortedMap<Integer, int[]> quantiles,
      Map<Integer, Residual> residuals,
      Map<Integer, Double> weights) {
    Model model = current.getModel();
    List<Integer> gatewayIds = List.copyOf(quantiles.keySet());
    List<int[]> quantilesByIndex = new ArrayList<>(List.of(getQuantiles(model.getDefaultEntry())));
    quantilesByIndex.addAll(quantiles.values());
    double idleWeight = 0.5 / quantilesByIndex.size();
    double[] weightsByIndex = new double[quantilesByIndex.size()];
    Arrays.setAll(
        weightsByIndex,
        i -> i == 0 ? idleWeight : weights.getOrDefault(gatewayIds.get(i - 1), idleWeight));
    MedianTable table =
        current
            .getMedianTable()
            .deriveTable(quantilesByIndex.stream().map(Shape::new).toArray(Shape[]::new));
    OffsetSolver.Solution solution = OffsetSolver.solveOffsets(table, weightsByIndex);

    GatewayModel defaultEntry =
        createEntry(0, 0, quantilesByIndex.get(0), solution.locationsNs()[0]);
    Map<Integer, GatewayModel> entries = new HashMap<>();
    for (int i = 1; i < quantilesByIndex.size(); i++) {
      int gatewayId = gatewayIds.get(i - 1);
      GatewayModel previous = model.getEntry(gatewayId);
      Residual residual = residuals.get(gatewayId);
      entries.put(
          gatewayId,
          createEntry(
              residual == null ? previous.getFlags() : residual.getFlags(),
              residual == null ? previous.getPenaltyNs() : 0,
              quantilesByIndex.get(i),
              solution.locationsNs()[i]));
    }
    applyPenalties(entries, defaultEntry, residuals.values());
    int thresholdPpm = (int) Math.ceil(solution.threshold() * 1e6);
    return new PreparedModel(new Model(thresholdPpm, defaultEntry, entries), table);
  }

  private static void applyPenalties(
      Map<Integer, GatewayModel> entries, GatewayModel defaultEntry, Collection<Residual> all) {
    List<Residual> degraded = all.stream().filter(Residual::isDegraded).toList();
    if (degraded.isEmpty()) {
      return;
    }
    RacePenalty racePenalty = createRacePenalty(entries.values(), defaultEntry);
    for (Residual residual : degraded) {
      entries.computeIfPresent(
          residual.summary().gatewayId(),
          (gatewayId, entry) ->
              new GatewayModel(
                  entry.getFlags(),
                  entry.getShapeOffsetNs(),
                  residual.computePenaltyNs(racePenalty, entry.getShapeOffsetNs()),
                  entry.copyKnotsNs()));
    }
  }

  private static RacePenalty createRacePenalty(
      Collection<GatewayModel> entries, GatewayModel defaultEntry) {
    List<int[]> healthyKnotsNs =
        entries.stream().filter(e -> e.getFlags() == 0).map(GatewayModel::copyKnotsNs).toList();
    return new RacePenalty(
        healthyKnotsNs.isEmpty() ? List.of(defaultEntry.copyKnotsNs()) : healthyKnotsNs);
  }

  private static GatewayModel createEntry(
      int flags, int penaltyNs, int[] quantilesNs, int locationNs) {
    int shapeOffsetNs = quantilesNs[Shape.MEDIAN_INDEX] - locationNs;
    return new GatewayModel(
        flags, shapeOffsetNs, penaltyNs, shiftKnots(quantilesNs, -shapeOffsetNs));
  }

  private Residual deriveResidual(ClockSummary summary, Model model) {
    Residual cached = residualByGateway.get(summary.gatewayId());
    if (cached != null && cached.summary().equals(summary)) {
      return cached;
    }
    // A gateway beyond the window has no accepted orders, and its shape must not affect the solve.
    int[] quantilesNs =
        summary.status().isBeyondWindow()
            ? getQuantiles(model.getDefaultEntry())
            : ResidualQuantiles.computeQuantiles(
                summary.jitterKnotsNs(), summary.ordersPerSecond(), summary.offsetDeviationNs());
    Residual residual = new Residual(summary, quantilesNs, new Shape(quantilesNs));
    residualByGateway.put(summary.gatewayId(), residual);
    return residual;
  }

  /** Half of the total weight is shared equally, and half in proportion to the order rates. */
  private static Map<Integer, Double> computeWeights(Collection<Residual> residuals) {
    double totalRate = residuals.stream().mapToDouble(Residual::getRate).sum();
    Map<Integer, Double> weights = new HashMap<>();
    for (Residual residual : residuals) {
      weights.put(
          residual.summary().gatewayId(),
          0.5 / residuals.size() + 0.5 * Math.min(MAX_RATE_SHARE, residual.getRate() / totalRate));
    }
    return weights;
  }

  private static double computeDistance(Residual residual, GatewayModel entry) {
    double shiftNs = (double) entry.getShapeOffsetNs() - residual.quantilesNs()[Shape.MEDIAN_INDEX];
    double distance = 0;
    for (int i = 0; i <= Shape.BIN_COUNT; i++) {
      double probability = residual.shape().getProbabilityBelow(entry.getKnotNs(i) + shiftNs);
      distance = Math.max(distance, Math.abs(probability - (double) i / Shape.BIN_COUNT));
    }
    return distance;
  }

  private static boolean hasNewGatewayOrFlag(Collection<Residual> residuals, Model model) {
    for (Residual residual : residuals) {
      GatewayModel entry = model.getEntries().get(residual.summary().gatewayId());
      if (entry == null || entry.getFlags() != residual.getFlags()) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasMaterialDistance(
      Map<Integer, Double> distances, Map<Integer, Double> weights) {
    double meanDistance = 0;
    for (Map.Entry<Integer, Double> distance : distances.entrySet()) {
      if (distance.getValue() > MAX_DISTANCE) {
        return true;
      }
      meanDistance += distance.getValue() * weights.getOrDefault(distance.getKey(), 0.0);
    }
    return meanDistance > MAX_MEAN_DISTANCE;
  }

  private static boolean hasMaterialPenaltyChange(Collection<Residual> residuals, Model model) {
    List<Residual> degraded = residuals.stream().filter(Residual::isDegraded).toList();
    if (degraded.isEmpty()) {
      return false;
    }
    RacePenalty racePenalty =
        createRacePenalty(model.getEntries().values(), model.getDefaultEntry());
    for (Residual residual : degraded) {
      GatewayModel entry = model.getEntry(residual.summary().gatewayId());
      int errorNs =
          residual.computePenaltyNs(racePenalty, entry.getShapeOffsetNs()) - entry.getPenaltyNs();
      double maxErrorNs = MAX_PENALTY_ERROR_RATIO * residual.shape().getDeviationNs();
      if (Math.abs(errorNs) > Math.max(MIN_PENALTY_ERROR_NS, maxErrorNs)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the quantiles of an entry's residual before its shape offset is subtracted. */
  private static int[] getQuantiles(GatewayModel entry) {
    return shiftKnots(entry.copyKnotsNs(), entry.getShapeOffsetNs());
  }

  private static int[] shiftKnots(int[] knotsNs, int shiftNs) {
    return Arrays.stream(knotsNs).map(knotNs -> knotNs + shiftNs).toArray();
  }

  /** The distribution of a gateway's handed time minus true time, before any shape offset. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
  private record Residual(ClockSummary summary, int[] quantilesNs, Shape shape) {
    boolean isDegraded() {
      return summary.status().isDegraded();
    }

    int getFlags() {
      return (summary.status().isFlagged() ? GatewayModel.FLAG_DEGRADED : 0)
          | (summary.status() == ClockStatus.BACKDATING ? GatewayModel.FLAG_BACKDATING : 0);
    }

    /** Returns a positive, finite rate whatever the summary holds. */
    double getRate() {
      double rate = summary.ordersPerSecond();
      return Double.isFinite(rate) ? Math.max(1, rate) : 1;
    }

    int computePenaltyNs(RacePenalty racePenalty, int shapeOffsetNs) {
      return racePenalty.computePenaltyNs(shiftKnots(quantilesNs, -shapeOffsetNs))
          + Math.max(0, Math.min(MAX_BACKDATING_EXCESS_NS, summary.backdatingExcessNs()));
    }
  }
}
