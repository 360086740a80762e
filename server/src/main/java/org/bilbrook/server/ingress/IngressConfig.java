package org.bilbrook.server.ingress;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.bilbrook.core.clock.ClockSettings;
import org.bilbrook.server.node.admin.FirmRegistry;
import org.bilbrook.server.node.time.MarketClock;
import org.bilbrook.server.node.topology.LiveTopology;
import org.bilbrook.server.node.witness.WitnessStore;
import org.bilbrook.transport.Security;
import org.jspecify.annotations.Nullable;

/**
 * What an {@link IngressWorker} needs besides its network.
 *
 * @param sourceId from the cluster file; the replicas derive the permanent id from it
 * @param workerCount number of workers of this node, which share its memory
 * @param firmAddress where gateways connect
 * @param replicas returns the same instance until the replicas change; only the worker calls it
 * @param random supplies the incarnation and the session identifiers, so it must not repeat the
 *     values of another worker or of an earlier process
 */
public record IngressConfig(
    int sourceId,
    int workerCount,
    InetSocketAddress firmAddress,
    Security firmSecurity,
    Supplier<List<Replica>> replicas,
    IngressSettings settings,
    ClockSettings clockSettings,
    MarketClock marketClock,
    Supplier<FirmRegistry> firmRegistry,
    RandomGenerator random,
    ReceiptIssuer receipts,
    @Nullable LiveTopology topology) {

  /** The sequencer port of one replica. */
  public record Replica(InetSocketAddress address, Security security) {}

  /**
   * Configures a worker outside a cluster, which issues no receipts and advertises no endpoints.
   */
  public IngressConfig(
      int sourceId,
      int workerCount,
      InetSocketAddress firmAddress,
      Security firmSecurity,
      List<Replica> replicas,
      IngressSettings settings,
      ClockSettings clockSettings,
      MarketClock marketClock,
      Supplier<FirmRegistry> firmRegistry,
      RandomGenerator random) {
    this(
        sourceId,
        workerCount,
        firmAddress,
        firmSecurity,
        () -> replicas,
        settings,
        clockSettings,
        marketClock,
        firmRegistry,
        random,
        new ReceiptIssuer(new WitnessStore(), null),
        null);
  }
}
