package org.bilbrook.tools.simulate;

import java.util.Arrays;
import java.util.random.RandomGenerator;
import org.bilbrook.core.ordering.BatchOrderer;
import org.bilbrook.core.ordering.PreparedModel;
import org.bilbrook.protocol.Limits;

/** The service's rule: keys cut into batches, {@link BatchOrderer}, and reassigned times. */
final class ServiceRule implements OrderingRule {
  /** Batches span about a millisecond. */
  private static final int SLOT_BITS = 20;

  private final ClockLearner learner;
  private final RandomGenerator seedSource;
  private final BatchOrderer orderer = new BatchOrderer();
  private final long[] batch = new long[Limits.MAX_BATCH_RECORD_COUNT];
  private final int[] nextIndexByGateway = new int[Limits.MAX_GATEWAY_COUNT];
  private long[] sortKeysNs = new long[0];
  private long[] entriesBySlot = new long[0];
  private int[] indices = new int[0];

  ServiceRule(ClockLearner learner, RandomGenerator seedSource) {
    this.learner = learner;
    this.seedSource = seedSource;
  }

  @Override
  public void rankOrders(OrderWindow window, int[] ranks) {
    int count = window.getCount();
    if (indices.length < count) {
      sortKeysNs = new long[2 * count];
      entriesBySlot = new long[2 * count];
      indices = new int[2 * count];
    }
    PreparedModel model = learner.getModel();
    long minKeyNs = Long.MAX_VALUE;
    long maxKeyNs = Long.MIN_VALUE;
    for (int index = count - 1; index >= 0; index--) {
      int gatewayId = window.gatewayIds.getInt(index);
      nextIndexByGateway[gatewayId] = index;
      sortKeysNs[index] =
          learner.getAssignedTimeNs(index)
              - model.getShapeOffsetNs(gatewayId)
              + model.getPenaltyNs(gatewayId);
      minKeyNs = Math.min(minKeyNs, sortKeysNs[index]);
      maxKeyNs = Math.max(maxKeyNs, sortKeysNs[index]);
    }
    int[] slotEnds = distributeBySlot(window, minKeyNs, maxKeyNs);
    int from = 0;
    for (int slot = 0; slot < slotEnds.length; slot++) {
      if (slotEnds[slot] - from > batch.length) {
        Arrays.sort(entriesBySlot, from, slotEnds[slot]);
      }
      while (from < slotEnds[slot]) {
        int batchCount = Math.min(batch.length, slotEnds[slot] - from);
        orderBatch(from, batchCount, minKeyNs + ((long) slot << SLOT_BITS), ranks);
        from += batchCount;
      }
    }
  }

  PreparedModel getModel() {
    return learner.getModel();
  }

  /** Returns the window index of the order at {@code rank} of the last window. */
  int getIndex(int rank) {
    return indices[rank];
  }

  /** Returns the reassigned key at {@code rank} of the last window. */
  long getSortKeyNs(int rank) {
    return sortKeysNs[rank];
  }

  /** Fills {@link #entriesBySlot} and returns the end of each slot in it. */
  private int[] distributeBySlot(OrderWindow window, long minKeyNs, long maxKeyNs) {
    int[] positions = new int[Math.toIntExact(((maxKeyNs - minKeyNs) >> SLOT_BITS) + 2)];
    for (int index = 0; index < window.getCount(); index++) {
      positions[(int) ((sortKeysNs[index] - minKeyNs) >> SLOT_BITS) + 1]++;
    }
    for (int slot = 1; slot < positions.length; slot++) {
      positions[slot] += positions[slot - 1];
    }
    for (int index = 0; index < window.getCount(); index++) {
      long offsetNs = sortKeysNs[index] - minKeyNs;
      entriesBySlot[positions[(int) (offsetNs >> SLOT_BITS)]++] =
          BatchOrderer.packEntry(
              offsetNs & ((1 << SLOT_BITS) - 1), window.gatewayIds.getInt(index));
    }
    return positions;
  }

  private void orderBatch(int firstRank, int count, long baseTimeNs, int[] ranks) {
    System.arraycopy(entriesBySlot, firstRank, batch, 0, count);
    orderer.orderKeys(batch, count, learner.getModel(), baseTimeNs, seedSource.nextLong());
    for (int i = 0; i < count; i++) {
      int index = nextIndexByGateway[BatchOrderer.getGatewayId(batch[i])]++;
      ranks[index] = firstRank + i;
      indices[firstRank + i] = index;
      sortKeysNs[firstRank + i] = baseTimeNs + BatchOrderer.getKeyOffsetNs(batch[i]);
    }
  }
}
