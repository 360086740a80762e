package org.bilbrook.server.setup;

import java.util.ArrayList;
import java.util.List;
import org.bilbrook.protocol.BatchView;

/**
 * Assigns hosts to the levels of the relay tree, so that no flow and no host exceeds what a cloud
 * host sustains. The limits were measured between 8-core virtual machines; see journal/stripes.md.
 */
public final class RelayTreePlanner {
  /**
   * One relay of the plan.
   *
   * @param hostIndex index into the caller's list of hosts; upper levels come first
   * @param isEdge whether it serves participants
   */
  public record PlannedRelay(
      String name, int hostIndex, int threadCount, List<String> parents, boolean isEdge) {}

  private static final int STRIPE_COUNT = 5;
  private static final double FLOW_BYTES_PER_SECOND = 25e6;
  private static final double PARENT_BYTES_PER_SECOND = 160e6;
  private static final double EDGE_BYTES_PER_SECOND = 900e6;
  private static final double WORKER_BYTES_PER_SECOND = 600e6;

  /** The leader's link also carries the replication. */
  private static final double LEADER_BYTES_PER_SECOND = 125e6;

  private static final int MAX_CHILD_COUNT = 32;
  private static final int MAX_LEADER_CHILD_COUNT = 8;
  private static final int PARTICIPANTS_PER_WORKER = 100;
  private static final int MAX_WORKER_COUNT = 6;

  private final double feedBytesPerSecond;
  private final int participantCount;

  /** Plans for the peak rate, the mean payload length and the participants of the full feed. */
  public RelayTreePlanner(long ordersPerSecond, int payloadLength, int participantCount) {
    if (ordersPerSecond < 1 || participantCount < 1 || payloadLength < 0) {
      throw new IllegalArgumentException(
          "the rate %d and the participant count %d must be positive, and the payload length %d not negative"
              .formatted(ordersPerSecond, participantCount, payloadLength));
    }
    feedBytesPerSecond = (double) ordersPerSecond * (BatchView.RECORD_LENGTH + payloadLength);
    this.participantCount = participantCount;
  }

  /** Returns the fewest hosts that carry the load after the loss of any one. */
  public int computeMinHostCount() {
    int edgeCount =
        1
            + (int)
                Math.ceil(
                    Math.max(
                        feedBytesPerSecond * participantCount / EDGE_BYTES_PER_SECOND,
                        (double) participantCount / (MAX_WORKER_COUNT * PARTICIPANTS_PER_WORKER)));
    return edgeCount + computeParentCount(edgeCount);
  }

  /**
   * Returns a tree with as many edge relays as {@code hostCount} hosts allow, also if that is below
   * {@link #computeMinHostCount}. Up to five hosts may stay unused.
   */
  public List<PlannedRelay> planTree(int hostCount) {
    int edgeCount = hostCount;
    while (edgeCount > 0 && edgeCount + computeParentCount(edgeCount) > hostCount) {
      edgeCount--;
    }
    if (edgeCount == 0) {
      throw new IllegalArgumentException(
          "this load needs %d relay hosts, but got %d".formatted(computeMinHostCount(), hostCount));
    }
    List<PlannedRelay> relays = new ArrayList<>();
    int parentCount = computeParentCount(edgeCount);
    for (int index = 0; index < parentCount; index++) {
      boolean isRoot = index < STRIPE_COUNT;
      String name =
          isRoot ? "root-relay-" + (index + 1) : "inner-relay-" + (index + 1 - STRIPE_COUNT);
      // An inner relay's first parent supplies its stripe, and the second only a copy of the keys.
      List<String> parents =
          isRoot
              ? List.of()
              : List.of(
                  relays.get(index % STRIPE_COUNT).name(),
                  relays.get((index + 1) % STRIPE_COUNT).name());
      relays.add(new PlannedRelay(name, index, 1, parents, false));
    }
    int groupCount = computeGroupCount(edgeCount);
    for (int index = 0; index < edgeCount; index++) {
      int endIndex = parentCount - index % groupCount * STRIPE_COUNT;
      List<String> parents =
          parentCount == 0
              ? List.of()
              : relays.subList(endIndex - STRIPE_COUNT, endIndex).stream()
                  .map(PlannedRelay::name)
                  .toList();
      relays.add(
          new PlannedRelay(
              "relay-" + (index + 1), relays.size(), computeWorkerCount(edgeCount), parents, true));
    }
    return relays;
  }

  private int computeParentCount(int edgeCount) {
    if (edgeCount <= MAX_LEADER_CHILD_COUNT
        && feedBytesPerSecond <= FLOW_BYTES_PER_SECOND
        && edgeCount * feedBytesPerSecond <= LEADER_BYTES_PER_SECOND) {
      return 0;
    }
    int groupCount = computeGroupCount(edgeCount);
    return STRIPE_COUNT * (groupCount == 1 ? 1 : 1 + groupCount);
  }

  /**
   * Returns how many sets of one parent for each stripe the edges need. Beyond what three levels
   * carry within the limit, roots and inner relays exceed it equally.
   */
  private int computeGroupCount(int edgeCount) {
    double stripeBytesPerSecond = feedBytesPerSecond / (STRIPE_COUNT - 1);
    return Math.ceilDiv(
        edgeCount,
        Math.max(
            (int) Math.ceil(Math.sqrt(edgeCount)),
            Math.clamp(
                (long) (PARENT_BYTES_PER_SECOND / stripeBytesPerSecond), 2, MAX_CHILD_COUNT)));
  }

  private int computeWorkerCount(int edgeCount) {
    double participantsPerEdge = (double) participantCount / Math.max(1, edgeCount - 1);
    double workerCount =
        Math.max(
            participantsPerEdge / PARTICIPANTS_PER_WORKER,
            participantsPerEdge * feedBytesPerSecond / WORKER_BYTES_PER_SECOND);
    return Math.clamp((long) Math.ceil(workerCount), 1, MAX_WORKER_COUNT);
  }
}
