package org.bilbrook.server.relay;

import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.ResultList;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.sbe.feed.LocateDecoder;
import org.bilbrook.protocol.sbe.feed.Status;
import org.bilbrook.protocol.sbe.feed.SubscribeDecoder;
import org.bilbrook.protocol.sbe.feed.TreeKeyDecoder;
import org.bilbrook.server.node.release.ByteRateLimit;
import org.bilbrook.server.node.release.FetchResult;
import org.bilbrook.server.node.release.TopicStarts;
import org.bilbrook.server.node.time.MarketClock;
import org.jspecify.annotations.Nullable;

/**
 * One participant's position in the feed. Catching up and live delivery are the same stream: the
 * first sends released batches as fast as the socket takes them, the second at release times.
 */
final class FeedStream {
  /** The order in which a worker's spare time goes to streams that have a backlog. */
  enum Priority {
    NEARLY_LIVE,
    CATCHING_UP,
    OLD_HISTORY
  }

  private enum State {
    IDLE,
    LOCATING,
    VERIFYING_POSITION,
    SENDING_MODEL,
    STREAMING
  }

  /** Bounds the time of one turn, for which a key may have to wait. */
  static final int TURN_LENGTH = 128 << 10;

  /** What a key's encryption adds to a turn, in bytes of equal cost. */
  private static final int KEY_COST_BYTES = 4 << 10;

  /** A participant that waits this long for the relay's market time is sent to another relay. */
  private static final long MAX_CLOCK_WAIT_NS = TimeUnit.SECONDS.toNanos(1);

  private final WorkerContext context;
  private final Spool spool;
  private final FeedWriter writer;
  private final PathCompensation path;
  private final BatchReader reader;
  private final ByteRateLimit replayLimit;
  private final int firmId;
  private final long logonTimeNs;
  private State state = State.IDLE;
  private boolean isFromLiveEnd;
  private long startSequence;
  private long startBatchNumber;
  private long nextBatchNumber;
  private long previousHash;
  private long modelVersion;

  FeedStream(
      WorkerContext context, Spool spool, FeedWriter writer, PathCompensation path, int firmId) {
    this.context = context;
    this.spool = spool;
    this.writer = writer;
    this.path = path;
    this.firmId = firmId;
    logonTimeNs = context.node.getMonotonicTimeNs();
    reader = new BatchReader(context, spool, logonTimeNs);
    replayLimit = context.getReplayLimit(firmId);
  }

  void onSelectTopics(DirectBuffer topics) {
    if (state != State.IDLE) {
      throw new FormatException("SelectTopics in state " + state);
    }
    writer.selectTopics(topics);
  }

  void onLocate(LocateDecoder message) {
    long minSequence = writer.getTopics().capacity() > 0 ? FeedCodec.LATEST_SNAPSHOTS : 0;
    if (state != State.IDLE || message.sequence() < minSequence) {
      throw new FormatException(
          "Locate with sequence " + message.sequence() + " in state " + state);
    }
    startSequence = message.sequence();
    isFromLiveEnd = startSequence == 0;
    startBatchNumber = 0;
    reader.setIncludesEvents(message.includesEvents() != 0);
    state = State.LOCATING;
  }

  void onSubscribe(SubscribeDecoder message) {
    if (state != State.IDLE || message.batchNumber() < 1) {
      throw new FormatException(
          "Subscribe with batchNumber " + message.batchNumber() + " in state " + state);
    }
    nextBatchNumber = message.batchNumber();
    previousHash = message.previousHash();
    modelVersion = message.modelVersion();
    state = State.VERIFYING_POSITION;
  }

  /** Returns whether every batch up to {@code releasedBatchNumber} has been sent. */
  boolean isCaughtUp(long releasedBatchNumber) {
    return state == State.STREAMING && nextBatchNumber > releasedBatchNumber;
  }

