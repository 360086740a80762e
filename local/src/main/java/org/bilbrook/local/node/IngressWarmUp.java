package org.bilbrook.local.node;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.CachedNanoClock;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.client.Endpoint;
import org.bilbrook.client.clock.ClockSource;
import org.bilbrook.client.gateway.EmbeddedGatewayClient;
import org.bilbrook.client.gateway.GatewayListener;
import org.bilbrook.client.gateway.GatewaySettings;
import org.bilbrook.core.clock.ClockSettings;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.server.ingress.IngressConfig;
import org.bilbrook.server.ingress.IngressSettings;
import org.bilbrook.server.ingress.IngressWorker;
import org.bilbrook.server.node.BatchDatagramReader;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmRegistry;
import org.bilbrook.server.node.admin.FirmRole;
import org.bilbrook.server.node.time.HostMarketClock;
import org.bilbrook.server.node.time.MarketClock;
import org.bilbrook.server.replica.WarmUpLog;
import org.bilbrook.transport.ForwardingNetwork;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.NioNetwork;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.TlsMaterial;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Trades for a moment in a private market on the loopback interface, and discards the result. The
 * real market waits for every ingress that has a gateway, so an ingress must not load and compile
 * its code under its first gateways. Time is virtual, so nothing is late. See journal/warm-up.md.
 */
final class IngressWarmUp implements GatewayListener, ClockSource {
  private static final Logger LOG = LoggerFactory.getLogger(IngressWarmUp.class);
  private static final String FIRM_NAME = "warm-up";
  private static final int GATEWAY_COUNT = 24;
  private static final long CYCLE_NS = 200_000;
  private static final int START_CYCLE_COUNT = 200;
  private static final int TRADING_CYCLE_COUNT = 2400;

  /** Ends before the moved gateways ask the draining worker for a standby connection. */
  private static final int DRAINING_CYCLE_COUNT = 700;

  /** The failing worker first reads nothing for this long, so that its gateways have a backlog. */
  private static final int STALLED_CYCLE_COUNT = 200;

  private static final int HANDOVER_CYCLE_COUNT = 700;

  private static final int MAX_PAYLOAD_LENGTH = 64;
  private static final long CLOCK_BOUND_NS = 50_000;
  private static final InetSocketAddress LOOPBACK_ADDRESS =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  private final CachedNanoClock clock = new CachedNanoClock();
  private final MarketClock marketClock =
      new HostMarketClock(clock, System.currentTimeMillis() * 1_000_000);
  private final SecureRandom random = new SecureRandom();
  private final String token = UUID.randomUUID().toString();
  private final UnsafeBuffer payload = new UnsafeBuffer(new byte[MAX_PAYLOAD_LENGTH]);
  private final List<Network> networks = new ArrayList<>();
  private final List<Agent> agents = new ArrayList<>();
  private final List<EmbeddedGatewayClient> gateways = new ArrayList<>();
  private final TlsMaterial material;
  private final Security clientSecurity;
  private long acknowledgedCount;

  private IngressWarmUp(TlsMaterial material) {
    this.material = material;
    clientSecurity = Security.forClient(material, Objects.requireNonNull(material.getName()));
  }

  /** Returns the number of acknowledged orders. A failure only leaves the code cold. */
  static long runWarmUp(TlsMaterial material) {
    var warmUp = new IngressWarmUp(material);
    LOG.info("Starting; the lines of this thread describe a private test market");
    try (NioNetwork network = warmUp.createNetwork();
        NioNetwork failingNetwork = warmUp.createNetwork()) {
      warmUp.runMarket(network, failingNetwork);
    } catch (Exception e) {
      LOG.warn("The warm-up ended early: {}", e.toString());
    }
    return warmUp.acknowledgedCount;
  }

  @Override
  public void onAcknowledged(long gatewaySequence, long sequence, long declaredBoundNs) {
    acknowledgedCount++;
  }

