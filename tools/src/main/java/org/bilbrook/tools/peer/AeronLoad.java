package org.bilbrook.tools.peer;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.aeron.cluster.client.AeronCluster;
import io.aeron.cluster.client.EgressListener;
import io.aeron.driver.MediaDriver;
import io.aeron.logbuffer.Header;
import io.aeron.samples.cluster.ClusterConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.IdleStrategy;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.checker.OrderPayloads;
import org.bilbrook.checker.report.Report;
import org.bilbrook.protocol.Limits;
import org.bilbrook.tools.scenario.GatewaySchedule;
import org.bilbrook.tools.scenario.Scenario;
import org.bilbrook.tools.scenario.ScenarioParser;
import org.bilbrook.tools.scenario.Workload;

/**
 * Sends a scenario's base load to the peer through one session, which is the peer's best case, and
 * measures from each order's scheduled time to its acknowledgement.
 */
public final class AeronLoad implements EgressListener {
  private static final long DRAIN_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);
  private static final long UNACKNOWLEDGED_NS = TimeUnit.HOURS.toNanos(1);

  /** The scheduled time, the gateway and its sequence number precede the payload. */
  private static final int ORDER_HEADER_LENGTH = 2 * Long.BYTES;

  private final Histogram latenciesNs = new Histogram(UNACKNOWLEDGED_NS, 3);
  private final Scenario scenario;
  private long originNs;
  private long acknowledgedCount;
  private boolean isInSequence = true;
  private volatile long measuredOrderCount = -1;

  private AeronLoad(Scenario scenario) {
    this.scenario = scenario;
  }

  /**
   * The arguments are the scenario file, the rate, the measured duration in nanoseconds, the base
   * port, the directory for shared memory and the file for the {@link TrialResult}.
   */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    Scenario scenario = ScenarioParser.readScenario(Path.of(arguments[0]));
    var load =
        new AeronLoad(
            mergeGateways(
                scenario, Double.parseDouble(arguments[1]), Long.parseLong(arguments[2])));
    String endpoints =
        ClusterConfig.ingressEndpoints(
            AeronTuning.HOSTS,
            Integer.parseInt(arguments[3]),
            ClusterConfig.CLIENT_FACING_PORT_OFFSET);
    String driverDirectory = Path.of(arguments[4], "client").toString();
    try (var _ =
            MediaDriver.launch(
                AeronTuning.configureDriver(new MediaDriver.Context())
                    .aeronDirectoryName(driverDirectory));
        var cluster =
            AeronCluster.connect(
                new AeronCluster.Context()
                    .aeronDirectoryName(driverDirectory)
                    .messageTimeoutNs(TimeUnit.SECONDS.toNanos(60))
                    .isIngressExclusive(true)
                    .ingressChannel(AeronTuning.CHANNEL)
                    .ingressEndpoints(endpoints)
                    .egressChannel(AeronTuning.CHANNEL + "|endpoint=" + AeronTuning.HOST + ":0")
                    .egressListener(load))) {
      new ObjectMapper().writeValue(Path.of(arguments[5]).toFile(), load.runLoad(cluster));
    }
  }

  @Override
  public void onMessage(
      long sessionId, long timestamp, DirectBuffer buffer, int offset, int length, Header header) {
    isInSequence &= buffer.getLong(offset + Long.BYTES) == ++acknowledgedCount;
    long scheduledNs = buffer.getLong(offset);
    if (scheduledNs >= 0) {
      latenciesNs.recordValue(getScenarioTimeNs() - scheduledNs);
    }
  }

  /** A sum of Poisson processes is one Poisson process, so one gateway carries the whole rate. */
  private static Scenario mergeGateways(Scenario scenario, double rate, long durationNs) {
    Scenario.Load load = scenario.load();
    return new Scenario(
        scenario.name(),
        scenario.seed(),
        scenario.warmupNs(),
        durationNs,
        new Scenario.Load(
            rate,
            1,
            0,
            load.payloadBytes(),
            load.basketOrders(),
            load.surges(),
            new Scenario.Races(0, 1, 0, 1)),
        scenario.clockGroups(),
        List.of(),
        scenario.participants(),
        List.of());
  }

  private TrialResult runLoad(AeronCluster cluster) throws InterruptedException {
    GatewaySchedule schedule = new Workload(scenario).createSchedule(0);
    originNs = System.nanoTime() + scenario.warmupNs();
    Thread sender = Thread.ofPlatform().start(() -> sendOrders(cluster, schedule));
    IdleStrategy idleStrategy = AeronTuning.createIdleStrategy();
    while (latenciesNs.getTotalCount() != measuredOrderCount && !isPastDeadline()) {
      idleStrategy.idle(cluster.pollEgress());
    }
    sender.join();
    latenciesNs.recordValueWithCount(
        UNACKNOWLEDGED_NS, measuredOrderCount - latenciesNs.getTotalCount());
    return new TrialResult(
        scenario.load().ordersPerSecond(),
        getPercentileUs(50),
        getPercentileUs(99),
        getPercentileUs(99.9),
        isInSequence);
  }

  private void sendOrders(AeronCluster cluster, GatewaySchedule schedule) {
    var order = new UnsafeBuffer(new byte[ORDER_HEADER_LENGTH + Limits.MAX_PAYLOAD_LENGTH]);
    var payload = new UnsafeBuffer(order, ORDER_HEADER_LENGTH, Limits.MAX_PAYLOAD_LENGTH);
    IdleStrategy idleStrategy = AeronTuning.createIdleStrategy();
    long orderIndex = 0;
    long measuredCount = 0;
    long nowNs = getScenarioTimeNs();
    for (; schedule.getTimeNs() != GatewaySchedule.END; schedule.advanceSchedule()) {
      long scheduledNs = schedule.getTimeNs();
      for (idleStrategy.reset(); nowNs < scheduledNs; nowNs = getScenarioTimeNs()) {
        idleStrategy.idle();
      }
      for (int i = schedule.getOrderCount(); i > 0; i--) {
        int payloadLength = schedule.drawPayloadLength();
        order.putLong(0, scheduledNs);
        order.putLong(Long.BYTES, orderIndex);
        OrderPayloads.writePayload(0, orderIndex++, payload, payloadLength);
        while (cluster.offer(order, 0, ORDER_HEADER_LENGTH + payloadLength) < 0
            && !isPastDeadline()) {
          idleStrategy.idle();
        }
        measuredCount += scheduledNs >= 0 ? 1 : 0;
      }
    }
    measuredOrderCount = measuredCount;
  }

  private boolean isPastDeadline() {
    return getScenarioTimeNs() > scenario.durationNs() + DRAIN_TIMEOUT_NS;
  }

  private long getScenarioTimeNs() {
    return System.nanoTime() - originNs;
  }

  private double getPercentileUs(double percentile) {
    long latencyNs = latenciesNs.getValueAtPercentile(percentile);
    return latencyNs >= UNACKNOWLEDGED_NS ? Report.INFINITE_US : latencyNs / 1e3;
  }
}
