package org.bilbrook.server.replica.release;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.LinkedHashMap;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.agrona.ExpandableArrayBuffer;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.feed.Checkpoint;
import org.bilbrook.protocol.feed.CheckpointRequest;
import org.bilbrook.protocol.feed.ResultsExtractor;
import org.bilbrook.server.node.release.FetchServer;
import org.bilbrook.transport.TlsMaterial;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Signs the batches that firms have recorded, on request. A recent batch is read and hashed once
 * for all firms. See journal/signed-checkpoints.md.
 */
final class CheckpointSigner {
  private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointSigner.class);

  /** At the shortest batch interval, several seconds of both feeds. */
  private static final int MAX_CACHED_COUNT = 1 << 15;

  /** The cost of a cached digest, in bytes that take as long to read. */
  private static final int CACHED_COST_BYTES = 64;

  private record CacheKey(long epoch, long batchNumber, boolean isOrderingOnly) {}

  private final TlsMaterial identity;
  private final ResultsExtractor extractor = new ResultsExtractor();
  private final ExpandableArrayBuffer ordering = new ExpandableArrayBuffer();
  private final LinkedHashMap<CacheKey, byte[]> cachedDigests = new LinkedHashMap<>();

  CheckpointSigner(TlsMaterial identity) {
    this.identity = identity;
  }

  /**
   * Starts a checkpoint of the history of {@code epoch}.
   *
   * @param reader returns a batch that is known to be committed, or null
   * @param modelReader returns the model of {@code request}, or null
   */
  FetchServer.CheckpointBuilder startCheckpoint(
      CheckpointRequest request,
      long epoch,
      LongFunction<@Nullable BatchView> reader,
      Supplier<byte @Nullable []> modelReader) {
    return new Builder(request, epoch, reader, modelReader);
  }

  private final class Builder implements FetchServer.CheckpointBuilder {
    private final CheckpointRequest request;
    private final long epoch;
    private final LongFunction<@Nullable BatchView> reader;
    private final Supplier<byte @Nullable []> modelReader;
    private final MessageDigest digest = Checkpoint.createDigest();
    private long nextBatchNumber;
    private boolean isModelMissing;

    Builder(
        CheckpointRequest request,
        long epoch,
        LongFunction<@Nullable BatchView> reader,
        Supplier<byte @Nullable []> modelReader) {
      this.modelReader = modelReader;
      this.request = request;
      this.epoch = epoch;
      this.reader = reader;
      nextBatchNumber = request.firstBatchNumber();
    }

    @Override
    public int addNextBatch() {
      int costBytes = CACHED_COST_BYTES;
      if (nextBatchNumber == request.firstBatchNumber() && request.modelVersion() > 0) {
        byte[] model = modelReader.get();
        if (model == null) {
          isModelMissing = true;
          return 0;
        }
        digest.update(Checkpoint.createDigest().digest(model));
        costBytes += Math.max(model.length, FetchServer.MIN_CHARGED_LENGTH);
      }
      var key = new CacheKey(epoch, nextBatchNumber, request.isOrderingOnly());
      byte[] batchDigest = cachedDigests.get(key);
      if (batchDigest == null) {
        BatchView batch = reader.apply(nextBatchNumber);
        if (batch == null) {
          return 0;
        }
        batchDigest = digestBatch(batch);
        cachedDigests.put(key, batchDigest);
        if (cachedDigests.size() > MAX_CACHED_COUNT) {
          cachedDigests.pollFirstEntry();
        }
        costBytes += Math.max(batch.getLength(), FetchServer.MIN_CHARGED_LENGTH);
      }
      digest.update(batchDigest);
      nextBatchNumber++;
      return costBytes;
    }

    @Override
    public long getMissingBatchNumber() {
      return isModelMissing ? request.modelVersion() : nextBatchNumber;
    }

    @Override
    public @Nullable Checkpoint signCheckpoint() {
      if (nextBatchNumber == request.firstBatchNumber()) {
        return null;
      }
      TlsMaterial keys = identity.copyCurrentKeys();
      try {
        return Checkpoint.signDigest(
            request.limitTo(nextBatchNumber - 1),
            digest.digest(),
            keys.getPrivateKey(),
            keys.getCertificate());
      } catch (GeneralSecurityException e) {
        LOGGER.error("cannot sign a checkpoint with this node's key: {}", e.getMessage());
        return null;
      }
    }

    private byte[] digestBatch(BatchView batch) {
      return request.isOrderingOnly()
          ? Checkpoint.digestBytes(ordering, 0, extractor.extractOrdering(batch, ordering))
          : Checkpoint.digestBatch(batch);
    }
  }
}
