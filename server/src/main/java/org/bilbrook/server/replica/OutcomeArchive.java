package org.bilbrook.server.replica;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.OutcomeBlock;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmRegistry;
import org.bilbrook.server.replica.OutcomeQueue.BlockConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The outcome blocks that stay unconfirmed for long, by gateway. Beyond the limit for a firm or for
 * all, the firms that hold the most lose their oldest blocks. A gateway's last block always stays,
 * because a snapshot derives its next sequence number from it. See journal/firm-state-limits.md.
 */
final class OutcomeArchive {
  /** Up to four million outcomes. */
  static final int MAX_FIRM_LENGTH = 8 << 20;

  static final int MAX_TOTAL_LENGTH = 32 << 20;

  /** Keeps the outcomes that were in flight, for a firm that is later reinstated. */
  private static final int MAX_REVOKED_FIRM_LENGTH = 64 * 1024;

  /** A trim frees this fraction of the limit beyond the excess, so that trims are rare. */
  private static final int TRIM_DIVISOR = 16;

  private static final BlockConsumer DISCARD = (_, _) -> {};

  /** The queues of one firm, or of one gateway that no firm owns. */
  private static final class Account {
    final List<OutcomeQueue> queues = new ArrayList<>();
    final int maxLength;
    int length;

    Account(int maxLength) {
      this.maxLength = maxLength;
    }
  }

  private final @Nullable OutcomeQueue[] queues = new OutcomeQueue[Limits.MAX_GATEWAY_COUNT];
  private final Account[] accountsByGateway = new Account[Limits.MAX_GATEWAY_COUNT];
  private final Predicate<OutcomeBlock> isConfirmed;
  private int totalLength;

  OutcomeArchive(Predicate<OutcomeBlock> isConfirmed) {
    this.isConfirmed = isConfirmed;
    applyRegistry(FirmRegistry.NOT_LOADED);
  }

  void applyRegistry(FirmRegistry registry) {
    Arrays.setAll(accountsByGateway, _ -> new Account(MAX_FIRM_LENGTH));
    for (Firm firm : registry.getFirms()) {
      var account = new Account(firm.isRevoked() ? MAX_REVOKED_FIRM_LENGTH : MAX_FIRM_LENGTH);
      firm.gatewayIds().forEach(gatewayId -> accountsByGateway[gatewayId] = account);
    }
    for (int gatewayId = 0; gatewayId < queues.length; gatewayId++) {
      OutcomeQueue queue = queues[gatewayId];
      if (queue != null) {
        Account account = accountsByGateway[gatewayId];
        account.queues.add(queue);
        account.length += queue.getLength();
        enforceLimits(account);
      }
    }
  }

  /** Copies {@code block}, unless it is confirmed. */
  void addBlock(OutcomeBlock block, long gateBatchNumber) {
    if (isConfirmed.test(block)) {
      return;
    }
    Account account = accountsByGateway[block.getGatewayId()];
    OutcomeQueue queue = queues[block.getGatewayId()];
    if (queue == null) {
      queue = new OutcomeQueue();
      queues[block.getGatewayId()] = queue;
      account.queues.add(queue);
    }
    int previousLength = queue.getLength();
    queue.appendSection(gateBatchNumber, block.getBuffer(), block.getOffset(), block.getLength());
    addLength(account, queue.getLength() - previousLength);
    trimQueue(account, queue, Integer.MAX_VALUE);
    enforceLimits(account);
  }

  void forEachBlock(BlockConsumer consumer) {
    removeConfirmedBlocks();
    for (OutcomeQueue queue : queues) {
      if (queue != null) {
        queue.forEachBlock(consumer);
      }
    }
  }

  private void enforceLimits(Account account) {
    if (account.length > account.maxLength) {
      trimAccount(account, account.maxLength - account.maxLength / TRIM_DIVISOR);
    }
    if (totalLength <= MAX_TOTAL_LENGTH) {
      return;
    }
    removeConfirmedBlocks();
    int targetLength = MAX_TOTAL_LENGTH - MAX_TOTAL_LENGTH / TRIM_DIVISOR;
    for (int length = MAX_FIRM_LENGTH;
        length > 0 && totalLength > targetLength;
        length = length * 3 / 4) {
      for (Account candidate : accountsByGateway) {
        if (candidate.length > length) {
          trimAccount(candidate, length);
        }
      }
    }
  }

  private void removeConfirmedBlocks() {
    for (int gatewayId = 0; gatewayId < queues.length; gatewayId++) {
      OutcomeQueue queue = queues[gatewayId];
      if (queue != null) {
        trimQueue(accountsByGateway[gatewayId], queue, Integer.MAX_VALUE);
      }
    }
  }

  private void trimAccount(Account account, int maxLength) {
    account.queues.forEach(queue -> trimQueue(account, queue, Integer.MAX_VALUE));
    account.queues.sort(Comparator.comparingInt(OutcomeQueue::getLength).reversed());
    account.queues.forEach(queue -> trimQueue(account, queue, maxLength));
  }

  /** Removes confirmed blocks, and others while the account exceeds {@code maxAccountLength}. */
  private void trimQueue(Account account, OutcomeQueue queue, int maxAccountLength) {
    while (queue.hasSeveralBlocks()
        && (account.length > maxAccountLength || isConfirmed.test(queue.getFirstBlock()))) {
      int previousLength = queue.getLength();
      queue.removeFirstSection(DISCARD);
      addLength(account, queue.getLength() - previousLength);
    }
    queue.shrinkBuffer();
  }

  private void addLength(Account account, int length) {
    account.length += length;
    totalLength += length;
  }
}
