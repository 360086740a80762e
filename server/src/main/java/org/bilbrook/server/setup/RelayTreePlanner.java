package org.bilbrook.server.setup;

import java.util.Map;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.server.node.config.NodePorts;
import org.bilbrook.server.node.release.ReleaseSettings;
import org.bilbrook.server.node.topology.ForwardingTree;

/**
 * Sizes the edge relays and decides whether they forward, so that no flow and no host exceeds what
 * a cloud host sustains. The limits were measured between 8-core virtual machines; see
 * journal/stripes.md and journal/edge-forwarding.md.
 */
public final class RelayTreePlanner {
  /** Where the participants of an edge relay run. */
  public enum ParticipantLocation {
    /** On the edge's host, whose processors limit them. */
    LOCAL,
    /** On other hosts, so that they share the edge's uplink with its children. */
    REMOTE
  }

  /**
   * The plan for a number of edge relays.
   *
   * @param threadCount the workers of each
   * @param settings values for the cluster file, by {@code table.key}
   */
  public record Plan(int threadCount, Map<String, String> settings) {}

  /** The setting that turns forwarding on. */
  public static final String FORWARDING_KEY = "release.edge_forwarding";

  private static final double FLOW_BYTES_PER_SECOND = 25e6;
  private static final double UPLINK_BYTES_PER_SECOND = ReleaseSettings.DEFAULTS.uplinkRateBytes();
  private static final double LOOPBACK_BYTES_PER_SECOND = 1200e6;

  /** About a third of a core, so that a worker keeps up on a host with half of its CPU time. */
  private static final double WORKER_BYTES_PER_SECOND = 400e6;

  /** The leader's link also carries the replication. */
  private static final double LEADER_BYTES_PER_SECOND = 125e6;

  private static final int MAX_LEADER_CHILD_COUNT = 8;
  private static final int PARTICIPANTS_PER_WORKER = 100;
  private static final int MAX_WORKER_COUNT = 6;

  private final double feedBytesPerSecond;
  private final int participantCount;
  private final ParticipantLocation location;

  /** Plans for the peak rate, the mean payload length and the participants of the full feed. */
  public RelayTreePlanner(
      long ordersPerSecond, int payloadLength, int participantCount, ParticipantLocation location) {
    if (ordersPerSecond < 1 || participantCount < 1 || payloadLength < 0) {
      throw new IllegalArgumentException(
          "the rate %d and the participant count %d must be positive, and the payload length %d not negative"
              .formatted(ordersPerSecond, participantCount, payloadLength));
    }
    feedBytesPerSecond = (double) ordersPerSecond * (BatchView.RECORD_LENGTH + payloadLength);
    this.participantCount = participantCount;
    this.location = location;
  }

  /** Returns the fewest edge relays that carry the load after the loss of any one. */
  public int computeMinHostCount() {
    int directCount = computeEdgeCount(0);
    int stripeCount = ForwardingTree.STRIPE_COUNT;
    return needsForwarding(directCount)
        ? computeEdgeCount((double) stripeCount / (stripeCount - 1))
        : directCount;
  }

  /** Plans {@code edgeCount} edge relays, also if that is below {@link #computeMinHostCount}. */
  public Plan planTree(int edgeCount) {
    double participantsPerEdge = (double) participantCount / Math.max(1, edgeCount - 1);
    double workerCount =
        Math.max(
            participantsPerEdge / PARTICIPANTS_PER_WORKER,
            participantsPerEdge * feedBytesPerSecond / WORKER_BYTES_PER_SECOND);
    boolean isForwarding = needsForwarding(edgeCount);
    int minWorkerCount = isForwarding ? NodePorts.MIN_FORWARDING_WORKER_COUNT : 1;
    return new Plan(
        Math.clamp((long) Math.ceil(workerCount), minWorkerCount, MAX_WORKER_COUNT),
        isForwarding ? Map.of(FORWARDING_KEY, "true") : Map.of());
  }

  /** {@code forwardedFeedCount} is what an edge sends to its children, in multiples of the feed. */
  private int computeEdgeCount(double forwardedFeedCount) {
    double feedsPerEdge =
        location == ParticipantLocation.LOCAL
            ? LOOPBACK_BYTES_PER_SECOND / feedBytesPerSecond
            : UPLINK_BYTES_PER_SECOND / feedBytesPerSecond - forwardedFeedCount;
    return 1
        + Math.ceilDiv(
            participantCount,
            Math.clamp((long) feedsPerEdge, 1, MAX_WORKER_COUNT * PARTICIPANTS_PER_WORKER));
  }

  private boolean needsForwarding(int edgeCount) {
    return edgeCount > MAX_LEADER_CHILD_COUNT
        || feedBytesPerSecond > FLOW_BYTES_PER_SECOND
        || edgeCount * feedBytesPerSecond > LEADER_BYTES_PER_SECOND;
  }
}
