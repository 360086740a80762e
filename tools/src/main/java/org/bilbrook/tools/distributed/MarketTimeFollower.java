package org.bilbrook.tools.distributed;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.bilbrook.server.node.TimeService;
import org.bilbrook.server.node.admin.AdminClient;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.tools.load.TrueClock;

/**
 * Steers the coordinator's true clock towards the cluster's market time. Test machines can be tens
 * of milliseconds apart, whereas a scenario describes gateways and service hosts that all follow
 * UTC; release times, which are in market time, also need a known relation to true time.
 */
final class MarketTimeFollower implements AutoCloseable {
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(10);
  private static final Duration PROBE_TIMEOUT = Duration.ofMillis(300);

  /** The reference's fastest slew, plus that of a replica that approaches it. */
  private static final double MAX_MARKET_TIME_SLEW = 700e-6;

  private final AdminClient adminClient;
  private final List<NodeConfig> replicas;
  private final ClockSteering steering;
  private final CompletableFuture<Void> locked = new CompletableFuture<>();
  private final Thread thread;
  private volatile boolean isRunning = true;

  MarketTimeFollower(ClusterConfig cluster, TrueClock clock) throws IOException {
    adminClient = AdminClient.open(cluster);
    replicas = cluster.getNodes(NodeRole.REPLICA);
    steering = new ClockSteering(clock, MAX_MARKET_TIME_SLEW);
    thread = Thread.ofPlatform().name("market-time").daemon().start(this::probeReplicas);
  }

  void awaitLock() throws IOException, InterruptedException {
    Futures.awaitResult(locked, Futures.START_TIMEOUT, "market time");
  }

  void startMeasurement() {
    steering.startMeasurement();
  }

  long getUncertaintyNs() {
    return steering.getUncertaintyNs();
  }

  @Override
  public void close() {
    isRunning = false;
    thread.interrupt();
  }

  private void probeReplicas() {
    try (adminClient) {
      // Any one replica's path can be congested for the whole run.
      for (int index = 0; isRunning; index = (index + 1) % replicas.size()) {
        probeReplica(replicas.get(index));
        Thread.sleep(PROBE_INTERVAL);
      }
    } catch (InterruptedException e) {
      locked.completeExceptionally(e);
    }
  }

  private void probeReplica(NodeConfig replica) {
    try {
      long sendNs = System.nanoTime();
      long marketTimeNs =
          adminClient.callNode(replica, TimeService.READ_COMMAND, Map.of(), PROBE_TIMEOUT).asLong();
      steering.addExchange(sendNs, marketTimeNs, 0, System.nanoTime());
    } catch (IOException replicaFault) {
      return;
    }
    if (steering.isLocked()) {
      locked.complete(null);
    }
  }
}
