package org.bilbrook.server.replica.outcome;

import java.util.Arrays;
import java.util.BitSet;
import org.bilbrook.protocol.Limits;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmRegistry;

/**
 * Bounds the memory of unconfirmed outcomes. Beyond its quota a firm's gateways get a sequence
 * limit, and beyond twice that the leader confirms for those that ignore it. See
 * journal/confirmation-limit.md.
 */
public final class OutcomeQuota {
  // A firm's quota is a quarter of the free part of the total, which is 8 MiB if it is alone.
  private static final long TOTAL_LENGTH = 40 << 20;
  private static final int FREE_LENGTH_DIVISOR = 4;

  /** The least quota, unless so many gateways are registered that theirs would exceed the total. */
  private static final long MAX_FLOOR_LENGTH = 32 * 1024;

  /** A confirmation that releases less is not worth its own record. */
  private static final long MIN_RELEASED_LENGTH = 1024;

  /** The orders whose outcomes, at 2 bytes each, occupy {@link #MIN_RELEASED_LENGTH}. */
  private static final long MIN_RELEASED_ORDER_COUNT = MIN_RELEASED_LENGTH / Short.BYTES;

  // By gateway, its blocks in two generations. The older is released once all of it is confirmed,
  // so their sum is an upper bound that needs no state for each block.
  private final long[] lengths = new long[Limits.MAX_GATEWAY_COUNT];
  private final long[] olderLengths = new long[Limits.MAX_GATEWAY_COUNT];
  private final long[] olderLastSequences = new long[Limits.MAX_GATEWAY_COUNT];
  private final long[] lastSequences = new long[Limits.MAX_GATEWAY_COUNT];
  private final long[] confirmedSequences = new long[Limits.MAX_GATEWAY_COUNT];

  /** By gateway, its firm's index in {@link #firmLengths}. */
  private final int[] firmIndexes = new int[Limits.MAX_GATEWAY_COUNT];

  private long[] firmLengths = new long[0];
  private long totalLength;
  private long floorLength = MAX_FLOOR_LENGTH;

  public OutcomeQuota() {
    applyRegistry(FirmRegistry.NOT_LOADED);
  }

  /** Charges each gateway to its firm. A gateway that no firm owns counts as a firm. */
  void applyRegistry(FirmRegistry registry) {
    Arrays.setAll(firmIndexes, gatewayId -> gatewayId);
    int firmCount = firmIndexes.length;
    int gatewayCount = 0;
    for (Firm firm : registry.getFirms()) {
      gatewayCount += firm.gatewayIds().size();
      for (int gatewayId : firm.gatewayIds()) {
        firmIndexes[gatewayId] = firmCount;
      }
      firmCount++;
    }
    floorLength = Math.min(MAX_FLOOR_LENGTH, TOTAL_LENGTH / Math.max(1, gatewayCount));
    firmLengths = new long[firmCount];
    for (int gatewayId = 0; gatewayId < lengths.length; gatewayId++) {
      firmLengths[firmIndexes[gatewayId]] += lengths[gatewayId];
    }
  }

  /** Charges a committed block whose last outcome is that of {@code lastSequence}. */
  void addBlock(int gatewayId, long lastSequence, int blockLength) {
    lastSequences[gatewayId] = lastSequence;
    addLength(gatewayId, OutcomeQueue.SECTION_HEADER_LENGTH + blockLength);
  }

  void releaseBlocks(int gatewayId, long confirmedSequence) {
    confirmedSequences[gatewayId] = Math.max(confirmedSequences[gatewayId], confirmedSequence);
    if (confirmedSequence >= olderLastSequences[gatewayId]) {
      boolean isAllConfirmed = confirmedSequence >= lastSequences[gatewayId];
      addLength(gatewayId, isAllConfirmed ? -lengths[gatewayId] : -olderLengths[gatewayId]);
      olderLastSequences[gatewayId] = lastSequences[gatewayId];
      olderLengths[gatewayId] = lengths[gatewayId];
    }
  }

  /** Returns whether a confirmation releases so much that it must not wait for a later block. */
  public boolean shouldLogConfirmation(int gatewayId, long confirmedSequence) {
    return confirmedSequence >= lastSequences[gatewayId]
        ? lengths[gatewayId] >= MIN_RELEASED_LENGTH
        : confirmedSequence - confirmedSequences[gatewayId] >= MIN_RELEASED_ORDER_COUNT;
  }

  private void addLength(int gatewayId, long length) {
    lengths[gatewayId] += length;
    firmLengths[firmIndexes[gatewayId]] += length;
    totalLength += length;
  }

  /** Sets {@code gatewayIds} to the gateways whose firms exceed their quota. */
  public void findLimitedGateways(BitSet gatewayIds) {
    gatewayIds.clear();
    long quotaLength = computeQuotaLength();
    if (totalLength > quotaLength) {
      for (int gatewayId = 0; gatewayId < lengths.length; gatewayId++) {
        if (firmLengths[firmIndexes[gatewayId]] > quotaLength) {
          gatewayIds.set(gatewayId);
        }
      }
    }
  }

  /**
   * Returns whether a gateway's outcomes must leave the memory unconfirmed, because it sends a run
   * after {@code unconfirmedCount} unconfirmed orders although its firm is far beyond its quota.
   */
  public boolean mustEvictOutcomes(int gatewayId, long unconfirmedCount) {
    return unconfirmedCount > Limits.LIMITED_UNCONFIRMED_ORDER_COUNT
        && lengths[gatewayId] > floorLength
        && firmLengths[firmIndexes[gatewayId]] > 2 * computeQuotaLength();
  }

  private long computeQuotaLength() {
    return Math.max(floorLength, (TOTAL_LENGTH - totalLength) / FREE_LENGTH_DIVISOR);
  }
}
