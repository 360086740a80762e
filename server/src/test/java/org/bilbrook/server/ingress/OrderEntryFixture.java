package org.bilbrook.server.ingress;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.bilbrook.client.Endpoint;
import org.bilbrook.client.gateway.GatewaySettings;
import org.bilbrook.core.clock.ClockSettings;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmAccess;
import org.bilbrook.server.node.admin.FirmLimits;
import org.bilbrook.server.node.admin.FirmRegistry;
import org.bilbrook.server.node.admin.FirmRole;
import org.bilbrook.server.node.time.HostMarketClock;
import org.bilbrook.server.node.time.MarketClock;
import org.bilbrook.server.replica.SequencerSettings;
import org.bilbrook.server.replica.SimulatedLeader;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.SimulatedNetwork;
import org.bilbrook.transport.Simulation;

/** Real gateway clients, ingress workers and a sequencer in virtual time. */
final class OrderEntryFixture {
  static final long MILLISECOND_NS = 1_000_000;
  static final IngressSettings SETTINGS = IngressSettings.createDefaults(32);
  static final int PUBLISHER_ID = 63;
  static final int PORT = 1;
  static final String TOKEN = "secret";

  private static final List<InetSocketAddress> REPLICAS =
      List.of(createAddress("replica0"), createAddress("replica1"));

  final Simulation simulation;
  final MarketClock marketClock;
  final SimulatedLeader leader;
  final List<SimulatedGateway> gateways = new ArrayList<>();
  final IngressWorker[] workers;
  final SimulatedNetwork[] workerNetworks;

  /** Applies to the workers that start later. */
  ClockSettings clockSettings = ClockSettings.DEFAULTS;

  private final IngressSettings settings;
  private final List<Firm> firms = new ArrayList<>();
  private FirmRegistry registry;
  private int leaderCount;

  OrderEntryFixture(int workerCount) {
    this(1, workerCount, SETTINGS);
  }

  /** Firm {@code firm<i>} owns gateway i; the last of them is a publisher. */
  OrderEntryFixture(long seed, int workerCount, IngressSettings settings) {
    this(seed, workerCount, settings, SequencerSettings.createDefaults(32));
  }

  OrderEntryFixture(
      long seed, int workerCount, IngressSettings settings, SequencerSettings sequencerSettings) {
    this.settings = settings;
    simulation = new Simulation(seed);
    simulation.setTickNs(100_000);
    marketClock = new HostMarketClock(simulation.getClock(), 1_800_000_000_000_000_000L);
    for (int id = 0; id <= PUBLISHER_ID; id++) {
      firms.add(createFirm(id, Firm.NO_RATE_LIMIT, false));
    }
    registry = new FirmRegistry(1, firms);
    leader = new SimulatedLeader(simulation, marketClock, sequencerSettings);
    startNextLeader();
    workers = new IngressWorker[workerCount];
    workerNetworks = new SimulatedNetwork[workerCount];
    IntStream.range(0, workerCount).forEach(this::startWorker);
    runUntil(() -> List.of(workers).stream().allMatch(worker -> worker.getStatus().isReady()));
  }

  static IngressSettings createSettings(int maxFramesPerSecond, long maxRetainedBytes) {
    return createSettings(maxFramesPerSecond, maxRetainedBytes, SETTINGS.datagrams());
  }

  static IngressSettings createSettings(
      int maxFramesPerSecond, long maxRetainedBytes, boolean hasDatagrams) {
    return new IngressSettings(
        SETTINGS.slotNs(),
        SETTINGS.frameIntervalNs(),
        maxFramesPerSecond,
        SETTINGS.slackNs(),
        SETTINGS.maxSharedStallNs(),
        SETTINGS.silenceTimeoutNs(),
        maxRetainedBytes,
        hasDatagrams,
        SETTINGS.alignedFrames());
  }

  static InetSocketAddress createAddress(String host) {
    return InetSocketAddress.createUnresolved(host, PORT);
  }

  void startNextLeader() {
    leader.start(REPLICAS.get(leaderCount++ % REPLICAS.size()));
  }

  void startWorker(int index) {
    startWorker(index, 1);
  }

  /** The worker gets its share of the limits of a node with {@code nodeWorkerCount} workers. */
  void startWorker(int index, int nodeWorkerCount) {
    startWorker(index, nodeWorkerCount, marketClock);
  }

  void startWorker(int index, int nodeWorkerCount, MarketClock workerClock) {
    workerNetworks[index] = simulation.createNetwork("ingress" + index);
    var config =
        new IngressConfig(
            index,
            nodeWorkerCount,
            createAddress("ingress" + index),
            Security.PLAIN,
            REPLICAS.stream().map(it -> new IngressConfig.Replica(it, Security.PLAIN)).toList(),
            settings,
            clockSettings,
            workerClock,
            () -> registry,
            simulation.getRandom());
    workers[index] = new IngressWorker(config, workerNetworks[index]);
    simulation.addAgent(workerNetworks[index], workers[index]);
  }

