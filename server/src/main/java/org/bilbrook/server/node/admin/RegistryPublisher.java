package org.bilbrook.server.node.admin;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.bilbrook.protocol.sbe.admin.RegistrySubscriptionDecoder;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;

/**
 * Pushes the registry from a replica to its subscribers.
 *
 * <p>Only the leader pushes. A follower may lag or run on a restored disk, and would give a node
 * that has just started a registry in which a revoked token is still valid.
 */
public final class RegistryPublisher implements Agent, ConnectionHandler {
  static final long HEARTBEAT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);

  private final ConfigurationStore store;
  private final RegistryHolder holder;
  private final NanoClock clock;
  private final AdminCodec codec = new AdminCodec();
  private final Map<Connection, Long> subscriberVersions = new LinkedHashMap<>();
  private long lastHeartbeatTimeNs;

  /** Creates a publisher that also keeps this replica's own {@code holder} current. */
  public RegistryPublisher(ConfigurationStore store, RegistryHolder holder, NanoClock clock) {
    this.store = store;
    this.holder = holder;
    this.clock = clock;
    this.lastHeartbeatTimeNs = clock.nanoTime();
  }

  @Override
  public int doWork() {
    // Leadership is read first: from then on the document includes every earlier commit.
    boolean isLeader = store.isLeader();
    ConfigurationStore.Document document = store.getDocument();
    int workCount = 0;
    if (isLeader) {
      for (Map.Entry<Connection, Long> subscriber : subscriberVersions.entrySet()) {
        if (subscriber.getValue() < document.version()
            && codec.sendUpdate(subscriber.getKey(), document)) {
          subscriber.setValue(document.version());
          workCount++;
        }
      }
    }
    holder.updateRegistry(document);
    long nowNs = clock.nanoTime();
    if (nowNs - lastHeartbeatTimeNs >= HEARTBEAT_INTERVAL_NS) {
      lastHeartbeatTimeNs = nowNs;
      subscriberVersions.keySet().forEach(codec::sendHeartbeat);
    }
    return workCount;
  }

  @Override
  public void onMessage(
      Connection connection, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
    codec.readHeader(buffer, offset, length);
    subscriberVersions.put(
        connection, codec.readBody(new RegistrySubscriptionDecoder()).knownVersion());
  }

  @Override
  public void onClosed(Connection connection, String reason) {
    subscriberVersions.remove(connection);
  }

  @Override
  public String roleName() {
    return "registry-publisher";
  }
}
