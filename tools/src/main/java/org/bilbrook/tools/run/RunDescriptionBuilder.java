package org.bilbrook.tools.run;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bilbrook.checker.RunDescription;
import org.bilbrook.checker.RunDescription.Degradation;
import org.bilbrook.core.clock.ClockSettings;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.release.ReleaseSettings;
import org.bilbrook.tools.fault.FaultPlan;
import org.bilbrook.tools.scenario.Scenario;
import org.bilbrook.tools.scenario.Scenario.ClockEvent;
import org.bilbrook.tools.scenario.Scenario.Fault;
import org.bilbrook.tools.scenario.Scenario.Fault.Target;
import org.bilbrook.tools.scenario.SimulatedClock;
import org.bilbrook.tools.scenario.Workload;

/** Applies the benchmark's definitions of health, fault windows and degradation to one run. */
public final class RunDescriptionBuilder {
  private static final long FAULT_WINDOW_NS = 3_000_000_000L;
  private static final long FULL_RESTART_WINDOW_NS = 7_000_000_000L;
  private static final double DEGRADED_ERROR_NS = 150_000;
  private static final long SCAN_STEP_NS = 1_000_000;

  /** Wander carries a slow ramp across the limit several times; those are one degradation. */
  private static final long MIN_RECOVERY_NS = 1_000_000_000;

  private final Workload workload;
  private final RunPlan runPlan;
  private final FaultPlan faultPlan;
  private final ThreadedSelection threaded;
  private final long startNs;

  public RunDescriptionBuilder(Workload workload, RunPlan runPlan) {
    this.workload = workload;
    this.runPlan = runPlan;
    faultPlan = runPlan.drawFaultPlan(workload);
    threaded = ThreadedSelection.selectClients(workload);
    startNs = runPlan.measurementStartNs();
  }

  /** Returns the settings of {@code cluster} that the checker's limits derive from. */
  public static RunDescription.Settings readSettings(ClusterConfig cluster) {
    return new RunDescription.Settings(
        cluster.getSettings(ReleaseSettings.DEFAULTS).spreadTargetNs(),
        cluster.getSettings(ClockSettings.DEFAULTS).maxWindowNs());
  }

  /** Describes the run; the arguments are described in {@link RunDescription}. */
  public RunDescription describeRun(
      RunDescription.Settings settings, long marketTimeOffsetNs, long timeUncertaintyNs) {
    Scenario scenario = workload.getScenario();
    return new RunDescription(
        scenario.name(),
        startNs - scenario.warmupNs(),
        startNs,
        startNs + scenario.durationNs(),
        IntStream.range(0, scenario.load().gatewayCount()).mapToObj(this::describeGateway).toList(),
        IntStream.range(0, scenario.participants().count())
            .mapToObj(this::describeParticipant)
            .toList(),
        faultPlan.entries().stream().map(this::describeFault).toList(),
        new RunDescription.Settings(
            settings.spreadTargetNs(), settings.maxWindowNs(), computeMaxInjectedRoundTripNs()),
        marketTimeOffsetNs,
        timeUncertaintyNs,
        null);
  }

  private long computeMaxInjectedRoundTripNs() {
    Scenario scenario = workload.getScenario();
    double pathNs =
        scenario.clockGroups().stream()
            .mapToDouble(
                group ->
                    group.uplinkDelayNs().high()
                        + group.downlinkDelayNs().high()
                        + 2 * group.flowDelayNs().high())
            .max()
            .orElse(0);
    List<Fault> delays =
        scenario.faults().stream().filter(fault -> fault.kind() == Fault.Kind.DELAY).toList();
    double faultNs = 0;
    for (Fault latest : delays) {
      faultNs =
          Math.max(
              faultNs,
              delays.stream()
                  .filter(
                      fault ->
                          fault.startNs() <= latest.startNs()
                              && latest.startNs() < fault.getEndNs())
                  .mapToDouble(Fault::magnitude)
                  .sum());
    }
    return Math.round(pathNs + 2 * scenario.service().linkDelayNs().high() + faultNs);
  }

