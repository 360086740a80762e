package org.bilbrook.server.node.release;

import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.Agent;
import org.bilbrook.core.health.NodeReport;

/**
 * Sends the leader's batches down the relay tree: the ciphertext when a batch is proposed, the key
 * when it has committed. All methods are called on the sequencer's thread, and none blocks.
 */
public interface BatchDistributor extends Agent {
  /**
   * Starts a leadership. Batches up to {@code lastCommittedBatchNumber} count as released once no
   * key of an earlier leader can still be waiting for its release time.
   */
  void onLeadershipGained(long term, long lastCommittedBatchNumber);

  /**
   * Sets the running hash of the batch that the next {@link #onLeadershipGained} or {@link
   * #onCommitted} names. A replay of that batch is verified against it.
   */
  default void setCommittedHash(long batchNumber, long hash) {}

  /** Sets the epoch that relays and firms see. It precedes {@link #onLeadershipGained}. */
  default void setEpoch(long epoch) {}

  /** Sets the committed topics, in which relays locate snapshots. */
  default void setTopicIndex(TopicStarts.Index index) {}

  /** Ends the leadership and discards the keys of batches that have not committed. */
  void onLeadershipLost();

  /** Returns false while so many batches wait for the release thread that none may be proposed. */
  default boolean hasCapacity() {
    return true;
  }

  /**
   * Copies a batch ({@code BatchView} layout). Call it before the log append: the release time is
   * capped relative to this call, which must therefore precede any successor's leadership.
   *
   * @param privateResults the batch's {@code ResultList}
   */
  void onProposed(
      long batchNumber, DirectBuffer buffer, int offset, int length, DirectBuffer privateResults);

  /** Reports the commit of a batch that was proposed in the current leadership, in order. */
  void onCommitted(long batchNumber, long logIndex);

  /**
   * Returns the release position: nothing about a later batch may reach a firm. It never decreases,
   * and advances only while this replica leads or has just led.
   */
  long getReleasedBatchNumber();

  /** Returns whether any edge relay is connected to this replica, directly or through the tree. */
  default boolean isFeedReachable() {
    return true;
  }

  /** Returns the shortest interval between batches that the relay tree can sustain. */
  long getMinBatchIntervalNs();

  /** Returns the latest measurements of the edge relays. Thread-safe. */
  default List<NodeReport> getEdgeReports() {
    return List.of();
  }

  @Override
  int doWork();
}