  /** Returns whether the stream is caught up, or waits for a batch that can still be sent live. */
  boolean isWithinLiveLag() {
    if (isCaughtUp(spool.getReleasedBatchNumber())) {
      return true;
    }
    TreeKeyDecoder key = spool.getKey(nextBatchNumber);
    return state == State.STREAMING
        && !writer.wasLastKeyReplayed()
        && key != null
        && context.node.marketClock().getTimeNs() - key.releaseTimeNs()
            <= FeedWriter.MAX_LIVE_LAG_NS;
  }

  /** Returns whether the relay has the release position of a time after the logon. */
  boolean hasHeardFromLeader() {
    return reader.followsLogon(spool.getLeaderTimeNs());
  }

  boolean hasBacklog(long releasedBatchNumber) {
    return state != State.IDLE && !isCaughtUp(releasedBatchNumber);
  }

  Priority getPriority() {
    if (state != State.STREAMING || !writer.wasLastKeyReplayed()) {
      return Priority.NEARLY_LIVE;
    }
    return spool.getEntry(nextBatchNumber) != null || spool.isGap(nextBatchNumber)
        ? Priority.CATCHING_UP
        : Priority.OLD_HISTORY;
  }

  /**
   * Returns whether {@code batchNumber} is sent at its release time. The release position may
   * advance just before a send window, even by several batches, so a stream that lacks only this
   * batch or the last released one is included.
   */
  boolean isLiveFor(long batchNumber, long releasedBatchNumber) {
    return isCaughtUp(Math.min(releasedBatchNumber, batchNumber) - 1)
        && nextBatchNumber <= batchNumber;
  }

  /**
   * Sends a batch whose time has come, after any earlier ones, without flushing.
   *
   * @return false if the stream has fallen behind instead
   */
  boolean sendDueBatch(SpoolEntry entry, long marketTimeNs, int compensationNs) {
    long firstBatchNumber = nextBatchNumber;
    while (nextBatchNumber < entry.batchNumber()) {
      SpoolEntry earlier = spool.getCompleteEntry(nextBatchNumber);
      if (earlier == null || !writer.writeBatch(earlier, marketTimeNs, compensationNs, false)) {
        break;
      }
      nextBatchNumber++;
    }
    recordReplay(firstBatchNumber, marketTimeNs);
    boolean isSent =
        nextBatchNumber == entry.batchNumber()
            && writer.writeBatch(entry, marketTimeNs, compensationNs, false);
    nextBatchNumber += isSent ? 1 : 0;
    return isSent;
  }

  /** Takes one turn at the backlog, and returns whether it made progress. */
  boolean sendBacklog(long nowNs) {
    if (!writer.isWritable() || spool.getReleasedBatchNumber() == FeedCodec.UNKNOWN_BATCH_NUMBER) {
      return false;
    }
    State previousState = state;
    long firstBatchNumber = nextBatchNumber;
    switch (state) {
      case LOCATING -> locateStart(nowNs);
      case VERIFYING_POSITION -> verifyPosition(nowNs);
      case SENDING_MODEL -> sendModel(nowNs);
      case STREAMING -> sendReleasedBatches(nowNs);
      case IDLE -> {}
    }
    FetchResult failure = reader.takeFailure();
    if (failure != null) {
      handleFailure(failure);
    }
    writer.flush();
    return state != previousState || nextBatchNumber != firstBatchNumber;
  }

  /** Returns the time until this firm may be sent the first batch of the backlog. */
  long computeWaitNs(long nowNs) {
    OverdueWindows.Window window = findWindow(nowNs);
    return window == null ? 0 : window.computeSendTimeNs(firmId, path.getCompensationNs()) - nowNs;
  }

  /** Returns the seed that orders the firms for the first batch of the backlog. */
  long findOrderSeed(long defaultSeed, long nowNs) {
    OverdueWindows.Window window = findWindow(nowNs);
    return window == null ? defaultSeed : window.seed();
  }

  long getNextBatchNumber() {
    return nextBatchNumber;
  }

  long getHistoryBytes() {
    return reader.getHistoryBytes();
  }

  void close() {
    state = State.IDLE;
    reader.close();
  }

