package org.bilbrook.client.participant;

import java.util.List;
import org.bilbrook.client.Endpoint;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.sbe.feed.LocateReplyDecoder;
import org.bilbrook.protocol.sbe.feed.SubscribeEncoder;
import org.jspecify.annotations.Nullable;

/** A client's position and model, and the checks that each batch continues the same history. */
final class FeedHistory {
  /** Value of {@link #getNextBatchNumber} until a relay has located the start. */
  static final long NOT_LOCATED = 0;

  final ResultStreams streams;

  /** The relays that the service last advertised, for the deliveries. */
  List<Endpoint> advertisedRelays = List.of();

  /** Below 1 only until the first {@link #onLocated}. */
  private long startSequence;

  /** The epoch in which the start was last located, or 0. */
  private long locatedEpoch;

  /** The first batch that was not released when the start was located, or 0 if unknown. */
  private long locatedEndBatchNumber;

  /** The first batch after the saved position, or 0 without one. */
  private final long resumedBatchNumber;

  /** False until a relay shows that it lacks no batch from before the start at that position. */
  private boolean isResumedEndConfirmed;

  /** Whether the relay has stated that the next batch has a record before the start. */
  private boolean hasEarlierRecord;

  private boolean hasStarted;
  private boolean hasPredecessor;
  private long nextBatchNumber = NOT_LOCATED;
  private long nextSequence;
  private long epoch;
  private long hash;
  private long modelVersion;
  private @Nullable PublishedModel model;

  FeedHistory(String firm, ParticipantSettings settings, BatchDecryptor decryptor) {
    streams = new ResultStreams(firm, settings.topics(), decryptor);
    hasStarted = settings.includesEvents() || settings.startPosition() != null;
    startSequence = settings.startSequence();
    nextSequence = startSequence;
    FeedPosition position = settings.startPosition();
    resumedBatchNumber = position == null ? 0 : position.nextBatchNumber();
    isResumedEndConfirmed = position == null;
    if (position != null) {
      hasPredecessor = true;
      nextBatchNumber = position.nextBatchNumber();
      epoch = position.epoch();
      hash = position.hash();
      streams.setStarts(position.topicStarts(), epoch);
    }
  }

  /**
   * Forgets the start's batch number from another epoch, and keeps its sequence number.
   *
   * @param endBatchNumber the relay's first unreleased batch, or 0 if unknown
   */
  void onLogon(long sessionEpoch, long endBatchNumber) {
    // A saved position is never located, so the logons before its first batch state the end.
    if (hasPredecessor && nextBatchNumber == resumedBatchNumber) {
      locatedEndBatchNumber = endBatchNumber;
      locatedEpoch = sessionEpoch;
    }
    if (!hasPredecessor && sessionEpoch != epoch) {
      epoch = sessionEpoch;
      nextBatchNumber = NOT_LOCATED;
      modelVersion = 0;
      model = null;
    }
  }

  /** Adopts the {@code LocateReply} whose header {@code codec} has just read. */
  void readLocateReply(FeedCodec codec) {
    int endOffset = LocateReplyDecoder.endBatchNumberEncodingOffset();
    var reply = codec.wrapDecoder(new LocateReplyDecoder(), endOffset);
    if (nextSequence == ParticipantSettings.LATEST_SNAPSHOT) {
      streams.readStarts(codec, epoch);
    }
    locatedEndBatchNumber = codec.hasField(endOffset, Long.BYTES) ? reply.endBatchNumber() : 0;
    hasEarlierRecord =
        codec.hasField(LocateReplyDecoder.hasEarlierRecordEncodingOffset(), 1)
            && reply.hasEarlierRecord() != 0;
    onLocated(reply.batchNumber(), reply.sequence());
  }

  /** The live end becomes {@code sequence}, since locating it again would skip records. */
  void onLocated(long batchNumber, long sequence) {
    nextBatchNumber = batchNumber;
    startSequence = sequence;
    nextSequence = sequence;
    locatedEpoch = epoch;
  }

  /** Returns whether a batch that was released before the start was located is undelivered. */
  boolean hasInitialBacklog() {
    // After a restore, that batch number may be far beyond the end of the log.
    // A start that equals nextSequence is no backlog, since an empty topic starts at the live end.
    return (nextBatchNumber < locatedEndBatchNumber
            && (epoch == locatedEpoch || nextBatchNumber == resumedBatchNumber))
        || streams.hasStartAfter(nextSequence)
        || !isResumedEndConfirmed;
  }

  /** The relay has a batch or a heartbeat of the leader from after the logon. */
  void confirmEnd() {
    isResumedEndConfirmed = true;
  }

