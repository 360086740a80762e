package org.bilbrook.tools.acceptance;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.GatewayModel;
import org.bilbrook.protocol.Model;
import org.jspecify.annotations.Nullable;

/**
 * Checks the order against the published probabilities, as docs/fairness.md defines them.
 *
 * <p>The probability rises with the gap between two keys. So the threshold holds for every pair if
 * it holds for each two gateways at equal keys, and for each pair that is against key order.
 */
final class RankingCheck {
  private static final double ROUNDING_ERROR = 1e-9;

  /** Keys this close to even odds count as even. */
  private static final double EVEN_ODDS_RESOLUTION_NS = 0.01;

  private static final int SEGMENT_COUNT = GatewayModel.KNOT_COUNT - 1;

  private final Findings findings;
  private final Executor executor;
  private @Nullable Model model;
  private long modelVersion;
  private long previousMaxKey = Long.MIN_VALUE;

  /** {@code executor} runs the checks that need only one batch. */
  RankingCheck(Findings findings, Executor executor) {
    this.findings = findings;
    this.executor = executor;
  }

  /** Returns {@code P(key_a - R_a < key_b - R_b)} for {@code gapNs = key_b - key_a}. */
  static double computeProbabilityFirst(GatewayModel a, GatewayModel b, long gapNs) {
    // The integral over R_a of the distribution function of R_b - gapNs, which is linear between
    // the merged knots.
    double sum = 0;
    int passedKnotCount = 0;
    for (int segment = 0; segment < SEGMENT_COUNT; segment++) {
      long start = a.getKnotNs(segment) + gapNs;
      long end = a.getKnotNs(segment + 1) + gapNs;
      double area = 0;
      for (long position = start; position < end; ) {
        while (passedKnotCount <= SEGMENT_COUNT && b.getKnotNs(passedKnotCount) <= position) {
          passedKnotCount++;
        }
        long next =
            passedKnotCount > SEGMENT_COUNT ? end : Math.min(end, b.getKnotNs(passedKnotCount));
        area += (next - position) * interpolateRank(b, passedKnotCount, (position + next) / 2.0);
        position = next;
      }
      sum += area / (end - start);
    }
    return sum / (SEGMENT_COUNT * SEGMENT_COUNT);
  }

  /** The caller must not reuse {@code batch}. */
  void checkBatch(BatchView batch) {
    if (batch.hasModel()) {
      Model decoded = batch.decodeModel();
      model = decoded;
      modelVersion = batch.getBatchNumber();
      previousMaxKey = Long.MIN_VALUE;
      findings.addToTotal("models", 1);
      findings.updateMaximum("max_threshold_ppm", decoded.getThresholdPpm());
      executor.execute(() -> checkModel(decoded, batch.getBatchNumber()));
    }
    Model current = model;
    if (batch.getModelVersion() != modelVersion || (current == null && batch.getOrderCount() > 0)) {
      findings.reportViolation(
          Violation.BATCH_BOUNDARY,
          "batch %d names model %d, but model %d is in force"
              .formatted(batch.getBatchNumber(), batch.getModelVersion(), modelVersion));
    }
    if (current == null || batch.getOrderCount() == 0) {
      return;
    }
    long[] keys = new long[batch.getOrderCount()];
    Arrays.setAll(keys, index -> computeKey(batch, current, index));
    var range = Arrays.stream(keys).summaryStatistics();
    if (range.getMin() < previousMaxKey) {
      findings.reportViolation(
          Violation.BATCH_BOUNDARY,
          "batch %d has a key %d ns below an earlier batch's"
              .formatted(batch.getBatchNumber(), previousMaxKey - range.getMin()));
    }
    previousMaxKey = Math.max(previousMaxKey, range.getMax());
    executor.execute(() -> checkPairs(batch, current, keys));
  }

  /** Returns the model in force for the last checked batch. */
  @Nullable Model getModel() {
    return model;
  }

  /** Returns the expected {@link DeliveryRow#probabilityPpb} of the last checked batch. */
  long computeFirstPairPpb(BatchView batch) {
    Model current = model;
    if (current == null || !DeliveryRow.hasFirstPair(batch)) {
      return DeliveryRow.NO_PAIR;
    }
    return DeliveryRow.convertToPpb(
        computeProbabilityFirst(
            current.getEntry(batch.getGatewayId(0)),
            current.getEntry(batch.getGatewayId(1)),
            computeKey(batch, current, 1) - computeKey(batch, current, 0)));
  }

