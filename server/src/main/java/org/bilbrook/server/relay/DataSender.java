package org.bilbrook.server.relay;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.server.node.release.TreeNode;
import org.jspecify.annotations.Nullable;

/**
 * Fills a worker's time between keys, one socket write at a time: first the ciphertexts of proposed
 * batches for live participants, then backlogs in the order of {@link FeedStream.Priority}.
 */
final class DataSender {
  private static final FeedStream.Priority[] PRIORITIES = {
    FeedStream.Priority.CATCHING_UP, FeedStream.Priority.OLD_HISTORY
  };

  private static final FeedStream.Priority[] PRIORITIES_FAVOURING_HISTORY = {
    FeedStream.Priority.OLD_HISTORY, FeedStream.Priority.CATCHING_UP
  };

  /**
   * Old history precedes catching up in one of this many turns. Otherwise a firm that read the
   * spool again and again could withhold another firm's replay.
   */
  private static final int TURNS_PER_HISTORY_TURN = 8;

  /** How many batches a ciphertext may be sent ahead of the next key. */
  private static final int MAX_LEAD_COUNT = 32;

  private final TreeNode node;
  private final CiphertextTagger tagger;
  private final CatchUpPacer pacer;
  private final Spool spool;
  private final List<ParticipantSession> sessions;
  private final SendCapacity capacity;
  private final Random orderRandom;
  private final NearlyLiveQueue nearlyLive;

  /** The sessions that have yet to be sent the ciphertext of {@link #roundBatchNumber}. */
  private final List<ParticipantSession> round = new ArrayList<>();

  private @Nullable Ciphertext roundCiphertext;
  private long roundBatchNumber;
  private long backlogWaitNs = Long.MAX_VALUE;

  DataSender(
      WorkerContext context,
      Spool spool,
      List<ParticipantSession> sessions,
      SendCapacity capacity) {
    node = context.node;
    tagger = context.tagger;
    pacer = new CatchUpPacer(context.state);
    this.spool = spool;
    this.sessions = sessions;
    this.capacity = capacity;
    orderRandom = new Random(node.random().nextLong());
    nearlyLive = new NearlyLiveQueue(sessions, orderRandom);
  }

  /**
   * Makes one write if it ends before the key that is due in {@code waitNs}, and returns the work
   * count. A round starts only if it can end by then, so that readers are not busy with it.
   */
  int sendNext(long nextKeyBatchNumber, long waitNs) {
    backlogWaitNs = Long.MAX_VALUE;
    if (round.isEmpty()) {
      startRound(Math.max(roundBatchNumber + 1, nextKeyBatchNumber), nextKeyBatchNumber, waitNs);
    }
    if (roundCiphertext != null && !round.isEmpty()) {
      return waitNs > 2 * capacity.getWriteCostNs(roundCiphertext.fullLength())
          ? sendToNextOfRound(roundCiphertext)
          : 0;
    }
    return sendBacklogWithin(waitNs);
  }

  /** Returns the time until a nearly live stream is due, if {@link #sendNext} wrote nothing. */
  long getBacklogWaitNs() {
    return backlogWaitNs;
  }

  /** Gives one backlog a turn if it ends within {@code waitNs}, and returns the work count. */
  private int sendBacklogWithin(long waitNs) {
    return waitNs > 2 * capacity.getWriteCostNs(FeedStream.TURN_LENGTH) ? sendBacklog() : 0;
  }

  /** Sends the ciphertext of {@code batchNumber} to all, or its order would decide who is first. */
  void finishRound(long batchNumber) {
    if (roundBatchNumber < batchNumber) {
      round.clear();
      startRound(batchNumber, batchNumber, Long.MAX_VALUE);
    }
    while (roundCiphertext != null && roundBatchNumber == batchNumber && !round.isEmpty()) {
      sendToNextOfRound(roundCiphertext);
    }
  }

