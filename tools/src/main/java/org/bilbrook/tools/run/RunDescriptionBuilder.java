package org.bilbrook.tools.run;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bilbrook.checker.InjectedPath;
import org.bilbrook.checker.RunDescription;
import org.bilbrook.checker.RunDescription.Degradation;
import org.bilbrook.checker.RunDescription.Fault.Impairment;
import org.bilbrook.core.clock.ClockSettings;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.release.ReleaseSettings;
import org.bilbrook.tools.fault.FaultPlan;
import org.bilbrook.tools.scenario.Scenario;
import org.bilbrook.tools.scenario.Scenario.ClockEvent;
import org.bilbrook.tools.scenario.Scenario.Fault;
import org.bilbrook.tools.scenario.Scenario.Fault.Target;
import org.bilbrook.tools.scenario.SimulatedClock;
import org.bilbrook.tools.scenario.SimulatedPath;
import org.bilbrook.tools.scenario.Workload;

/** Applies the benchmark's definitions of health, fault windows and degradation to one run. */
public final class RunDescriptionBuilder {
  /** The duration of the window of a fault on a replica or an ingress. */
  public static final long FAULT_WINDOW_NS = 3_000_000_000L;

  private static final long FULL_RESTART_WINDOW_NS = 7_000_000_000L;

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
        FaultImpairments.addOverlapImpairments(
            faultPlan.entries().stream().map(this::describeFault).toList()),
        settings,
        marketTimeOffsetNs,
        timeUncertaintyNs,
        null);
  }

  /** Any gateway can move to a delayed ingress, and estimates outlast a delay by a fault window. */
  private InjectedPath describePath(int gatewayId) {
    SimulatedPath path = workload.createGatewayPath(gatewayId);
    List<InjectedPath.Delay> delays = new ArrayList<>();
    for (FaultPlan.Entry entry : faultPlan.entries()) {
      Fault fault = entry.fault();
      boolean isOnPath =
          switch (fault.target()) {
            case GATEWAY -> entry.clientIndexes().contains(gatewayId);
            case ALL_REPLICAS, LEADER, FOLLOWER, ORDER_ENTRY_NODE -> true;
            case FANOUT_NODE, PARTICIPANT -> false;
          };
      if (isOnPath && fault.kind() == Fault.Kind.DELAY) {
        long delayNs = Math.round(fault.magnitude());
        delays.add(
            new InjectedPath.Delay(
                startNs + fault.startNs() - delayNs,
                startNs + fault.getEndNs() + FAULT_WINDOW_NS,
                delayNs));
      }
    }
    long linkDelayNs = Math.round(workload.getScenario().service().linkDelayNs().high());
    return new InjectedPath(
        path.getMaxRoundTripNs() + 2 * linkDelayNs,
        path.getMaxOneWayDelayNs() + linkDelayNs,
        path.getMaxJitterNs(),
        delays);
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
        findBackdatingEndNs(events),
        events.isEmpty() ? List.of() : findDegradations(clock),
        threaded.gatewayIds().contains(gatewayId),
        RunDescription.Gateway.Role.TRADER,
        0,
        describePath(gatewayId),
        new RunDescription.Gateway.ClockEvents(
            findFirstStartNs(events, _ -> true), findRepairNs(events)));
  }

  /** An event that ends at 0 repairs the error term that it shares with the earlier ones. */
  private long findRepairNs(List<ClockEvent> events) {
    Map<ClockEvent.Kind, ClockEvent> lastEventByTerm = new EnumMap<>(ClockEvent.Kind.class);
    for (ClockEvent event : events) {
      boolean isStep = event.kind() == ClockEvent.Kind.OFFSET_STEP;
      lastEventByTerm.put(isStep ? ClockEvent.Kind.OFFSET_RAMP : event.kind(), event);
    }
    return lastEventByTerm.values().stream()
        .mapToLong(
            event ->
                event.targetNs() == 0
                    ? startNs + event.startNs() + event.rampNs()
                    : RunDescription.NEVER)
        .max()
        .orElse(RunDescription.NEVER);
  }

  private long findFirstStartNs(List<ClockEvent> events, Predicate<ClockEvent> filter) {
    return events.stream()
        .filter(filter)
        .mapToLong(event -> startNs + event.startNs())
        .min()
        .orElse(RunDescription.NEVER);
  }

  private long findBackdatingEndNs(List<ClockEvent> events) {
    return events.reversed().stream()
        .filter(event -> event.kind() == ClockEvent.Kind.BACKDATE)
        .findFirst()
        .filter(event -> event.targetNs() == 0)
        .map(event -> startNs + event.startNs() + event.rampNs())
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
      if (clock.getErrorMagnitudeNs(timeNs) > Degradation.MIN_ERROR_NS) {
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
    SimulatedPath path = workload.createParticipantPath(index);
    return new RunDescription.Participant(
        returnTimesNs.isEmpty(),
        returnTimesNs,
        threaded.participantIndexes().contains(index),
        path.getMaxRoundTripNs() + path.getMaxJitterNs());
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
            : RunDescription.Fault.Effect.OTHER,
        selectImpairments(fault));
  }

  private Set<Impairment> selectImpairments(Fault fault) {
    return switch (fault.target()) {
      case GATEWAY, PARTICIPANT -> Set.of();
      case FANOUT_NODE ->
          isEveryRelayHit(fault.startNs()) ? Set.of(Impairment.RELAY_REPORTS) : Set.of();
      case ALL_REPLICAS, LEADER, FOLLOWER, ORDER_ENTRY_NODE ->
          fault.toward() == null
              ? FaultImpairments.selectImpairments(fault.kind(), fault.target(), fault.count())
              : EnumSet.allOf(Impairment.class);
    };
  }

  /** Returns whether every edge relay has a fault at a scenario time, or is recovering from one. */
  private boolean isEveryRelayHit(long timeNs) {
    return runPlan.relayNames().stream()
        .distinct()
        .allMatch(
            name ->
                faultPlan.getNodeFaults(name).stream()
                    .anyMatch(
                        fault ->
                            fault.startNs() <= timeNs
                                && timeNs
                                    <= fault.getEndNs()
                                        + RunDescription.Fault.RECOVERY_DURATION_NS));
  }
}
