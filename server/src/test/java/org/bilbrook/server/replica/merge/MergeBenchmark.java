package org.bilbrook.server.replica.merge;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.core.ordering.PreparedModel;
import org.bilbrook.protocol.FragmentWriter;
import org.bilbrook.protocol.GatewayModel;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.Model;
import org.bilbrook.protocol.OrderRecord;
import org.bilbrook.protocol.sbe.sequencer.RunHeaderDecoder;
import org.bilbrook.server.replica.state.StreamTable;

/**
 * Times the leader's merge alone, on 600 gateways with Zipf rates, a frame from each every 2 ms and
 * a batch every 0.5 ms. The argument is the rate in orders a second.
 */
final class MergeBenchmark {
  private static final int GATEWAY_COUNT = 600;
  private static final int SLOT_NS = 500_000;
  private static final int SLOTS_PER_FRAME = 4;
  private static final int SLOTS_PER_ROUND = 3000;
  private static final int ROUND_COUNT = 5;
  private static final int JITTER_NS = 3000;
  private static final int KNOT_NOISE_NS = 300;

  private final SplittableRandom random = new SplittableRandom(1);
  private final OrderMerger merger =
      new OrderMerger(
          0,
          _ -> 1,
          createModel(),
          random,
          Runnable::run,
          new ResultLabeler(new StreamTable(), name -> name, random));
  private final FragmentProgress progress = new FragmentProgress();
  private final FragmentWriter writer = new FragmentWriter();
  private final RunHeaderDecoder header = new RunHeaderDecoder();
  private final UnsafeBuffer entry = new UnsafeBuffer(new byte[Limits.MAX_ENTRY_LENGTH]);
  private final UnsafeBuffer fragment = new UnsafeBuffer(new byte[1 << 20]);
  private final UnsafeBuffer records = new UnsafeBuffer(new byte[1 << 20]);
  private final double busiestOrdersPerNs;
  private long slot;

  private MergeBenchmark(double ordersPerSecond) {
    busiestOrdersPerNs =
        ordersPerSecond
            / 1e9
            / IntStream.rangeClosed(1, GATEWAY_COUNT).mapToDouble(i -> 1.0 / i).sum();
  }

  public static void main(String[] arguments) {
    var benchmark = new MergeBenchmark(Double.parseDouble(arguments[0]));
    for (int round = 0; round < ROUND_COUNT; round++) {
      benchmark.runRound();
    }
  }

  private PublishableModel createModel() {
    int[] normalKnotsNs = PreparedModel.createInitial().getModel().getDefaultEntry().copyKnotsNs();
    Map<Integer, GatewayModel> entries = new HashMap<>();
    for (int gatewayId = 0; gatewayId < GATEWAY_COUNT; gatewayId++) {
      int[] knotsNs =
          Arrays.stream(normalKnotsNs)
              .map(knotNs -> knotNs + random.nextInt(-KNOT_NOISE_NS, KNOT_NOISE_NS))
              .sorted()
              .toArray();
      entries.put(gatewayId, new GatewayModel(0, 0, 0, knotsNs));
    }
    return new PublishableModel(
        PreparedModel.createInitial()
            .prepareNext(new Model(500_000, new GatewayModel(0, 0, 0, normalKnotsNs), entries)));
  }

  private void runRound() {
    long queueNs = 0;
    long batchNs = 0;
    long outcomesNs = 0;
    double orderCount = 0;
    for (int i = 0; i < SLOTS_PER_ROUND; i++, slot++) {
      int length = writeFragment();
      long startNs = System.nanoTime();
      for (int offset = FragmentWriter.HEADER_LENGTH; offset < length; ) {
        header.wrap(
            fragment, offset, RunHeaderDecoder.BLOCK_LENGTH, RunHeaderDecoder.SCHEMA_VERSION);
        offset = header.limit() + header.recordsLength();
        merger.addRun(header, header.limit(), progress, slot, false);
      }
      long queuedNs = System.nanoTime();
      int batchLength = merger.writeBatch(entry, 0, (slot + 1) * SLOT_NS, slot, 1);
      long mergedNs = System.nanoTime();
      merger.writeOutcomes(entry, merger.writeStamps(entry, batchLength));
      outcomesNs += System.nanoTime() - mergedNs;
      batchNs += mergedNs - queuedNs;
      queueNs += queuedNs - startNs;
      orderCount += merger.getOrderCount();
    }
    System.out.printf(
        Locale.ROOT,
        "ns an order: queue %.1f, batch %.1f, outcomes %.1f%n",
        queueNs / orderCount,
        batchNs / orderCount,
        outcomesNs / orderCount);
  }

  private int writeFragment() {
    writer.startFragment(fragment, 0);
    for (int id = (int) (slot % SLOTS_PER_FRAME); id < GATEWAY_COUNT; id += SLOTS_PER_FRAME) {
      double intervalNs = (id + 1) / busiestOrdersPerNs;
      int length = 0;
      int count = 0;
      for (double timeNs = intervalNs * random.nextExponential();
          timeNs < SLOTS_PER_FRAME * SLOT_NS;
          timeNs += intervalNs * random.nextExponential(), count++) {
        length +=
            OrderRecord.writeRecord(
                records,
                length,
                (int) (timeNs + JITTER_NS * (4 + random.nextGaussian())),
                entry,
                0,
                random.nextInt(24, 41));
      }
      long sequence = merger.getNextInputSequence(id);
      writer
          .startRun(id, 1, sequence, sequence - 1)
          .addOrders(count, slot * SLOT_NS, 0, 20_000, 0, records, 0, length);
    }
    return writer.getLength();
  }
}
