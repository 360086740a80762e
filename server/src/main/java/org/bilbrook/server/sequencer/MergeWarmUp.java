package org.bilbrook.server.sequencer;

import java.util.SplittableRandom;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.core.ordering.PreparedModel;
import org.bilbrook.protocol.FragmentWriter;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.OrderRecord;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.protocol.sbe.sequencer.RunHeaderDecoder;

/**
 * Runs the merge on synthetic orders and discards the result, so that the JIT has compiled it
 * before a follower, which never merges, takes over under full load. See journal/warm-up.md.
 */
final class MergeWarmUp {
  private static final int BATCH_COUNT = 1500;
  private static final int GATEWAY_COUNT = 64;
  private static final int MAX_RUN_ORDER_COUNT = 12;
  private static final int MAX_PAYLOAD_LENGTH = 64;
  private static final int SLOT_NS = 500_000;

  /** Every so many slots are merged together, which takes the path of a backlog. */
  private static final int BACKLOG_PERIOD = 300;

  private static final int BACKLOG_SLOT_COUNT = 60;

  private final SplittableRandom random = new SplittableRandom(1);
  private final OrderMerger merger =
      new OrderMerger(0, _ -> 1, new PublishableModel(PreparedModel.createInitial()), random);
  private final OutcomeStore outcomes = new OutcomeStore();
  private final FragmentProgress progress = new FragmentProgress();
  private final FragmentWriter writer = new FragmentWriter();
  private final RunHeaderDecoder header = new RunHeaderDecoder();
  private final UnsafeBuffer entry = new UnsafeBuffer(new byte[Limits.MAX_ENTRY_LENGTH]);
  private final UnsafeBuffer fragment = new UnsafeBuffer(new byte[4096]);
  private final UnsafeBuffer records = new UnsafeBuffer(new byte[2048]);

  private MergeWarmUp() {}

  static void runWarmUp() {
    var warmUp = new MergeWarmUp();
    for (long slot = 1; slot <= BATCH_COUNT; slot++) {
      for (int gatewayId = 0; gatewayId < GATEWAY_COUNT; gatewayId++) {
        warmUp.addRun(gatewayId, slot);
      }
      if (slot % BACKLOG_PERIOD >= BACKLOG_SLOT_COUNT) {
        warmUp.writeEntry(slot);
      }
    }
  }

  private void addRun(int gatewayId, long slot) {
    long sequence = merger.getNextInputSequence(gatewayId);
    writer.startFragment(fragment, 0).startRun(gatewayId, 1, sequence, sequence - 50);
    int count = 1 + random.nextInt(MAX_RUN_ORDER_COUNT);
    if (random.nextInt(100) == 0) {
      writer.addRefusals(count, RefusalReason.WINDOW_CLOSED);
    } else {
      int length = 0;
      for (int i = 0; i < count; i++) {
        int payloadLength = random.nextInt(MAX_PAYLOAD_LENGTH);
        length +=
            OrderRecord.writeRecord(
                records, length, random.nextInt(2 * SLOT_NS), entry, 0, payloadLength);
      }
      writer.addOrders(count, slot * SLOT_NS, 0, random.nextInt(SLOT_NS), records, 0, length);
    }
    header.wrap(
        fragment,
        FragmentWriter.HEADER_LENGTH,
        RunHeaderDecoder.BLOCK_LENGTH,
        RunHeaderDecoder.SCHEMA_VERSION);
    merger.addRun(header, header.limit(), progress, slot, false);
  }

  private void writeEntry(long slot) {
    int batchLength = merger.writeBatch(entry, 0, (slot + 1) * SLOT_NS, slot, 1);
    int limit = merger.writePrivateSections(entry, batchLength, 1);
    int outcomesOffset = batchLength + merger.getOrderCount() * Integer.BYTES;
    outcomes.addOutcomes(slot, entry, outcomesOffset, limit - outcomesOffset);
  }
}