  /** The window must be long against the differences between the workers' wake-up times. */
  private OverdueWindows.@Nullable Window findWindow(long nowNs) {
    return state == State.STREAMING || state == State.SENDING_MODEL
        ? spool.overdueWindows.findOrOpenWindow(
            state == State.STREAMING ? nextBatchNumber : modelVersion,
            context.node.settings().spreadTargetNs() / 2,
            nowNs)
        : null;
  }

  /** A replica may know of a snapshot whose batch is not released, which no firm may learn of. */
  private void locateSnapshots(long nowNs) {
    TopicStarts starts =
        hasHeardFromLeader() ? reader.locateTopics(writer.getTopics(), nowNs) : null;
    if (starts != null && starts.lastBatchNumber() <= spool.getReleasedBatchNumber()) {
      sendLocateReply(starts.batchNumber(), starts.sequence(), starts.topicSequences());
    }
  }

  private void sendLocateReply(long batchNumber, long sequence, DirectBuffer topicSequences) {
    long endBatchNumber = isFromLiveEnd ? batchNumber : spool.getReleasedBatchNumber() + 1;
    if (writer.writeLocateReply(
        batchNumber, sequence, endBatchNumber, reader.hasEarlierRecord(), topicSequences)) {
      state = State.IDLE;
    }
  }

  private void locateStart(long nowNs) {
    if (startSequence == FeedCodec.LATEST_SNAPSHOTS) {
      locateSnapshots(nowNs);
      return;
    }
    if (startBatchNumber <= 0) {
      startBatchNumber =
          startSequence == 0 ? locateLiveEnd(nowNs) : reader.locateSequence(startSequence, nowNs);
    }
    if (startBatchNumber > 0 && startSequence == 0) {
      startSequence = findFirstSequence(startBatchNumber, nowNs);
    }
    // A relay that is cut off does not know the end, until no earlier batch can be sent as live.
    boolean isEndKnown =
        isFromLiveEnd || hasHeardFromLeader() || nowNs - logonTimeNs > FeedWriter.MAX_LIVE_LAG_NS;
    if (startBatchNumber > 0 && startSequence > 0 && isEndKnown) {
      sendLocateReply(startBatchNumber, startSequence, ResultList.NO_RECORDS);
    }
  }

  /** Returns 0 while the predecessor of {@code batchNumber} is being fetched. */
  private long findFirstSequence(long batchNumber, long nowNs) {
    if (batchNumber == 1) {
      return 1;
    }
    TreeKeyDecoder key = spool.getKey(batchNumber - 1);
    if (key != null) {
      return key.nextSequence();
    }
    SpoolEntry entry = reader.readBatch(batchNumber - 1, nowNs);
    return entry == null ? 0 : entry.requireKey().nextSequence();
  }

  /**
   * Returns the first batch that was not released at the logon, or 0 until the leader has sent a
   * later heartbeat or key. Before that, this relay may be cut off from any number of batches.
   */
  private long locateLiveEnd(long nowNs) {
    MarketClock clock = context.node.marketClock();
    long logonMarketTimeNs = clock.toMarketTimeNs(logonTimeNs);
    TreeKeyDecoder lastKey = spool.getKey(spool.getLastKeyBatchNumber());
    long leaderTimeNs =
        Math.max(spool.getLeaderTimeNs(), lastKey == null ? 0 : lastKey.commitTimeNs());
    if (!reader.followsLogon(leaderTimeNs)) {
      if (!clock.isSynchronized() && nowNs - logonTimeNs > MAX_CLOCK_WAIT_NS) {
        writer.rejectSession(
            Status.UNAVAILABLE, "the relay has no market time to confirm the live end");
      }
      return 0;
    }
    long batchNumber = Math.max(spool.getReleasedBatchNumber(), spool.getLastKeyBatchNumber());
    TreeKeyDecoder key = spool.getKey(batchNumber);
    while (key != null
        && ArrivalMeasurements.getDueTimeNs(key) + key.sendWindowNs() > logonMarketTimeNs) {
      key = spool.getKey(--batchNumber);
    }
    return batchNumber + 1;
  }

