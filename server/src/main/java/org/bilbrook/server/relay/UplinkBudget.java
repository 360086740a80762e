package org.bilbrook.server.relay;

import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.bilbrook.server.node.release.TreeNode;
import org.bilbrook.server.node.topology.ForwardingTree;

/**
 * Divides a forwarding edge's uplink between its children and its remote participants. Participants
 * on the edge's own host take none of it. Thread-safe.
 */
final class UplinkBudget {
  /** The full feeds that all workers send to other hosts. */
  final AtomicInteger remoteFeedCount = new AtomicInteger();

  private final boolean isForwarding;
  private final long uplinkRateBytes;
  private final String host;
  private final Set<InetAddress> localAddresses;
  private volatile int childCount;

  UplinkBudget(TreeNode node) {
    isForwarding = node.settings().edgeForwarding();
    uplinkRateBytes = node.settings().uplinkRateBytes();
    host = node.config().host();
    localAddresses = isForwarding ? listLocalAddresses() : Set.of();
  }

  /** Returns false without forwarding, where a feed is small enough to come from any host. */
  boolean isLocal(InetSocketAddress peer) {
    return isForwarding
        && (peer.isUnresolved()
            ? peer.getHostString().equals(host)
            : peer.getAddress().isLoopbackAddress() || localAddresses.contains(peer.getAddress()));
  }

  void setChildCount(int count) {
    childCount = count;
  }

  /** Returns how many full feeds to other hosts fit beside the children's stripes; at least 1. */
  int computeRemoteFeedLimit(double feedBytesPerSecond) {
    double forwardedFeedCount = (double) childCount / (ForwardingTree.STRIPE_COUNT - 1);
    return isForwarding
        ? Math.max(1, (int) (uplinkRateBytes / feedBytesPerSecond - forwardedFeedCount))
        : Integer.MAX_VALUE;
  }

  private static Set<InetAddress> listLocalAddresses() {
    try {
      return NetworkInterface.networkInterfaces()
          .flatMap(NetworkInterface::inetAddresses)
          .collect(Collectors.toUnmodifiableSet());
    } catch (SocketException e) {
      throw new UncheckedIOException("cannot list this host's network interfaces", e);
    }
  }
}
