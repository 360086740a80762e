package org.bilbrook.tools.scenario;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.bilbrook.tools.scenario.Scenario.ClockEvent;
import org.bilbrook.tools.scenario.Scenario.ClockGroup;

/**
 * The seeded draws of a scenario. Each {@code create} method returns a new object in its initial
 * state that depends only on the scenario and the client, so threads and processes that divide the
 * clients among themselves agree. A gateway's identifier is its rank. Thread-safe.
 */
public final class Workload {
  private static final long MAX_NODE_OFFSET_NS = 20_000;

  private final Scenario scenario;
  private final LoadProfile profile;
  private final double[] ordersPerSecond;
  private final List<ClockGroup> gatewayGroups;
  private final List<ClockGroup> participantGroups;
  private final List<List<ClockEvent>> gatewayEvents = new ArrayList<>();
  private final RaceEntries[] raceEntries;

  public Workload(Scenario scenario) {
    this(scenario, LoadProfile.UNIFORM);
  }

  public Workload(Scenario scenario, LoadProfile profile) {
    this.profile = profile;
    this.scenario = scenario;
    int gatewayCount = scenario.load().gatewayCount();
    double[] weights =
        IntStream.rangeClosed(1, gatewayCount)
            .mapToDouble(position -> Math.pow(position, -scenario.load().zipfExponent()))
            .toArray();
    double scale = scenario.load().ordersPerSecond() / Arrays.stream(weights).sum();
    ordersPerSecond = Arrays.stream(weights).map(weight -> weight * scale).toArray();
    profile.fixedRates().forEach((rank, rate) -> ordersPerSecond[rank] = rate);
    gatewayGroups = assignGroups(gatewayCount, "gateway groups");
    participantGroups = assignGroups(scenario.participants().count(), "participant groups");
    assignEvents();
    raceEntries = RaceEntries.drawAll(scenario);
  }

  public Scenario getScenario() {
    return scenario;
  }

  /** Returns the gateway's mean base-load rate outside surges. */
  public double getOrdersPerSecond(int gatewayId) {
    return ordersPerSecond[gatewayId];
  }

  /** Returns the identifier that the service and the checker know the gateway by. */
  public int getServiceId(int rank) {
    return profile.serviceIds().getOrDefault(rank, rank);
  }

  public boolean isPublisher(int rank) {
    return profile.publisherRanks().contains(rank);
  }

  public ClockGroup getClockGroup(int gatewayId) {
    return gatewayGroups.get(gatewayId);
  }

  /** Returns the gateways that are time references. */
  public Set<Integer> findReferenceIds() {
    return IntStream.range(0, gatewayGroups.size())
        .filter(id -> getClockGroup(id).isReference())
        .boxed()
        .collect(Collectors.toSet());
  }

  /** Returns the participant's group; empty without {@code use_clock_groups}. */
  public Optional<ClockGroup> findParticipantGroup(int participantIndex) {
    return Optional.of(participantGroups.get(participantIndex))
        .filter(_ -> scenario.participants().useClockGroups());
  }

  /** Creates the gateway's arrivals from the start of warm-up to the end of the run. */
  public GatewaySchedule createSchedule(int gatewayId) {
    List<Scenario.Surge> surges = new ArrayList<>(scenario.load().surges());
    surges.addAll(profile.surges().getOrDefault(gatewayId, List.of()));
    return new GatewaySchedule(
        scenario.load(),
        profile.longPayloadShare(),
        ordersPerSecond[gatewayId],
        -scenario.warmupNs(),
        new RateProfile(surges, scenario.durationNs()),
        raceEntries[gatewayId],
        createRandom("arrivals", gatewayId));
  }

  public SimulatedClock createGatewayClock(int gatewayId) {
    return new SimulatedClock(
        gatewayGroups.get(gatewayId),
        gatewayEvents.get(gatewayId),
        -scenario.warmupNs(),
        createRandom("gateway clock", gatewayId));
  }

  public SimulatedPath createGatewayPath(int gatewayId) {
    return SimulatedPath.drawPath(
        getClockGroup(gatewayId), createRandom("gateway path", gatewayId));
  }

  /** Creates the oscillator that a gateway's raw clock shows, with its own rate error. */
  public MonotonicOscillator createGatewayRawOscillator(int gatewayId) {
    return MonotonicOscillator.drawOscillator(createRandom("gateway oscillator", gatewayId));
  }

