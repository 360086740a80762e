package org.bilbrook.audit;

import java.io.IOException;
import java.util.Optional;
import org.agrona.collections.Hashing;
import org.agrona.collections.Long2LongHashMap;
import org.bilbrook.audit.OrderVerifier.Difference;
import org.bilbrook.audit.OrderVerifier.Result;
import org.bilbrook.core.ordering.BatchOrderer;
import org.bilbrook.core.ordering.PreparedModel;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.Model;
import org.jspecify.annotations.Nullable;

/** Verifies consecutive batches on one thread, and stops at the first difference. */
final class RangeVerifier {
  /** Covers the rounding of the threshold and of the solver's quantiles. */
  private static final double THRESHOLD_TOLERANCE = 1e-4;

  private final BatchCursor cursor;
  private final BatchOrderer orderer = new BatchOrderer();
  private final long[] entries = new long[Limits.MAX_BATCH_RECORD_COUNT];
  private @Nullable PreparedModel model;
  private long modelVersion = -1;
  private long expectedBatchNumber = -1;
  private long expectedSequence;
  private long expectedHash;
  private long maxKeyNs = Long.MIN_VALUE;
  private long batchCount;
  private long orderCount;
  private long modelCount;
  private long skippedBatchCount;

  RangeVerifier(BatchCursor cursor) {
    this.cursor = cursor;
  }

  /**
   * Verifies from the cursor's batch through the batch that holds {@code lastSequence}.
   *
   * @param isFirstBatchShared whether the preceding range ends with this range's first batch and
   *     counts it. The overlap lets each range check the continuity of all its other batches
   */
  Result verifyThrough(long lastSequence, boolean isFirstBatchShared) throws IOException {
    boolean isCounted = !isFirstBatchShared;
    Optional<Difference> difference;
    do {
      difference = verifyBatch(isCounted);
      isCounted = true;
    } while (difference.isEmpty() && expectedSequence <= lastSequence && cursor.moveToNext());
    return new Result(batchCount, orderCount, modelCount, skippedBatchCount, difference);
  }

  private Optional<Difference> verifyBatch(boolean isCounted) throws IOException {
    Optional<Difference> difference = checkContinuity(cursor.getBatch());
    if (difference.isEmpty() && cursor.getBatch().getModelVersion() != modelVersion) {
      difference = loadModel();
    }
    BatchView batch = cursor.getBatch();
    if (difference.isEmpty() && model != null) {
      difference = checkOrder(batch, model);
    }
    expectedBatchNumber = batch.getBatchNumber() + 1;
    expectedSequence = batch.getNextSequence();
    expectedHash = batch.computeHash();
    if (isCounted && difference.isEmpty()) {
      if (model == null) {
        skippedBatchCount++;
      } else {
        batchCount++;
        orderCount += batch.getOrderCount();
        modelCount += batch.hasModel() ? 1 : 0;
      }
    }
    return difference;
  }

  private Optional<Difference> checkContinuity(BatchView batch) {
    if (expectedBatchNumber < 0) {
      return Optional.empty();
    }
    if (batch.getBatchNumber() != expectedBatchNumber
        || batch.getFirstSequence() != expectedSequence) {
      return createDifference(
          batch,
          0,
          "expected batch %d with first sequence number %d"
              .formatted(expectedBatchNumber, expectedSequence));
    }
    if (!cursor.isOrderingOnly() && batch.getPreviousHash() != expectedHash) {
      return createDifference(
          batch,
          0,
          "previous hash is %016x, but the previous batch has hash %016x"
              .formatted(batch.getPreviousHash(), expectedHash));
    }
    long expectedVersion = batch.hasModel() ? batch.getBatchNumber() : modelVersion;
    return batch.getModelVersion() == expectedVersion
        ? Optional.empty()
        : createDifference(
            batch,
            0,
            "model version is %d, expected %d".formatted(batch.getModelVersion(), expectedVersion));
  }

  private Optional<Difference> loadModel() throws IOException {
    modelVersion = cursor.getBatch().getModelVersion();
    Optional<Model> next = cursor.readModel();
    if (next.isEmpty()) {
      model = null;
      return Optional.empty();
    }
    model = model == null ? PreparedModel.prepareModel(next.get()) : model.prepareNext(next.get());
    double probability = model.computeMaxOverriddenProbability();
    return probability <= next.get().getThreshold() + THRESHOLD_TOLERANCE
        ? Optional.empty()
        : createDifference(
            cursor.getBatch(),
            0,
            "model %d publishes threshold %.4f, but its offsets can override probability %.4f"
                .formatted(modelVersion, next.get().getThreshold(), probability));
  }

  private Optional<Difference> checkOrder(BatchView batch, PreparedModel prepared) {
    int count = batch.getOrderCount();
    if (count > entries.length) {
      return createDifference(
          batch, 0, "order count %d exceeds the limit %d".formatted(count, entries.length));
    }
    long baseTimeNs = batch.getBaseTimeNs();
    long minKeyNs = Math.max(baseTimeNs, maxKeyNs);
    for (int i = 0; i < count; i++) {
      int gatewayId = batch.getGatewayId(i);
      if (gatewayId >= Limits.MAX_GATEWAY_COUNT) {
        return createDifference(batch, i, "gateway " + gatewayId + " is out of range");
      }
      long sortKeyNs = batch.getCorrectedTimeNs(i) + prepared.getPenaltyNs(gatewayId);
      if (sortKeyNs < minKeyNs) {
        return createDifference(
            batch,
            i,
            "key %d ns belongs in an earlier batch; this one starts at %d ns"
                .formatted(sortKeyNs, minKeyNs));
      }
      maxKeyNs = Math.max(maxKeyNs, sortKeyNs);
      entries[i] = BatchOrderer.packEntry(sortKeyNs - baseTimeNs, gatewayId);
    }
    if (cursor.isOrderingOnly()) {
      orderWithGivenTies(count, prepared);
    } else {
      orderer.orderKeys(entries, count, prepared, baseTimeNs, batch.getTieSeed());
    }
    for (int i = 0; i < count; i++) {
      int gatewayId = BatchOrderer.getGatewayId(entries[i]);
      long timeNs =
          baseTimeNs + BatchOrderer.getKeyOffsetNs(entries[i]) - prepared.getPenaltyNs(gatewayId);
      if (gatewayId != batch.getGatewayId(i) || timeNs != batch.getCorrectedTimeNs(i)) {
        return createDifference(
            batch,
            i,
            "found gateway %d with corrected time %d ns, expected gateway %d with %d ns"
                .formatted(batch.getGatewayId(i), batch.getCorrectedTimeNs(i), gatewayId, timeNs));
      }
    }
    return Optional.empty();
  }

  /** Without the tie seed, any draw for the exact ties is valid. */
  private void orderWithGivenTies(int count, PreparedModel prepared) {
    var firstIndexes = new Long2LongHashMap(2 * count, Hashing.DEFAULT_LOAD_FACTOR, -1);
    for (int i = count - 1; i >= 0; i--) {
      firstIndexes.put(entries[i], i);
    }
    orderer.orderKeysWithTieRanks(entries, count, prepared, firstIndexes::get);
  }

  private static Optional<Difference> createDifference(BatchView batch, int index, String reason) {
    return Optional.of(
        new Difference(batch.getBatchNumber(), batch.getFirstSequence() + index, reason));
  }
}