  @Override
  public void onRefused(long gatewaySequence, RefusalReason reason) {}

  @Override
  public long getTimeNs() {
    return marketClock.getTimeNs();
  }

  @Override
  public long getBoundNs() {
    return CLOCK_BOUND_NS;
  }

  private NioNetwork createNetwork() {
    var network = new NioNetwork(clock, Runnable::run);
    network.setDatagramReaderFactory(BatchDatagramReader::createReader);
    networks.add(network);
    return network;
  }

  /** The first worker drains and the second fails, which takes the paths of both kinds of move. */
  private void runMarket(Network network, NioNetwork failingNetwork) throws Exception {
    InetSocketAddress leaderAddress = startSequencer(network);
    List<IngressWorker> workers =
        List.of(
            startWorker(network, 0, leaderAddress),
            startWorker(failingNetwork, 1, leaderAddress),
            startWorker(network, 2, leaderAddress));
    runCycles(START_CYCLE_COUNT);
    List<Endpoint> endpoints = workers.stream().map(IngressWarmUp::createEndpoint).toList();
    var gatewayNetwork =
        new ForwardingNetwork(network) {
          // The host's raw clock would contradict the virtual time of every probe.
          @Override
          public NanoClock getUnslewedClock() {
            return clock;
          }
        };
    for (int gatewayId = 0; gatewayId < GATEWAY_COUNT; gatewayId++) {
      GatewaySettings settings =
          GatewaySettings.create(FIRM_NAME, token, gatewayId, endpoints, _ -> clientSecurity);
      gateways.add(
          new EmbeddedGatewayClient(settings.withClockSource(this), gatewayNetwork, this, random));
    }
    agents.addAll(gateways);
    runCycles(TRADING_CYCLE_COUNT);
    workers.getFirst().requestDrain();
    runCycles(DRAINING_CYCLE_COUNT);
    agents.remove(workers.get(1));
    networks.remove(failingNetwork);
    runCycles(STALLED_CYCLE_COUNT);
    failingNetwork.close();
    runCycles(HANDOVER_CYCLE_COUNT);
  }

  private InetSocketAddress startSequencer(Network network) {
    var sequencer = WarmUpLog.createSequencer(marketClock, clock, random);
    agents.add(sequencer);
    return network
        .listen(LOOPBACK_ADDRESS, Security.forMutualServer(material), sequencer::acceptSource)
        .getLocalAddress();
  }

  private IngressWorker startWorker(
      Network network, int sourceId, InetSocketAddress leaderAddress) {
    var firm =
        new Firm(
            0,
            FIRM_NAME,
            FirmRegistry.hashToken(token),
            Set.of(FirmRole.GATEWAY),
            IntStream.range(0, GATEWAY_COUNT).boxed().toList());
    var registry = new FirmRegistry(1, List.of(firm));
    var config =
        new IngressConfig(
            sourceId,
            1,
            LOOPBACK_ADDRESS,
            Security.forServer(material),
            List.of(new IngressConfig.Replica(leaderAddress, clientSecurity)),
            IngressSettings.DEFAULTS,
            ClockSettings.DEFAULTS,
            marketClock,
            () -> registry,
            random);
    var worker = new IngressWorker(config, network);
    agents.add(worker);
    return worker;
  }

  private void runCycles(int cycleCount) throws Exception {
    for (int cycle = 0; cycle < cycleCount; cycle++) {
      clock.advance(CYCLE_NS);
      networks.forEach(Network::poll);
      for (EmbeddedGatewayClient gateway : gateways) {
        gateway.submit(payload, 0, cycle % MAX_PAYLOAD_LENGTH);
      }
      for (Agent agent : agents) {
        agent.doWork();
      }
    }
  }

  private static Endpoint createEndpoint(IngressWorker worker) {
    InetSocketAddress address = worker.getAddress();
    return new Endpoint(
        worker.roleName(), FIRM_NAME, address.getAddress().getHostAddress(), address.getPort());
  }
}
