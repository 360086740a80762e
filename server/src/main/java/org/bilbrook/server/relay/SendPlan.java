package org.bilbrook.server.relay;

import java.util.List;
import java.util.Objects;
import org.agrona.collections.IntArrayList;
import org.bilbrook.core.SplitMix64;
import org.bilbrook.protocol.sbe.feed.TreeKeyDecoder;
import org.jspecify.annotations.Nullable;

/**
 * When each participant of a worker is sent one key.
 *
 * <p>A firm's offset in the send window is a hash of the batch's secret seed and the firm. Seed and
 * window are the same on every worker, so each firm has one uniform draw per batch, whichever
 * relays it uses, however many connections it opens and however full its worker is.
 */
final class SendPlan {
  private static final int DELIVERY_FIELD_COUNT = 4;

  private final SessionQueue queue = new SessionQueue();
  private final IntArrayList compensationsNs = new IntArrayList();

  /** The arguments of {@link DeliveryRecorder#addDelivery} for each key that was sent. */
  private final IntArrayList deliveries = new IntArrayList();

  private @Nullable SpoolEntry entry;

  /** Plans the key of {@code newEntry} for the sessions that are live. */
  void preparePlan(
      SpoolEntry newEntry, List<ParticipantSession> candidates, long releasedBatchNumber) {
    entry = newEntry;
    TreeKeyDecoder key = getKey();
    queue.clear();
    compensationsNs.clear();
    deliveries.clear();
    for (int i = 0; i < candidates.size(); i++) {
      ParticipantSession session = candidates.get(i);
      if (session.stream.isLiveFor(key.batchNumber(), releasedBatchNumber)) {
        int compensationNs = session.path.getCompensationNs();
        compensationsNs.addInt(compensationNs);
        queue.addSession(
            session,
            drawOffsetNs(key.shuffleSeed(), session.getFirm().id(), key.sendWindowNs())
                - compensationNs);
      }
    }
    queue.sortByKey();
  }

  TreeKeyDecoder getKey() {
    return Objects.requireNonNull(entry).requireKey();
  }

  boolean hasNext() {
    return queue.hasNext();
  }

  boolean hasStarted() {
    return queue.hasStarted();
  }

  /** Returns the next send time, relative to the release time. */
  long getNextOffsetNs() {
    return queue.getNextKey();
  }

  /** Sends the key to the next session, and returns false if that has fallen behind instead. */
  boolean sendNextKey(long marketTimeNs) {
    int index = queue.takeNextIndex();
    ParticipantSession session = queue.getSession(index);
    int compensationNs = compensationsNs.getInt(index);
    if (!session.stream.sendDueBatch(Objects.requireNonNull(entry), marketTimeNs, compensationNs)) {
      return false;
    }
    session.writer.flush();
    deliveries.addInt(session.getFirm().id());
    deliveries.addInt(
        Math.clamp(marketTimeNs - getKey().releaseTimeNs(), Integer.MIN_VALUE, Integer.MAX_VALUE));
    deliveries.addInt(compensationNs);
    deliveries.addInt(session.writer.wasLastKeyLate() ? 1 : 0);
    return true;
  }

  /** Records the deliveries together, since those of overlapping plans interleave. */
  void finishPlan(DeliveryRecorder recorder) {
    queue.clear();
    if (deliveries.isEmpty()) {
      return;
    }
    recorder.startBatch(getKey().batchNumber(), getKey().releaseTimeNs());
    for (int index = 0; index < deliveries.size(); index += DELIVERY_FIELD_COUNT) {
      recorder.addDelivery(
          deliveries.getInt(index),
          deliveries.getInt(index + 1),
          deliveries.getInt(index + 2),
          deliveries.getInt(index + 3) != 0);
    }
    recorder.finishBatch();
  }

  /** Returns a uniform value in {@code [0, windowNs)}, from the output function of SplitMix64. */
  static long drawOffsetNs(long seed, int firmId, long windowNs) {
    long hash = SplitMix64.mixBits(seed + firmId * SplitMix64.GOLDEN_GAMMA);
    return Math.unsignedMultiplyHigh(hash, windowNs);
  }
}
