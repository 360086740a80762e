package org.bilbrook.server.relay;

import java.util.List;
import org.bilbrook.server.node.release.TreeTiming;

/**
 * A relay worker's entry in the {@code relay} section of the node's status.
 *
 * @param term highest leader term seen
 * @param releasedBatchNumber the worker's released watermark
 * @param participantCount feeds that are logged on
 * @param lateParticipants firms that are replaying, silent or beyond the spread target
 * @param childCount workers of child relays that are connected
 * @param deliveryCount keys sent to participants
 * @param lateDeliveryCount keys that this relay marked late
 * @param missedReleaseCount batches that were not ready at their release time
 * @param timing what this worker and its subtree report to the leader
 */
public record WorkerStatus(
    long term,
    long releasedBatchNumber,
    int participantCount,
    List<String> lateParticipants,
    int childCount,
    long deliveryCount,
    long lateDeliveryCount,
    long missedReleaseCount,
    TreeTiming timing) {
  static final WorkerStatus INITIAL =
      new WorkerStatus(0, 0, 0, List.of(), 0, 0, 0, 0, TreeTiming.EMPTY);

  /** Copies {@code lateParticipants}. */
  public WorkerStatus {
    lateParticipants = List.copyOf(lateParticipants);
  }
}