  void updateFirm(int id, long maxOrdersPerSecond, boolean isRevoked) {
    firms.set(id, createFirm(id, maxOrdersPerSecond, isRevoked));
    registry = new FirmRegistry(registry.getVersion() + 1, firms);
  }

  void assignPublisherRole(int id) {
    Set<FirmRole> roles = Set.of(FirmRole.PUBLISHER);
    firms.set(id, new Firm(id, "firm" + id, FirmRegistry.hashToken(TOKEN), roles, List.of(id)));
    registry = new FirmRegistry(registry.getVersion() + 1, firms);
  }

  void suspendExceptCancels(int id) {
    Firm firm = firms.get(id);
    var access = new FirmAccess(firm.access().tokenHash(), "", 0, "", true, true, false);
    firms.set(
        id,
        new Firm(
            id, firm.name(), firm.roles(), firm.gatewayIds(), firm.zone(), firm.limits(), access));
    registry = new FirmRegistry(registry.getVersion() + 1, firms);
  }

  void enableCancelOnDisconnect(int id) {
    setCancelOnDisconnect(id, true);
  }

  void setCancelOnDisconnect(int id, boolean isEnabled) {
    firms.set(id, firms.get(id).withLimits(FirmLimits.NONE.withCancelsOnDisconnect(isEnabled)));
    registry = new FirmRegistry(registry.getVersion() + 1, firms);
  }

  /** Returns settings whose preferred worker is {@code gatewayId} modulo the worker count. */
  GatewaySettings createSettings(String firm, String token, int gatewayId) {
    List<Endpoint> endpoints = new ArrayList<>();
    for (int index = 0; index < workers.length; index++) {
      endpoints.add(new Endpoint("ingress" + index, "zone", "ingress" + index, PORT));
    }
    Collections.rotate(endpoints, -gatewayId);
    return GatewaySettings.create(firm, token, gatewayId, endpoints, _ -> Security.PLAIN);
  }

  /** Starts a client without waiting for its logon. */
  SimulatedGateway startGateway(GatewaySettings gatewaySettings) {
    var gateway = new SimulatedGateway(this, gatewaySettings, "gateway" + gateways.size());
    gateways.add(gateway);
    return gateway;
  }

  SimulatedGateway logOn(int gatewayId) {
    return logOn(gatewayId, UnaryOperator.identity());
  }

  SimulatedGateway logOn(int gatewayId, UnaryOperator<GatewaySettings> customizer) {
    SimulatedGateway gateway =
        startGateway(customizer.apply(createSettings("firm" + gatewayId, TOKEN, gatewayId)));
    runUntil(gateway::isLoggedOn);
    return gateway;
  }

  /** Logs on gateways 0 to {@code count - 1}, each sending {@code ordersPerSecond}. */
  void startTrading(int count, int ordersPerSecond) {
    for (int gatewayId = 0; gatewayId < count; gatewayId++) {
      logOn(gatewayId).setOrderRate(ordersPerSecond);
    }
    runMilliseconds(50);
  }

  void runMilliseconds(int count) {
    simulation.runFor(count * MILLISECOND_NS);
    assertEquals(List.of(), simulation.getHandlerErrors());
  }

  void runUntil(BooleanSupplier condition) {
    simulation.runUntil(condition, 20_000 * MILLISECOND_NS);
  }

  /**
   * Stops the load and waits for the running clients' outcomes. Then checks that every
   * acknowledgement names its order's position, and that no order is in the feed twice, out of its
   * gateway's sequence, or despite a refusal.
   */
  void drainAndVerify() {
    gateways.forEach(gateway -> gateway.setOrderRate(0));
    runUntil(() -> gateways.stream().allMatch(SimulatedGateway::isDrained));
    assertEquals(List.of(), simulation.getHandlerErrors());
    List<SimulatedLeader.Committed> feed = leader.readFeed();
    gateways.forEach(gateway -> gateway.verifyOutcomes(feed));
  }

  long countRefusals() {
    return gateways.stream().mapToLong(gateway -> gateway.refusals.size()).sum();
  }

  private static Firm createFirm(int id, long maxOrdersPerSecond, boolean isRevoked) {
    return new Firm(
            id,
            "firm" + id,
            FirmRegistry.hashToken(TOKEN),
            Set.of(id == PUBLISHER_ID ? FirmRole.PUBLISHER : FirmRole.GATEWAY),
            List.of(id))
        .withLimits(FirmLimits.NONE.withMaxOrdersPerSecond(maxOrdersPerSecond))
        .withRevoked(isRevoked);
  }
}
