package org.bilbrook.server.node.release;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.Agent;
import org.bilbrook.protocol.ResultList;
import org.bilbrook.protocol.feed.Checkpoint;
import org.bilbrook.protocol.feed.CheckpointRequest;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.sbe.feed.FetchEndEncoder;
import org.bilbrook.protocol.sbe.feed.FetchRequestDecoder;
import org.bilbrook.protocol.sbe.feed.SignedCheckpointEncoder;
import org.bilbrook.protocol.sbe.feed.Status;
import org.bilbrook.protocol.sbe.feed.TopicStartsEncoder;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.jspecify.annotations.Nullable;

/**
 * Serves other relays' requests for missing batches, on a thread that carries no live traffic: gaps
 * before old history, and all within {@code history_rate_bytes}.
 */
public final class FetchServer implements Agent {
  /** A replica's log, or a relay's spool. It may hold batches that are not released yet. */
  public interface BatchSource {
    long getEpoch();

    /**
     * Sends a {@code TreeKey} with its ciphertexts; returns their length, or 0 without the batch.
     *
     * @param released the requester's release position
     */
    int sendBatch(long batchNumber, ReleasePosition released, Connection connection);

    /** Returns why {@link #sendBatch} returned 0. */
    FetchResult explainMissingBatch(long batchNumber);

    /**
     * Finds the batch of {@code sequence}, as if the log ended with {@code lastBatchNumber}.
     *
     * @param includesEvents finds the first batch after the previous record instead, if that is
     *     earlier
     * @param releasedTerm the term of the leader that has reported {@code lastBatchNumber}
     */
    FetchResult locateSequence(
        long sequence, long lastBatchNumber, long releasedTerm, boolean includesEvents);

    /** Returns where {@code topics} start, or null if this source cannot tell. */
    default @Nullable TopicStarts locateTopics(DirectBuffer topics, long releasedBatchNumber) {
      return null;
    }

    /** Returns null if this source signs no checkpoints. */
    default @Nullable CheckpointBuilder startCheckpoint(
        CheckpointRequest request, ReleasePosition released) {
      return null;
    }
  }

  /** Hashes the batches of one {@link CheckpointRequest}, in order. */
  public interface CheckpointBuilder {
    /** Returns the bytes to charge for the next batch, or 0 if the source lacks it. */
    int addNextBatch();

    /**
     * Returns the batch for lack of which {@link #addNextBatch} returned 0, which may be the
     * model's.
     */
    long getMissingBatchNumber();

    /** Signs the added batches, or returns null without any. */
    @Nullable Checkpoint signCheckpoint();
  }

  /** Other reads of old history, which alternate with the relays' and share their rate limit. */
  @FunctionalInterface
  public interface SharedTask {
    /** Returns the bytes to charge for one turn, or 0 if the task is idle. */
    int runTurn();
  }

  /** A reply ends with the batch that reaches this length. */
  public static final int MAX_REPLY_LENGTH = 2 << 20;

  /** The send queue length at which a request yields to the others. */
  private static final int MAX_QUEUED_BYTES = 256 << 10;

  /** Each batch counts as at least this long, for the cost of its keys. */
  public static final int MIN_CHARGED_LENGTH = 2 << 10;

  /** Sending may run this far ahead of the rate, which covers the thread's timer resolution. */
  private static final long BURST_NS = TimeUnit.MILLISECONDS.toNanos(10);

  /** A turn also ends after this long, since batches that are far apart take many disk reads. */
  private static final long MAX_TURN_DURATION_NS = TimeUnit.MILLISECONDS.toNanos(10);

  /** A checkpoint covers the batches that are hashed within this time of its request. */
  private static final long MAX_CHECKPOINT_DURATION_NS = TimeUnit.MILLISECONDS.toNanos(50);

  /** The cost of a signature, in bytes that take as long to send. */
  private static final int SIGNATURE_COST_BYTES = 64 << 10;

  private final TreeNode node;
  private final BatchSource source;
  private final ByteRateLimit rateLimit;
  private final Runnable removalCheck;
  private final FeedCodec codec = new FeedCodec();
  private final ArrayDeque<Requester> gapRequesters = new ArrayDeque<>();
  private final ArrayDeque<Requester> historyRequesters = new ArrayDeque<>();
  private SharedTask sharedTask = () -> 0;

  public FetchServer(TreeNode node, int port, BatchSource source) {
    this.node = node;
    this.source = source;
    rateLimit =
        new ByteRateLimit(node.settings().historyRateBytes(), BURST_NS, node.getMonotonicTimeNs());
    removalCheck = node.listenForRelays(port, Requester::new);
  }

  /** Call it before the first {@link #doWork}. */
  public void setSharedTask(SharedTask task) {
    sharedTask = task;
  }

  @Override
  public int doWork() {
    removalCheck.run();
    if (!rateLimit.hasAllowance(node.getMonotonicTimeNs())) {
      return 0;
    }
    if (serveNext(gapRequesters)) {
      return 1;
    }
    int sharedLength = sharedTask.runTurn();
    rateLimit.chargeBytes(sharedLength, node.getMonotonicTimeNs());
    return serveNext(historyRequesters) || sharedLength > 0 ? 1 : 0;
  }

  @Override
  public String roleName() {
    return "fetch-server";
  }

  private static boolean serveNext(ArrayDeque<Requester> requesters) {
    boolean hasServed = false;
    for (int count = requesters.size(); count > 0 && !hasServed; count--) {
      Requester requester = requesters.removeFirst();
      hasServed = requester.serveRequest();
      if (requester.isActive && !requester.connection.isClosed()) {
        requesters.addLast(requester);
      }
    }
    return hasServed;
  }

