package org.bilbrook.server.relay;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.bilbrook.core.SplitMix64;
import org.bilbrook.protocol.sbe.feed.TreeKeyDecoder;

/**
 * When each participant of a worker is sent one key.
 *
 * <p>A firm's offset in the send window is a hash of the batch's secret seed and the firm. Seed and
 * window are the same on every worker, so each firm has one uniform draw per batch, whichever
 * relays it uses, however many connections it opens and however full its worker is.
 */
final class SendPlan {
  private static final int INDEX_BIT_COUNT = 24;

  private final List<ParticipantSession> sessions = new ArrayList<>();

  /** Offsets from the release time in the high bits, indexes into the sessions in the low bits. */
  private long[] entries = new long[0];

  private int position;

  /** Plans the key for the sessions that are live. */
  void preparePlan(
      TreeKeyDecoder key, List<ParticipantSession> candidates, long releasedBatchNumber) {
    if (entries.length < candidates.size()) {
      entries = new long[2 * candidates.size()];
    }
    sessions.clear();
    for (int i = 0; i < candidates.size(); i++) {
      ParticipantSession session = candidates.get(i);
      if (session.stream.isLiveFor(key.batchNumber(), releasedBatchNumber)) {
        session.plannedCompensationNs = session.path.getCompensationNs();
        long offsetNs =
            drawOffsetNs(key.shuffleSeed(), session.getFirm().id(), key.sendWindowNs())
                - session.plannedCompensationNs;
        entries[sessions.size()] = offsetNs << INDEX_BIT_COUNT | sessions.size();
        sessions.add(session);
      }
    }
    Arrays.sort(entries, 0, sessions.size());
    position = 0;
  }

  boolean hasNext() {
    return position < sessions.size();
  }

  boolean hasStarted() {
    return position > 0;
  }

  /** Returns the next send time, relative to the release time. */
  long getNextOffsetNs() {
    return entries[position] >> INDEX_BIT_COUNT;
  }

  ParticipantSession takeNext() {
    return sessions.get((int) (entries[position++] & ((1 << INDEX_BIT_COUNT) - 1)));
  }

  /** Returns a uniform value in {@code [0, windowNs)}, from the output function of SplitMix64. */
  static long drawOffsetNs(long seed, int firmId, long windowNs) {
    long hash = SplitMix64.mixBits(seed + firmId * SplitMix64.GOLDEN_GAMMA);
    return Math.unsignedMultiplyHigh(hash, windowNs);
  }
}
