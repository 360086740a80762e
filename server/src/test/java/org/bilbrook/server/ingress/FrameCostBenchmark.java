package org.bilbrook.server.ingress;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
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
import org.bilbrook.server.node.BatchDatagramReader;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmRegistry;
import org.bilbrook.server.node.admin.FirmRole;
import org.bilbrook.server.node.time.HostMarketClock;
import org.bilbrook.server.node.time.MarketClock;
import org.bilbrook.server.replica.Sequencer;
import org.bilbrook.server.replica.WarmUpLog;
import org.bilbrook.transport.ForwardingNetwork;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.NioNetwork;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.TestCertificates;
import org.bilbrook.transport.TlsMaterial;

/**
 * Measures the CPU time of one ingress worker and its gateways, at a fifth of the peak load. They
 * use real sockets and TLS, but share one thread and a virtual clock. Each duty cycle lasts as long
 * as its CPU time, so other processes delay no frame. See journal/frame-cost.md.
 *
 * <p>Arguments: the frame interval and the slot in microseconds, the number of cores that share the
 * gateways' CPU time, and the duration in seconds. {@code -DalignedFrames=true} aligns the frames.
 */
public final class FrameCostBenchmark {
  private static final int GATEWAY_COUNT = 120;
  private static final int WORKER_COUNT = 5;
  private static final double BUSIEST_ORDERS_PER_SECOND = 287_000;
  private static final long SECOND_NS = 1_000_000_000;
  private static final long IDLE_CYCLE_NS = 10_000;
  private static final int SENDS_PER_POLL = 2;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final CachedNanoClock clock = new CachedNanoClock();
  private final MarketClock marketClock = new HostMarketClock(clock, 1_800_000_000_000_000_000L);
  private final SplittableRandom random = new SplittableRandom(1);
  private final UnsafeBuffer payload = new UnsafeBuffer(new byte[32]);
  private final Network leaderNetwork = createNetwork();
  private final Network workerNetwork = createNetwork();
  private final Network gatewayNetwork = createNetwork();
  private final List<Gateway> gateways = new ArrayList<>();
  private final long[] dueTimesNs = new long[GATEWAY_COUNT];
  private final VirtualCore workerCore = new VirtualCore(this::runWorker, 1);
  private final VirtualCore gatewayCore;
  private final Sequencer sequencer;
  private final IngressWorker worker;
  private long refusedCount;

  private FrameCostBenchmark(long intervalNs, long slotNs, int gatewayCoreCount) {
    gatewayCore = new VirtualCore(this::runGateways, gatewayCoreCount);
    TlsMaterial material = new TestCertificates().createMaterial("node");
    var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    sequencer = WarmUpLog.createSequencer(marketClock, clock, random);
    InetSocketAddress leaderAddress =
        leaderNetwork
            .listen(anyPort, Security.forServer(material), sequencer::acceptSource)
            .getLocalAddress();
    var registry =
        new FirmRegistry(
            1, IntStream.range(0, GATEWAY_COUNT).mapToObj(FrameCostBenchmark::createFirm).toList());
    Security clientSecurity = Security.forClient(material, "node");
    worker =
        new IngressWorker(
            new IngressConfig(
                0,
                1,
                anyPort,
                Security.forServer(material),
                List.of(new IngressConfig.Replica(leaderAddress, clientSecurity)),
                createSettings(intervalNs, slotNs),
                ClockSettings.DEFAULTS,
                marketClock,
                () -> registry,
                random),
            workerNetwork);
    var endpoint = new Endpoint("ingress", "zone", "127.0.0.1", worker.getAddress().getPort());
    for (int id = 0; id < GATEWAY_COUNT; id++) {
      gateways.add(
          new Gateway(
              GatewaySettings.create(
                  "firm" + id, "secret", id, List.of(endpoint), _ -> clientSecurity)));
    }
  }

  public static void main(String[] arguments) {
    var benchmark =
        new FrameCostBenchmark(
            Long.parseLong(arguments[0]) * 1000,
            Long.parseLong(arguments[1]) * 1000,
            Integer.parseInt(arguments[2]));
    for (int second = 0; second < Integer.parseInt(arguments[3]); second++) {
      benchmark.measureSecond();
    }
  }

  private void measureSecond() {
    IngressStatus start = worker.getStatus();
    refusedCount = 0;
    long endNs = clock.nanoTime() + SECOND_NS;
    while (clock.nanoTime() < endNs) {
      clock.update(Math.min(workerCore.freeTimeNs, gatewayCore.freeTimeNs));
      gatewayCore.runIfFree();
      if (workerCore.runIfFree()) {
        leaderNetwork.poll();
        sequencer.doWork();
        leaderNetwork.flush();
      }
    }
    IngressStatus end = worker.getStatus();
    System.out.printf(
        "worker %.0f%%, gateways %.0f%%; %d frames, %d datagrams, %d replies, %d orders,"
            + " %d refused; window %d / %d us%n",
        workerCore.takeBusyNs() * 100.0 / SECOND_NS,
        gatewayCore.takeBusyNs() * 100.0 / SECOND_NS,
        end.frameCount() - start.frameCount(),
        end.datagramCount() - start.datagramCount(),
        end.replyCount() - start.replyCount(),
        end.acceptedCount() - start.acceptedCount(),
        refusedCount,
        end.windowP50Ns() / 1000,
        end.windowP99Ns() / 1000);
  }