  /** A slewed monotonic clock has no rate error of its own; the caller adds the slewed error. */
  public MonotonicOscillator createGatewayOscillator(int gatewayId) {
    MonotonicOscillator free = createGatewayRawOscillator(gatewayId);
    return getClockGroup(gatewayId).slewsMonotonicClock()
        ? new MonotonicOscillator(free.originNs(), 0)
        : free;
  }

  /** Creates a clock from the clock groups; empty without {@code use_clock_groups}. */
  public Optional<SimulatedClock> createParticipantClock(int participantIndex) {
    if (!scenario.participants().useClockGroups()) {
      return Optional.empty();
    }
    return Optional.of(
        new SimulatedClock(
            participantGroups.get(participantIndex),
            List.of(),
            -scenario.warmupNs(),
            createRandom("participant clock", participantIndex)));
  }

  /** Creates a path from the clock groups, or a direct one without {@code use_clock_groups}. */
  public SimulatedPath createParticipantPath(int participantIndex) {
    return scenario.participants().useClockGroups()
        ? SimulatedPath.drawPath(
            participantGroups.get(participantIndex),
            createRandom("participant path", participantIndex))
        : SimulatedPath.createDirect();
  }

  public MonotonicOscillator createParticipantOscillator(int participantIndex) {
    return MonotonicOscillator.drawOscillator(
        createRandom("participant oscillator", participantIndex));
  }

  /** Returns the constant error of a node's wall clock; 0 without {@code separate_clocks}. */
  public long drawNodeOffsetNs(String nodeName) {
    return scenario.service().hasSeparateClocks()
        ? createRandom("node offset " + nodeName, 0)
            .nextLong(-MAX_NODE_OFFSET_NS, MAX_NODE_OFFSET_NS + 1)
        : 0;
  }

  /** Creates a node's monotonic clock for a scenario with {@code separate_clocks}. */
  public MonotonicOscillator createNodeOscillator(String nodeName) {
    return MonotonicOscillator.drawOscillator(createRandom("node oscillator " + nodeName, 0));
  }

  /** Returns the added one-way delay from node {@code senderName} to node {@code receiverName}. */
  public long drawLinkDelayNs(String senderName, String receiverName) {
    SeededRandom random = createRandom("link from " + senderName, receiverName.hashCode());
    return Math.round(scenario.service().linkDelayNs().draw(random));
  }

  /** Creates the stream for {@code purpose} of the client, event or fault at {@code index}. */
  public SeededRandom createRandom(String purpose, int index) {
    return new SeededRandom(scenario.seed(), purpose, index);
  }

  /** Gives each group its share of the clients, in a random order that is independent of rank. */
  private List<ClockGroup> assignGroups(int clientCount, String purpose) {
    List<ClockGroup> groups = scenario.clockGroups();
    double totalShare = groups.stream().mapToDouble(ClockGroup::share).sum();
    var assignment = new ArrayList<ClockGroup>(clientCount);
    for (int position : createRandom(purpose, 0).drawPermutation(clientCount)) {
      double remainingShare = (position + 0.5) / clientCount * totalShare;
      int groupIndex = 0;
      while (groupIndex + 1 < groups.size() && remainingShare >= groups.get(groupIndex).share()) {
        remainingShare -= groups.get(groupIndex++).share();
      }
      assignment.add(groups.get(groupIndex));
    }
    return assignment;
  }

  private void assignEvents() {
    int gatewayCount = scenario.load().gatewayCount();
    for (int gatewayId = 0; gatewayId < gatewayCount; gatewayId++) {
      gatewayEvents.add(new ArrayList<>());
    }
    for (int eventIndex = 0; eventIndex < scenario.clockEvents().size(); eventIndex++) {
      ClockEvent event = scenario.clockEvents().get(eventIndex);
      int[] drawnIds = createRandom("clock event", eventIndex).drawPermutation(gatewayCount);
      IntStream gatewayIds =
          event.gatewayRanks().isEmpty()
              ? Arrays.stream(drawnIds, 0, event.gatewayCount())
              : event.gatewayRanks().stream().mapToInt(Integer::intValue).distinct();
      gatewayIds.forEach(gatewayId -> gatewayEvents.get(gatewayId).add(event));
    }
    gatewayEvents.forEach(events -> events.sort(Comparator.comparingLong(ClockEvent::startNs)));
  }
}