  private final class Requester implements ConnectionHandler {
    private final Connection connection;
    private boolean isActive;
    private long epoch;
    private long nextBatchNumber;
    private long lastBatchNumber;
    private long sequence;
    private long releasedTerm;
    private ReleasePosition released = ReleasePosition.UNKNOWN;
    private boolean includesEvents;
    private int replyLength;
    private DirectBuffer topics = ResultList.NO_RECORDS;
    private @Nullable CheckpointBuilder checkpoint;
    private long checkpointEndTimeNs;

    Requester(Connection connection) {
      this.connection = connection;
    }

    @Override
    public void onMessage(
        Connection sender, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
      var request = codec.readMessage(new FetchRequestDecoder(), buffer, offset, length);
      if (isActive) {
        throw codec.createUnexpectedMessageError();
      }
      isActive = true;
      epoch = request.epoch();
      nextBatchNumber = request.fromBatchNumber();
      lastBatchNumber = request.lastBatchNumber();
      sequence = request.sequence();
      released = new ReleasePosition(request.releasedBatchNumber(), request.releasedHash());
      releasedTerm = request.releasedTerm();
      includesEvents = request.includesEvents() != 0;
      replyLength = 0;
      topics = codec.copyBody();
      checkpoint = null;
      if (sequence == FeedCodec.CHECKPOINT) {
        startCheckpoint(CheckpointRequest.decode(topics));
      }
      (request.isGap() != 0 ? gapRequesters : historyRequesters).addLast(this);
    }

    /** Takes one turn, unless the connection's queue is full. */
    boolean serveRequest() {
      if (connection.getQueuedBytes() >= MAX_QUEUED_BYTES) {
        return false;
      }
      if (epoch != source.getEpoch()) {
        endRequest(FetchResult.createFailure(Status.UNAVAILABLE, "the epochs differ"));
      } else if (nextBatchNumber == 0) {
        // A search on disk costs about as much as a turn.
        rateLimit.chargeBytes(MAX_QUEUED_BYTES, node.getMonotonicTimeNs());
        endRequest(
            sequence == FeedCodec.LATEST_SNAPSHOTS
                ? sendTopicStarts()
                : source.locateSequence(sequence, lastBatchNumber, releasedTerm, includesEvents));
      }
      int turnEndLength = replyLength + MAX_QUEUED_BYTES;
      long turnEndTimeNs = node.getMonotonicTimeNs() + MAX_TURN_DURATION_NS;
      while (isActive && replyLength < turnEndLength) {
        if (checkpoint == null) {
          sendNextBatch();
        } else {
          hashNextBatch(checkpoint);
        }
        if (node.getMonotonicTimeNs() - turnEndTimeNs >= 0) {
          break;
        }
      }
      connection.flush();
      return true;
    }

    private void startCheckpoint(CheckpointRequest request) {
      checkpoint = source.startCheckpoint(request, released);
      if (checkpoint == null) {
        throw codec.createUnexpectedMessageError();
      }
      nextBatchNumber = request.firstBatchNumber();
      lastBatchNumber = Math.min(lastBatchNumber, request.lastBatchNumber());
      checkpointEndTimeNs = node.getMonotonicTimeNs() + MAX_CHECKPOINT_DURATION_NS;
    }

    private void hashNextBatch(CheckpointBuilder builder) {
      int costBytes = nextBatchNumber <= lastBatchNumber ? builder.addNextBatch() : 0;
      long nowNs = node.getMonotonicTimeNs();
      replyLength += costBytes;
      rateLimit.chargeBytes(costBytes, nowNs);
      if (costBytes > 0 && nextBatchNumber++ < lastBatchNumber && nowNs - checkpointEndTimeNs < 0) {
        return;
      }
      rateLimit.chargeBytes(SIGNATURE_COST_BYTES, nowNs);
      Checkpoint signed = builder.signCheckpoint();
      if (signed == null) {
        endRequest(source.explainMissingBatch(builder.getMissingBatchNumber()));
        return;
      }
      var reply = codec.startMessage(new SignedCheckpointEncoder());
      codec.appendBody(reply, signed.encode());
      codec.sendMessage(connection::send, reply);
      endRequest(FetchResult.createSuccess(nextBatchNumber));
    }

    private FetchResult sendTopicStarts() {
      TopicStarts starts = source.locateTopics(topics, lastBatchNumber);
      if (starts == null) {
        return FetchResult.createFailure(
            Status.UNAVAILABLE, "this replica has not applied batch " + lastBatchNumber);
      }
      codec.sendMessage(
          connection::send, starts.encodeMessage(codec.startMessage(new TopicStartsEncoder())));
      return FetchResult.createSuccess(starts.batchNumber());
    }

    private void sendNextBatch() {
      int length = source.sendBatch(nextBatchNumber, released, connection);
      if (length > 0) {
        nextBatchNumber++;
        replyLength += Math.max(length, MIN_CHARGED_LENGTH);
        rateLimit.chargeBytes(Math.max(length, MIN_CHARGED_LENGTH), node.getMonotonicTimeNs());
      }
      if (replyLength == 0) {
        endRequest(source.explainMissingBatch(nextBatchNumber));
      } else if (length == 0
          || replyLength >= MAX_REPLY_LENGTH
          || nextBatchNumber > lastBatchNumber) {
        endRequest(FetchResult.createSuccess(nextBatchNumber));
      }
    }

    private void endRequest(FetchResult result) {
      isActive = false;
      var end = codec.startMessage(new FetchEndEncoder());
      end.firstSequence(result.firstSequence());
      end.nextBatchNumber(result.nextBatchNumber()).status(result.status()).reason(result.reason());
      codec.sendMessage(connection::send, end);
    }
  }
}
