package org.bilbrook.server.relay;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.node.release.StripeLayout;
import org.bilbrook.server.node.release.TreeNode;
import org.bilbrook.server.node.topology.LiveTopology;
import org.bilbrook.server.node.topology.ReplicaLinks;
import org.jspecify.annotations.Nullable;

/** A relay's links toward the leader, which follow the topology. */
final class ParentRelays {
  /**
   * The parent whose stripes trail the keys, or are lastingly missing.
   *
   * @param name empty if there is none
   * @param stripeCount the stripes that it has sent since the previous report
   */
  record SlowParent(String name, int stripeCount) {
    static final SlowParent NONE = new SlowParent("", 0);
  }

  private record ReplacedLink(ParentLink link, long closeTimeNs) {}

  /**
   * Each report takes this many paths that reach a leader, so that one slow parent does not delay
   * it.
   */
  private static final int REPORT_PATH_COUNT = 2;

  /** A parent whose stripes trail by this many batches is reported. */
  private static final int SLOW_PARENT_BATCH_COUNT = 100;

  /** A replaced link stays open this long, so that its stripe continues during the handshake. */
  private static final long OVERLAP_NS = TimeUnit.MILLISECONDS.toNanos(500);

  private final TreeNode node;
  private final StripeLayout layout;
  private final boolean isEdge;
  private final ParentLink.Receiver receiver;
  private final List<ParentLink> links = new ArrayList<>();
  private final ArrayDeque<ReplacedLink> replacedLinks = new ArrayDeque<>();
  private final @Nullable ReplicaLinks<ReportLink> reportLinks;
  private LiveTopology.@Nullable State followedState;
  private boolean isRoot;

  ParentRelays(TreeNode node, StripeLayout layout, boolean isEdge, ParentLink.Receiver receiver) {
    this.node = node;
    this.layout = layout;
    this.isEdge = isEdge;
    this.receiver = receiver;
    updateLinks(new LiveTopology(node.cluster()).getState(), 0);
    reportLinks =
        node.settings().edgeForwarding()
            ? new ReplicaLinks<>(
                node.topology(), "", it -> new ReportLink(node, it), it -> it.link.close())
            : null;
  }

  /** Follows the topology, reconnects, and applies the timeouts. */
  void maintainLinks(long lastKeyBatchNumber, long nowNs) {
    followTopology(lastKeyBatchNumber);
    links.forEach(ParentLink::maintainLink);
    if (reportLinks != null) {
      reportLinks.updateLinks();
      reportLinks.getLinks().forEach(it -> it.link.doWork());
    }
    while (!replacedLinks.isEmpty() && nowNs - replacedLinks.getFirst().closeTimeNs >= 0) {
      replacedLinks.removeFirst().link.close();
    }
  }

  List<String> listNames() {
    return links.stream().map(ParentLink::getName).toList();
  }

  /** Call it once for each report, with the number of keys since the previous one. */
  SlowParent takeSlowParent(long lastKeyBatchNumber, int keyCount) {
    links.forEach(link -> link.finishInterval(keyCount));
    @Nullable ParentLink slowest =
        links.stream()
            .filter(link -> !link.isToReplica())
            .filter(
                it ->
                    it.hasShortage()
                        || it.getLastStripeBatchNumber()
                            < lastKeyBatchNumber - SLOW_PARENT_BATCH_COUNT)
            .min(Comparator.comparingLong(ParentLink::getLastStripeBatchNumber))
            .orElse(null);
    return slowest == null
        ? SlowParent.NONE
        : new SlowParent(slowest.getName(), slowest.getIntervalStripeCount());
  }

  void sendPosition(long firstNeededBatchNumber) {
    links.forEach(link -> link.sendPosition(firstNeededBatchNumber));
  }

  /** Reports reach every replica, so that a new leader already knows the tree. */
  void sendReport(DirectBuffer report, int length) {
    if (reportLinks != null) {
      reportLinks.getLinks().forEach(it -> it.link.send(report, 0, length));
      return;
    }
    int pathCount = isRoot ? links.size() : REPORT_PATH_COUNT;
    long nowNs = node.getMonotonicTimeNs();
    for (int index = 0; index < links.size() && pathCount > 0; index++) {
      ParentLink parent = links.get(index);
      pathCount -= parent.sendMessage(report, length) && parent.hasLeader(nowNs) ? 1 : 0;
    }
  }

  /** The number of stripes, and whether this relay is an edge, change only with a restart. */
  private void followTopology(long lastKeyBatchNumber) {
    LiveTopology.State state = node.topology().getState();
    if (state.equals(followedState)) {
      return;
    }
    followedState = state;
    ClusterConfig cluster = state.cluster();
    NodeConfig config = cluster.findNode(node.config().name());
    if (config != null
        && config.role() == NodeRole.RELAY
        && (node.settings().edgeForwarding() || cluster.getEdgeRelays().contains(config) == isEdge)
        && new StripeLayout(cluster).getDataStripeCount() == layout.getDataStripeCount()) {
      updateLinks(state, lastKeyBatchNumber);
    }
  }

  /** Keeps each link whose parent and stripes are unchanged. */
  private void updateLinks(LiveTopology.State state, long lastKeyBatchNumber) {
    NodeConfig config = state.cluster().getNode(node.config().name());
    Map<NodeConfig, Integer> masksByParent =
        new StripeLayout(state.cluster()).computeStripeMasks(config, state.topology());
    List<ParentLink> previousLinks = new ArrayList<>(links);
    links.clear();
    masksByParent.forEach(
        (parent, mask) ->
            links.add(
                previousLinks.stream()
                    .filter(link -> link.hasSubscription(parent.name(), mask))
                    .findAny()
                    .orElseGet(
                        () -> new ParentLink(node, parent, mask, lastKeyBatchNumber, receiver))));
    previousLinks.removeAll(links);
    long closeTimeNs = node.getMonotonicTimeNs() + OVERLAP_NS;
    previousLinks.forEach(link -> replacedLinks.addLast(new ReplacedLink(link, closeTimeNs)));
    Collections.rotate(links, state.cluster().getRoleIndex(config));
    isRoot = config.parents().isEmpty();
  }
}
