package org.bilbrook.server.replica.outcome;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.MutableLong;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.OutcomeBlock;
import org.bilbrook.protocol.OutcomeBlocks;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmRegistry;
import org.bilbrook.server.node.admin.FirmRole;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Gateways that never confirm their outcomes. */
class OutcomeStoreTest {
  private static final int GATEWAY_COUNT = 16;
  private static final int OTHER_GATEWAY_ID = GATEWAY_COUNT;
  private static final int ORDERS_PER_BLOCK = 2030;
  private static final int BLOCK_LENGTH = 4096;
  private static final int BLOCKS_PER_GATEWAY = 1024;

  private final OutcomeStore store = new OutcomeStore();

  @Test
  void limitsAllFirmsTogether() {
    addOutcomesWhileAdmitted();

    assertTrue(sumLengths(_ -> true) <= 40 << 20);
    assertFalse(isLimited(OTHER_GATEWAY_ID));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, Limits.MAX_GATEWAY_COUNT})
  void staysNearTotalWithLargestGatewayCount(int gatewaysPerFirm) {
    List<Firm> firms = new ArrayList<>();
    for (int id = 0; id < Limits.MAX_GATEWAY_COUNT; id += gatewaysPerFirm) {
      List<Integer> gatewayIds = IntStream.range(id, id + gatewaysPerFirm).boxed().toList();
      firms.add(new Firm(id, "firm" + id, "", Set.of(FirmRole.GATEWAY), gatewayIds));
    }
    store.applyRegistry(new FirmRegistry(1, firms));
    byte[] bytes = new byte[BLOCK_LENGTH];
    var buffer = new UnsafeBuffer(bytes);
    var limitedIds = new BitSet();
    int count = 200;
    short[] indexes = new short[count];
    for (long sequence = 1; sequence < 100L * count; sequence += count) {
      store.getQuota().findLimitedGateways(limitedIds);
      for (int id = 0; id < Limits.MAX_GATEWAY_COUNT; id++) {
        // The gateways of the large firm ignore their limit, until the leader confirms for them.
        if (gatewaysPerFirm == 1
            ? !limitedIds.get(id)
            : !store.getQuota().mustEvictOutcomes(id, sequence - 1)) {
          int length =
              OutcomeBlock.writeAcknowledgements(
                  buffer, 0, id, sequence, count, 0, 1, 0, indexes, 0);
          store.addOutcomes(1, bytes, 0, length);
        }
      }
    }

    long totalLength = sumLengths(_ -> true);
    assertTrue(totalLength <= 42 << 20, "totalLength is " + totalLength);
  }

  @Test
  void limitsGatewaysOfOneFirmTogether() {
    store.applyRegistry(createRegistry(false));
    addOutcomesWhileAdmitted();

    assertEquals(8 << 20, (double) sumLengths(_ -> true), 2.0 * GATEWAY_COUNT * BLOCK_LENGTH);
    assertFalse(store.getQuota().mustEvictOutcomes(0, Long.MAX_VALUE));
  }

  @Test
  void evictsOnlyOutcomesOfGatewayThatIgnoresItsLimit() {
    store.applyRegistry(createRegistry(false));
    addUnconfirmedOutcomes();

    assertFalse(store.getQuota().mustEvictOutcomes(0, Limits.LIMITED_UNCONFIRMED_ORDER_COUNT));
    assertTrue(store.getQuota().mustEvictOutcomes(0, Limits.LIMITED_UNCONFIRMED_ORDER_COUNT + 1));
  }

  @Test
  void releasesQuotaButKeepsLastBlockOnFinalConfirmation() {
    store.applyRegistry(createRegistry(false));
    addOutcomesWhileAdmitted();
    store.confirmOutcomes(0, store.getNextGatewaySequence(0) - 1);

    assertFalse(isLimited(1));
    assertEquals(BLOCK_LENGTH, sumLengths(id -> id == 0));
  }

  /** A leader of 0.4.0 can log such a block. */
  @Test
  void keepsLastBlockThatConfirmsItself() {
    var buffer = new UnsafeBuffer(new byte[BLOCK_LENGTH]);
    int length = OutcomeBlock.writeRefusals(buffer, 0, 0, 1, 5, 5, RefusalReason.HALTED);
    store.addOutcomes(1, buffer.byteArray(), 0, length);

    assertEquals(length, sumLengths(id -> id == 0));
  }

  @Test
  void neverLimitsGatewayWhoseConfirmationsLag() {
    var buffer = new UnsafeBuffer(new byte[BLOCK_LENGTH]);
    int lagCount = 10_000;
    for (long sequence = 1; sequence < 500_000; sequence++) {
      long confirmedSequence = Math.max(0, sequence - lagCount);
      int length =
          OutcomeBlock.writeRefusals(
              buffer, 0, 0, sequence, 1, confirmedSequence, RefusalReason.HALTED);
      store.addOutcomes(1, buffer.byteArray(), 0, length);
      assertFalse(isLimited(0));
    }
  }

  @Test
  void keepsEveryOutcomeOfOversizedSnapshotAndRevokedFirm() {
    store.applyRegistry(createRegistry(false));
    addUnconfirmedOutcomes();
    store.applyRegistry(createRegistry(true));

    assertEquals(64 << 20, sumLengths(id -> id < GATEWAY_COUNT));
    assertEquals(10 * BLOCK_LENGTH, sumLengths(id -> id == OTHER_GATEWAY_ID));
    long[] nextSequences = new long[OTHER_GATEWAY_ID + 1];
    store.forEachUnconfirmed(
        (blocks, offset, _) ->
            nextSequences[OutcomeBlocks.getGatewayId(blocks, offset)] =
                OutcomeBlocks.getNextGatewaySequence(blocks, offset));
    for (int gatewayId = 0; gatewayId < GATEWAY_COUNT; gatewayId++) {
      assertEquals(BLOCKS_PER_GATEWAY * ORDERS_PER_BLOCK + 1, nextSequences[gatewayId]);
    }
  }

  @Test
  void keepsExactlyUnconfirmedBlocksWithTheirBatchNumbers() {
    var random = new SplittableRandom(1);
    var buffer = new UnsafeBuffer(new byte[1 << 16]);
    int gatewayCount = 200;
    List<ArrayDeque<List<Long>>> expectedBlocks =
        Stream.generate(ArrayDeque<List<Long>>::new).limit(gatewayCount).toList();
    long[] confirmedSequences = new long[gatewayCount];
    short[] indexes = new short[8];
    for (long batchNumber = 1; batchNumber <= 2000; batchNumber++) {
      int length = 0;
      for (int id = 0; id < gatewayCount; id += 1 + random.nextInt(1 + id / 10)) {
        long sequence = store.getNextGatewaySequence(id);
        int count = 1 + random.nextInt(indexes.length);
        // A tenth of the gateways confirm rarely, so that their blocks are filed.
        if (id % 10 != 0 || random.nextInt(300) == 0) {
          confirmedSequences[id] = Math.max(confirmedSequences[id], sequence - 1 - id);
        }
        long confirmedSequence = confirmedSequences[id];
        length +=
            OutcomeBlock.writeAcknowledgements(
                buffer, length, id, sequence, count, confirmedSequence, 1, 0, indexes, 0);
        expectedBlocks.get(id).removeIf(block -> block.getFirst() - 1 <= confirmedSequence);
        expectedBlocks.get(id).add(List.of(sequence + count, batchNumber));
      }
      store.addOutcomes(batchNumber, buffer.byteArray(), 0, length);
    }

    store.forEachUnconfirmed(
        (blocks, offset, batchNumber) ->
            assertEquals(
                expectedBlocks.get(OutcomeBlocks.getGatewayId(blocks, offset)).poll(),
                List.of(OutcomeBlocks.getNextGatewaySequence(blocks, offset), batchNumber)));
    assertTrue(expectedBlocks.stream().allMatch(ArrayDeque::isEmpty));
  }

  private boolean isLimited(int gatewayId) {
    var gatewayIds = new BitSet();
    store.getQuota().findLimitedGateways(gatewayIds);
    return gatewayIds.get(gatewayId);
  }

  /** Offers 16 MiB for each gateway in turn. */
  private void addOutcomesWhileAdmitted() {
    int blockCount = 4 * BLOCKS_PER_GATEWAY;
    var buffer = new UnsafeBuffer(new byte[blockCount * BLOCK_LENGTH]);
    for (int gatewayId = 0; gatewayId < GATEWAY_COUNT; gatewayId++) {
      writeBlocks(buffer, 0, gatewayId, blockCount);
      for (int index = 0; index < blockCount && (index == 0 || !isLimited(gatewayId)); index++) {
        store.addOutcomes(1, buffer.byteArray(), index * BLOCK_LENGTH, BLOCK_LENGTH);
      }
    }
  }

  /** Adds 64 MiB at once, as a snapshot without a total limit can hold. */
  private void addUnconfirmedOutcomes() {
    var buffer = new UnsafeBuffer(new byte[65 << 20]);
    int length = writeBlocks(buffer, 0, OTHER_GATEWAY_ID, 10);
    for (int gatewayId = 0; gatewayId < GATEWAY_COUNT; gatewayId++) {
      length = writeBlocks(buffer, length, gatewayId, BLOCKS_PER_GATEWAY);
    }
    store.addOutcomes(1, buffer.byteArray(), 0, length);
  }

  private static int writeBlocks(UnsafeBuffer buffer, int offset, int gatewayId, int blockCount) {
    short[] indexes = new short[ORDERS_PER_BLOCK];
    int limit = offset;
    for (long index = 0; index < blockCount; index++) {
      limit +=
          OutcomeBlock.writeAcknowledgements(
              buffer,
              limit,
              gatewayId,
              1 + index * ORDERS_PER_BLOCK,
              ORDERS_PER_BLOCK,
              0,
              1,
              0,
              indexes,
              0);
    }
    return limit;
  }

  private long sumLengths(IntPredicate isGatewayIncluded) {
    var length = new MutableLong();
    store.forEachUnconfirmed(
        (blocks, offset, _) ->
            length.addAndGet(
                isGatewayIncluded.test(OutcomeBlocks.getGatewayId(blocks, offset))
                    ? OutcomeBlocks.getLength(blocks, offset)
                    : 0));
    return length.get();
  }

  private static FirmRegistry createRegistry(boolean isRevoked) {
    List<Integer> gatewayIds = IntStream.range(0, GATEWAY_COUNT).boxed().toList();
    return new FirmRegistry(
        1,
        List.of(
            new Firm(0, "acme", "", Set.of(FirmRole.GATEWAY), gatewayIds).withRevoked(isRevoked)));
  }
}