  /** Returns the error for a position beyond the end of the log, or null if a retry may succeed. */
  @Nullable FeedException explainBeyondEnd(long sessionEpoch, String reason) {
    if (nextBatchNumber == NOT_LOCATED) {
      return locatedEpoch == 0 || locatedEpoch == sessionEpoch
          ? new FeedException(FeedException.Reason.BEYOND_END, reason)
          : createError(locatedEpoch, sessionEpoch, reason);
    }
    // Within one epoch a delivered batch is committed, so the relay follows a deposed leader.
    return sessionEpoch == epoch ? null : createError(sessionEpoch, reason);
  }

  /** Returns why {@code batch} cannot be the next one, or null after checking off its results. */
  @Nullable FeedException verifyBatch(
      BatchView batch, PendingBatch key, long sessionEpoch, boolean isResultsOnly) {
    if (batch.getBatchNumber() != nextBatchNumber || !isContinuedBy(batch, isResultsOnly)) {
      return createError(
          sessionEpoch,
          "batch %d starts at sequence number %d, but batch %d at %d was expected"
              .formatted(
                  batch.getBatchNumber(), batch.getFirstSequence(), nextBatchNumber, nextSequence));
    }
    if (streams.hasPendingStart(nextSequence) && sessionEpoch != streams.getStartsEpoch()) {
      return createError(
          streams.getStartsEpoch(),
          sessionEpoch,
          "a snapshot that was located at or after sequence number %d may be lost"
              .formatted(nextSequence));
    }
    if (hasPredecessor && batch.getPreviousHash() != hash) {
      return createError(
          sessionEpoch,
          "batch %d follows the running hash %x, but this client has %x"
              .formatted(nextBatchNumber, batch.getPreviousHash(), hash));
    }
    if (!key.isReplayed && batch.getEpoch() != 0 && batch.getEpoch() != sessionEpoch) {
      return createError(
          sessionEpoch,
          "live batch %d has epoch %d, but the relay has %d"
              .formatted(nextBatchNumber, batch.getEpoch(), sessionEpoch));
    }
    if (!isResultsOnly && batch.computeHash() != key.hash) {
      return createError(
          sessionEpoch, "batch " + nextBatchNumber + " does not have the running hash in its key");
    }
    return streams.advanceStreams(batch, key.results.getRecords(), startSequence);
  }

  /** Moves past a verified batch, and describes it in {@code delivery}. */
  void advancePast(BatchView batch, long batchHash, long sessionEpoch, Delivery delivery) {
    adoptModel(batch);
    hasPredecessor = true;
    nextBatchNumber++;
    nextSequence = batch.getNextSequence();
    epoch = sessionEpoch;
    hash = batchHash;
    delivery.setBatch(
        batch, startSequence, batch.getModelVersion() == modelVersion ? model : null, epoch, hash);
    delivery.setFeedState(hasInitialBacklog(), hasEarlierRecord, advertisedRelays);
    hasEarlierRecord = false;
  }

  /** Returns false for the batches without records that a client without events starts after. */
  boolean hasStarted(BatchView batch, boolean isResultsOnly) {
    hasStarted |= isResultsOnly || batch.getRecordCount() > 0;
    return hasStarted;
  }

  void adoptModel(BatchView batch) {
    if (batch.hasModel()) {
      modelVersion = batch.getBatchNumber();
      model = new PublishedModel(batch);
    }
  }

  void encodeSubscription(SubscribeEncoder message) {
    message.batchNumber(nextBatchNumber).previousHash(hash).modelVersion(modelVersion);
  }

  /** Returns whether the position follows a known batch, and so is the same on every relay. */
  boolean hasPredecessor() {
    return hasPredecessor;
  }

  long getNextBatchNumber() {
    return nextBatchNumber;
  }

  long getNextSequence() {
    return nextSequence;
  }

  /** A batch of results starts after the orders of the full batch, and ends where that does. */
  private boolean isContinuedBy(BatchView batch, boolean isResultsOnly) {
    long firstSequence = batch.getFirstSequence();
    if (firstSequence == nextSequence || (isResultsOnly && firstSequence > nextSequence)) {
      return true;
    }
    return !hasPredecessor
        && firstSequence < startSequence
        && startSequence < batch.getNextSequence();
  }

  private FeedException createError(long sessionEpoch, String detail) {
    return createError(epoch, sessionEpoch, detail);
  }

  private static FeedException createError(long previousEpoch, long sessionEpoch, String detail) {
    String cause =
        sessionEpoch == previousEpoch
            ? ""
            : "the epoch changed from %d to %d, as after a restore: "
                .formatted(previousEpoch, sessionEpoch);
    return new FeedException(FeedException.Reason.HISTORY_CHANGED, cause + detail);
  }
}
