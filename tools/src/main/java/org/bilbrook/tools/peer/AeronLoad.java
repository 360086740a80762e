package org.bilbrook.tools.peer;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.IdleStrategy;
import org.agrona.concurrent.SleepingMillisIdleStrategy;
import org.agrona.concurrent.SystemNanoClock;
import org.bilbrook.tools.scenario.GatewaySchedule;
import org.bilbrook.tools.scenario.Scenario;
import org.bilbrook.tools.scenario.ScenarioParser;
import org.bilbrook.tools.scenario.Workload;

/** The process with the peer's gateways, relays and participants. */
public final class AeronLoad {
  private static final long CONNECT_TIMEOUT_NS = TimeUnit.MINUTES.toNanos(3);
  private static final long DRAIN_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

  private AeronLoad() {}

  /** The argument is the file of the {@link PeerPlan}. */
  public static void main(String[] arguments) throws IOException {
    Thread.setDefaultUncaughtExceptionHandler(
        (_, error) -> {
          error.printStackTrace();
          Runtime.getRuntime().halt(1);
        });
    PeerPlan plan = PeerPlan.readPlan(arguments[0]);
    Scenario scenario =
        plan.load().applyTo(ScenarioParser.readScenario(Path.of(plan.scenarioFile())));
    var workload = new Workload(scenario);
    var recorder = new LatencyRecorder(Math.max(1, plan.relayCount()), SystemNanoClock.INSTANCE);
    List<AeronHost> hosts = startHosts(plan, workload, recorder);
    long scheduledCount = countMeasuredOrders(workload);
    IdleStrategy idleStrategy = new SleepingMillisIdleStrategy();
    for (long startNs = System.nanoTime(); !hosts.stream().allMatch(AeronHost::isConnected); ) {
      if (System.nanoTime() - startNs > CONNECT_TIMEOUT_NS) {
        throw new IOException("the peer's clients did not connect within the timeout");
      }
      idleStrategy.idle();
    }
    recorder.startWarmUp(Math.max(AeronTuning.MIN_WARM_UP_NS, scenario.warmupNs()));
    while (recorder.getRecordedCount() < scheduledCount
        && recorder.getScenarioTimeNs() < scenario.durationNs() + DRAIN_TIMEOUT_NS) {
      idleStrategy.idle(recorder.recordNextMessage());
    }
    new ObjectMapper()
        .writeValue(
            plan.resolveResultFile(),
            recorder.createResult(plan.load().ordersPerSecond(), scheduledCount));
    Runtime.getRuntime().halt(0);
  }

  private static List<AeronHost> startHosts(
      PeerPlan plan, Workload workload, LatencyRecorder recorder) {
    List<AeronHost> hosts = new ArrayList<>();
    for (int index = 0; index < plan.gatewayThreadCount(); index++) {
      int threadIndex = index;
      hosts.add(
          new AeronHost(
              plan,
              "gateways-" + index,
              plan.relayCount() == 0,
              aeron -> new AeronGateways(aeron, plan, workload, threadIndex, recorder)));
    }
    for (int index = 0; index < plan.relayCount(); index++) {
      int relayIndex = index;
      hosts.add(
          new AeronHost(
              plan, "relay-" + index, false, aeron -> new AeronRelay(aeron, plan, relayIndex)));
      hosts.add(
          new AeronHost(
              plan,
              "participants-" + index,
              false,
              aeron -> new AeronParticipants(aeron, plan, relayIndex, recorder)));
    }
    return hosts;
  }

  private static long countMeasuredOrders(Workload workload) {
    long orderCount = 0;
    for (int gatewayId = 0; gatewayId < workload.getScenario().load().gatewayCount(); gatewayId++) {
      GatewaySchedule schedule = workload.createSchedule(gatewayId);
      for (; schedule.getTimeNs() != GatewaySchedule.END; schedule.advanceSchedule()) {
        for (int index = 0; index < schedule.getOrderCount(); index++) {
          // Payload lengths and arrivals come from one random stream.
          schedule.drawPayloadLength();
          orderCount += schedule.getTimeNs() >= 0 ? 1 : 0;
        }
      }
    }
    return orderCount;
  }
}
