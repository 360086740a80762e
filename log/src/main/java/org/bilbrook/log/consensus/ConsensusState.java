package org.bilbrook.log.consensus;

import java.util.function.LongConsumer;
import org.bilbrook.log.history.History;
import org.bilbrook.log.storage.Epoch;
import org.bilbrook.log.storage.Fence;
import org.bilbrook.log.storage.FenceWriter;
import org.bilbrook.log.storage.LogDelivery;
import org.bilbrook.log.storage.LogWriter;
import org.bilbrook.log.storage.Metadata;

/** The epoch, the current term and the vote in it. */
final class ConsensusState {
  private final LogWriter writer;
  private final Runnable writerWakeup;
  private final LongConsumer termListener;
  private final LogDelivery delivery;
  private final FenceWriter fenceWriter;
  private final History history;
  private final String clusterIdentity;
  private Epoch epoch;
  private long term;
  private boolean isIntact;
  private boolean isVoteSpent = true;

  /** Creates the state; {@code termListener} ends every role of an earlier term. */
  ConsensusState(Consensus.Storage storage, String clusterIdentity, LongConsumer termListener) {
    writer = storage.writer();
    writerWakeup = storage.writerWakeup();
    delivery = storage.delivery();
    history = storage.history();
    fenceWriter = storage.fenceWriter();
    this.clusterIdentity = clusterIdentity;
    this.termListener = termListener;
    term = writer.getDurableMetadata().term();
    isIntact = writer.getDurableMetadata().isIntact();
    epoch = writer.getDurableMetadata().epoch();
    delivery.setEpoch(epoch);
  }

  Epoch getEpoch() {
    return epoch;
  }

  /** Adopts {@code newEpoch}, which becomes durable before any record that is appended later. */
  void setEpoch(Epoch newEpoch) {
    if (!newEpoch.equals(epoch)) {
      epoch = newEpoch;
      delivery.setEpoch(newEpoch);
      storeMetadata();
    }
  }

  boolean isHistoryComplete() {
    return history.isComplete();
  }

  Fence getFence() {
    return fenceWriter.getDurableFence();
  }

  long getTerm() {
    return term;
  }

  /** Returns whether the term is on disk, as it must be before a vote in it counts. */
  boolean isTermDurable() {
    return writer.getDurableMetadata().term() == term;
  }

  /** Adopts {@code otherTerm} if it is higher. */
  void observeTerm(long otherTerm) {
    if (otherTerm > term) {
      term = otherTerm;
      isVoteSpent = false;
      storeMetadata();
      termListener.accept(term);
    }
  }

  /** Spends the vote of the current term, and returns whether it was still available. */
  boolean spendVote() {
    boolean wasAvailable = !isVoteSpent;
    isVoteSpent = true;
    return wasAvailable;
  }

  boolean isIntact() {
    return isIntact;
  }

  void markIntact() {
    isIntact = true;
    storeMetadata();
  }

  private void storeMetadata() {
    writer.requestMetadata(new Metadata(term, isIntact, epoch, clusterIdentity, 0));
    writerWakeup.run();
  }
}
