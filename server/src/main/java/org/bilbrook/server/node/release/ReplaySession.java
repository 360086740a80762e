package org.bilbrook.server.node.release;

import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.sbe.feed.ReplayBatchEncoder;
import org.bilbrook.protocol.sbe.feed.ReplayEndEncoder;
import org.bilbrook.protocol.sbe.feed.ReplayRequestDecoder;
import org.bilbrook.protocol.sbe.feed.Status;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.feed.FeedCodec;
import org.jspecify.annotations.Nullable;

/** One replay connection, and the request that it is serving. */
final class ReplaySession implements ConnectionHandler {
  /**
   * How long a request beyond the watermark waits. A participant may have the preceding batch from
   * a relay whose watermark is slightly ahead of this one's.
   */
  private static final long WATERMARK_WAIT_NS = TimeUnit.MILLISECONDS.toNanos(250);

  /**
   * {@code BEYOND_END} is final for a sequence number, so it takes this many waits. Each of up to
   * three relay levels repeats a lost leader's watermark as current for 200 ms.
   */
  private static final int LOCATE_WAIT_COUNT = 3;

  /** Bytes per turn, and the send queue length at which a session yields to the others. */
  private static final int TURN_LENGTH = 256 << 10;

  private final Connection connection;
  private final BatchSource source;
  private final ReplayAccount account;
  private final ReplayCapacity capacity;
  private final Consumer<ReplaySession> onRequest;
  private final FeedCodec codec = new FeedCodec();
  private final ReplayRequestDecoder request = new ReplayRequestDecoder();
  private final ReplayBatchEncoder batchEncoder = new ReplayBatchEncoder();
  private final ReplayEndEncoder endEncoder = new ReplayEndEncoder();

  private boolean isActive;
  private boolean isPreferred;
  private long firstBatchNumber;
  private long nextBatchNumber;
  private long fromSequence;
  private long lastBatchNumber;
  private int remainingLength;
  private long waitEndTimeNs;
  private @Nullable BatchLookup lookup;
  private int waitCount;

  /** As of the start of the lookup, since a leader can appear while it is in flight. */
  private boolean wasWatermarkCurrent;

  /** {@code onRequest} runs when the session becomes active. */
  ReplaySession(
      Connection connection,
      BatchSource source,
      ReplayAccount account,
      ReplayCapacity capacity,
      Consumer<ReplaySession> onRequest) {
    this.connection = connection;
    this.source = source;
    this.account = account;
    this.capacity = capacity;
    this.onRequest = onRequest;
  }

  @Override
  public void onMessage(
      Connection sender, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
    if (codec.readHeader(buffer, offset, length) != ReplayRequestDecoder.TEMPLATE_ID || isActive) {
      throw codec.createUnexpectedMessageError();
    }
    codec.wrapDecoder(request);
    firstBatchNumber = request.fromBatchNumber();
    nextBatchNumber = firstBatchNumber;
    fromSequence = request.fromSequence();
    lastBatchNumber = request.lastBatchNumber();
    remainingLength = request.maxLength();
    if (firstBatchNumber < 0 || (firstBatchNumber == 0 && fromSequence < 1)) {
      throw new FormatException(
          "fromBatchNumber %d and fromSequence %d select no batch; both count from 1"
              .formatted(firstBatchNumber, fromSequence));
    }
    waitEndTimeNs = receiveTimeNs + WATERMARK_WAIT_NS;
    waitCount = 0;
    lookup = null;
    isActive = true;
    onRequest.accept(this);
  }

  boolean isActive() {
    return isActive && !connection.isClosed();
  }

  long getNextBatchNumber() {
    return nextBatchNumber;
  }

  /** A replica has no watermark, but a relay's request names the relay's. */
  long getWatermark() {
    long watermark = source.getLastBatchNumber();
    return watermark == Long.MAX_VALUE ? lastBatchNumber : watermark;
  }

  /**
   * Returns false for a firm that rereads batches, which could otherwise stay preferred forever.
   */
  boolean isAdvancing() {
    return nextBatchNumber > account.getHighestBatchNumber();
  }

  /** Returns false for a reader that would occupy a preferred position without using it. */
  boolean isReady(long nowNs) {
    return canSend(nowNs) && nextBatchNumber <= getWatermark();
  }

  boolean isPreferred() {
    return isPreferred;
  }

  void setPreferred(boolean preferred) {
    isPreferred = preferred;
  }

