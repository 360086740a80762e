package org.bilbrook.core.ordering;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.bilbrook.protocol.GatewayModel;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.Model;

/**
 * A {@link Model} with the tables that ordering needs. They are a deterministic function of the
 * model, so any participant can recompute them. Immutable and thread-safe.
 *
 * <p>Preparation is quadratic in the gateway count: keep it off the hot path, and use {@link
 * #prepareNext} where a previous model is at hand.
 */
public final class PreparedModel {
  /** Standard deviation assumed for a gateway whose clock has not been learned yet. */
  static final int DEFAULT_DEVIATION_NS = 25_000;

  /** Limits {@link #getMaxEarlyShiftNs}, because every batch waits for that long. */
  static final int MAX_EARLY_SHIFT_NS = 250_000;

  /** A median that is an integer up to rounding error is an even pair, which is not swapped. */
  private static final double MARGIN_TOLERANCE_NS = 0.01;

  private static final int COARSE_MARGIN_SHIFT = 3;
  private static final int UNLIMITED_COARSE_MARGIN = 0xff;

  private final Model model;
  private final MedianTable medianTable;
  private final int entryCount;

  /** Index 0 is the default entry, and listed gateways follow by ascending identifier. */
  private final short[] indexByGateway;

  private final int[] shapeOffsetsNs = new int[Limits.MAX_GATEWAY_COUNT];
  private final int[] penaltiesNs = new int[Limits.MAX_GATEWAY_COUNT];
  private final int[] movementBoundsNs;

  /**
   * At {@code later * entryCount + earlier}: the margin rounded up to units of 8 ns, in a table
   * that fits the processor's cache.
   */
  private final byte[] coarseMargins;

  // By gateway, its largest margin as the earlier and as the later of a pair, and at least 1.
  private final int[] maxEarlierMarginsNs;
  private final int[] maxLaterMarginsNs;

  /** The median of each entry's residual. */
  private final int[] locationsNs;

  private final int maxEarlyShiftNs;

  private final Map<Integer, SequenceRule> sequenceRules;

  /** {@code previousTable} only saves time: the result does not depend on it. */
  PreparedModel(Model model, MedianTable previousTable, Map<Integer, SequenceRule> sequenceRules) {
    this.sequenceRules = sequenceRules;
    this.model = model;
    indexByGateway = new short[Limits.MAX_GATEWAY_COUNT];
    movementBoundsNs = new int[Limits.MAX_GATEWAY_COUNT];
    List<GatewayModel> entries = new ArrayList<>(List.of(model.getDefaultEntry()));
    for (Map.Entry<Integer, GatewayModel> entry : model.getEntries().entrySet()) {
      indexByGateway[entry.getKey()] = (short) entries.size();
      entries.add(entry.getValue());
    }
    entryCount = entries.size();
    medianTable =
        previousTable.deriveTable(
            entries.stream().map(entry -> new Shape(entry.copyKnotsNs())).toArray(Shape[]::new));
    locationsNs = entries.stream().mapToInt(e -> e.getKnotNs(Shape.MEDIAN_INDEX)).toArray();
    int[] boundsNs = computeMovementBounds();
    coarseMargins = new byte[entryCount * entryCount];
    maxEarlierMarginsNs = new int[Limits.MAX_GATEWAY_COUNT];
    maxLaterMarginsNs = new int[Limits.MAX_GATEWAY_COUNT];
    fillMarginLimits();
    Arrays.setAll(movementBoundsNs, gatewayId -> boundsNs[indexByGateway[gatewayId]]);
    maxEarlyShiftNs = fillShifts();
  }

  /** Shares the tables of {@code source}, so every gateway must have the same knots in both. */
  PreparedModel(PreparedModel source, Model model, Map<Integer, SequenceRule> sequenceRules) {
    this.sequenceRules = sequenceRules;
    this.model = model;
    medianTable = source.medianTable;
    entryCount = source.entryCount;
    indexByGateway = source.indexByGateway;
    movementBoundsNs = source.movementBoundsNs;
    coarseMargins = source.coarseMargins;
    maxEarlierMarginsNs = source.maxEarlierMarginsNs;
    maxLaterMarginsNs = source.maxLaterMarginsNs;
    locationsNs = source.locationsNs;
    maxEarlyShiftNs = fillShifts();
  }

