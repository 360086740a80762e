package org.bilbrook.server.node.release;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.agrona.DirectBuffer;
import org.bilbrook.protocol.sbe.feed.TreeHeartbeatEncoder;
import org.bilbrook.protocol.sbe.feed.TreeReportDecoder;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.feed.FeedCodec;

/** The key connections of the relay workers below a replica or a relay worker. */
public final class ChildRelays {
  /** Interval of the heartbeats down the tree and of the reports up the tree. */
  public static final long HEARTBEAT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A tree link without a message for this long is closed, by either end. */
  public static final long IDLE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

  private static final int MAX_QUEUED_BYTES = 1 << 20;

  private final TreeNode node;
  private final CiphertextFanout fanout;
  private final FeedCodec codec = new FeedCodec();
  private final TreeReportDecoder reportDecoder = new TreeReportDecoder();
  private final TreeHeartbeatEncoder heartbeatEncoder = new TreeHeartbeatEncoder();
  private final List<Child> children = new ArrayList<>();

  /** Listens for child relays on {@code port}. */
  public ChildRelays(TreeNode node, int port, CiphertextFanout fanout) {
    this.node = node;
    this.fanout = fanout;
    node.network()
        .listen(
            node.config().getBindAddress(port),
            Security.forMutualServer(node.tlsMaterial()),
            Child::new);
  }

  /** Writes one message to every child now. */
  public void broadcastMessage(DirectBuffer buffer, int offset, int length) {
    for (int i = 0; i < children.size(); i++) {
      Connection connection = children.get(i).connection;
      if (connection.send(buffer, offset, length)) {
        connection.flush();
      } else {
        connection.close("the relay does not read its keys");
      }
    }
  }

  /** Sends a heartbeat, and closes the connections of silent children. */
  public void sendHeartbeat(long term, long releasedBatchNumber, long nowNs) {
    codec.startMessage(heartbeatEncoder).term(term).releasedBatchNumber(releasedBatchNumber);
    broadcastMessage(
        codec.getSendBuffer(), 0, FeedCodec.HEADER_LENGTH + heartbeatEncoder.encodedLength());
    for (Child child : children) {
      if (nowNs - child.lastReportTimeNs > IDLE_TIMEOUT_NS) {
        child.connection.close("the relay sends no report");
      }
    }
  }

  /**
   * Returns what the children need together. A child that needs a whole spread target more than the
   * median one is left out: its participants are marked late instead of everyone waiting for it.
   */
  public TreeTiming combineTimings() {
    List<TreeTiming> timings =
        children.stream().map(child -> child.timing).filter(t -> t.keyCostNs() > 0).toList();
    if (timings.isEmpty()) {
      return TreeTiming.EMPTY;
    }
    // One slow child must not widen the window until the others' participants are late.
    long maxWindowNs =
        Math.max(
            node.settings().spreadTargetNs() * 3 / 4,
            sortValues(timings, TreeTiming::sendWindowNs)[(timings.size() - 1) / 2]);
    return new TreeTiming(
        selectMaxWithoutOutliers(timings, TreeTiming::keyDelayNs),
        selectMaxWithoutOutliers(timings, TreeTiming::dataDelayNs),
        selectMaxWithoutOutliers(timings, TreeTiming::pathCompensationNs),
        Math.min(maxWindowNs, selectMaxWithoutOutliers(timings, TreeTiming::sendWindowNs)),
        selectMaxWithoutOutliers(timings, TreeTiming::keyCostNs),
        selectMaxWithoutOutliers(timings, TreeTiming::roundCostNs));
  }

  public int getChildCount() {
    return children.size();
  }

  private long selectMaxWithoutOutliers(
      List<TreeTiming> timings, ToLongFunction<TreeTiming> field) {
    long[] sortedNs = sortValues(timings, field);
    int index = sortedNs.length - 1;
    long limitNs = sortedNs[index / 2] + node.settings().spreadTargetNs();
    while (sortedNs[index] > limitNs) {
      index--;
    }
    return sortedNs[index];
  }

  private static long[] sortValues(List<TreeTiming> timings, ToLongFunction<TreeTiming> field) {
    return timings.stream().mapToLong(field).sorted().toArray();
  }

  private final class Child implements ConnectionHandler {
    private final Connection connection;
    private final Subscription subscription;
    private TreeTiming timing = TreeTiming.EMPTY;
    private long lastReportTimeNs = node.getMonotonicTimeNs();

    Child(Connection connection) {
      node.requireRelay(connection);
      this.connection = connection;
      connection.setMaxQueuedBytes(MAX_QUEUED_BYTES);
      subscription = fanout.addSubscription(connection, true);
    }

    @Override
    public void onConnected(Connection established) {
      children.add(this);
    }

    @Override
    public void onMessage(
        Connection source, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
      codec.readMessage(reportDecoder, buffer, offset, length);
      timing = TreeTiming.decode(reportDecoder);
      subscription.setRequested(reportDecoder.isDataRequested() != 0);
      lastReportTimeNs = receiveTimeNs;
    }

    @Override
    public void onClosed(Connection closed, String reason) {
      children.remove(this);
      fanout.removeSubscription(subscription);
    }
  }
}
