package org.bilbrook.server.node.release;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.BatchWriter;
import org.bilbrook.protocol.sbe.feed.Status;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.SimulatedNetwork;
import org.bilbrook.transport.Simulation;
import org.bilbrook.transport.feed.ReplayClient;
import org.junit.jupiter.api.Test;

/** A server whose thread sends six times the rate of a feed that keeps growing. */
class ReplayServerTest {
  private static final int BATCH_LENGTH = 40_000;
  private static final long BATCH_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long SEND_COST_NS = BATCH_INTERVAL_NS / 6;
  private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(60);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedNetwork serverNetwork = simulation.createNetwork("relay");
  private final SimulatedNetwork readerNetwork = simulation.createNetwork("firms");
  private final Feed feed = new Feed();
  private final ReplayServer server = new ReplayServer(feed, simulation.getClock());
  private long busyUntilNs;
  private int nextPort = 1000;

  ReplayServerTest() {
    simulation.setSocketBufferLength(4 << 20);
    simulation.setTickNs(500_000);
    simulation.advanceTime(TimeUnit.HOURS.toNanos(1));
  }

  @Test
  void bringsMoreReadersToTheLiveEndThanItCanServeAtOnce() {
    List<Reader> readers = addReaders(8, 400);

    runUntilLive(readers, List.of());

    assertEquals(List.of(), simulation.getHandlerErrors());
  }

  @Test
  void keepsReadersTogetherWhileAllOfThemGain() {
    List<Reader> readers = addReaders(2, 1000);

    runUntil(() -> readers.stream().anyMatch(reader -> reader.isLive), readers);

    readers.forEach(reader -> assertTrue(feed.getLastBatchNumber() - reader.nextBatchNumber < 100));
  }

  @Test
  void servesReaderOfOldHistoryWhileOthersCatchUp() {
    List<Reader> readers = addReaders(8, 400);
    Reader historyReader = new Reader(1, false);
    List<Reader> all = Stream.concat(readers.stream(), Stream.of(historyReader)).toList();
    runUntil(() -> readers.stream().anyMatch(reader -> reader.isLive), all);
    int initialCount = historyReader.batchCount;

    runUntil(() -> readers.stream().filter(reader -> reader.isLive).count() >= 3, all);

    assertTrue(historyReader.batchCount > initialCount + 20, "it has " + historyReader.batchCount);
  }

  @Test
  void doesNotPreferFirmThatRepeatsItsRequest() {
    List<Reader> readers = addReaders(2, 400);
    List<Reader> repeaters =
        Stream.generate(() -> new Reader(feed.getLastBatchNumber(), true)).limit(3).toList();

    runUntilLive(readers, repeaters);

    repeaters.forEach(repeater -> assertTrue(repeater.batchCount > 50));
  }

  @Test
  void doesNotPreferRequestsThatWaitBeyondTheWatermark() {
    List<Reader> readers = addReaders(8, 400);
    List<Reader> waitingReaders =
        Stream.generate(() -> new Reader(feed.getLastBatchNumber() + 1_000_000, false))
            .limit(5)
            .toList();

    runUntilLive(readers, waitingReaders);

    waitingReaders.forEach(reader -> assertEquals(0, reader.batchCount));
  }

  private List<Reader> addReaders(int count, long lagBatchCount) {
    return IntStream.range(0, count)
        .mapToObj(_ -> new Reader(feed.getLastBatchNumber() - lagBatchCount, false))
        .toList();
  }

  private void runUntilLive(List<Reader> readers, List<Reader> others) {
    runUntil(
        () -> readers.stream().allMatch(reader -> reader.isLive),
        Stream.concat(readers.stream(), others.stream()).toList());
  }

  private void runUntil(BooleanSupplier condition, List<Reader> readers) {
    simulation.runUntil(
        () -> {
          readers.forEach(Reader::sendRequest);
          if (simulation.getTimeNs() >= busyUntilNs) {
            busyUntilNs = simulation.getTimeNs();
            server.doWork();
          }
          return condition.getAsBoolean();
        },
        TIMEOUT_NS);
  }

  private final class Feed implements BatchSource {
    private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[BATCH_LENGTH]);

    @Override
    public long getLastBatchNumber() {
      return simulation.getTimeNs() / BATCH_INTERVAL_NS;
    }

    @Override
    public boolean isCurrent() {
      return true;
    }

    @Override
    public BatchView getBatch(long batchNumber) {
      busyUntilNs += SEND_COST_NS;
      new BatchWriter().startBatch(buffer, 0, batchNumber, 1, 0, new byte[0], 0, 0, 0, 0);
      return new BatchView().wrap(buffer, 0, BATCH_LENGTH);
    }

    @Override
    public void startLookup(BatchLookup lookup) {
      throw new AssertionError("every batch is available without a lookup");
    }
  }

  /** A firm with one connection. It is live, and stops, once a reply ends at the watermark. */
  private final class Reader implements ReplayClient.Receiver, ReplayAccount {
    private static final int REQUEST_BATCH_COUNT = 50;

    private final ReplayClient client;
    private final boolean isRepeating;
    private long nextBatchNumber;
    private long requestEndBatchNumber;
    private long highestBatchNumber;
    private int batchCount;
    private boolean isLive;

    /** If {@code isRepeating}, it requests the latest batches again and again. */
    Reader(long firstBatchNumber, boolean isRepeating) {
      nextBatchNumber = firstBatchNumber;
      this.isRepeating = isRepeating;
      var address = InetSocketAddress.createUnresolved("relay", nextPort++);
      serverNetwork.listen(address, Security.PLAIN, link -> server.addSession(link, this));
      client = new ReplayClient(readerNetwork, address, Security.PLAIN, _ -> {}, TIMEOUT_NS, this);
    }

    void sendRequest() {
      client.doWork(simulation.getTimeNs());
      if (client.isReady() && !isLive) {
        if (isRepeating) {
          nextBatchNumber = feed.getLastBatchNumber() - REQUEST_BATCH_COUNT;
        }
        requestEndBatchNumber = nextBatchNumber + REQUEST_BATCH_COUNT;
        client.sendRequest(nextBatchNumber, 0, requestEndBatchNumber - 1, Integer.MAX_VALUE);
      }
    }

    @Override
    public void onReplayBatch(BatchView batch) {
      assertEquals(nextBatchNumber++, batch.getBatchNumber());
      batchCount++;
    }

    @Override
    public void onReplayEnd(Status status, long endBatchNumber, String reason) {
      boolean isAhead = nextBatchNumber > feed.getLastBatchNumber() + 1;
      assertEquals(isAhead ? Status.BEYOND_END : Status.OK, status, reason);
      isLive = !isAhead && endBatchNumber < requestEndBatchNumber;
    }

    @Override
    public void recordBatch(long batchNumber) {
      highestBatchNumber = Math.max(highestBatchNumber, batchNumber);
    }

    @Override
    public long getHighestBatchNumber() {
      return highestBatchNumber;
    }
  }
}
