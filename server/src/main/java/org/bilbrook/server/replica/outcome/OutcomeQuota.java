package org.bilbrook.server.replica.outcome;

import java.util.Arrays;
import java.util.BitSet;
import org.agrona.collections.MutableLong;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.OutcomeBlock;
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
  private static final long MIN_FIRM_LENGTH = 32 * 1024;

  /** A confirmation that releases less is not worth its own record. */
  private static final long MIN_RELEASED_LENGTH = 1024;

  /** The orders whose outcomes, at 2 bytes each, occupy {@link #MIN_RELEASED_LENGTH}. */
  private static final long MIN_RELEASED_ORDER_COUNT = MIN_RELEASED_LENGTH / Short.BYTES;

  /**
   * A gateway's blocks in two generations. The older is released once all of it is confirmed, so
   * their sum is an upper bound that needs no state for each block.
   */
  private static final class GatewayUsage {
    MutableLong firmLength = new MutableLong();
    long olderLength;
    long olderLastSequence;
    long newerLength;
    long lastSequence;
    long confirmedSequence;
  }

  private final GatewayUsage[] usages = new GatewayUsage[Limits.MAX_GATEWAY_COUNT];
  private long totalLength;

  public OutcomeQuota() {
    Arrays.setAll(usages, _ -> new GatewayUsage());
  }

  /** Charges each gateway to its firm. A gateway that no firm owns counts as a firm. */
  void applyRegistry(FirmRegistry registry) {
    for (GatewayUsage usage : usages) {
      usage.firmLength = new MutableLong();
    }
    for (Firm firm : registry.getFirms()) {
      var firmLength = new MutableLong();
      firm.gatewayIds().forEach(gatewayId -> usages[gatewayId].firmLength = firmLength);
    }
    for (GatewayUsage usage : usages) {
      usage.firmLength.addAndGet(usage.olderLength + usage.newerLength);
    }
  }

  /** Charges a committed block, and releases the blocks that it confirms. */
  void addBlock(OutcomeBlock block) {
    releaseBlocks(block.getGatewayId(), block.getConfirmedGatewaySequence());
    GatewayUsage usage = usages[block.getGatewayId()];
    int length = OutcomeQueue.SECTION_HEADER_LENGTH + block.getLength();
    usage.lastSequence = block.getNextGatewaySequence() - 1;
    usage.newerLength += length;
    addLength(usage, length);
  }

  void releaseBlocks(int gatewayId, long confirmedSequence) {
    GatewayUsage usage = usages[gatewayId];
    usage.confirmedSequence = Math.max(usage.confirmedSequence, confirmedSequence);
    if (confirmedSequence >= usage.olderLastSequence) {
      long remainingLength = confirmedSequence >= usage.lastSequence ? 0 : usage.newerLength;
      addLength(usage, remainingLength - usage.olderLength - usage.newerLength);
      usage.olderLastSequence = usage.lastSequence;
      usage.olderLength = remainingLength;
      usage.newerLength = 0;
    }
  }

  /** Returns whether a confirmation releases so much that it must not wait for a later block. */
  public boolean shouldLogConfirmation(int gatewayId, long confirmedSequence) {
    GatewayUsage usage = usages[gatewayId];
    return confirmedSequence >= usage.lastSequence
        ? usage.olderLength + usage.newerLength >= MIN_RELEASED_LENGTH
        : confirmedSequence - usage.confirmedSequence >= MIN_RELEASED_ORDER_COUNT;
  }

  private void addLength(GatewayUsage usage, long length) {
    usage.firmLength.addAndGet(length);
    totalLength += length;
  }

  /** Sets {@code gatewayIds} to the gateways whose firms exceed their quota. */
  public void findLimitedGateways(BitSet gatewayIds) {
    gatewayIds.clear();
    long quotaLength = computeQuotaLength();
    if (totalLength > quotaLength) {
      for (int gatewayId = 0; gatewayId < usages.length; gatewayId++) {
        if (usages[gatewayId].firmLength.get() > quotaLength) {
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
    GatewayUsage usage = usages[gatewayId];
    return unconfirmedCount > Limits.LIMITED_UNCONFIRMED_ORDER_COUNT
        && usage.olderLength + usage.newerLength > MIN_FIRM_LENGTH
        && usage.firmLength.get() > 2 * computeQuotaLength();
  }

  private long computeQuotaLength() {
    return Math.max(MIN_FIRM_LENGTH, (TOTAL_LENGTH - totalLength) / FREE_LENGTH_DIVISOR);
  }
}
