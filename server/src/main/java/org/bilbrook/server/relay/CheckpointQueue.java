package org.bilbrook.server.relay;

import java.util.LinkedHashMap;
import java.util.Map;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.feed.CheckpointRequest;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.sbe.feed.SignedCheckpointEncoder;
import org.bilbrook.protocol.sbe.feed.Status;
import org.bilbrook.server.node.release.FetchResult;
import org.jspecify.annotations.Nullable;

/**
 * Has replicas sign the checkpoints that one worker's firms request. It forwards one request at a
 * time, so that they cannot occupy all the links that fetch batches.
 */
final class CheckpointQueue {
  private record Forwarded(ControlConnection control, Fetch fetch) {}

  private final WorkerContext context;
  private final LinkedHashMap<ControlConnection, CheckpointRequest> requests =
      new LinkedHashMap<>();
  private @Nullable Forwarded forwarded;

  CheckpointQueue(WorkerContext context) {
    this.context = context;
  }

  void addRequest(ControlConnection control, CheckpointRequest request) {
    if (requests.putIfAbsent(control, request) != null) {
      throw new FormatException("a RequestCheckpoint before the reply to the previous one");
    }
  }

  void removeRequest(ControlConnection control) {
    requests.remove(control);
  }

  /** Sends the reply that has arrived, and forwards the oldest request of released batches. */
  void serveRequests(Spool spool) {
    if (forwarded != null && sendReply(forwarded.control(), forwarded.fetch())) {
      forwarded = null;
    }
    if (forwarded != null || requests.isEmpty()) {
      return;
    }
    long releasedBatchNumber = spool.getReleasedBatchNumber();
    for (Map.Entry<ControlConnection, CheckpointRequest> entry : requests.entrySet()) {
      if (entry.getValue().lastBatchNumber() <= releasedBatchNumber) {
        var fetch = new Fetch(spool, 0, FeedCodec.CHECKPOINT);
        fetch.topics = entry.getValue().encode();
        forwarded = new Forwarded(entry.getKey(), fetch);
        context.fetcher.submitFetch(fetch);
        return;
      }
    }
  }

  /** Returns false while {@code fetch} has no result. */
  private boolean sendReply(ControlConnection control, Fetch fetch) {
    FetchResult result = fetch.result;
    if (result == null) {
      return false;
    }
    if (requests.remove(control) == null) {
      return true;
    }
    if (result.status() == Status.OK && fetch.checkpoint != null) {
      var reply = context.codec.startMessage(new SignedCheckpointEncoder());
      context.codec.appendBody(reply, fetch.checkpoint);
      context.codec.sendMessage(control.connection::send, reply);
    } else {
      boolean isExpired = result.status() == Status.BEFORE_START;
      control.reject(isExpired ? Status.BEFORE_START : Status.UNAVAILABLE, result.reason());
    }
    return true;
  }
}