  /** Returns the model of a new cluster, in which every gateway uses the default entry. */
  public static PreparedModel createInitial() {
    int[] knotsNs = ResidualQuantiles.computeNormalQuantiles(DEFAULT_DEVIATION_NS);
    return prepareModel(new Model(500_000, new GatewayModel(0, 0, 0, knotsNs), Map.of()));
  }

  /** Prepares {@code model} from nothing. */
  public static PreparedModel prepareModel(Model model) {
    return new PreparedModel(model, MedianTable.EMPTY, Map.of());
  }

  /**
   * Returns the same as {@link #prepareModel}, but reuses the work for shapes that are unchanged.
   */
  public PreparedModel prepareNext(Model nextModel) {
    return new PreparedModel(nextModel, medianTable, Map.of());
  }

  public Model getModel() {
    return model;
  }

  public int getShapeOffsetNs(int gatewayId) {
    return shapeOffsetsNs[gatewayId];
  }

  public int getPenaltyNs(int gatewayId) {
    return penaltiesNs[gatewayId];
  }

  /**
   * Returns the gateway's rule. It applies before times are published, so it is no part of the
   * {@link Model}, and only the result of a {@link ModelBuilder} has any.
   */
  public SequenceRule getSequenceRule(int gatewayId) {
    return sequenceRules.getOrDefault(gatewayId, SequenceRule.RUNNING_MAXIMUM);
  }

  Map<Integer, SequenceRule> getSequenceRules() {
    return sequenceRules;
  }

  /**
   * Returns what the neighbour pass adds to the gateway's declared bound. The pass exchanges two
   * orders only if their keys differ by less than the sum of their gateways' movement bounds.
   */
  public int getMovementBoundNs(int gatewayId) {
    return movementBoundsNs[gatewayId];
  }

  /**
   * Returns how far the horizon must trail the closed slots; not negative. A key below the horizon,
   * as after a change of the model, is clamped to it.
   */
  public int getMaxEarlyShiftNs() {
    return maxEarlyShiftNs;
  }

  /**
   * Returns whether an order of {@code laterGatewayId} is likelier to be first than an order of
   * {@code earlierGatewayId} whose key is lower by {@code keyGapNs}, which is not negative.
   */
  public boolean isLaterKeyLikelierFirst(int earlierGatewayId, int laterGatewayId, long keyGapNs) {
    long limitNs = getMarginLimitNs(earlierGatewayId, laterGatewayId);
    // The limit decides unless the gap is within its last unit, or the margin exceeds its range.
    return keyGapNs < limitNs
        && (keyGapNs <= (int) limitNs - (1 << COARSE_MARGIN_SHIFT)
            || keyGapNs < getMarginNs(earlierGatewayId, laterGatewayId));
  }

  /** Returns the key gap below which the later key is the likelier first; may be negative. */
  int getMarginNs(int earlierGatewayId, int laterGatewayId) {
    return computeMarginNs(indexByGateway[earlierGatewayId], indexByGateway[laterGatewayId]);
  }

  /** Takes entry indexes. A table of these margins would need 64 MiB for 4,096 gateways. */
  private int computeMarginNs(int earlier, int later) {
    return (int) Math.ceil(computeMedianNs(earlier, later) - MARGIN_TOLERANCE_NS);
  }

  private double computeMedianNs(int earlier, int later) {
    return (double) medianTable.getMedianNs(later, earlier)
        + locationsNs[later]
        - locationsNs[earlier];
  }

  /** Returns an upper limit on {@link #getMarginNs}, without a branch and at a lower cost. */
  long getMarginLimitNs(int earlierGatewayId, int laterGatewayId) {
    return decodeMarginLimitNs(coarseMargins[getPairIndex(earlierGatewayId, laterGatewayId)]);
  }

  /** Returns a positive upper limit on {@link #getMarginNs} that needs no table of pairs. */
  int getMaxMarginNs(int earlierGatewayId, int laterGatewayId) {
    return Math.min(maxEarlierMarginsNs[earlierGatewayId], maxLaterMarginsNs[laterGatewayId]);
  }

  /** Copies the coarse margins at the first {@code count} of {@code pairIndexes}. */
  void copyCoarseMargins(int[] pairIndexes, byte[] target, int count) {
    byte[] margins = coarseMargins;
    for (int i = 0; i < count; i++) {
      target[i] = margins[pairIndexes[i]];
    }
  }

