package org.bilbrook.client.participant;

import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.NanoClock;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.sbe.feed.KeyDecoder;
import org.bilbrook.protocol.sbe.feed.Status;
import org.bilbrook.transport.feed.FeedCodec;
import org.bilbrook.transport.feed.ReplayClient;
import org.jspecify.annotations.Nullable;

/**
 * Merges the live stream, which may have gaps, with replay into one gap-free stream, and decides
 * each late mark. Every kind of loss has the same remedy: replay from the next batch until that
 * batch is in the live buffer. The relay therefore takes no part in the handover.
 */
final class FeedAssembler implements ReplayClient.Receiver {
  /** Receives the assembler's output. */
  interface Sink {
    void onBatch(Delivery delivery);

    void onError(FeedException error);
  }

  private static final long NOT_STARTED = 0;
  private static final int REPLAY_CHUNK_LENGTH = 4 << 20;
  private static final long CIPHERTEXT_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long REPLAY_RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(20);

  private final LiveBuffer liveBuffer;
  private final Delivery delivery = new Delivery();
  private final BatchView heldBatch = new BatchView();
  private final BatchDecryptor decryptor;
  private final NanoClock clock;
  private final Sink sink;
  private final long startSequence;

  private MarketTimeBracket marketTime = new MarketTimeBracket();
  private long nextBatchNumber = NOT_STARTED;
  private long nextSequence;
  private long releasedBatchNumber = FeedCodec.UNKNOWN_BATCH_NUMBER;
  private long spreadTargetNs;
  private boolean hasDelivered;
  private int meanBatchLength;
  private long maxLagNs;
  private @Nullable SharedBuffer heldPlaintext;
  private long awaitedCiphertextId;
  private long awaitStartTimeNs;
  private long modelVersion;
  private @Nullable PublishedModel model;
  private long missingModelVersion;
  private long requestedBatchNumber;
  private long replayRetryTimeNs;
  private volatile boolean isStopped;

  FeedAssembler(long startSequence, BatchDecryptor decryptor, NanoClock clock, Sink sink) {
    this.startSequence = startSequence;
    this.nextSequence = startSequence;
    this.decryptor = decryptor;
    liveBuffer = new LiveBuffer(decryptor.ciphertexts, Runtime.getRuntime().maxMemory());
    this.clock = clock;
    this.sink = sink;
    this.replayRetryTimeNs = clock.nanoTime();
  }

  /** Judges lateness by another relay's clock from now on. */
  void setRelay(MarketTimeBracket relayTime, long relaySpreadTargetNs) {
    marketTime = relayTime;
    spreadTargetNs = relaySpreadTargetNs;
  }

  /** Forgets what the lost relay had announced. */
  void onRelayLost() {
    releasedBatchNumber = FeedCodec.UNKNOWN_BATCH_NUMBER;
    liveBuffer.clear();
  }

  void onCiphertext(long ciphertextId, DirectBuffer buffer, int offset, int length) {
    SharedBuffer ciphertext = liveBuffer.addCiphertext(ciphertextId, buffer, offset, length);
    if (ciphertext != null) {
      decryptor.prepareCiphertext(ciphertext);
    }
    deliverLiveBatches();
  }

  void onKey(KeyDecoder message) {
    onReleased(message.batchNumber() - 1);
    releasedBatchNumber = Math.max(releasedBatchNumber, message.batchNumber());
    liveBuffer.addKey(message);
    deliverLiveBatches();
  }

  /** Records that the relay will send no further key up to {@code batchNumber}. */
  void onReleased(long batchNumber) {
    releasedBatchNumber = Math.max(releasedBatchNumber, batchNumber);
    if (nextBatchNumber == NOT_STARTED && startSequence == ParticipantSettings.LIVE_END) {
      nextBatchNumber = releasedBatchNumber + 1;
    }
  }

  /** Delivers every live batch that is next, complete and due, and returns their number. */
  int deliverLiveBatches() {
    int batchCount = 0;
    while (!isStopped && missingModelVersion == 0) {
      ReceivedKey key = liveBuffer.findKey(nextBatchNumber);
      if (key == null || key.batchNumber != nextBatchNumber) {
        break;
      }
      SharedBuffer ciphertext = liveBuffer.findCiphertext(key);
      if (ciphertext == null) {
        awaitCiphertext(key);
        break;
      }
      BatchView batch =
          isPlaintextHeld(key.ciphertextId) ? heldBatch : decryptor.decryptBatch(key, ciphertext);
      if (batch == null) {
        liveBuffer.removeKey();
      } else if (key.isHeld && getRemainingHoldNs(key, clock.nanoTime()) > 0) {
        holdBatch(key.ciphertextId, batch);
        break;
      } else if (deliverBatch(batch, key)) {
        batchCount++;
      }
    }
    return batchCount;
  }

