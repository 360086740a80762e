package org.bilbrook.server.relay;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.bilbrook.server.node.release.TreeNode;

/**
 * One worker's share of the heap that a relay's participants may occupy: the capacity of their
 * connections' queues, the pool of those queues, their topics and their fetched history. Each
 * growth is reserved before it happens. The buffers are measured only when the reservations since
 * the last measurement could have reached the limit.
 */
final class ParticipantMemory {
  /** A participant's connection, with its session. */
  interface Holder {
    /** Returns 0 once it is closed. */
    long getHeldBytes();

    /** Returns whether the memory waits for the participant, and not for this relay. */
    boolean isStalled();

    void close(String reason);
  }

  private record Measurement(Holder holder, boolean isStalled, long heldBytes) {}

  private static final long MAX_RELAY_BYTES = 256 << 20;

  /** The pool gets this fraction, and each target is as much below the previous limit. */
  private static final int RESERVE_DIVISOR = 16;

  private final long maxBytes;

  /** A measurement closes holders down to this, so that the next one is not needed at once. */
  private final long targetBytes;

  /** History leaves room below the target for the queues through which it is sent. */
  private final long historyTargetBytes;

  private final List<Holder> holders = new ArrayList<>();

  /** The readers that wait for memory, in order, with the time of each one's last request. */
  private final LinkedHashMap<BatchReader, Long> requestTimesNs = new LinkedHashMap<>();

  /** No less than the memory of all holders. */
  private long reservedBytes;

  ParticipantMemory(TreeNode node) {
    long workerBytes = MAX_RELAY_BYTES / node.config().threadCount();
    node.network().limitPooledBytes(workerBytes / RESERVE_DIVISOR);
    maxBytes = workerBytes - workerBytes / RESERVE_DIVISOR;
    targetBytes = maxBytes - workerBytes / RESERVE_DIVISOR;
    historyTargetBytes = targetBytes - workerBytes / RESERVE_DIVISOR;
  }

  void addHolder(Holder holder) {
    holders.add(holder);
  }

  void removeHolder(Holder holder) {
    holders.remove(holder);
  }

  /** Returns whether all holders together may take {@code bytes} each, and leave half free. */
  boolean canCopyForAll(long bytes) {
    return bytes * holders.size() <= maxBytes / 2;
  }

  /** Reserves {@code bytes}, for which it may close any holder, the caller's too. */
  void reserveBytes(long bytes) {
    if (reservedBytes + bytes > maxBytes) {
      closeHolders(targetBytes - bytes, false);
    }
    reservedBytes += bytes;
  }

  /**
   * Reserves {@code bytes} for a fetch of history, in the order of the readers' first requests. It
   * closes only stalled holders. After false, the reader must ask again within {@link
   * BatchReader#RETRY_DELAY_NS} to keep its turn.
   */
  boolean tryReserveBytes(BatchReader reader, long bytes, long nowNs) {
    requestTimesNs.put(reader, nowNs);
    Map.Entry<BatchReader, Long> first = requestTimesNs.firstEntry();
    for (;
        nowNs - first.getValue() > BatchReader.RETRY_DELAY_NS;
        first = requestTimesNs.firstEntry()) {
      requestTimesNs.pollFirstEntry();
    }
    if (!first.getKey().equals(reader)) {
      return false;
    }
    long maxHeldBytes = Math.max(historyTargetBytes / 2, historyTargetBytes - bytes);
    if (reservedBytes > maxHeldBytes) {
      closeHolders(maxHeldBytes, true);
    }
    if (reservedBytes > maxHeldBytes) {
      return false;
    }
    requestTimesNs.pollFirstEntry();
    reservedBytes += bytes;
    return true;
  }

  /** Ends the wait of {@code reader}, if it has one. */
  void cancelRequest(BatchReader reader) {
    requestTimesNs.remove(reader);
  }

  /** Returns the memory of all holders. */
  long measureBytes() {
    long totalBytes = 0;
    for (int index = 0; index < holders.size(); index++) {
      totalBytes += holders.get(index).getHeldBytes();
    }
    return totalBytes;
  }

  /** Closes holders above an equal share, the stalled and largest first, until the rest fit. */
  private void closeHolders(long maxHeldBytes, boolean isOnlyStalled) {
    reservedBytes = measureBytes();
    if (reservedBytes <= maxHeldBytes) {
      return;
    }
    long shareBytes = Math.max(historyTargetBytes / 2, maxHeldBytes) / Math.max(1, holders.size());
    List<Measurement> candidates =
        holders.stream()
            .map(holder -> new Measurement(holder, holder.isStalled(), holder.getHeldBytes()))
            .filter(it -> it.heldBytes() > shareBytes && (it.isStalled() || !isOnlyStalled))
            .sorted(
                Comparator.comparing(Measurement::isStalled)
                    .thenComparingLong(Measurement::heldBytes)
                    .reversed())
            .toList();
    for (int index = 0; index < candidates.size() && reservedBytes > maxHeldBytes; index++) {
      Measurement candidate = candidates.get(index);
      candidate
          .holder()
          .close("the participants of this worker need more than " + maxBytes + " bytes");
      reservedBytes -= candidate.heldBytes();
    }
  }
}
