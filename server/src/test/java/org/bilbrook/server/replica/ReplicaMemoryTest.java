package org.bilbrook.server.replica;

import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.Map;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.core.ordering.PreparedModel;
import org.bilbrook.log.storage.Snapshot;
import org.bilbrook.protocol.GatewayModel;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.Model;
import org.bilbrook.protocol.OutcomeBlock;
import org.bilbrook.server.replica.state.ReplicatedState;
import org.junit.jupiter.api.Test;

/** The large allocations of a replica with the most gateways, which must fit its default heap. */
class ReplicaMemoryTest {
  private static final int MIB = 1 << 20;

  @Test
  void copiesOutcomesOnceForSnapshotAndOnceForItsFile() {
    var state = new ReplicatedState();
    byte[] block = new byte[4096];
    short[] indexes = new short[2030];
    for (int index = 0; index < 4 * Limits.MAX_GATEWAY_COUNT; index++) {
      int gatewayId = index % Limits.MAX_GATEWAY_COUNT;
      long sequence = state.getOutcomes().getNextGatewaySequence(gatewayId);
      int length =
          OutcomeBlock.writeAcknowledgements(
              new UnsafeBuffer(block), 0, gatewayId, sequence, indexes.length, 0, 1, 0, indexes, 0);
      state.getOutcomes().addOutcomes(1, block, 0, length);
    }

    long startBytes = getAllocatedBytes();
    byte[] encoded = state.encodeSnapshot();
    assertTrue(encoded.length > 64 * MIB);
    assertAllocatedBelow(70 * MIB, startBytes);

    startBytes = getAllocatedBytes();
    new Snapshot(1, 1, Snapshot.INITIAL.getLastRecord(), encoded).encode();
    assertAllocatedBelow(70 * MIB, startBytes);
  }

  @Test
  void preparesLargestModelInFiveBytesForEachPair() {
    GatewayModel entry = PreparedModel.createInitial().getModel().getDefaultEntry();
    Map<Integer, GatewayModel> entries = new HashMap<>();
    for (int gatewayId = 0; gatewayId < Limits.MAX_GATEWAY_COUNT; gatewayId++) {
      entries.put(gatewayId, entry);
    }
    var model = new Model(500_000, entry, entries);

    long startBytes = getAllocatedBytes();
    PreparedModel.prepareModel(model);

    assertAllocatedBelow(100 * MIB, startBytes);
  }

  private static void assertAllocatedBelow(long maxBytes, long startBytes) {
    long allocatedBytes = getAllocatedBytes() - startBytes;
    assertTrue(allocatedBytes < maxBytes, "allocatedBytes is " + allocatedBytes);
  }

  private static long getAllocatedBytes() {
    return ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getCurrentThreadAllocatedBytes();
  }
}