  /** Returns the time until a batch that is held in this client is due, or {@code maxWaitNs}. */
  long getWaitNs(long nowNs, long maxWaitNs) {
    ReceivedKey key = liveBuffer.findKey(nextBatchNumber);
    return key != null && key.isHeld && key.batchNumber == nextBatchNumber
        ? Math.max(0, Math.min(maxWaitNs, getRemainingHoldNs(key, nowNs)))
        : maxWaitNs;
  }

  /** Returns whether the next delivery depends on replay. */
  boolean isReplayNeeded() {
    if (releasedBatchNumber == FeedCodec.UNKNOWN_BATCH_NUMBER) {
      return false;
    }
    if (nextBatchNumber == NOT_STARTED || missingModelVersion != 0) {
      return true;
    }
    ReceivedKey key = liveBuffer.findKey(nextBatchNumber);
    return key == null ? releasedBatchNumber >= nextBatchNumber : key.batchNumber > nextBatchNumber;
  }

  /** Requests what the next delivery depends on, if anything. */
  void requestReplay(ReplayClient replay, long nowNs) {
    if (!replay.isReady() || nowNs - replayRetryTimeNs < 0 || !isReplayNeeded()) {
      return;
    }
    if (missingModelVersion != 0) {
      requestedBatchNumber = missingModelVersion;
      replay.sendRequest(requestedBatchNumber, 0, requestedBatchNumber, REPLAY_CHUNK_LENGTH);
    } else if (nextBatchNumber == NOT_STARTED) {
      requestedBatchNumber = NOT_STARTED;
      replay.sendRequest(0, startSequence, Long.MAX_VALUE, 0);
    } else {
      ReceivedKey key = liveBuffer.findKey(nextBatchNumber);
      long lastBatchNumber = key == null ? Long.MAX_VALUE : key.batchNumber - 1;
      requestedBatchNumber = nextBatchNumber;
      replay.sendRequest(requestedBatchNumber, 0, lastBatchNumber, REPLAY_CHUNK_LENGTH);
    }
  }

  @Override
  public void onReplayBatch(BatchView batch) {
    if (batch.getBatchNumber() == missingModelVersion) {
      setModel(missingModelVersion, decryptor.internModel(batch));
    } else if (batch.getBatchNumber() == nextBatchNumber && !isStopped) {
      deliverBatch(batch, null);
    }
    deliverLiveBatches();
  }

  @Override
  public void onReplayEnd(Status status, long endBatchNumber, String reason) {
    boolean isLocating = requestedBatchNumber == NOT_STARTED;
    if (status == Status.OK) {
      if (isLocating) {
        nextBatchNumber = endBatchNumber;
      }
    } else if (status == Status.BEFORE_START && !isLocating && endBatchNumber < nextBatchNumber) {
      // The expired batch precedes the next one, so at most a model is lost.
      if (endBatchNumber == missingModelVersion) {
        setModel(missingModelVersion, null);
      }
    } else if (status == Status.BEFORE_START) {
      sink.onError(new FeedException(FeedException.Reason.BEFORE_START, reason));
    } else if (status == Status.BEYOND_END && isLocating) {
      sink.onError(new FeedException(FeedException.Reason.BEYOND_END, reason));
    } else {
      replayRetryTimeNs = clock.nanoTime() + REPLAY_RETRY_DELAY_NS;
    }
    deliverLiveBatches();
  }

  /** Ends all deliveries. Thread-safe. */
  void stopFeed() {
    isStopped = true;
  }

  /** Returns whether the relay has reported a watermark in this session. */
  boolean hasWatermark() {
    return releasedBatchNumber != FeedCodec.UNKNOWN_BATCH_NUMBER;
  }

  /**
   * Returns false during a replay so long that live batches would overflow the buffer before they
   * are reached. Reading them anyway would take the time that is needed to catch up.
   */
  boolean isLiveRequested() {
    return nextBatchNumber == NOT_STARTED
        || liveBuffer.hasRoomFor(releasedBatchNumber - nextBatchNumber, meanBatchLength)
        || !isReplayNeeded();
  }