  /** Takes one turn, and returns the work count. */
  int serveRequest(long nowNs) {
    if (!canSend(nowNs)) {
      return 0;
    }
    int workCount = nextBatchNumber == 0 ? locateSequence(nowNs) : sendBatches(nowNs);
    connection.flush();
    return workCount;
  }

  private boolean canSend(long nowNs) {
    return isActive() && connection.getQueuedBytes() < TURN_LENGTH && account.hasAllowance(nowNs);
  }

  private int locateSequence(long nowNs) {
    if (lookup == null) {
      wasWatermarkCurrent = source.isCurrent();
      long watermark = source.getLastBatchNumber();
      if (watermark == FeedCodec.UNKNOWN_BATCH_NUMBER) {
        return endBeyondWatermark(nowNs);
      }
      lookup = startLookup(0, Math.min(watermark, lastBatchNumber), nowNs);
    }
    Status status = lookup.getStatus();
    if (status == null) {
      return 0;
    }
    if (status == Status.OK) {
      firstBatchNumber = lookup.getBatchNumber();
      nextBatchNumber = firstBatchNumber;
      lookup = null;
    } else if (status != Status.BEYOND_END || source.getLastBatchNumber() == Long.MAX_VALUE) {
      endRequest(status, lookup.getReason());
    } else if (waitCount == LOCATE_WAIT_COUNT) {
      endRequest(wasWatermarkCurrent ? status : Status.UNAVAILABLE, lookup.getReason());
    } else if (nowNs - waitEndTimeNs < 0) {
      return 0;
    } else {
      waitCount++;
      waitEndTimeNs += WATERMARK_WAIT_NS;
      lookup = null;
    }
    return 1;
  }

  private int sendBatches(long nowNs) {
    int sentLength = 0;
    while (sentLength < TURN_LENGTH) {
      if (remainingLength <= 0 || nextBatchNumber > lastBatchNumber) {
        return endRequest(Status.OK, "");
      }
      if (nextBatchNumber > source.getLastBatchNumber()) {
        return nextBatchNumber > firstBatchNumber
            ? endRequest(Status.OK, "")
            : endBeyondWatermark(nowNs);
      }
      BatchView batch = source.getBatch(nextBatchNumber);
      if (batch == null) {
        return sentLength + awaitBatch(nowNs);
      }
      codec.startMessage(batchEncoder);
      int length = batch.getLength();
      if (!connection.send(
          codec.getSendBuffer(),
          0,
          FeedCodec.HEADER_LENGTH,
          batch.getBuffer(),
          batch.getOffset(),
          length)) {
        break;
      }
      account.chargeBytes(length, nowNs);
      account.recordBatch(nextBatchNumber);
      capacity.countSentBatch();
      sentLength += length;
      remainingLength -= length;
      nextBatchNumber++;
    }
    return sentLength;
  }

  private int awaitBatch(long nowNs) {
    if (lookup == null) {
      lookup = startLookup(nextBatchNumber, source.getLastBatchNumber(), nowNs);
    }
    Status status = lookup.getStatus();
    if (status == null) {
      return 0;
    }
    if (status != Status.OK && lookup.getBatchNumber() == nextBatchNumber) {
      boolean hasSent = nextBatchNumber > firstBatchNumber;
      endRequest(hasSent ? Status.OK : status, hasSent ? "" : lookup.getReason());
    }
    lookup = null;
    return 1;
  }

  /** A lookup can cost a search on disk, so it is charged like a full turn. */
  private BatchLookup startLookup(long batchNumber, long limit, long nowNs) {
    var started = new BatchLookup(batchNumber, fromSequence, limit);
    started.setPreferred(isPreferred);
    account.chargeBytes(TURN_LENGTH, nowNs);
    source.startLookup(started);
    return started;
  }

  private int endBeyondWatermark(long nowNs) {
    if (nowNs - waitEndTimeNs < 0) {
      return 0;
    }
    if (!source.isCurrent()) {
      return endRequest(Status.UNAVAILABLE, "the relay has no contact with a leader");
    }
    long watermark = source.getLastBatchNumber();
    return nextBatchNumber == watermark + 1
        ? endRequest(Status.OK, "")
        : endRequest(
            Status.BEYOND_END,
            "batch %d is beyond the next one to be released, %d"
                .formatted(nextBatchNumber, watermark + 1));
  }

  private int endRequest(Status status, String reason) {
    isActive = false;
    account.recordReply(firstBatchNumber, nextBatchNumber - firstBatchNumber);
    codec.startMessage(endEncoder).nextBatchNumber(nextBatchNumber).status(status).reason(reason);
    codec.sendMessage(connection, endEncoder);
    return 1;
  }
}