  private int runWorker() {
    int workCount = workerNetwork.poll() + worker.doWork();
    workerNetwork.flush();
    return workCount;
  }

  private int runGateways() {
    int workCount = gatewayNetwork.poll();
    for (int count = 0; count < SENDS_PER_POLL; count++) {
      int earliestIndex = 0;
      for (int index = 1; index < GATEWAY_COUNT; index++) {
        earliestIndex = dueTimesNs[index] < dueTimesNs[earliestIndex] ? index : earliestIndex;
      }
      if (dueTimesNs[earliestIndex] <= clock.nanoTime()) {
        EmbeddedGatewayClient client = gateways.get(earliestIndex).client;
        workCount += client.doWork();
        dueTimesNs[earliestIndex] =
            Math.clamp(
                client.getNextDeadlineNs(), clock.nanoTime() + 1, clock.nanoTime() + 5_000_000);
      }
    }
    gatewayNetwork.flush();
    return workCount;
  }

  private Network createNetwork() {
    var network = new NioNetwork(clock, Runnable::run);
    network.setDatagramReaderFactory(BatchDatagramReader::createReader);
    return new ForwardingNetwork(network) {
      @Override
      public NanoClock getUnslewedClock() {
        return clock;
      }
    };
  }

  /** The frame limit is the gateways' rate at {@code intervalNs}, which is full load. */
  private static IngressSettings createSettings(long intervalNs, long slotNs) {
    IngressSettings defaults = IngressSettings.DEFAULTS;
    return new IngressSettings(
        slotNs,
        intervalNs,
        (int) (0.8 * GATEWAY_COUNT * SECOND_NS / intervalNs),
        defaults.slackNs(),
        defaults.maxSharedStallNs(),
        defaults.silenceTimeoutNs(),
        defaults.maxRetainedBytes(),
        true,
        Boolean.getBoolean("alignedFrames"));
  }

  private static Firm createFirm(int id) {
    return new Firm(
        id, "firm" + id, FirmRegistry.hashToken("secret"), Set.of(FirmRole.GATEWAY), List.of(id));
  }

  /** Runs a duty cycle, and is then busy in virtual time for the CPU time that it took. */
  private final class VirtualCore {
    private final IntSupplier dutyCycle;
    private final int coreCount;
    private long freeTimeNs;
    private long busyNs;

    VirtualCore(IntSupplier dutyCycle, int coreCount) {
      this.coreCount = coreCount;
      this.dutyCycle = dutyCycle;
    }

    boolean runIfFree() {
      if (freeTimeNs > clock.nanoTime()) {
        return false;
      }
      long startNs = THREADS.getCurrentThreadCpuTime();
      boolean hasWork = dutyCycle.getAsInt() > 0;
      long cpuNs = (THREADS.getCurrentThreadCpuTime() - startNs) / coreCount;
      busyNs += hasWork ? cpuNs : 0;
      freeTimeNs = clock.nanoTime() + (hasWork ? cpuNs : IDLE_CYCLE_NS);
      return true;
    }

    long takeBusyNs() {
      long resultNs = busyNs;
      busyNs = 0;
      return resultNs;
    }
  }

  /** Submits Poisson arrivals at the rate of every fifth rank of a Zipf distribution. */
  private final class Gateway implements GatewayListener, ClockSource {
    private final EmbeddedGatewayClient client;
    private final double meanGapNs;
    private long nextOrderTimeNs = Long.MAX_VALUE;

    Gateway(GatewaySettings settings) {
      meanGapNs = (settings.gatewayId() * WORKER_COUNT + 2) * 1e9 / BUSIEST_ORDERS_PER_SECOND;
      client =
          new EmbeddedGatewayClient(settings.withClockSource(this), gatewayNetwork, this, random);
      client.setOrderSupplier(this::submitOrders);
    }

    @Override
    public void onLoggedOn(long nextGatewaySequence) {
      nextOrderTimeNs = getTimeNs() + SECOND_NS;
    }

    @Override
    public void onAcknowledged(long gatewaySequence, long sequence, long declaredBoundNs) {}

    @Override
    public void onRefused(long gatewaySequence, RefusalReason reason) {
      refusedCount++;
    }

    @Override
    public long getTimeNs() {
      return marketClock.getTimeNs();
    }

    @Override
    public long getBoundNs() {
      return 50_000;
    }

    private void submitOrders() {
      while (nextOrderTimeNs <= getTimeNs()) {
        client.submit(nextOrderTimeNs, payload, 0, payload.capacity());
        nextOrderTimeNs += (long) (meanGapNs * random.nextExponential());
      }
    }
  }
}
