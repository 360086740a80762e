package org.bilbrook.core.ordering;

import static org.bilbrook.core.ordering.Residual.getQuantiles;
import static org.bilbrook.core.ordering.Residual.shiftKnots;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.bilbrook.core.clock.ClockStatus;
import org.bilbrook.core.clock.ClockSummary;
import org.bilbrook.core.clock.PathEvidence;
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

  /** Covers the solver's rounding of quantiles, at the narrowest shapes that are published. */
  private static final int THRESHOLD_MARGIN_PPM = 2;

  private static final int MIN_PENALTY_ERROR_NS = 500;

  // A model is due when a rule's maxLoweringNs is off by this factor, plus this much.
  private static final long MAX_LOWERING_RATIO = 4;
  private static final int MIN_LOWERING_ERROR_NS = 2_000;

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
    return buildModel(current, summaries, Set.of());
  }

  /** Builds a model that also drops the entries of {@code departedIds}, which have no summaries. */
  public Optional<PreparedModel> buildModel(
      PreparedModel current, Collection<ClockSummary> summaries, Set<Integer> departedIds) {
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
    if (departedIds.isEmpty()
        && !hasNewGatewayOrFlag(residuals.values(), model)
        && !hasMaterialDistance(distances, weights)
        && !hasMaterialPenaltyChange(residuals.values(), current)) {
      return Optional.empty();
    }

    SortedMap<Integer, int[]> quantiles = new TreeMap<>();
    model.getEntries().forEach((gatewayId, entry) -> quantiles.put(gatewayId, getQuantiles(entry)));
    quantiles.keySet().removeAll(departedIds);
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

  /**
   * Returns {@code current} with the flags and penalties of {@code summaries}, or {@code current}
   * itself if they do not differ materially. It keeps every shape, and so takes about a millisecond
   * where {@link #buildModel} takes up to a second.
   */
  public static PreparedModel revisePenalties(
      PreparedModel current, Collection<ClockSummary> summaries) {
    Model model = current.getModel();
    List<Residual> residuals =
        summaries.stream().map(summary -> Residual.deriveFrom(summary, model)).toList();
    if (!hasNewGatewayOrFlag(residuals, model) && !hasMaterialPenaltyChange(residuals, current)) {
      return current;
    }
    Map<Integer, GatewayModel> entries = new HashMap<>(model.getEntries());
    for (Residual residual : residuals) {
      int gatewayId = residual.summary().gatewayId();
      GatewayModel entry = model.getEntry(gatewayId);
      entries.put(
          gatewayId,
          new GatewayModel(residual.getFlags(), entry.getShapeOffsetNs(), 0, entry.copyKnotsNs()));
    }
    Map<Integer, SequenceRule> rules = new HashMap<>(current.getSequenceRules());
    applyPenalties(entries, rules, model.getDefaultEntry(), residuals);
    return new PreparedModel(
        current, new Model(model.getThresholdPpm(), model.getDefaultEntry(), entries), rules);
  }

  /**
   * Returns a summary from which an ingress resumes the flag that {@code model} has for a gateway,
   * or empty if the gateway is not degraded. A model does not say why a clock is degraded, so the
   * status is the one that also keeps the reported bound untrusted.
   */
  public static Optional<ClockSummary> recoverSummary(Model model, int gatewayId) {
    if (!isDegraded(model, gatewayId)) {
      return Optional.empty();
    }
    GatewayModel entry = model.getEntry(gatewayId);
    boolean isBackdating = (entry.getFlags() & GatewayModel.FLAG_BACKDATING) != 0;
    return Optional.of(
        new ClockSummary(
            gatewayId,
            isBackdating ? ClockStatus.BACKDATING : ClockStatus.BOUND_REFUTED,
            getQuantiles(entry),
            0,
            0,
            isBackdating ? entry.getPenaltyNs() : 0,
            PathEvidence.NONE));
  }

  /** Returns whether {@code model} flags a gateway for more than being beyond the window. */
  public static boolean isDegraded(Model model, int gatewayId) {
    GatewayModel entry = model.getEntry(gatewayId);
    return entry.getFlags() != 0
        && (entry.getPenaltyNs() > 0
            || !Arrays.equals(getQuantiles(entry), getQuantiles(model.getDefaultEntry())));
  }

  /**
   * Returns {@code model} with only the entries of degraded gateways. Those beyond the first {@code
   * maxShapeCount} keep their flags and penalties, but take the default shape.
   */
  public static Model retainDegradedEntries(Model model, int maxShapeCount) {
    Map<Integer, GatewayModel> entries = new HashMap<>();
    model
        .getEntries()
        .forEach(
            (gatewayId, entry) -> {
              if (isDegraded(model, gatewayId)) {
                GatewayModel source =
                    entries.size() < maxShapeCount ? entry : model.getDefaultEntry();
                entries.put(
                    gatewayId,
                    new GatewayModel(
                        entry.getFlags(),
                        source.getShapeOffsetNs(),
                        entry.getPenaltyNs(),
                        source.copyKnotsNs()));
              }
            });
    return new Model(model.getThresholdPpm(), model.getDefaultEntry(), entries);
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
    Map<Integer, SequenceRule> rules = new HashMap<>(current.getSequenceRules());
    rules.keySet().retainAll(entries.keySet());
    applyPenalties(entries, rules, defaultEntry, residuals.values());
    int thresholdPpm = (int) Math.ceil(solution.threshold() * 1e6) + THRESHOLD_MARGIN_PPM;
    var prepared = new PreparedModel(new Model(thresholdPpm, defaultEntry, entries), table, rules);
    BoundLimits.checkShapeMovements(prepared);
    return prepared;
  }

  private static void applyPenalties(
      Map<Integer, GatewayModel> entries,
      Map<Integer, SequenceRule> rules,
      GatewayModel defaultEntry,
      Collection<Residual> all) {
    var racePenalty = new RacePenalty(entries, defaultEntry, all);
    for (Residual residual : all) {
      int gatewayId = residual.summary().gatewayId();
      GatewayModel entry = entries.get(gatewayId);
      if (entry != null) {
        int offsetNs = entry.getShapeOffsetNs();
        int penaltyNs = limitEarlyShift(offsetNs, racePenalty.computePenaltyNs(residual, offsetNs));
        entries.put(
            gatewayId,
            new GatewayModel(entry.getFlags(), offsetNs, penaltyNs, entry.copyKnotsNs()));
        rules.put(gatewayId, residual.rule());
      }
    }
  }

  /**
   * Returns {@code penaltyNs}, raised until an order's key precedes its time by at most {@link
   * PreparedModel#MAX_EARLY_SHIFT_NS}.
   */
  private static int limitEarlyShift(int shapeOffsetNs, int penaltyNs) {
    return Math.max(penaltyNs, shapeOffsetNs - PreparedModel.MAX_EARLY_SHIFT_NS);
  }

  private static GatewayModel createEntry(
      int flags, int penaltyNs, int[] quantilesNs, int locationNs) {
    int shapeOffsetNs = quantilesNs[Shape.MEDIAN_INDEX] - locationNs;
    return new GatewayModel(
        flags,
        shapeOffsetNs,
        limitEarlyShift(shapeOffsetNs, penaltyNs),
        shiftKnots(quantilesNs, -shapeOffsetNs));
  }

  private Residual deriveResidual(ClockSummary summary, Model model) {
    Residual cached = residualByGateway.get(summary.gatewayId());
    if (cached != null && cached.summary().equals(summary)) {
      return cached;
    }
    Residual residual = Residual.deriveFrom(summary, model);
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
      if (entry == null
          || entry.getFlags() != residual.getFlags()
          || (residual.summary().isPenaltyWaived() && entry.getPenaltyNs() > 0)) {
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

  private static boolean hasMaterialPenaltyChange(
      Collection<Residual> residuals, PreparedModel current) {
    Model model = current.getModel();
    var racePenalty = new RacePenalty(model.getEntries(), model.getDefaultEntry(), residuals);
    for (Residual residual : residuals) {
      GatewayModel entry = model.getEntry(residual.summary().gatewayId());
      int offsetNs = entry.getShapeOffsetNs();
      int errorNs =
          limitEarlyShift(offsetNs, racePenalty.computePenaltyNs(residual, offsetNs))
              - entry.getPenaltyNs();
      double maxErrorNs = MAX_PENALTY_ERROR_RATIO * residual.shape().getDeviationNs();
      if (hasMaterialRuleChange(residual, current)
          || Math.abs(errorNs) > Math.max(MIN_PENALTY_ERROR_NS, maxErrorNs)) {
        return true;
      }
    }
    return false;
  }

  /** A new leader has the logged model, but not its sequence rules. */
  private static boolean hasMaterialRuleChange(Residual residual, PreparedModel current) {
    int currentNs = current.getSequenceRule(residual.summary().gatewayId()).maxLoweringNs();
    int nextNs = residual.rule().maxLoweringNs();
    return Math.max(currentNs, nextNs)
        > MAX_LOWERING_RATIO * Math.min(currentNs, nextNs) + MIN_LOWERING_ERROR_NS;
  }
}