  private RunDescription.Gateway describeGateway(int gatewayId) {
    SimulatedClock clock = workload.createGatewayClock(gatewayId);
    List<ClockEvent> events = clock.getEvents();
    boolean isHealthy =
        events.isEmpty()
            && !workload.getScenario().misbehaviour().overLimitRanks().contains(gatewayId)
            && faultPlan.getClientFaults(Target.GATEWAY, gatewayId).isEmpty()
            && faultPlan.getNodeFaults(runPlan.ingressNames().get(gatewayId)).isEmpty();
    return new RunDescription.Gateway(
        isHealthy,
        !events.isEmpty(),
        findFirstStartNs(events, event -> !event.declared()),
        findFirstStartNs(events, event -> event.kind() == ClockEvent.Kind.BACKDATE),
        events.isEmpty() ? List.of() : findDegradations(clock),
        threaded.gatewayIds().contains(gatewayId),
        RunDescription.Gateway.Role.TRADER,
        0);
  }

  private long findFirstStartNs(List<ClockEvent> events, Predicate<ClockEvent> filter) {
    return events.stream()
        .filter(filter)
        .mapToLong(event -> startNs + event.startNs())
        .min()
        .orElse(RunDescription.NEVER);
  }

  /** Rounds each start down to the scan step, which can only lengthen a detection time. */
  private List<Degradation> findDegradations(SimulatedClock clock) {
    List<Degradation> degradations = new ArrayList<>();
    long firstEventNs = clock.getEvents().getFirst().startNs();
    long endNs = workload.getScenario().durationNs();
    long firstDegradedNs = -1;
    long lastDegradedNs = -1;
    for (long timeNs = firstEventNs; timeNs <= endNs; timeNs += SCAN_STEP_NS) {
      if (clock.getErrorMagnitudeNs(timeNs) > DEGRADED_ERROR_NS) {
        firstDegradedNs = firstDegradedNs < 0 ? timeNs : firstDegradedNs;
        lastDegradedNs = timeNs;
      } else if (firstDegradedNs >= 0 && timeNs - lastDegradedNs > MIN_RECOVERY_NS) {
        degradations.add(createDegradation(clock, firstDegradedNs, startNs + lastDegradedNs));
        firstDegradedNs = -1;
      }
    }
    if (firstDegradedNs >= 0) {
      boolean hasRecovered = lastDegradedNs + SCAN_STEP_NS <= endNs;
      degradations.add(
          createDegradation(
              clock,
              firstDegradedNs,
              hasRecovered ? startNs + lastDegradedNs : RunDescription.NEVER));
    }
    return degradations;
  }

  private Degradation createDegradation(SimulatedClock clock, long firstNs, long trueEndNs) {
    ClockEvent cause =
        clock.getEvents().stream().filter(event -> event.startNs() <= firstNs).toList().getLast();
    return new Degradation(
        startNs + Math.max(cause.startNs(), firstNs - SCAN_STEP_NS), trueEndNs, cause.declared());
  }

  private RunDescription.Participant describeParticipant(int index) {
    List<Long> returnTimesNs =
        Stream.concat(
                faultPlan.getClientFaults(Target.PARTICIPANT, index).stream().map(Fault::getEndNs),
                faultPlan.getNodeFaults(runPlan.relayNames().get(index)).stream()
                    .map(Fault::startNs))
            .map(timeNs -> startNs + timeNs)
            .sorted()
            .toList();
    return new RunDescription.Participant(
        returnTimesNs.isEmpty(), returnTimesNs, threaded.participantIndexes().contains(index));
  }

  private RunDescription.Fault describeFault(FaultPlan.Entry entry) {
    Fault fault = entry.fault();
    long windowEndNs =
        switch (fault.target()) {
          case ALL_REPLICAS -> fault.getEndNs() + FULL_RESTART_WINDOW_NS;
          case LEADER, FOLLOWER, ORDER_ENTRY_NODE -> fault.startNs() + FAULT_WINDOW_NS;
          case FANOUT_NODE, GATEWAY, PARTICIPANT -> fault.startNs();
        };
    return new RunDescription.Fault(
        entry.getDescription(),
        startNs + fault.startNs(),
        startNs + fault.getEndNs(),
        startNs + windowEndNs,
        fault.target() == Target.ALL_REPLICAS
            ? RunDescription.Fault.Effect.FULL_RESTART
            : RunDescription.Fault.Effect.OTHER);
  }
}
