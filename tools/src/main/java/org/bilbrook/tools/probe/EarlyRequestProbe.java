package org.bilbrook.tools.probe;

import java.time.Duration;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.agrona.concurrent.NanoClock;
import org.bilbrook.checker.DeliveryEvent;
import org.bilbrook.checker.DeliveryRecorder;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.Endpoint;
import org.bilbrook.protocol.BatchCipher;
import org.bilbrook.protocol.sbe.feed.KeyDecoder;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.NioNetwork;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.TlsMaterial;

/**
 * A participant that asks for batches before their release. One session follows the live keys. A
 * new one, on each relay in turn, subscribes just before or after the last of them, so that its
 * replay runs into the batches that the relay is holding. Every key is recorded for the checker.
 */
public final class EarlyRequestProbe implements AutoCloseable {
  private static final long REQUEST_INTERVAL_NS = 50_000_000;
  private static final long REQUEST_TIMEOUT_NS = 1_000_000_000;
  private static final int MIN_REPLAY_COUNT = 10;
  private static final int MAX_REQUEST_DISTANCE = 3;
  private static final int RETAINED_KEY_COUNT = 4096;

  private final Credentials firm;
  private final TlsMaterial tlsMaterial;
  private final NanoClock clock;
  private final DeliveryRecorder recorder;
  private final DeliveryEvent event = new DeliveryEvent();
  private final TreeMap<Long, byte[]> keysByBatchNumber = new TreeMap<>();
  private final SplittableRandom random = new SplittableRandom(0);
  private final CompletableFuture<Void> completion;
  private long lastBatchNumber;

  /** The first batch that was not released when the open request was sent. */
  private long heldBatchNumber;

  private boolean isReplayRequested;
  private boolean isRequestAnswered;
  private int replayCount;
  private volatile boolean isClosed;

  /**
   * Starts a thread that runs until the true time {@code endNs}, or until {@link #close}. It
   * continues until {@link #MIN_REPLAY_COUNT} replays have reached an unreleased batch, since a
   * slow start can leave no batch before {@code endNs}.
   */
  public EarlyRequestProbe(
      Credentials firm, NanoClock trueClock, DeliveryRecorder recorder, long endNs) {
    this.firm = firm;
    this.recorder = recorder;
    clock = trueClock;
    tlsMaterial = firm.createTlsMaterial();
    event.recordCount = DeliveryEvent.KEY_ONLY;
    event.isLate = true;
    completion =
        CompletableFuture.runAsync(
            () -> sendRequests(endNs), Thread.ofPlatform().name("early-requests").daemon()::start);
  }

  /** Waits until that batch's key or a later one has arrived, or for {@code timeout}. */
  synchronized Optional<byte[]> waitForKey(long batchNumber, Duration timeout)
      throws InterruptedException {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    while (keysByBatchNumber.ceilingKey(batchNumber) == null && System.nanoTime() < deadlineNs) {
      TimeUnit.NANOSECONDS.timedWait(this, deadlineNs - System.nanoTime());
    }
    return Optional.ofNullable(keysByBatchNumber.get(batchNumber));
  }

  /** Stops the thread, after which the recorder is not called, and rethrows its failure. */
  @Override
  public void close() {
    isClosed = true;
    completion.join();
  }

  private void sendRequests(long endNs) {
    try (var network = new NioNetwork(clock)) {
      KeySession follower = openSession(network, () -> KeySession.LIVE_END, this::recordKey);
      KeySession request = openRequest(network);
      long requestTimeNs = clock.nanoTime();
      while (!isClosed
          && (replayCount < MIN_REPLAY_COUNT || clock.nanoTime() + REQUEST_INTERVAL_NS < endNs)) {
        long intervalEndNs = clock.nanoTime() + REQUEST_INTERVAL_NS;
        while (clock.nanoTime() < intervalEndNs) {
          network.awaitAndPoll(REQUEST_INTERVAL_NS / 10);
        }
        recorder.flush();
        follower.sendProgress();
        if (follower.isClosed()) {
          follower = openSession(network, () -> KeySession.LIVE_END, this::recordKey);
        }
        if (isRequestAnswered
            || request.isClosed()
            || clock.nanoTime() - requestTimeNs > REQUEST_TIMEOUT_NS) {
          replayCount += isRequestAnswered && isReplayRequested ? 1 : 0;
          request.close("the request is complete");
          request = openRequest(network);
          requestTimeNs = clock.nanoTime();
        }
      }
    }
  }

  private KeySession openRequest(Network network) {
    isRequestAnswered = false;
    return openSession(
        network,
        this::drawBatchNumber,
        key -> {
          recordKey(key);
          isRequestAnswered |= key.batchNumber() >= heldBatchNumber;
        });
  }

  private KeySession openSession(
      Network network, LongSupplier firstBatchNumber, Consumer<KeyDecoder> keyListener) {
    Endpoint relay = firm.relays().get(random.nextInt(firm.relays().size()));
    return new KeySession(
        network,
        firm,
        Security.forClient(tlsMaterial, relay.node()),
        relay,
        firstBatchNumber,
        keyListener);
  }

  private long drawBatchNumber() {
    heldBatchNumber = lastBatchNumber + 1;
    if (lastBatchNumber <= MAX_REQUEST_DISTANCE) {
      return KeySession.LIVE_END;
    }
    isReplayRequested = !isReplayRequested;
    return isReplayRequested
        ? lastBatchNumber - random.nextInt(MAX_REQUEST_DISTANCE + 1)
        : heldBatchNumber + random.nextInt(MAX_REQUEST_DISTANCE);
  }

  private synchronized void recordKey(KeyDecoder message) {
    event.timeNs = clock.nanoTime();
    event.batchNumber = message.batchNumber();
    event.releaseTimeNs = message.releaseTimeNs();
    event.pathCompensationNs = message.pathCompensationNs();
    event.relayClockBoundNs = message.clockBoundNs();
    // Under trusted_hold, relays send keys early by design.
    if (!message.flags().hold()) {
      recorder.onDelivered(event);
    }
    lastBatchNumber = Math.max(lastBatchNumber, message.batchNumber());
    byte[] key = new byte[BatchCipher.KEY_LENGTH];
    message.getKey(key, 0, key.length);
    keysByBatchNumber.put(message.batchNumber(), key);
    keysByBatchNumber.headMap(lastBatchNumber - RETAINED_KEY_COUNT).clear();
    notifyAll();
  }
}
