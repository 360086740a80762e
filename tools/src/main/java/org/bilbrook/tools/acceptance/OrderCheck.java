package org.bilbrook.tools.acceptance;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.CloseHelper;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.Model;
import org.jspecify.annotations.Nullable;

/** Checks every record of the feed against what its gateway submitted and was told. */
final class OrderCheck implements Closeable {
  private final Manifest manifest;
  private final Findings findings;
  private final RefusalCheck refusalCheck;
  private final @Nullable RevocationCheck revocationCheck;
  private final @Nullable GatewayCursor[] cursors = new GatewayCursor[Character.MAX_VALUE + 1];
  private final @Nullable ClockFlagCheck[] clockChecks = new ClockFlagCheck[cursors.length];
  private final Map<Long, Long> orderCountsBySecond = new TreeMap<>();
  private final BitSet referenceGatewayIds = new BitSet();
  private final byte[] expectedPayload = new byte[Payloads.MAX_LENGTH];
  private final UnsafeBuffer expectedBuffer = new UnsafeBuffer(expectedPayload);

  /** The highest true time minus declared bound so far, and the sequence number that has it. */
  private long maxLowerBoundNs = Long.MIN_VALUE;

  private long maxLowerBoundSequence;

  OrderCheck(Path directory, Manifest manifest, Findings findings) throws IOException {
    this.manifest = manifest;
    this.findings = findings;
    Timeline timeline = Timeline.readTimeline(directory);
    refusalCheck = new RefusalCheck(timeline, findings);
    Timeline.Revocation revocation = timeline.revocation();
    revocationCheck = revocation == null ? null : new RevocationCheck(revocation, findings);
    manifest.referenceGatewayIds().forEach(referenceGatewayIds::set);
    for (int id : manifest.gatewayIds()) {
      cursors[id] = new GatewayCursor(directory, manifest, id, refusalCheck, findings);
    }
    for (Manifest.Degradation degradation : manifest.degradations()) {
      clockChecks[degradation.gatewayId()] = new ClockFlagCheck(degradation, findings);
    }
  }

  /** Checks {@code batch}, which is a view of all of {@code bytes}, and brackets market time. */
  BatchTiming checkBatch(BatchView batch, byte[] bytes, @Nullable Model model) throws IOException {
    var timing = new BatchTiming();
    var allOrders = new BatchTiming();
    int offset = batch.getFirstPayloadOffset();
    for (int index = 0; index < batch.getRecordCount(); index++) {
      GatewayCursor cursor = cursors[batch.getGatewayId(index)];
      if (revocationCheck != null && revocationCheck.isRevokedGateway(batch.getGatewayId(index))) {
        revocationCheck.checkOrder(
            batch.getFirstSequence() + index,
            batch.getBuffer().getLong(offset, ByteOrder.LITTLE_ENDIAN));
      } else if (cursor == null) {
        findings.addToTotal("records_of_other_gateways", 1);
      } else if (findOrder(cursor, batch, index, bytes, offset)) {
        checkOutcome(cursor, batch, index, timing);
        if (index < batch.getOrderCount()) {
          checkTrueTime(cursor, batch, index);
          ClockFlagCheck clockCheck = clockChecks[batch.getGatewayId(index)];
          if (clockCheck != null && model != null) {
            clockCheck.checkOrder(
                cursor.getTrueTimeNs(), model.getEntry(batch.getGatewayId(index)));
          }
          long correctedTimeNs = batch.getCorrectedTimeNs(index);
          allOrders.addOrder(
              batch.getFirstSequence() + index,
              cursor.getTrueTimeNs(),
              correctedTimeNs,
              batch.getDeclaredBoundNs(index));
          if (referenceGatewayIds.get(batch.getGatewayId(index))) {
            timing.addOrder(
                batch.getFirstSequence() + index,
                cursor.getTrueTimeNs(),
                correctedTimeNs,
                batch.getDeclaredBoundNs(index));
          }
        }
      }
      offset += batch.getPayloadLength(index);
    }
    if (allOrders.hasOrders() && allOrders.getBoundConflictNs() > 0) {
      findings.reportViolation(
          Violation.DECLARED_BOUND,
          "in batch %d, the errors of %s differ by %d ns more than their bounds"
              .formatted(
                  batch.getBatchNumber(),
                  allOrders.describeConflict(),
                  allOrders.getBoundConflictNs()));
    }
    if (revocationCheck != null) {
      revocationCheck.checkBatch(batch.getBatchNumber(), allOrders.getLastTrueTimeNs());
    }
    if (batch.getOrderCount() > 0) {
      orderCountsBySecond.merge(
          batch.getCorrectedTimeNs(0) / 1_000_000_000, (long) batch.getOrderCount(), Long::sum);
    }
    return timing;
  }

