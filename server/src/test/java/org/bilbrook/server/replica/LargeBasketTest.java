package org.bilbrook.server.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.core.ordering.BatchOrderer;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.EntryView;
import org.bilbrook.protocol.Limits;
import org.bilbrook.server.replica.ScriptedSource.OrderId;
import org.bilbrook.server.replica.SequencerFixture.FeedRecord;
import org.bilbrook.server.replica.merge.PendingTimes;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** More orders than one batch holds are cut into full batches, whatever their times and lengths. */
class LargeBasketTest {
  private static final int GATEWAY_COUNT = 8;

  private final SequencerFixture fixture = new SequencerFixture(1, 1);
  private final ScriptedSource source = fixture.sources.getFirst();
  private final List<Long> timesNs = new ArrayList<>();
  private final Map<Integer, Long> lastTimesNsByGateway = new HashMap<>();
  private long startTimeNs;

  @BeforeEach
  void logOnGateways() {
    IntStream.range(0, GATEWAY_COUNT).forEach(gatewayId -> fixture.logOn(source, gatewayId));
    startTimeNs = fixture.getTimeNs();
  }

  @Test
  void fillsBatchesWithEqualTimes() {
    addBasket(0, 5000, 4 * PendingTimes.MAX_SELECTED_COUNT, Long.BYTES);

    assertEquals(4, sequenceAllOrders().size());
  }

  @Test
  void fillsBatchesDespiteOneLongPayload() {
    for (int offsetNs = 0; offsetNs < 600; offsetNs++) {
      addBasket(0, offsetNs, 100, Long.BYTES);
    }
    addBasket(0, 600, 1, Limits.MAX_PAYLOAD_LENGTH);

    assertEquals(4, sequenceAllOrders().size());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ordersSplitTieByOneHashForEachGateway(boolean hasFailover) {
    for (int index = 0; index < 2 * GATEWAY_COUNT; index++) {
      addBasket(index % GATEWAY_COUNT, 5000, index % 2 == 0 ? 9000 : 1, Long.BYTES);
    }
    if (hasFailover) {
      source.closeThrough(startTimeNs + 10_000);
      fixture.simulation.runUntil(() -> !fixture.readFeed().isEmpty(), 100_000_000);
      assertTrue(fixture.readFeed().size() < timesNs.size());
      fixture.replaceLeader(false);
      fixture.awaitResumption();
    }

    List<BatchView> batches = sequenceAllOrders();

    List<Integer> gatewayIds = fixture.readOrderIds().stream().map(OrderId::gatewayId).toList();
    for (BatchView batch : batches) {
      Comparator<Integer> hashOrder =
          Comparator.comparingLong(
              id -> BatchOrderer.computeTieHash(batch.getTieSeed(), startTimeNs + 5000, id));
      assertTrue(
          gatewayIds.stream().sorted(hashOrder).toList().equals(gatewayIds),
          "the tie is not in hash order");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 100, 1_000_000})
  void sortsRandomBaskets(int spanNs) {
    var random = new Random(spanNs);
    for (int index = 0; index < 300; index++) {
      boolean isLong = random.nextInt(10) == 0;
      addBasket(
          random.nextInt(GATEWAY_COUNT),
          random.nextInt(spanNs),
          1 + random.nextInt(isLong ? 500 : 1 << random.nextInt(15)),
          isLong ? Limits.MAX_PAYLOAD_LENGTH : Long.BYTES + random.nextInt(20));
      // All baskets together exceed the source's send queue.
      fixture.runMilliseconds(1);
    }

    int batchCount = sequenceAllOrders().size();

    assertTrue(batchCount <= 40, "batchCount is " + batchCount);
  }

  private void addBasket(int gatewayId, long offsetNs, int count, int payloadLength) {
    source.addOrders(gatewayId, startTimeNs + offsetNs, 1000, count, payloadLength);
    source.closeThrough(startTimeNs);
    long timeNs = lastTimesNsByGateway.merge(gatewayId, startTimeNs + offsetNs, Math::max);
    IntStream.range(0, count).forEach(_ -> timesNs.add(timeNs));
  }

  /**
   * Checks the times, each gateway's sequence and the batches' lengths, and returns the batches.
   */
  private List<BatchView> sequenceAllOrders() {
    for (int index = 0; index < 100 && source.outcomes.size() < timesNs.size(); index++) {
      fixture.closeAllSlots();
    }
    List<FeedRecord> feed = fixture.readFeed();
    assertEquals(timesNs.size(), feed.size());
    timesNs.sort(null);
    long[] lastSequences = new long[GATEWAY_COUNT];
    for (int index = 0; index < feed.size(); index++) {
      FeedRecord record = feed.get(index);
      assertEquals(timesNs.get(index), record.correctedTimeNs());
      assertEquals(++lastSequences[record.id().gatewayId()], record.id().gatewaySequence());
    }
    List<BatchView> batches =
        fixture.log.committed.stream()
            .map(bytes -> new EntryView().wrap(new UnsafeBuffer(bytes), 0, bytes.length))
            .filter(EntryView::hasBatch)
            .map(EntryView::getBatch)
            .toList();
    for (BatchView batch : batches) {
      int byteCount = IntStream.range(0, batch.getRecordCount()).map(batch::getPayloadLength).sum();
      assertTrue(byteCount <= PendingTimes.MAX_SELECTED_BYTES, "byteCount is " + byteCount);
    }
    return batches;
  }
}
