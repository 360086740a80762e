package org.bilbrook.client.recording;

import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.Endpoint;
import org.bilbrook.client.participant.Delivery;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.feed.Checkpoint;
import org.bilbrook.protocol.feed.CheckpointRequest;
import org.bilbrook.transport.EventLoop;
import org.bilbrook.transport.IdlePolicy;
import org.bilbrook.transport.NioNetwork;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes deliveries to a file that {@code bilbrook verify} reads. Its own thread has the exchange
 * sign them about once a second, and appends those checkpoints. It logs a warning at the first
 * request that fails. Thread-safe.
 */
public final class SignedRecorder implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SignedRecorder.class);

  /** Bounds the memory of the digests. A replay that is this far ahead waits for checkpoints. */
  private static final int MAX_UNSIGNED_COUNT = 1 << 18;

  private final X509Certificate caCertificate;
  private final Duration timeout;
  private final FeedRecordingWriter writer;
  private final NioNetwork network;
  private final EventLoop eventLoop;

  /** Of each batch from {@link #firstUnsignedNumber} on. */
  private final ArrayDeque<byte[]> unsignedDigests = new ArrayDeque<>();

  /** The first batch's model while it is unsigned, unless that batch carries it. */
  private byte[] modelDigest = new byte[0];

  private long unsignedModelVersion;
  private long firstUnsignedNumber;
  private boolean isOrderingOnly;
  private boolean isClosing;
  private boolean hasFailed;
  private boolean hasWarned;
  private List<Endpoint> advertisedRelays = List.of();
  private String lastFailure = "no reply";

  /**
   * Creates {@code file}, which must not exist.
   *
   * @param timeout the longest wait for the next checkpoint, where a method must wait for one; zero
   *     waits without limit
   */
  public SignedRecorder(Credentials credentials, Path file, Duration timeout) throws IOException {
    if (credentials.relays().isEmpty()) {
      throw new IllegalArgumentException(
          "the credentials of firm " + credentials.firm() + " list no relay");
    }
    if (timeout.isNegative()) {
      throw new IllegalArgumentException("timeout is negative: " + timeout);
    }
    this.timeout = timeout;
    caCertificate = credentials.caCertificate();
    writer = new FeedRecordingWriter(file);
    network = new NioNetwork();
    var callbacks = new Callbacks();
    var requester = new CheckpointRequester(credentials, network, callbacks);
    eventLoop =
        EventLoop.start(
            requester.roleName(),
            network,
            IdlePolicy.BLOCKING,
            error -> callbacks.onFailure(error.toString(), true),
            List.of(requester));
  }

  /**
   * Appends the next batch, with the private results that the firm can read.
   *
   * @param delivery of the full feed, or with {@code withOrdering} of the results-only feed
   * @throws IllegalArgumentException unless it has a model, and follows the previous delivery
   * @throws IOException if the file cannot be written, or the exchange cannot sign its batches
   */
  public synchronized void recordDelivery(Delivery delivery) throws IOException {
    BatchView batch = delivery.getBatch();
    if (!delivery.hasModel()) {
      throw new IllegalArgumentException(
          "batch %d has no model: it has expired, or the feed has topics or lacks withOrdering"
              .formatted(batch.getBatchNumber()));
    }
    advertisedRelays = delivery.getAdvertisedRelays();
    awaitCheckpoints(MAX_UNSIGNED_COUNT);
    if (isClosing) {
      throw new IOException("the recorder is closed");
    }
    if (firstUnsignedNumber == 0) {
      startRecording(delivery);
    }
    long expectedNumber = firstUnsignedNumber + unsignedDigests.size();
    if (batch.getBatchNumber() != expectedNumber) {
      throw new IllegalArgumentException(
          "cannot record batch %d, expected %d".formatted(batch.getBatchNumber(), expectedNumber));
    }
    writer.appendBatch(batch, delivery.getModel(), delivery.getAttachedResults());
    unsignedDigests.addLast(Checkpoint.digestBatch(batch));
  }

  /** Waits for the last checkpoint, and throws if some batches stay unsigned. */
  @Override
  public void close() throws IOException {
    try (writer;
        eventLoop) {
      synchronized (this) {
        if (!isClosing) {
          isClosing = true;
          network.wakeup();
        }
        awaitCheckpoints(0);
      }
    }
  }

  private void startRecording(Delivery delivery) throws IOException {
    isOrderingOnly = delivery.isResultsOnly();
    writer.appendDescription(isOrderingOnly, caCertificate);
    firstUnsignedNumber = delivery.getBatch().getBatchNumber();
    if (!delivery.getBatch().hasModel()) {
      unsignedModelVersion = delivery.getBatch().getModelVersion();
      modelDigest = Checkpoint.createDigest().digest(delivery.getModel().encode());
    }
  }

  private synchronized void awaitCheckpoints(int maxUnsignedCount) throws IOException {
    long awaitedNumber = -1;
    long deadlineNs = 0;
    while (unsignedDigests.size() > maxUnsignedCount && !hasFailed) {
      if (awaitedNumber != firstUnsignedNumber) {
        awaitedNumber = firstUnsignedNumber;
        deadlineNs = System.nanoTime() + timeout.toNanos();
      }
      long remainingNs = timeout.isZero() ? Long.MAX_VALUE : deadlineNs - System.nanoTime();
      hasFailed = remainingNs <= 0;
      try {
        TimeUnit.NANOSECONDS.timedWait(this, remainingNs);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while waiting for a checkpoint");
      }
    }
    if (hasFailed) {
      throw new IOException(
          "the recording is unsigned from batch %d on: %s"
              .formatted(firstUnsignedNumber, lastFailure));
    }
  }

  /** Stores {@code checkpoint} only if it signs exactly what was recorded. */
  private synchronized void appendCheckpoint(Checkpoint checkpoint) throws IOException {
    CheckpointRequest range = checkpoint.getRange();
    CheckpointRequest unsigned = findUnsignedBatches();
    if (unsigned == null
        || range.lastBatchNumber() < firstUnsignedNumber
        || !range.equals(unsigned.limitTo(range.lastBatchNumber()))
        || !checkpoint.isSignedUnder(caCertificate)) {
      throw new IOException("a relay has sent an invalid checkpoint for " + range);
    }
    long batchCount = range.lastBatchNumber() - firstUnsignedNumber + 1;
    MessageDigest digest = Checkpoint.createDigest();
    digest.update(modelDigest);
    unsignedDigests.stream().limit(batchCount).forEach(digest::update);
    if (!checkpoint.hasDigest(digest.digest())) {
      throw new IOException("the exchange's log has other batches, as after a restore");
    }
    writer.appendCheckpoint(checkpoint);
    for (; firstUnsignedNumber <= range.lastBatchNumber(); firstUnsignedNumber++) {
      unsignedDigests.removeFirst();
    }
    modelDigest = new byte[0];
    unsignedModelVersion = 0;
    if (hasWarned) {
      hasWarned = false;
      LOGGER.info("The recording is signed again, up to batch {}", range.lastBatchNumber());
    }
    notifyAll();
  }

  private synchronized @Nullable CheckpointRequest findUnsignedBatches() {
    long lastNumber = firstUnsignedNumber + unsignedDigests.size() - 1;
    return unsignedDigests.isEmpty() || hasFailed
        ? null
        : new CheckpointRequest(
            firstUnsignedNumber, lastNumber, unsignedModelVersion, isOrderingOnly);
  }

  private final class Callbacks implements CheckpointRequester.Recording {
    @Override
    public @Nullable CheckpointRequest findUnsignedBatches() {
      return SignedRecorder.this.findUnsignedBatches();
    }

    @Override
    public List<Endpoint> getAdvertisedRelays() {
      synchronized (SignedRecorder.this) {
        return advertisedRelays;
      }
    }

    @Override
    public boolean isClosing() {
      synchronized (SignedRecorder.this) {
        return isClosing;
      }
    }

    @Override
    public void onCheckpoint(Checkpoint checkpoint) {
      try {
        appendCheckpoint(checkpoint);
      } catch (IOException e) {
        onFailure(String.valueOf(e.getMessage()), true);
      }
    }

    @Override
    public void onFailure(String reason, boolean isFinal) {
      synchronized (SignedRecorder.this) {
        if (!hasFailed) {
          if (!unsignedDigests.isEmpty() && (isFinal || !hasWarned)) {
            hasWarned = true;
            LOGGER.warn(
                "The recording is unsigned from batch {} on{}: {}",
                firstUnsignedNumber,
                isFinal ? "" : "; retrying",
                reason);
          }
          lastFailure = reason;
          hasFailed = isFinal;
          SignedRecorder.this.notifyAll();
        }
      }
    }
  }
}
