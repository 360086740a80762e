package org.bilbrook.server.replica;

import java.util.Arrays;
import org.agrona.collections.MutableLong;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.OutcomeBlock;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmRegistry;

/**
 * Bounds the memory of unconfirmed outcomes, by telling the leader whose orders not to take. See
 * journal/bug-dropped-outcomes.md.
 */
final class OutcomeQuota {
  /** Beyond its firm's quota, a gateway's run may follow at most this many unconfirmed orders. */
  static final int MAX_UNCONFIRMED_ORDER_COUNT = 256;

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

  OutcomeQuota() {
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
  boolean shouldLogConfirmation(int gatewayId, long confirmedSequence) {
    GatewayUsage usage = usages[gatewayId];
    return confirmedSequence >= usage.lastSequence
        ? usage.olderLength + usage.newerLength >= MIN_RELEASED_LENGTH
        : confirmedSequence - usage.confirmedSequence >= MIN_RELEASED_ORDER_COUNT;
  }

  private void addLength(GatewayUsage usage, long length) {
    usage.firmLength.addAndGet(length);
    totalLength += length;
  }

  /**
   * Returns whether a run may follow {@code unconfirmedCount} unconfirmed orders of its gateway.
   */
  boolean admitsRun(int gatewayId, long unconfirmedCount) {
    return unconfirmedCount <= MAX_UNCONFIRMED_ORDER_COUNT
        || usages[gatewayId].firmLength.get()
            <= Math.max(MIN_FIRM_LENGTH, (TOTAL_LENGTH - totalLength) / FREE_LENGTH_DIVISOR);
  }
}