  /**
   * The client verifies the hash in its next batch. Where none is released yet, the relay compares
   * it, so that a client of another history does not wait as if it were live.
   */
  private void verifyPosition(long nowNs) {
    boolean isEndConfirmed = reader.isEndConfirmed(spool.getLeaderTimeNs());
    long releasedBatchNumber = spool.getReleasedBatchNumber();
    if (nextBatchNumber - 1 > releasedBatchNumber) {
      if (isEndConfirmed) {
        writer.rejectSession(
            Status.BEYOND_END,
            "batch %d is beyond the next one to be released, %d"
                .formatted(nextBatchNumber, releasedBatchNumber + 1));
      }
      return;
    }
    if (releasedBatchNumber == 0) {
      state = State.STREAMING;
      return;
    }
    SpoolEntry entry = reader.readBatch(Math.min(nextBatchNumber, releasedBatchNumber), nowNs);
    if (entry == null) {
      return;
    }
    TreeKeyDecoder key = entry.requireKey();
    if (entry.batchNumber() < nextBatchNumber && previousHash != 0 && previousHash != key.hash()) {
      writer.rejectSession(
          Status.HISTORY_CHANGED,
          "batch %d has the running hash %x, but the client has %x"
              .formatted(entry.batchNumber(), key.hash(), previousHash));
      return;
    }
    boolean needsModel =
        writer.hasOrders()
            && key.modelVersion() != modelVersion
            && key.modelVersion() > 0
            && key.modelVersion() < nextBatchNumber;
    modelVersion = key.modelVersion();
    state = needsModel ? State.SENDING_MODEL : State.STREAMING;
  }

  private void sendModel(long nowNs) {
    SpoolEntry entry = reader.readBatch(modelVersion, nowNs);
    long marketTimeNs = context.node.marketClock().getTimeNs();
    if (entry != null
        && computeWaitNs(nowNs) <= 0
        && writer.writeBatch(entry, marketTimeNs, 0, true)) {
      context.recorder.recordReplay(firmId, modelVersion, 1, marketTimeNs);
      state = State.STREAMING;
    }
  }

  private void sendReleasedBatches(long nowNs) {
    long firstBatchNumber = nextBatchNumber;
    long releasedBatchNumber = spool.getReleasedBatchNumber();
    long marketTimeNs = context.node.marketClock().getTimeNs();
    int turnLength = 0;
    while (turnLength < TURN_LENGTH
        && nextBatchNumber <= releasedBatchNumber
        && replayLimit.hasAllowance(nowNs)) {
      SpoolEntry entry = reader.readBatch(nextBatchNumber, nowNs);
      if (entry == null
          || computeWaitNs(nowNs) > 0
          || !writer.writeBatch(entry, marketTimeNs, 0, false)) {
        break;
      }
      int length = entry.requireCiphertext().getLength(!writer.hasOrders());
      replayLimit.chargeBytes(writer.wasLastKeyReplayed() ? length : 0, nowNs);
      turnLength += length + entry.requireKey().privateLength() + KEY_COST_BYTES;
      nextBatchNumber++;
    }
    recordReplay(firstBatchNumber, marketTimeNs);
  }

  private void handleFailure(FetchResult failure) {
    // Without an expired predecessor, or an expired or lost model, the stream can still start.
    if ((failure.status() == Status.BEFORE_START
            && (state == State.VERIFYING_POSITION || state == State.SENDING_MODEL))
        || (failure.isDamaged() && state == State.SENDING_MODEL)) {
      state = State.STREAMING;
    } else if (failure.status() == Status.BEFORE_START
        && state == State.LOCATING
        && startSequence == 0) {
      sendLocateReply(startBatchNumber, failure.firstSequence(), ResultList.NO_RECORDS);
    } else {
      writer.rejectSession(failure.status(), failure.reason());
    }
  }

  private void recordReplay(long firstBatchNumber, long marketTimeNs) {
    long batchCount = nextBatchNumber - firstBatchNumber;
    if (batchCount > 0) {
      context.replayedBatchCount.addAndGet(batchCount);
      context.recorder.recordReplay(firmId, firstBatchNumber, batchCount, marketTimeNs);
    }
  }
}
