package org.bilbrook.server.node.release;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.BitUtil;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.node.topology.ForwardingTree;
import org.bilbrook.server.node.topology.Topology;

/**
 * How a ciphertext is divided, and which relay carries which stripe. Both follow from the {@code
 * parents} in the cluster file: edge relays with five parents get four data stripes and the parity.
 * With {@code edge_forwarding}, they follow from the {@link ForwardingTree}.
 */
public final class StripeLayout {
  public static final int MAX_DATA_STRIPE_COUNT = ClusterConfig.MAX_DATA_STRIPE_COUNT;

  private final ClusterConfig cluster;
  private final List<NodeConfig> relays;
  private final List<NodeConfig> edges;
  private final boolean hasEdgeForwarding;
  private final int dataStripeCount;

  public StripeLayout(ClusterConfig cluster) {
    this.cluster = cluster;
    relays = cluster.getNodes(NodeRole.RELAY);
    edges = cluster.getEdgeRelays();
    hasEdgeForwarding = cluster.getSettings(ReleaseSettings.DEFAULTS).edgeForwarding();
    dataStripeCount =
        hasEdgeForwarding ? ForwardingTree.STRIPE_COUNT - 1 : cluster.computeDataStripeCount();
  }

  public int getDataStripeCount() {
    return dataStripeCount;
  }

  /** Returns the length of each stripe, parity included, of {@code totalLength} bytes. */
  public int getStripeLength(int totalLength) {
    return BitUtil.align(Math.ceilDiv(totalLength, dataStripeCount), Long.BYTES);
  }

  /** Sets stripe {@code targetIndex} of {@code stripes} to the XOR of the others. */
  public void restoreStripe(byte[] stripes, int stripeLength, int targetIndex) {
    var buffer = new UnsafeBuffer(stripes);
    int targetOffset = targetIndex * stripeLength;
    for (int offset = 0; offset < stripeLength; offset += Long.BYTES) {
      // The loop includes the target's old value, which this start value cancels.
      long word = buffer.getLong(targetOffset + offset);
      for (int index = 0; index <= dataStripeCount; index++) {
        word ^= buffer.getLong(index * stripeLength + offset);
      }
      buffer.putLong(targetOffset + offset, word);
    }
  }

  /**
   * Returns the nodes from which {@code relay} receives keys, each with a bit for each stripe that
   * it supplies. Every replica stands for the leader.
   */
  public Map<NodeConfig, Integer> computeStripeMasks(NodeConfig relay, Topology topology) {
    List<NodeConfig> replicas = cluster.getNodes(NodeRole.REPLICA);
    Map<NodeConfig, Integer> masksByParent = new LinkedHashMap<>();
    if (hasEdgeForwarding) {
      var tree = new ForwardingTree(topology);
      for (int index = 0; index <= dataStripeCount; index++) {
        String name = tree.getParent(relay.name(), index);
        for (NodeConfig parent : name == null ? replicas : List.of(cluster.getNode(name))) {
          masksByParent.merge(parent, 1 << index, Integer::sum);
        }
      }
    } else {
      List<NodeConfig> parents = relay.parents().stream().map(cluster::getNode).toList();
      for (NodeConfig parent : parents.isEmpty() ? replicas : parents) {
        masksByParent.put(parent, getStripeMask(relay, parent));
      }
    }
    return masksByParent;
  }

  /** Returns the relays that connect to the replicas for stripes. */
  public List<NodeConfig> listRootRelays(Topology topology) {
    if (!hasEdgeForwarding) {
      return relays.stream().filter(relay -> relay.parents().isEmpty()).toList();
    }
    var tree = new ForwardingTree(topology);
    return relays.stream().filter(relay -> tree.isRoot(relay.name())).toList();
  }

  /**
   * Returns a bit for each stripe that {@code relay} takes from {@code parent}. An edge relay
   * assigns the stripes to its parents in file order. Another relay takes what its children need
   * from its first parent, or from the leader.
   */
  private int getStripeMask(NodeConfig relay, NodeConfig parent) {
    List<String> parentNames = relay.parents();
    if (edges.contains(relay)) {
      return parentNames.isEmpty() || dataStripeCount == 1
          ? (1 << dataStripeCount) - 1
          : getEdgeStripeMask(parentNames, parent);
    }
    int mask = 0;
    if (parentNames.isEmpty() || parentNames.getFirst().equals(parent.name())) {
      for (NodeConfig child : relays) {
        mask |= child.parents().contains(relay.name()) ? getStripeMask(child, relay) : 0;
      }
    }
    return mask;
  }

  private int getEdgeStripeMask(List<String> parentNames, NodeConfig parent) {
    int rank =
        relays.stream()
            .filter(relay -> parentNames.contains(relay.name()))
            .toList()
            .indexOf(parent);
    return rank <= dataStripeCount ? 1 << rank : 0;
  }
}