  static long decodeMarginLimitNs(byte coarseMargin) {
    long units = coarseMargin & 0xff;
    // Only UNLIMITED_COARSE_MARGIN carries into the ninth bit.
    return units << COARSE_MARGIN_SHIFT | ((units + 1) >> Byte.SIZE) << Integer.SIZE;
  }

  int getPairIndex(int earlierGatewayId, int laterGatewayId) {
    return indexByGateway[laterGatewayId] * entryCount + indexByGateway[earlierGatewayId];
  }

  /**
   * Returns the highest probability that a sort by key can override, computed from the knots alone.
   * In a valid model it is at most the published threshold.
   */
  public double computeMaxOverriddenProbability() {
    double maxProbability = 0.5;
    for (int later = 0; later < entryCount; later++) {
      Shape laterShape = medianTable.getShape(later);
      for (int earlier = 0; earlier < entryCount; earlier++) {
        Shape earlierShape = medianTable.getShape(earlier);
        // The worst case is an exact tie, and the margin bounds its probability.
        if (computeMarginNs(earlier, later) + 1.0
            > (maxProbability - 0.5) * laterShape.getMinDifferenceSlopeNs(earlierShape)) {
          double probability =
              earlierShape.getDifferenceProbability(
                  laterShape, (double) locationsNs[later] - locationsNs[earlier]);
          maxProbability = Math.max(maxProbability, probability);
        }
      }
    }
    return maxProbability;
  }

  MedianTable getMedianTable() {
    return medianTable;
  }

  /** Fills the coarse margins, and each gateway's largest ones. */
  private void fillMarginLimits() {
    int[] earlierMaximaNs = new int[entryCount];
    int[] laterMaximaNs = new int[entryCount];
    for (int later = 0; later < entryCount; later++) {
      for (int earlier = 0; earlier < entryCount; earlier++) {
        int marginNs = Math.max(0, computeMarginNs(earlier, later));
        int units = ((marginNs - 1) >> COARSE_MARGIN_SHIFT) + 1;
        coarseMargins[later * entryCount + earlier] =
            (byte) Math.min(UNLIMITED_COARSE_MARGIN, units);
        earlierMaximaNs[earlier] = Math.max(earlierMaximaNs[earlier], marginNs);
        laterMaximaNs[later] = Math.max(laterMaximaNs[later], marginNs);
      }
    }
    Arrays.setAll(maxEarlierMarginsNs, id -> Math.max(1, earlierMaximaNs[indexByGateway[id]]));
    Arrays.setAll(maxLaterMarginsNs, id -> Math.max(1, laterMaximaNs[indexByGateway[id]]));
  }

  /** Fills the shape offsets and the penalties, and returns the largest early shift. */
  private int fillShifts() {
    int maxShiftNs = 0;
    for (int gatewayId = 0; gatewayId < Limits.MAX_GATEWAY_COUNT; gatewayId++) {
      GatewayModel entry = model.getEntry(gatewayId);
      shapeOffsetsNs[gatewayId] = entry.getShapeOffsetNs();
      penaltiesNs[gatewayId] = entry.getPenaltyNs();
      maxShiftNs = Math.max(maxShiftNs, entry.getShapeOffsetNs() - entry.getPenaltyNs());
    }
    return Math.min(maxShiftNs, MAX_EARLY_SHIFT_NS);
  }

  /**
   * Returns each entry's movement bound. A pair's margin is divided in proportion to the two
   * deviations, so that one wide clock does not loosen precise clocks' bounds.
   */
  private int[] computeMovementBounds() {
    double[] deviationsNs = new double[entryCount];
    Arrays.setAll(deviationsNs, index -> medianTable.getShape(index).getDeviationNs());
    int[] boundsNs = new int[entryCount];
    for (int later = 0; later < entryCount; later++) {
      double maxMarginRatio = 0;
      for (int earlier = 0; earlier < entryCount; earlier++) {
        double medianNs = computeMedianNs(earlier, later);
        double marginNs = Math.ceil(Math.abs(medianNs) - MARGIN_TOLERANCE_NS);
        double deviationSumNs = deviationsNs[later] + deviationsNs[earlier];
        if (marginNs > maxMarginRatio * deviationSumNs) {
          maxMarginRatio = marginNs / deviationSumNs;
        }
      }
      boundsNs[later] = (int) Math.ceil(maxMarginRatio * deviationsNs[later]);
    }
    return boundsNs;
  }
}
