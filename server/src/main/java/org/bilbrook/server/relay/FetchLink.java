package org.bilbrook.server.relay;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.feed.BatchEncryptor;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.sbe.feed.FetchEndDecoder;
import org.bilbrook.protocol.sbe.feed.FetchRequestEncoder;
import org.bilbrook.protocol.sbe.feed.SignedCheckpointDecoder;
import org.bilbrook.protocol.sbe.feed.Status;
import org.bilbrook.protocol.sbe.feed.TopicStartsDecoder;
import org.bilbrook.protocol.sbe.feed.TreeKeyDecoder;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.release.ChildRelays;
import org.bilbrook.server.node.release.FetchResult;
import org.bilbrook.server.node.release.TopicStarts;
import org.bilbrook.server.node.release.TreeNode;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.ReconnectingLink;
import org.jspecify.annotations.Nullable;

/** A relay's connection to the {@link FetchServer} of a replica or another edge relay. */
final class FetchLink implements ConnectionHandler {
  private static final long MIN_RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAX_RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(250);

  private final NodeConfig source;
  private final FetchProgress progress;
  private final RecentHistory history;
  private final ReconnectingLink link;
  private final FeedCodec codec = new FeedCodec();
  private final TreeKeyDecoder keyDecoder = new TreeKeyDecoder();

  /** The old history of the reply so far. Several links may be answering the same request. */
  private final List<SpoolEntry> entries = new ArrayList<>();

  private @Nullable Fetch fetch;
  private @Nullable TopicStarts topicStarts;
  private @Nullable DirectBuffer checkpoint;
  private long startTimeNs;
  private long startReplyCount;
  private boolean hasFailed;

  FetchLink(
      TreeNode node, NodeConfig source, int port, FetchProgress progress, RecentHistory history) {
    this.progress = progress;
    this.history = history;
    this.source = source;
    link =
        new ReconnectingLink(
            node.network(),
            source.getAddress(port),
            source.createPeerSecurity(node.tlsMaterial()),
            this);
    link.setRetryDelayNs(MIN_RETRY_DELAY_NS, MAX_RETRY_DELAY_NS);
  }

  NodeConfig getSource() {
    return source;
  }

  boolean isConnected() {
    return link.isConnected();
  }

  /** Returns the request in flight, or null. */
  @Nullable Fetch getFetch() {
    return fetch;
  }

  /** Returns the age of the request in flight, or 0. */
  long getBusyDurationNs(long nowNs) {
    return fetch == null ? 0 : nowNs - startTimeNs;
  }

  /** Returns how many replies of other links have ended since this link's last request. */
  long countLaterReplies() {
    return progress.replyCount - startReplyCount;
  }

  /** Returns whether the link is idle, and its source has not just lacked a batch. */
  boolean canReadAhead(long nowNs) {
    return fetch == null
        && isConnected()
        && (!hasFailed || nowNs - startTimeNs > MAX_RETRY_DELAY_NS);
  }

  /** Returns whether the link is open, and its last reply was no failure. */
  boolean isWorking() {
    return isConnected() && !hasFailed;
  }

  int maintainLink() {
    return link.doWork();
  }

  /** Fails the request in flight, and stops reconnecting. */
  void close() {
    link.close();
    endFetch(FetchResult.createFailure(Status.UNAVAILABLE, "the source is no longer a sibling"));
  }

  void startFetch(Fetch request, long nowNs) {
    fetch = request;
    startTimeNs = nowNs;
    startReplyCount = progress.replyCount;
    request.resultsBySource.put(source.name(), null);
    var message = codec.startMessage(new FetchRequestEncoder());
    message
        .epoch(request.spool.getEpoch())
        .fromBatchNumber(request.batchNumber)
        .lastBatchNumber(Math.min(request.lastBatchNumber, request.reference.batchNumber()))
        .sequence(request.sequence)
        .releasedBatchNumber(request.reference.batchNumber())
        .releasedHash(request.reference.hash())
        .releasedTerm(request.leaderTerm)
        .includesEvents((short) (request.includesEvents ? 1 : 0))
        .isGap((short) (request.isGap ? 1 : 0));
    codec.appendBody(message, request.topics);
    codec.sendMessage(link::send, message);
    link.restartIdleTimer();
    link.setIdleTimeoutNs(ChildRelays.IDLE_TIMEOUT_NS);
  }

  @Override
  public void onConnected(Connection connection) {
    connection.setMaxMessageLength(BatchEncryptor.MAX_MESSAGE_LENGTH);
  }

  @Override
  public void onMessage(
      Connection connection, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
    int templateId = codec.readHeader(buffer, offset, length);
    if (fetch == null) {
      throw codec.createUnexpectedMessageError();
    }
    if (templateId == FetchEndDecoder.TEMPLATE_ID) {
      var end = codec.wrapDecoder(new FetchEndDecoder());
      endFetch(
          new FetchResult(
              FeedCodec.readField(end::status),
              end.nextBatchNumber(),
              FeedCodec.readField(end::reason),
              end.firstSequence()));
    } else if (templateId == TopicStartsDecoder.TEMPLATE_ID) {
      var message = codec.wrapDecoder(new TopicStartsDecoder());
      topicStarts = FeedCodec.readField(() -> TopicStarts.decodeMessage(message));
    } else if (templateId == SignedCheckpointDecoder.TEMPLATE_ID) {
      checkpoint = codec.copyBody();
    } else {
      progress.receiveTimeNs = receiveTimeNs;
      storeBatch(fetch, SpoolEntry.copyKey(SpoolEntry.wrapKey(codec, keyDecoder)));
    }
  }

  @Override
  public void onPartialMessage(Connection connection, int receivedLength, long receiveTimeNs) {
    progress.receiveTimeNs = receiveTimeNs;
  }

  @Override
  public void onClosed(Connection connection, String reason) {
    endFetch(FetchResult.createFailure(Status.UNAVAILABLE, reason));
  }

  private void storeBatch(Fetch request, TreeKeyDecoder key) {
    int length = codec.getBodyLength();
    if (key.epoch() != request.spool.getEpoch()
        || key.batchNumber() > request.releasedBatchNumber
        || key.fullLength() < 0
        || key.fullLength() > length) {
      throw new FormatException("batch " + key.batchNumber() + " does not match the FetchRequest");
    }
    var ciphertext =
        new Ciphertext(
            key.ciphertextId(),
            codec.getMessage(),
            codec.getBodyOffset(),
            key.fullLength(),
            length,
            0);
    if (request.isGap) {
      request.spool.putFetched(key, ciphertext);
    } else {
      entries.add(
          new SpoolEntry(
              key.batchNumber(), key, ciphertext.copyTo(new UnsafeBuffer(new byte[length]), 0)));
    }
  }

  private void endFetch(FetchResult result) {
    if (fetch != null) {
      fetch.resultsBySource.put(source.name(), result);
      hasFailed = result.status() != Status.OK;
      progress.replyCount += hasFailed ? 0 : 1;
      if (!hasFailed && fetch.result == null) {
        history.addReply(fetch.spool, entries);
        fetch.entries.addAll(entries);
        fetch.topicStarts = topicStarts;
        fetch.checkpoint = checkpoint;
        fetch.result = result;
      }
    }
    entries.clear();
    topicStarts = null;
    checkpoint = null;
    fetch = null;
    link.setIdleTimeoutNs(Long.MAX_VALUE);
  }
}
