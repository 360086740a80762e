package org.bilbrook.audit;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import org.bilbrook.audit.Explanation.Rule;
import org.bilbrook.audit.Explanation.SequencedRecord;
import org.bilbrook.core.ordering.PairProbability;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.Model;

/**
 * Explains the relative order of two records with two binary searches. It takes the history as
 * valid; {@link OrderVerifier} checks that.
 */
public final class OrderExplainer {
  /** Probabilities this close to one half are even, within the rounding of the margins. */
  private static final double EVEN_TOLERANCE = 1e-5;

  private OrderExplainer() {}

  /** Explains two sequence numbers, given in either order, of a recording or a log directory. */
  public static Explanation explainPair(Path source, long sequenceA, long sequenceB)
      throws IOException {
    if (sequenceA == sequenceB) {
      throw new IllegalArgumentException("both sequence numbers are " + sequenceA);
    }
    try (BatchCursor cursor = BatchCursor.createFactory(source).openCursor()) {
      long secondSequence = Math.max(sequenceA, sequenceB);
      Model secondModel = moveToRecord(cursor, source, secondSequence);
      SequencedRecord second = readRecord(cursor, secondModel, secondSequence);
      long firstSequence = Math.min(sequenceA, sequenceB);
      boolean isSameBatch = firstSequence >= cursor.getBatch().getFirstSequence();
      Model model = isSameBatch ? secondModel : moveToRecord(cursor, source, firstSequence);
      SequencedRecord first = readRecord(cursor, model, firstSequence);
      Rule rule = findRule(first, second);
      return new Explanation(
          first,
          second,
          rule,
          rule == Rule.RESULT || rule == Rule.GATEWAY_SEQUENCE
              ? OptionalDouble.empty()
              : OptionalDouble.of(computeProbabilityFirst(first, second)),
          model.getThreshold(),
          rule == Rule.CYCLE ? findPath(cursor, model, first, second) : List.of());
    }
  }

  private static Model moveToRecord(BatchCursor cursor, Path source, long sequence)
      throws IOException {
    if (!cursor.moveToSequence(sequence)) {
      throw new IllegalArgumentException(
          "sequence number %d is not in %s, which holds %s"
                  .formatted(sequence, source, SequenceRange.readRange(cursor))
              + new HistorySource(source).describeEntriesInDoubt().map("; "::concat).orElse(""));
    }
    long modelVersion = cursor.getBatch().getModelVersion();
    return cursor
        .readModel()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "sequence number %d was ordered under model %d, which %s no longer holds"
                        .formatted(sequence, modelVersion, source)));
  }

  private static SequencedRecord readRecord(BatchCursor cursor, Model model, long sequence) {
    BatchView batch = cursor.getBatch();
    int index = (int) (sequence - batch.getFirstSequence());
    boolean isResult = index >= batch.getOrderCount();
    return new SequencedRecord(
        sequence,
        batch.getBatchNumber(),
        batch.getModelVersion(),
        batch.getGatewayId(index),
        isResult,
        isResult && batch.isSessionEnd(index),
        isResult ? OptionalLong.empty() : cursor.getStampNs(index),
        cursor.getUtcOffsetNs(),
        batch.getCorrectedTimeNs(index),
        batch.getDeclaredBoundNs(index),
        model.getEntry(batch.getGatewayId(index)));
  }

  private static Rule findRule(SequencedRecord first, SequencedRecord second) {
    if (first.isResult() || second.isResult()) {
      return Rule.RESULT;
    }
    if (first.gatewayId() == second.gatewayId()) {
      return Rule.GATEWAY_SEQUENCE;
    }
    long gapNs = second.correctedTimeNs() - first.correctedTimeNs();
    if (gapNs > (long) first.declaredBoundNs() + second.declaredBoundNs()) {
      return Rule.DISJOINT_BOUNDS;
    }
    double probability = computeProbabilityFirst(first, second);
    if (probability < 0.5 - EVEN_TOLERANCE) {
      return first.batchNumber() == second.batchNumber() ? Rule.CYCLE : Rule.BOUNDARY;
    }
    if (first.getSortKeyNs() == second.getSortKeyNs() && probability <= 0.5 + EVEN_TOLERANCE) {
      return Rule.TIE_HASH;
    }
    if (gapNs < 0 && second.entry().getPenaltyNs() > first.entry().getPenaltyNs()) {
      return Rule.PENALTY;
    }
    return first.getSortKeyNs() >= second.getSortKeyNs()
        ? Rule.NEIGHBOUR_PASS
        : Rule.LIKELIER_ORDER;
  }

  /**
   * Returns a short path of likelier pairs through the cursor's batch. One exists, because every
   * neighbouring pair is in its likelier order.
   */
  private static List<Long> findPath(
      BatchCursor cursor, Model model, SequencedRecord first, SequencedRecord second) {
    List<Long> path = new ArrayList<>(List.of(first.sequence()));
    SequencedRecord current = first;
    while (current.sequence() < second.sequence()) {
      SequencedRecord next = second;
      while (next.sequence() > current.sequence() + 1
          && computeProbabilityFirst(current, next) < 0.5) {
        next = readRecord(cursor, model, next.sequence() - 1);
      }
      path.add(next.sequence());
      current = next;
    }
    return path;
  }

  private static double computeProbabilityFirst(SequencedRecord a, SequencedRecord b) {
    return PairProbability.computeProbabilityFirst(
        a.entry(), a.getSortKeyNs(), b.entry(), b.getSortKeyNs());
  }
}
