package org.bilbrook.audit;

import java.io.IOException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.cert.X509Certificate;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.agrona.DirectBuffer;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.ResultCursor;
import org.bilbrook.protocol.StreamSection;
import org.bilbrook.protocol.feed.Checkpoint;
import org.bilbrook.protocol.feed.CheckpointRequest;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the exchange has signed everything that a reader takes from a recording: its batches,
 * its models and its private results. Memory use does not depend on the recording's length.
 */
public final class CheckpointVerifier {
  /**
   * The totals up to the first edit.
   *
   * @param caCertificate under which the checkpoints were checked; empty in format version 1
   * @param unsignedBatchCount the last batches, which no checkpoint covers
   * @param signerNames the names in the checkpoints' certificates
   * @param unprovenSignerNames those whose certificate states no role, and so may not be a
   *     replica's
   * @param firstBatchesByEpoch the first signed batch of each epoch
   */
  public record Result(
      Optional<X509Certificate> caCertificate,
      boolean isOrderingOnly,
      long checkpointCount,
      long privateResultCount,
      long unsignedBatchCount,
      Set<String> signerNames,
      Set<String> unprovenSignerNames,
      Map<Long, Long> firstBatchesByEpoch,
      Optional<String> edit) {}

  private static final class EditException extends Exception {
    private static final long serialVersionUID = 1;

    EditException(String message) {
      super(message);
    }
  }

  private final RecordingCursor batches;
  private final RecordingCursor checkpoints;
  private final StreamSection section = new StreamSection();
  private final ResultCursor results = new ResultCursor();
  private final Set<String> signerNames = new TreeSet<>();
  private final Set<String> unprovenSignerNames = new TreeSet<>();
  private final Map<Long, Long> firstBatchesByEpoch = new LinkedHashMap<>();
  private boolean hasBatch;
  private long modelPosition = -1;
  private long nextBatchNumber;
  private long checkpointCount;
  private long privateResultCount;

  private CheckpointVerifier(RecordingCursor batches, RecordingCursor checkpoints) {
    this.batches = batches;
    this.checkpoints = checkpoints;
  }

  /**
   * Verifies a recording file.
   *
   * @param trustedCa the exchange's CA, or null for the one that the recording itself names
   */
  public static Result verifyRecording(Path file, @Nullable X509Certificate trustedCa)
      throws IOException {
    // In this order, a running recorder has written the batches of every checkpoint that is read.
    try (var checkpoints = new RecordingCursor(file);
        var batches = new RecordingCursor(file)) {
      return new CheckpointVerifier(batches, checkpoints).verifyCheckpoints(trustedCa);
    }
  }

  private Result verifyCheckpoints(@Nullable X509Certificate trustedCa) throws IOException {
    Optional<X509Certificate> ca =
        checkpoints.getCaCertificate().map(named -> trustedCa == null ? named : trustedCa);
    hasBatch = batches.moveToFirst();
    long unsignedBatchCount = 0;
    Optional<String> edit = Optional.empty();
    try {
      while (ca.isPresent() && checkpoints.moveToNextCheckpoint()) {
        verifyCheckpoint(checkpoints.readCheckpoint(), ca.get());
      }
      for (; hasBatch; hasBatch = batches.moveToNext()) {
        unsignedBatchCount++;
      }
    } catch (EditException e) {
      edit = Optional.ofNullable(e.getMessage());
    }
    return new Result(
        ca,
        batches.isOrderingOnly(),
        checkpointCount,
        privateResultCount,
        unsignedBatchCount,
        signerNames,
        unprovenSignerNames,
        firstBatchesByEpoch,
        edit);
  }

  private void verifyCheckpoint(Checkpoint checkpoint, X509Certificate ca)
      throws IOException, EditException {
    CheckpointRequest range = checkpoint.getRange();
    String name =
        "the checkpoint of batches %d to %d"
            .formatted(range.firstBatchNumber(), range.lastBatchNumber());
    if (!checkpoint.isSignedUnder(ca)) {
      throw new EditException(
          name + " is not signed under " + ca.getSubjectX500Principal() + " by a replica");
    }
    if (range.isOrderingOnly() != batches.isOrderingOnly()
        || (checkpointCount > 0 && range.firstBatchNumber() != nextBatchNumber)
        || checkpoints.hasEmbeddedMarker()) {
      throw new EditException(name + " does not belong at its position in the file");
    }
    MessageDigest digest = Checkpoint.createDigest();
    for (nextBatchNumber = range.firstBatchNumber();
        nextBatchNumber <= range.lastBatchNumber();
        nextBatchNumber++) {
      if (!hasBatch || batches.getBatch().getBatchNumber() != nextBatchNumber) {
        throw new EditException("batch " + nextBatchNumber + " is missing or out of order");
      }
      if (nextBatchNumber == range.firstBatchNumber()) {
        digestSeparateModel(range, digest);
      }
      digestRecord(digest);
      hasBatch = batches.moveToNext();
    }
    if (!checkpoint.hasDigest(digest.digest())) {
      throw new EditException(name + " signs other bytes than the file has");
    }
    signerNames.add(checkpoint.getSignerName());
    if (!checkpoint.hasReplicaCertificate()) {
      unprovenSignerNames.add(checkpoint.getSignerName());
    }
    checkpointCount++;
  }

  /** Only the first batch of a file can depend on a model that no batch of the file carries. */
  private void digestSeparateModel(CheckpointRequest range, MessageDigest digest)
      throws EditException {
    BatchView batch = batches.getBatch();
    long expectedVersion = checkpointCount == 0 && !batch.hasModel() ? batch.getModelVersion() : 0;
    if (range.modelVersion() != expectedVersion) {
      throw new EditException(
          "the checkpoint of batch %d signs model %d, expected %d"
              .formatted(nextBatchNumber, range.modelVersion(), expectedVersion));
    }
    if (expectedVersion > 0) {
      DirectBuffer model = batches.getSeparateModel();
      digest.update(Checkpoint.digestBytes(model, 0, model.capacity()));
    }
  }

  private void digestRecord(MessageDigest digest) throws EditException {
    BatchView batch = batches.getBatch();
    if (modelPosition < 0 || batch.hasModel()) {
      modelPosition = batches.getRecordPosition();
    }
    // A search would take the bytes after an embedded marker for a record.
    if (batches.getModelPosition() != modelPosition || batches.hasEmbeddedMarker()) {
      throw new EditException("the record of batch " + nextBatchNumber + " has a forged header");
    }
    digest.update(Checkpoint.digestBatch(batch));
    firstBatchesByEpoch.putIfAbsent(batch.getEpoch(), nextBatchNumber);
    section.wrap(batch);
    for (results.wrap(batches.getAttachment()); results.next(); privateResultCount++) {
      byte[] commitment =
          Checkpoint.digestBytes(
              results.getBuffer(), results.getRecordOffset(), results.getRecordLength());
      if (!section.findCommitment(results.getSequence(), commitment)) {
        throw new EditException(
            "private result %d does not have the commitment in batch %d"
                .formatted(results.getSequence(), nextBatchNumber));
      }
    }
  }
}
