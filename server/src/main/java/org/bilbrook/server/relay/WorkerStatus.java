package org.bilbrook.server.relay;

import java.util.List;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.server.node.release.TreeTiming;

/**
 * A relay worker's entry in the {@code relay} section of the node's status.
 *
 * @param releasedBatchNumber the relay's release position
 * @param participantCount feeds that are logged on
 * @param localParticipantCount those of them on the host of a forwarding edge
 * @param participantCapacity feeds that the worker can serve at the present rate
 * @param participants the state of each feed
 * @param sendLagNs mean time by which recent batches overran their send window
 * @param timing what this worker needs from the leader's schedule
 */
public record WorkerStatus(
    long releasedBatchNumber,
    int participantCount,
    int localParticipantCount,
    int participantCapacity,
    List<ParticipantStatus> participants,
    long sendLagNs,
    TreeTiming timing) {
  static final WorkerStatus INITIAL =
      new WorkerStatus(FeedCodec.UNKNOWN_BATCH_NUMBER, 0, 0, 0, List.of(), 0, TreeTiming.EMPTY);
}
