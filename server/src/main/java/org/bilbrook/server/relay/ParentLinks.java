package org.bilbrook.server.relay;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.bilbrook.protocol.sbe.feed.LogonReplyDecoder;
import org.bilbrook.protocol.sbe.feed.TreeHeartbeatDecoder;
import org.bilbrook.protocol.sbe.feed.TreeKeyDecoder;
import org.bilbrook.protocol.sbe.feed.TreeReportEncoder;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.node.release.ChildRelays;
import org.bilbrook.server.node.release.TreeNode;
import org.bilbrook.server.node.release.TreeTiming;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.ReconnectingLink;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.feed.CiphertextChannel;
import org.bilbrook.transport.feed.FeedCodec;
import org.jspecify.annotations.Nullable;

/**
 * A worker's links up the tree: to every replica for a root relay, otherwise to one worker of each
 * parent. All links stay open, so that a failover needs no handshake. Messages of a term below the
 * highest one seen are dropped.
 */
final class ParentLinks {
  /** Receives the messages of all links, including duplicates. */
  interface Receiver extends CiphertextChannel.Receiver {
    /** {@code message} is the encoded form of {@code key}. */
    void onKey(TreeKeyDecoder key, DirectBuffer message);

    void onHeartbeat(long releasedBatchNumber, long receiveTimeNs);
  }

  /** A link that carried no leader's heartbeat for this long is no longer a source of data. */
  private static final long STANDBY_TIMEOUT_NS = 3 * ChildRelays.HEARTBEAT_INTERVAL_NS;

  private static final long CONNECT_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);

  private final TreeNode node;
  private final Receiver receiver;
  private final boolean isHedged;
  private final List<Parent> parents = new ArrayList<>();
  private final FeedCodec codec = new FeedCodec();
  private final TreeKeyDecoder keyDecoder = new TreeKeyDecoder();
  private final TreeHeartbeatDecoder heartbeatDecoder = new TreeHeartbeatDecoder();
  private final TreeReportEncoder reportEncoder = new TreeReportEncoder();
  private long term;

  ParentLinks(TreeNode node, int workerIndex, Receiver receiver) {
    this.node = node;
    this.receiver = receiver;
    List<String> parentNames = node.config().parents();
    isHedged = parentNames.isEmpty() || node.settings().hedgeParents();
    if (parentNames.isEmpty()) {
      for (NodeConfig replica : node.cluster().getNodes(NodeRole.REPLICA)) {
        parents.add(new Parent(replica, replica.ports().getDistributionPort()));
      }
    }
    int globalIndex = node.cluster().getGlobalWorkerIndex(node.config(), workerIndex);
    for (String name : parentNames) {
      NodeConfig relay = node.cluster().getNode(name);
      parents.add(new Parent(relay, relay.ports().getPeerPort(globalIndex % relay.threadCount())));
    }
  }

  /** Reconnects and applies the timeouts. */
  void maintainLinks() {
    for (int i = 0; i < parents.size(); i++) {
      parents.get(i).link.doWork();
    }
  }

  /** Reports to every parent. Without hedging, only the first live one is asked for ciphertext. */
  void sendReport(TreeTiming timing, long nowNs) {
    boolean hasSource = false;
    for (Parent parent : parents) {
      codec.startMessage(reportEncoder).isDataRequested((short) (isHedged || !hasSource ? 1 : 0));
      timing.encode(reportEncoder);
      parent.link.send(
          codec.getSendBuffer(), 0, FeedCodec.HEADER_LENGTH + reportEncoder.encodedLength());
      hasSource |= parent.link.isConnected() && nowNs - parent.leaderTimeNs < STANDBY_TIMEOUT_NS;
    }
  }

  long getTerm() {
    return term;
  }

  private final class Parent implements ConnectionHandler {
    private final ReconnectingLink link;
    private @Nullable CiphertextChannel data;
    private long leaderTimeNs;

    Parent(NodeConfig parent, int port) {
      Security security = Security.forClient(node.tlsMaterial(), parent.name());
      link = new ReconnectingLink(node.network(), parent.getAddress(port), security, this);
      link.setIdleTimeoutNs(ChildRelays.IDLE_TIMEOUT_NS);
      link.setConnectTimeoutNs(CONNECT_TIMEOUT_NS);
      leaderTimeNs = node.getMonotonicTimeNs() - STANDBY_TIMEOUT_NS;
    }

    @Override
    public void onMessage(
        Connection connection, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
      int templateId = codec.readHeader(buffer, offset, length);
      DirectBuffer message = codec.getMessage();
      switch (templateId) {
        case TreeKeyDecoder.TEMPLATE_ID -> {
          codec.wrapDecoder(keyDecoder);
          if (acceptTerm(keyDecoder.term())) {
            receiver.onKey(keyDecoder, message);
          }
        }
        case TreeHeartbeatDecoder.TEMPLATE_ID -> {
          codec.wrapDecoder(heartbeatDecoder);
          long releasedBatchNumber = heartbeatDecoder.releasedBatchNumber();
          if (acceptTerm(heartbeatDecoder.term())
              && releasedBatchNumber != FeedCodec.UNKNOWN_BATCH_NUMBER) {
            leaderTimeNs = receiveTimeNs;
            receiver.onHeartbeat(releasedBatchNumber, receiveTimeNs);
          }
        }
        case LogonReplyDecoder.TEMPLATE_ID -> {
          var reply = new LogonReplyDecoder();
          codec.wrapDecoder(reply);
          data = new CiphertextChannel(node.network(), connection, reply, receiver);
        }
        default -> throw codec.createUnexpectedMessageError();
      }
    }

    @Override
    public void onClosed(Connection connection, String reason) {
      if (data != null) {
        data.close();
        data = null;
      }
    }

    private boolean acceptTerm(long messageTerm) {
      term = Math.max(term, messageTerm);
      return messageTerm == term;
    }
  }
}