  private void startRound(long batchNumber, long nextKeyBatchNumber, long waitNs) {
    SpoolEntry entry = spool.getEntry(batchNumber);
    Ciphertext ciphertext = entry == null ? null : entry.ciphertext();
    if (ciphertext == null || batchNumber - nextKeyBatchNumber >= MAX_LEAD_COUNT) {
      return;
    }
    if (ciphertext.fullLength() > FeedCodec.MAX_INLINE_LENGTH) {
      if (waitNs <= (sessions.size() + 1) * capacity.getWriteCostNs(ciphertext.fullLength())) {
        return;
      }
      long releasedBatchNumber = spool.getReleasedBatchNumber();
      for (int index = 0; index < sessions.size(); index++) {
        if (sessions.get(index).stream.isLiveFor(batchNumber, releasedBatchNumber)) {
          round.add(sessions.get(index));
        }
      }
      Collections.shuffle(round, orderRandom);
    }
    roundBatchNumber = batchNumber;
    roundCiphertext = ciphertext;
  }

  private int sendToNextOfRound(Ciphertext ciphertext) {
    FeedWriter writer = round.removeLast().writer;
    long startNs = node.getMonotonicTimeNs();
    if (writer.sendAhead(roundBatchNumber, ciphertext)) {
      capacity.recordWrite(
          ciphertext.getLength(writer.isResultsOnly()), node.getMonotonicTimeNs() - startNs);
    }
    if (round.isEmpty()) {
      tagger.prepareDigest(ciphertext);
    }
    return 1;
  }

  private int sendBacklog() {
    long releasedBatchNumber = spool.getReleasedBatchNumber();
    int backlogCount = 0;
    for (int index = 0; index < sessions.size(); index++) {
      backlogCount += sessions.get(index).stream.hasBacklog(releasedBatchNumber) ? 1 : 0;
    }
    if (backlogCount == 0) {
      return 0;
    }
    long nowNs = node.getMonotonicTimeNs();
    if (nearlyLive.sendBacklog(releasedBatchNumber, nowNs)) {
      return 1;
    }

    if (sendOlderBacklog(releasedBatchNumber, nowNs)) {
      return 1;
    }
    backlogWaitNs = nearlyLive.getMinWaitNs();
    return backlogWaitNs < KeyReleaser.POLLING_LEAD_NS ? 1 : 0;
  }

  private boolean sendOlderBacklog(long releasedBatchNumber, long nowNs) {
    boolean isUplinkTurn = pacer.isTurnDue(nowNs);
    boolean isHistoryTurn = orderRandom.nextInt(TURNS_PER_HISTORY_TURN) == 0;
    for (FeedStream.Priority priority : isHistoryTurn ? PRIORITIES_FAVOURING_HISTORY : PRIORITIES) {
      int startIndex = drawStartIndex(priority, releasedBatchNumber);
      for (int count = 0; startIndex >= 0 && count < sessions.size(); count++) {
        ParticipantSession session = sessions.get((startIndex + count) % sessions.size());
        FeedStream stream = session.stream;
        if ((session.isLocal || isUplinkTurn)
            && stream.hasBacklog(releasedBatchNumber)
            && stream.getPriority() == priority
            && stream.sendBacklog(nowNs)) {
          if (!session.isLocal) {
            pacer.recordTurn(nowNs);
          }
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Returns the index of a session with a backlog of {@code priority}, or -1. Each firm has one
   * draw, so that none is reliably first to get a late batch, however many connections it has.
   */
  private int drawStartIndex(FeedStream.Priority priority, long releasedBatchNumber) {
    long seed = orderRandom.nextLong();
    int firstIndex = orderRandom.nextInt(sessions.size());
    int startIndex = -1;
    long minDraw = Long.MAX_VALUE;
    for (int count = 0; count < sessions.size(); count++) {
      int index = (firstIndex + count) % sessions.size();
      ParticipantSession session = sessions.get(index);
      if (session.stream.hasBacklog(releasedBatchNumber)) {
        long draw = SendPlan.drawOffsetNs(seed, session.getFirm().id(), Long.MAX_VALUE);
        if (draw < minDraw && session.stream.getPriority() == priority) {
          minDraw = draw;
          startIndex = index;
        }
      }
    }
    return startIndex;
  }
}
