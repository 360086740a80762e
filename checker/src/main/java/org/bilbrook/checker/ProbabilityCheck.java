package org.bilbrook.checker;

import java.util.Arrays;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.Model;
import org.jspecify.annotations.Nullable;

/**
 * Checks every pair of orders under one model against the published probabilities.
 *
 * <p>The <i>gap</i> of a pair is the penalized time of the later-placed order minus that of the
 * earlier-placed one. The probability that the pair overrides falls as the gap grows. So for each
 * model this class finds a gap from which no pair of gateways can exceed the threshold (0 for a
 * correct model), and evaluates only the pairs below it, which a window sorted by time yields
 * directly. The smallest gap found acceptable for two gateways spares most evaluations.
 */
final class ProbabilityCheck {
  private static final double TOLERANCE = 0.001;
  private static final double ROUNDING_ERROR = 1e-9;

  /** Keys this close to even odds count as even. */
  private static final double EVEN_ODDS_RESOLUTION_NS = 0.01;

  private static final int TIE_HASH_SHIFT = 17;
  private static final int WINDOW_LENGTH = 1 << 16;

  /** Bounds the work for a badly broken order; further pairs of that order are not counted. */
  private static final int MAX_VIOLATIONS_PER_ORDER = 16;

  private final int gatewayCount;
  private final boolean isExact;
  private final double tolerance;
  private final ViolationLog violations;

  // Indexed by later gateway * gatewayCount + earlier gateway.
  private final double[] zeroGapProbabilities;
  private final int[] safeNeighbourGapsNs;
  private final int[] safeThresholdGapsNs;

  private final int[] penaltiesNs;
  private final long[] windowTimesNs = new long[WINDOW_LENGTH];
  private final int[] windowGatewayIds = new int[WINDOW_LENGTH];
  private ResidualDistribution @Nullable [] distributions;
  private long windowEnd;
  private long modelVersion = -1;
  private double thresholdLimit;
  private long safeGapNs;
  private long maxKeyNs;
  private long uncheckedOrderCount;

  ProbabilityCheck(RunDescription run, ViolationLog violations) {
    gatewayCount = run.gateways().size();
    isExact = run.hasExactChecks();
    tolerance = isExact ? ROUNDING_ERROR : TOLERANCE;
    this.violations = violations;
    zeroGapProbabilities = new double[gatewayCount * gatewayCount];
    safeNeighbourGapsNs = new int[gatewayCount * gatewayCount];
    safeThresholdGapsNs = new int[gatewayCount * gatewayCount];
    penaltiesNs = new int[gatewayCount];
  }

  /** Returns the number of orders under a model that was published before the recording began. */
  long getUncheckedOrderCount() {
    return uncheckedOrderCount;
  }

  void checkBatch(BatchView batch) {
    if (batch.hasModel()) {
      loadModel(batch.decodeModel(), batch.getBatchNumber());
    }
    ResidualDistribution[] current = distributions;
    if (current == null && (!isExact || batch.getOrderCount() == 0)) {
      uncheckedOrderCount += batch.getOrderCount();
      return;
    } else if (current == null || batch.getModelVersion() != modelVersion) {
      violations.addViolation(
          Violation.PROBABILITY,
          "batch %d names model %d, but the last published model is %d",
          batch.getBatchNumber(),
          batch.getModelVersion(),
          modelVersion);
      return;
    }
    long earlierMaxKeyNs = maxKeyNs;
    int previousId = -1;
    long previousTimeNs = 0;
    for (int i = 0; i < batch.getOrderCount(); i++) {
      int gatewayId = batch.getGatewayId(i);
      if (gatewayId >= gatewayCount) {
        previousId = -1;
        continue;
      }
      long timeNs = batch.getCorrectedTimeNs(i) + penaltiesNs[gatewayId];
      long sequence = batch.getFirstSequence() + i;
      maxKeyNs = Math.max(maxKeyNs, timeNs);
      if (isExact && timeNs < earlierMaxKeyNs) {
        violations.addViolation(
            Violation.LATE_ACCEPTED,
            "sequence %d has a key %d ns below an earlier batch's",
            sequence,
            earlierMaxKeyNs - timeNs);
      }
      if (isExact && previousId >= 0 && timeNs == previousTimeNs) {
        checkTie(current, previousId, gatewayId, batch.getTieSeed() + timeNs, sequence);
      }
      if (previousId >= 0 && (isExact || previousId != gatewayId)) {
        checkPair(current, true, previousId, gatewayId, timeNs - previousTimeNs, sequence);
      }
      checkAgainstWindow(current, gatewayId, timeNs, sequence);
      previousId = gatewayId;
      previousTimeNs = timeNs;
    }
  }

