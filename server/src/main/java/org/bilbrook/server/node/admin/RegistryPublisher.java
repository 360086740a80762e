package org.bilbrook.server.node.admin;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.bilbrook.protocol.sbe.admin.LineageReportDecoder;
import org.bilbrook.protocol.sbe.admin.RegistrySubscriptionDecoder;
import org.bilbrook.server.node.topology.Topology;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;

/**
 * Pushes the registry from a replica to its subscribers.
 *
 * <p>Only the leader pushes. A follower may lag or run on a restored disk, and would give a node
 * that has just started a registry in which a revoked token is still valid. So would a rolled-back
 * leader, so a subscriber gets nothing until the log has every commit that it has seen.
 */
public final class RegistryPublisher implements Agent, ConnectionHandler {
  static final long HEARTBEAT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);

  private final ConfigurationStore store;
  private final RegistryHolder holder;
  private final NanoClock clock;
  private final AdminCodec codec = new AdminCodec();
  private final Set<Connection> subscribers = new LinkedHashSet<>();
  private final Set<Connection> outdatedSubscribers = new LinkedHashSet<>();
  private final LineagePublisher lineages;
  private final NonMemberWitnesses nonMembers;
  private long lastHeartbeatTimeNs;

  /** Creates a publisher that also keeps this replica's own {@code holder} current. */
  public RegistryPublisher(
      ConfigurationStore store,
      RegistryHolder holder,
      Supplier<Topology> topology,
      NanoClock clock) {
    this.store = store;
    this.holder = holder;
    this.clock = clock;
    this.lastHeartbeatTimeNs = clock.nanoTime();
    lineages = new LineagePublisher(store, codec, lastHeartbeatTimeNs);
    nonMembers = new NonMemberWitnesses(store, topology, clock);
  }

  /** Returns the handler for a certificate that the topology neither has nor has removed. */
  ConnectionHandler getNonMemberHandler() {
    return nonMembers;
  }

  @Override
  public int doWork() {
    // Leadership is read first: from then on the document includes every earlier commit.
    boolean isLeader = store.isLeader();
    // The history is read before the document, so that a confirmation never precedes a revocation.
    ConfigurationStore.History history = store.getHistory();
    ConfigurationStore.Document document = store.getDocument();
    if (holder.updateRegistry(document, history)) {
      outdatedSubscribers.addAll(subscribers);
    }
    // A follower also checks, because a non-member may not know the leader's address.
    boolean hasSent =
        nonMembers.verifyReports()
            && isLeader
            && outdatedSubscribers.removeIf(
                connection ->
                    lineages.isVerified(connection)
                        && codec.sendUpdate(connection, document, history));
    long nowNs = clock.nanoTime();
    lineages.updateSubscribers(subscribers, nowNs);
    if (nowNs - lastHeartbeatTimeNs >= HEARTBEAT_INTERVAL_NS) {
      lastHeartbeatTimeNs = nowNs;
      subscribers.forEach(this::sendHeartbeat);
    }
    return hasSent ? 1 : 0;
  }

  @Override
  public void onMessage(
      Connection connection, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
    if (codec.readHeader(buffer, offset, length) == LineageReportDecoder.TEMPLATE_ID) {
      lineages.onReport(connection, codec.readLineageReport());
      return;
    }
    codec.readBody(new RegistrySubscriptionDecoder());
    if (subscribers.add(connection)) {
      sendHeartbeat(connection);
    }
    outdatedSubscribers.add(connection);
  }

  @Override
  public void onClosed(Connection connection, String reason) {
    subscribers.remove(connection);
    outdatedSubscribers.remove(connection);
    lineages.onClosed(connection);
  }

  @Override
  public String roleName() {
    return "registry-publisher";
  }

  private void sendHeartbeat(Connection connection) {
    codec.sendHeartbeat(connection, store.getHistory().epoch(), store.hasLostCommit());
  }
}