  BatchDecryptor getDecryptor() {
    return decryptor;
  }

  long getNextBatchNumber() {
    return nextBatchNumber;
  }

  long getNextSequence() {
    return nextSequence;
  }

  /** Returns the largest lag of a live delivery since the previous call. */
  long takeMaxLagNs() {
    long lagNs = maxLagNs;
    maxLagNs = 0;
    return lagNs;
  }

  /** Returns false, without delivering, after an error or if the model must be replayed. */
  private boolean deliverBatch(BatchView batch, @Nullable ReceivedKey key) {
    if (!isContinuedBy(batch)) {
      sink.onError(
          new FeedException(
              FeedException.Reason.HISTORY_CHANGED,
              "batch %d starts at sequence number %d, but %d was expected"
                  .formatted(batch.getBatchNumber(), batch.getFirstSequence(), nextSequence)));
      return false;
    }
    if (batch.hasModel()) {
      setModel(batch.getBatchNumber(), decryptor.internModel(batch));
    } else if (batch.getModelVersion() != modelVersion) {
      missingModelVersion = batch.getModelVersion();
      return false;
    }
    delivery.setBatch(batch, startSequence, model);
    hasDelivered = true;
    meanBatchLength += (batch.getLength() - meanBatchLength) / 16;
    nextBatchNumber++;
    nextSequence = batch.getNextSequence();
    long nowNs = clock.nanoTime();
    delivery.setTiming(key, key == null || measureLateness(key, nowNs), nowNs);
    sink.onBatch(delivery);
    return true;
  }

  /** The first batch may start before the start sequence number, but must then hold it. */
  private boolean isContinuedBy(BatchView batch) {
    if (hasDelivered || batch.getFirstSequence() == nextSequence) {
      return batch.getFirstSequence() == nextSequence;
    }
    return startSequence == ParticipantSettings.LIVE_END
        || (batch.getFirstSequence() < startSequence && startSequence < batch.getNextSequence());
  }

  /**
   * Records the lag, and returns whether the delivery may be beyond the spread target. The bound
   * exceeds market time by the uplink delay, so a distant client marks that much sooner.
   */
  private boolean measureLateness(ReceivedKey key, long nowNs) {
    if (!marketTime.isKnown()) {
      return true;
    }
    long lagNs = marketTime.getEstimateNs(nowNs) - key.releaseTimeNs;
    long lagBoundNs = marketTime.getUpperBoundNs(nowNs) - key.releaseTimeNs;
    maxLagNs = Math.max(maxLagNs, lagNs);
    return key.isLate || lagBoundNs > spreadTargetNs;
  }

  /** The lower bound trails market time by the path delay, which the relay has measured. */
  private long getRemainingHoldNs(ReceivedKey key, long nowNs) {
    return key.releaseTimeNs - key.pathCompensationNs - marketTime.getLowerBoundNs(nowNs);
  }

  /**
   * Abandons a key whose ciphertext is overdue, and all later keys, which have no ciphertext either
   * and would each take another timeout. The timeout counts from when the key became the next one,
   * so that a client that is merely behind does not add a replay to its load.
   */
  private void awaitCiphertext(ReceivedKey key) {
    long nowNs = clock.nanoTime();
    if (key.ciphertextId != awaitedCiphertextId) {
      awaitedCiphertextId = key.ciphertextId;
      awaitStartTimeNs = nowNs;
    } else if (nowNs - awaitStartTimeNs > CIPHERTEXT_TIMEOUT_NS) {
      liveBuffer.removeKeys();
    }
  }

  /** Keeps the plaintext, so that nothing but the listener's call remains at the release time. */
  private void holdBatch(long ciphertextId, BatchView batch) {
    if (isPlaintextHeld(ciphertextId)) {
      return;
    }
    SharedBufferPool pool = decryptor.heldPlaintexts;
    if (heldPlaintext != null) {
      pool.releaseBuffer(heldPlaintext);
    }
    heldPlaintext =
        pool.acquireBuffer(ciphertextId, batch.getBuffer(), batch.getOffset(), batch.getLength());
    heldBatch.wrap(heldPlaintext.getBuffer(), 0, batch.getLength());
  }

  private boolean isPlaintextHeld(long ciphertextId) {
    return heldPlaintext != null && heldPlaintext.getId() == ciphertextId;
  }

  private void setModel(long version, @Nullable PublishedModel newModel) {
    modelVersion = version;
    model = newModel;
    missingModelVersion = 0;
  }
}
