package org.bilbrook.server.ingress;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.agrona.concurrent.CachedNanoClock;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.client.Endpoint;
import org.bilbrook.client.clock.ClockSource;
import org.bilbrook.client.gateway.EmbeddedGatewayClient;
import org.bilbrook.client.gateway.GatewayListener;
import org.bilbrook.client.gateway.GatewaySettings;
import org.bilbrook.core.clock.ClockSettings;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmRegistry;
import org.bilbrook.server.node.admin.FirmRole;
import org.bilbrook.server.node.time.HostMarketClock;
import org.bilbrook.server.node.time.MarketClock;
import org.bilbrook.server.replica.Sequencer;
import org.bilbrook.server.replica.WarmUpLog;
import org.bilbrook.transport.MemoryNetwork;
import org.bilbrook.transport.Security;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A client, an ingress worker and a leader on one thread, in virtual time. A real socket may delay
 * a message for many cycles, and the backlog then grows buffers by megabytes.
 */
class OrderPathAllocationTest implements GatewayListener, ClockSource {
  private static final InetSocketAddress LEADER_ADDRESS =
      InetSocketAddress.createUnresolved("leader", 1);
  private static final InetSocketAddress INGRESS_ADDRESS =
      InetSocketAddress.createUnresolved("ingress", 2);
  private static final int CYCLE_COUNT = 4000;
  private static final int LOW_ORDERS_PER_CYCLE = 20;
  private static final int HIGH_ORDERS_PER_CYCLE = 320;

  private final CachedNanoClock clock = new CachedNanoClock();
  private final MarketClock marketClock = new HostMarketClock(clock, 1_800_000_000_000_000_000L);
  private final UnsafeBuffer payload = new UnsafeBuffer(new byte[32]);
  private final MemoryNetwork network = new MemoryNetwork(clock);
  private Sequencer sequencer;
  private IngressWorker worker;
  private EmbeddedGatewayClient gateway;
  private long acknowledgedCount;

  @BeforeEach
  void startMarket() {
    var random = new SplittableRandom(1);
    sequencer = WarmUpLog.createSequencer(marketClock, clock, random);
    network.listen(LEADER_ADDRESS, Security.PLAIN, sequencer::acceptSource);
    var registry =
        new FirmRegistry(
            1,
            List.of(
                new Firm(
                    0,
                    "acme",
                    FirmRegistry.hashToken("secret"),
                    Set.of(FirmRole.GATEWAY),
                    List.of(0))));
    worker =
        new IngressWorker(
            new IngressConfig(
                0,
                1,
                INGRESS_ADDRESS,
                Security.PLAIN,
                List.of(new IngressConfig.Replica(LEADER_ADDRESS, Security.PLAIN)),
                OrderEntryFixture.SETTINGS,
                ClockSettings.DEFAULTS,
                marketClock,
                () -> registry,
                random),
            network);
    var endpoint =
        new Endpoint(
            "ingress", "zone", INGRESS_ADDRESS.getHostString(), worker.getAddress().getPort());
    GatewaySettings settings =
        GatewaySettings.create("acme", "secret", 0, List.of(endpoint), _ -> Security.PLAIN);
    gateway = new EmbeddedGatewayClient(settings.withClockSource(this), network, this, random);
  }

  @Test
  void allocatesNothingPerOrder() {
    measureAllocatedBytes(HIGH_ORDERS_PER_CYCLE);
    acknowledgedCount = 0;
    long highBytes = measureAllocatedBytes(HIGH_ORDERS_PER_CYCLE);
    long orderCount = acknowledgedCount;
    // The low rate comes last, because it frees buffers that the high rate allocates once.
    long lowBytes = measureAllocatedBytes(LOW_ORDERS_PER_CYCLE);

    assertEquals(HIGH_ORDERS_PER_CYCLE, (double) orderCount / CYCLE_COUNT, 30);
    // The smallest object has 16 bytes.
    assertTrue(highBytes - lowBytes < orderCount, highBytes + " bytes against " + lowBytes);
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
    return 50_000;
  }

  private long measureAllocatedBytes(int ordersPerCycle) {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    for (int cycle = 0; cycle < CYCLE_COUNT; cycle++) {
      clock.advance(100_000);
      network.poll();
      for (int count = 0; count < ordersPerCycle; count++) {
        gateway.submit(payload, 0, payload.capacity());
      }
      gateway.doWork();
      worker.doWork();
      sequencer.doWork();
      network.flush();
    }
    return threads.getCurrentThreadAllocatedBytes() - startBytes;
  }
}