  /** Checks the order against all earlier ones below the safe gap, and inserts it by time. */
  private void checkAgainstWindow(
      ResidualDistribution[] current, int gatewayId, long timeNs, long sequence) {
    long windowStart = Math.max(0, windowEnd - WINDOW_LENGTH + 1);
    long insertionIndex = windowEnd;
    int violationCount = 0;
    for (long i = windowEnd - 1; i >= windowStart; i--) {
      int index = (int) i & (WINDOW_LENGTH - 1);
      long gapNs = timeNs - windowTimesNs[index];
      if (gapNs >= safeGapNs || violationCount == MAX_VIOLATIONS_PER_ORDER) {
        break;
      }
      int earlierId = windowGatewayIds[index];
      if ((isExact || earlierId != gatewayId)
          && !checkPair(current, false, earlierId, gatewayId, gapNs, sequence)) {
        violationCount++;
      }
      if (gapNs < 0) {
        setWindowEntry(insertionIndex--, windowTimesNs[index], earlierId);
      }
    }
    setWindowEntry(insertionIndex, timeNs, gatewayId);
    windowEnd++;
  }

  private void checkTie(
      ResidualDistribution[] current, int earlierId, int laterId, long seededKey, long sequence) {
    long keyHash = SplitMix64.mixBits(seededKey);
    if (SplitMix64.mixBits(keyHash + earlierId) >>> TIE_HASH_SHIFT
            > SplitMix64.mixBits(keyHash + laterId) >>> TIE_HASH_SHIFT
        && Math.abs(current[laterId].computeProbabilityFirst(current[earlierId], 0) - 0.5)
            < ROUNDING_ERROR / 1000) {
      violations.addViolation(
          Violation.PROBABILITY, "sequence %d follows an exact tie against the tie hash", sequence);
    }
  }

  private void setWindowEntry(long position, long timeNs, int gatewayId) {
    int index = (int) position & (WINDOW_LENGTH - 1);
    windowTimesNs[index] = timeNs;
    windowGatewayIds[index] = gatewayId;
  }

  private boolean checkPair(
      ResidualDistribution[] current,
      boolean isNeighbourRule,
      int earlierId,
      int laterId,
      long gapNs,
      long sequence) {
    int[] safeGapsNs = isNeighbourRule ? safeNeighbourGapsNs : safeThresholdGapsNs;
    int pairIndex = laterId * gatewayCount + earlierId;
    if (gapNs >= safeGapsNs[pairIndex]) {
      return true;
    }
    double limit = isNeighbourRule ? 0.5 + tolerance : thresholdLimit;
    double probability = current[laterId].computeProbabilityFirst(current[earlierId], gapNs);
    if (isExact && isNeighbourRule && probability > limit) {
      double slope =
          probability - current[laterId].computeProbabilityFirst(current[earlierId], gapNs + 1);
      limit += EVEN_ODDS_RESOLUTION_NS * slope;
    }
    if (probability <= limit) {
      safeGapsNs[pairIndex] = (int) Math.max(gapNs, Integer.MIN_VALUE);
      return true;
    }
    violations.addViolation(
        Violation.PROBABILITY,
        "sequence %d (gateway %d) follows %s of gateway %d by %d ns, but is first with probability"
            + " %.9f, above %.9f, under model %d",
        sequence,
        laterId,
        isNeighbourRule ? "its neighbour" : "an order",
        earlierId,
        gapNs,
        probability,
        limit,
        modelVersion);
    return false;
  }

  private void loadModel(Model model, long version) {
    ResidualDistribution[] next = ResidualDistribution.createAll(model, gatewayCount);
    updateZeroGapProbabilities(next);
    distributions = next;
    modelVersion = version;
    thresholdLimit = model.getThreshold() + tolerance;
    windowEnd = 0;
    maxKeyNs = Long.MIN_VALUE;
    safeGapNs = 0;
    Arrays.setAll(penaltiesNs, gatewayId -> model.getEntry(gatewayId).getPenaltyNs());
    for (int pairIndex = 0; pairIndex < zeroGapProbabilities.length; pairIndex++) {
      double probability = zeroGapProbabilities[pairIndex];
      safeNeighbourGapsNs[pairIndex] = probability <= 0.5 + tolerance ? 0 : Integer.MAX_VALUE;
      safeThresholdGapsNs[pairIndex] = probability <= thresholdLimit ? 0 : Integer.MAX_VALUE;
      if (probability > thresholdLimit) {
        ResidualDistribution later = next[pairIndex / gatewayCount];
        ResidualDistribution earlier = next[pairIndex % gatewayCount];
        while (later.computeProbabilityFirst(earlier, safeGapNs) > thresholdLimit) {
          safeGapNs = 2 * safeGapNs + 1;
        }
      }
    }
    if (isExact && safeGapNs > 0) {
      violations.addViolation(
          Violation.PROBABILITY,
          "equal keys override the threshold %s of model %d",
          model.getThreshold(),
          version);
    }
  }

  private void updateZeroGapProbabilities(ResidualDistribution[] next) {
    var isChanged = new boolean[gatewayCount];
    for (int later = 0; later < gatewayCount; later++) {
      isChanged[later] = distributions == null || !distributions[later].hasSameKnots(next[later]);
      for (int earlier = 0; earlier < later; earlier++) {
        if (isChanged[later] || isChanged[earlier]) {
          double probability = next[later].computeProbabilityFirst(next[earlier], 0);
          zeroGapProbabilities[later * gatewayCount + earlier] = probability;
          zeroGapProbabilities[earlier * gatewayCount + later] = 1 - probability;
        }
      }
    }
  }
}