  void finishCheck() throws IOException {
    for (GatewayCursor cursor : cursors) {
      if (cursor != null) {
        cursor.finishCheck();
      }
    }
    refusalCheck.finishCheck();
    if (revocationCheck != null) {
      revocationCheck.finishCheck();
    }
    List<Long> counts = orderCountsBySecond.values().stream().sorted().toList();
    if (!counts.isEmpty()) {
      findings.addToTotal("seconds_with_orders", counts.size());
      findings.addToTotal("orders_per_second.median", counts.get(counts.size() / 2));
      findings.addToTotal("orders_per_second.max", counts.getLast());
    }
  }

  @Override
  public void close() {
    CloseHelper.closeAll(cursors);
  }

  /** Moves {@code cursor} to the order that the record's payload names, if that is legitimate. */
  private boolean findOrder(
      GatewayCursor cursor, BatchView batch, int index, byte[] bytes, int offset)
      throws IOException {
    long sequence = batch.getFirstSequence() + index;
    int gatewayId = batch.getGatewayId(index);
    int length = batch.getPayloadLength(index);
    long gatewaySequence =
        length < Long.BYTES ? 0 : batch.getBuffer().getLong(offset, ByteOrder.LITTLE_ENDIAN);
    int expectedLength =
        Payloads.writePayload(
            expectedBuffer,
            manifest.seed(),
            gatewayId,
            cursor.findInstanceIndex(gatewaySequence),
            gatewaySequence);
    boolean isResult = index >= batch.getOrderCount();
    if (!Arrays.equals(bytes, offset, offset + length, expectedPayload, 0, expectedLength)
        || isResult != (gatewayId == manifest.publisherId())) {
      findings.reportViolation(
          Violation.PAYLOAD, "sequence " + sequence + " is altered or was discarded");
      return false;
    }
    if (gatewaySequence <= cursor.getGatewaySequence()) {
      findings.reportViolation(
          Violation.GATEWAY_SEQUENCE,
          "order "
              + gatewaySequence
              + " at sequence "
              + sequence
              + " follows "
              + cursor.describeOrder());
      return false;
    }
    if (!cursor.advanceTo(gatewaySequence)) {
      findings.reportViolation(Violation.PAYLOAD, "sequence " + sequence + " was never submitted");
      return false;
    }
    return true;
  }

  private void checkOutcome(GatewayCursor cursor, BatchView batch, int index, BatchTiming timing) {
    long sequence = batch.getFirstSequence() + index;
    if (cursor.getResult() == sequence) {
      timing.addAcknowledgement(cursor.getOutcomeTimeNs());
      if (cursor.getAcknowledgedBoundNs() < batch.getDeclaredBoundNs(index)) {
        findings.reportViolation(
            Violation.DECLARED_BOUND,
            "sequence %d has the bound %d ns, but was acknowledged with %d ns"
                .formatted(
                    sequence, batch.getDeclaredBoundNs(index), cursor.getAcknowledgedBoundNs()));
      }
    } else if (cursor.getResult() != 0) {
      findings.reportViolation(
          cursor.getResult() < 0 ? Violation.REFUSED_ORDER : Violation.ACKNOWLEDGED_ORDER,
          "%s has the outcome %d, but is at sequence %d"
              .formatted(cursor.describeOrder(), cursor.getResult(), sequence));
    }
  }

  /** Covers every pair: an order conflicts with some earlier one only if with the highest. */
  private void checkTrueTime(GatewayCursor cursor, BatchView batch, int index) {
    long sequence = batch.getFirstSequence() + index;
    long boundNs = batch.getDeclaredBoundNs(index);
    long trueTimeNs = cursor.getTrueTimeNs();
    if (trueTimeNs + boundNs < maxLowerBoundNs) {
      findings.reportViolation(
          Violation.TRUE_TIME,
          "sequence %d (%s, batch %d, bound %d ns) truly preceded sequence %d by %d ns more than their bounds"
              .formatted(
                  sequence,
                  cursor.describeOrder(),
                  batch.getBatchNumber(),
                  boundNs,
                  maxLowerBoundSequence,
                  maxLowerBoundNs - trueTimeNs - boundNs));
    }
    if (trueTimeNs - boundNs > maxLowerBoundNs) {
      maxLowerBoundNs = trueTimeNs - boundNs;
      maxLowerBoundSequence = sequence;
    }
  }
}