  private static long computeKey(BatchView batch, Model current, int index) {
    return batch.getCorrectedTimeNs(index)
        + current.getEntry(batch.getGatewayId(index)).getPenaltyNs();
  }

  private static double interpolateRank(GatewayModel entry, int passedKnotCount, double value) {
    if (passedKnotCount == 0 || passedKnotCount > SEGMENT_COUNT) {
      return Math.min(passedKnotCount, SEGMENT_COUNT);
    }
    double lower = entry.getKnotNs(passedKnotCount - 1);
    return passedKnotCount - 1 + (value - lower) / (entry.getKnotNs(passedKnotCount) - lower);
  }

  private void checkModel(Model checked, long version) {
    List<GatewayModel> entries = new ArrayList<>(checked.getEntries().values());
    entries.add(checked.getDefaultEntry());
    double maxProbability = 0.5;
    for (int second = 1; second < entries.size(); second++) {
      for (int first = 0; first < second; first++) {
        double probability = computeProbabilityFirst(entries.get(first), entries.get(second), 0);
        maxProbability = Math.max(maxProbability, Math.max(probability, 1 - probability));
      }
    }
    if (maxProbability > checked.getThreshold() + ROUNDING_ERROR) {
      findings.reportViolation(
          Violation.THRESHOLD,
          "model %d has the threshold %s, but equal keys override %s"
              .formatted(version, checked.getThreshold(), maxProbability));
    }
  }

  private void checkPairs(BatchView batch, Model current, long[] keys) {
    findings.addToTotal(
        "orders.without_model_entry",
        IntStream.range(0, keys.length)
            .filter(index -> !current.getEntries().containsKey(batch.getGatewayId(index)))
            .count());
    long[] prefixMaxKeys = new long[keys.length];
    prefixMaxKeys[0] = keys[0];
    for (int second = 1; second < keys.length; second++) {
      prefixMaxKeys[second] = Math.max(prefixMaxKeys[second - 1], keys[second]);
      checkPair(batch, current, keys, second - 1, second);
      for (int first = second - 2; first >= 0 && prefixMaxKeys[first] > keys[second]; first--) {
        if (keys[first] > keys[second]) {
          checkPair(batch, current, keys, first, second);
        }
      }
    }
  }

  private void checkPair(BatchView batch, Model current, long[] keys, int first, int second) {
    int firstId = batch.getGatewayId(first);
    int secondId = batch.getGatewayId(second);
    long gapNs = keys[second] - keys[first];
    if (firstId == secondId && gapNs >= 0) {
      return;
    }
    double probability =
        computeProbabilityFirst(current.getEntry(firstId), current.getEntry(secondId), gapNs);
    Violation kind = null;
    if (1 - probability > current.getThreshold() + ROUNDING_ERROR) {
      kind = Violation.THRESHOLD;
    } else if (second == first + 1
        && probability < 0.5
        && isUnlikelierFirst(current.getEntry(firstId), current.getEntry(secondId), gapNs)) {
      kind = Violation.NEIGHBOUR_ORDER;
    } else if (gapNs == 0
        && probability == 0.5
        && computeTieHash(batch, keys[first], firstId)
            > computeTieHash(batch, keys[first], secondId)) {
      kind = Violation.TIE_ORDER;
    }
    if (kind != null) {
      findings.reportViolation(
          kind,
          "sequence %d precedes sequence %d with probability %s and key gap %d ns"
              .formatted(
                  batch.getFirstSequence() + first,
                  batch.getFirstSequence() + second,
                  probability,
                  gapNs));
    }
  }

  private static boolean isUnlikelierFirst(GatewayModel first, GatewayModel second, long gapNs) {
    double probability = computeProbabilityFirst(first, second, gapNs);
    double slope = computeProbabilityFirst(first, second, gapNs + 1) - probability;
    return probability + EVEN_ODDS_RESOLUTION_NS * slope < 0.5 - ROUNDING_ERROR;
  }

  private static long computeTieHash(BatchView batch, long key, int gatewayId) {
    return Payloads.mixBits(Payloads.mixBits(batch.getTieSeed() + key) + gatewayId) >>> 17;
  }
}
