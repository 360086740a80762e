package org.bilbrook.server.relay;

import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.feed.FeedCodec;

/**
 * Merges the keys of all parents into one ascending sequence. A new parent with a shorter path
 * starts with a key whose predecessors are still in transit from the others, so that key waits.
 */
final class KeyReorderBuffer {
  /** Without a new key for this long, the missing ones are not in transit. */
  static final long GAP_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final int MAX_KEY_COUNT = 1024;

  private final Consumer<FeedCodec> receiver;
  private final FeedCodec codec = new FeedCodec();
  private final TreeMap<Long, UnsafeBuffer> messagesByBatchNumber = new TreeMap<>();
  private long lastBatchNumber;
  private long lastKeyTimeNs;

  /** {@code receiver} gets each {@code TreeKey} message once, as the last read of a codec. */
  KeyReorderBuffer(Consumer<FeedCodec> receiver) {
    this.receiver = receiver;
  }

  /** Takes the key of {@code batchNumber}, which is the last read of {@code source}. */
  void addKey(long batchNumber, FeedCodec source, long nowNs) {
    if (batchNumber == lastBatchNumber + 1 || (lastBatchNumber == 0 && batchNumber > 0)) {
      emitKey(batchNumber, source, nowNs);
    } else if (batchNumber > lastBatchNumber) {
      DirectBuffer message = source.getMessage();
      var copy = new UnsafeBuffer(new byte[message.capacity()]);
      copy.putBytes(0, message, 0, copy.capacity());
      messagesByBatchNumber.put(batchNumber, copy);
    }
    emitDueKeys(nowNs);
  }

  /** Emits the waiting keys whose predecessors have arrived or timed out. */
  void emitDueKeys(long nowNs) {
    while (!messagesByBatchNumber.isEmpty()) {
      long batchNumber = messagesByBatchNumber.firstKey();
      if (batchNumber > lastBatchNumber + 1
          && nowNs - lastKeyTimeNs < GAP_TIMEOUT_NS
          && messagesByBatchNumber.size() <= MAX_KEY_COUNT) {
        return;
      }
      UnsafeBuffer message = messagesByBatchNumber.pollFirstEntry().getValue();
      codec.readHeader(message, 0, message.capacity());
      emitKey(batchNumber, codec, nowNs);
    }
  }

  /** Starts again with any batch, for a new epoch. */
  void discardKeys() {
    messagesByBatchNumber.clear();
    lastBatchNumber = 0;
  }

  private void emitKey(long batchNumber, FeedCodec source, long nowNs) {
    lastBatchNumber = batchNumber;
    lastKeyTimeNs = nowNs;
    receiver.accept(source);
  }
}
