package org.bilbrook.tools.simulate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.commons.math3.analysis.UnivariateFunction;
import org.apache.commons.math3.analysis.interpolation.LinearInterpolator;
import org.bilbrook.tools.scenario.JitterShape;
import org.bilbrook.tools.scenario.Scenario;
import org.bilbrook.tools.scenario.Scenario.ClockEvent;
import org.bilbrook.tools.scenario.Scenario.ClockGroup;
import org.bilbrook.tools.scenario.Scenario.IntRange;
import org.bilbrook.tools.scenario.Scenario.Range;
import org.bilbrook.tools.scenario.SeededRandom;
import org.bilbrook.tools.simulate.ExtraDelay.Flow;

/**
 * Builds a market of 100 gateways in three zones on even paths, and adds conditions to it. The seed
 * scales each size and duration by 0.7 to 1.4, and selects five racing gateways as the targets of
 * events. Events start at the end of the warm-up unless noted.
 */
public final class MarketBuilder {
  private static final int GATEWAY_COUNT = 100;
  private static final int RACER_COUNT = 50;
  private static final int TARGET_COUNT = 5;
  private static final long WARM_UP_NS = 6_000_000_000L;
  private static final long DURATION_NS = 8_000_000_000L;
  private static final long MAX_START_DELAY_NS = 50_000_000;
  private static final double MAX_QUEUE_DELAY_NS = 20e6;

  // Queueing delays on a busy host, from journal/offset-estimation.md.
  private static final UnivariateFunction SLOW_QUANTILES_US =
      interpolateQuantiles(0, 8, 34, 840, 3960, 12000);
  private static final UnivariateFunction FAST_QUANTILES_US =
      interpolateQuantiles(0, 4, 10, 28, 78, 500);

  /** A zone's share of the gateways, its one-way delay, and the largest terms of its clocks. */
  private enum Zone {
    PTP(0.3, 42, 5, 5, 0.5, 1, 1.5, 2),
    CHRONY(0.6, 73, 10, 35, 1, 4, 3, 4),
    REMOTE(0.1, 255, 20, 40, 2, 4, 4, 6);

    final double share;
    final double delayUs;
    final double delayJitterUs;
    final double offsetUs;
    final double driftPpm;
    final double resyncIntervalS;
    final double wanderUs;
    final double jitterUs;

    Zone(
        double share,
        double delayUs,
        double delayJitterUs,
        double offsetUs,
        double driftPpm,
        double resyncIntervalS,
        double wanderUs,
        double jitterUs) {
      this.share = share;
      this.delayUs = delayUs;
      this.delayJitterUs = delayJitterUs;
      this.offsetUs = offsetUs;
      this.driftPpm = driftPpm;
      this.resyncIntervalS = resyncIntervalS;
      this.wanderUs = wanderUs;
      this.jitterUs = jitterUs;
    }
  }

  private final String name;
  private final long seed;
  private final SeededRandom random;
  private final List<Integer> targetIds;
  private final List<ClockEvent> events = new ArrayList<>();
  private final List<ExtraDelay> extraDelays = new ArrayList<>();
  private boolean hasOnlyPtp;
  private boolean hasReports = true;
  private double commonDelayUs;
  private double flowSpanUs;
  private double remoteSkewUs;
  private final Map<Zone, Double> biasesUs = new EnumMap<>(Zone.class);
  private boolean hasReferences;
  private long logonIntervalNs;
  private long ingressJumpNs;
  private int raceSize = 4;
  private Market.Bursts bursts = Market.Bursts.NONE;
  private Set<Integer> isolatedIds = Set.of();

  MarketBuilder(String name, long seed) {
    this.name = name;
    this.seed = seed;
    random = new SeededRandom(seed, "market builder", 0);
    targetIds =
        Arrays.stream(random.drawPermutation(RACER_COUNT), 0, TARGET_COUNT).boxed().toList();
  }

  Market buildMarket() {
    var races = new Scenario.Races(3000, raceSize, 20_000, RACER_COUNT);
    var load =
        new Scenario.Load(
            40_000, GATEWAY_COUNT, 1, new IntRange(24, 40), new IntRange(1, 1), List.of(), races);
    var scenario =
        new Scenario(
            name,
            seed,
            WARM_UP_NS,
            DURATION_NS,
            load,
            createGroups(),
            events,
            new Scenario.Participants(1, false),
            List.of());
    Set<Integer> reconnectingIds = logonIntervalNs == 0 ? Set.of() : Set.copyOf(targetIds);
    return new Market(
        scenario,
        extraDelays,
        reconnectingIds,
        logonIntervalNs,
        ingressJumpNs,
        bursts,
        isolatedIds);
  }

  MarketBuilder usePtp() {
    hasOnlyPtp = true;
    return this;
  }

  MarketBuilder omitReports() {
    hasReports = false;
    return this;
  }

  /** Gives all zones one distance, and draws each flow's delay from a range around it. */
  MarketBuilder spreadDelays(double spanUs) {
    flowSpanUs = drawScaled(spanUs);
    commonDelayUs = 210 - flowSpanUs / 2;
    return this;
  }

  /** Moves delay from one direction to the other, in either direction, at an equal round trip. */
  MarketBuilder skewQuarterOfPaths(double skewUs) {
    double skewNs = 1e3 * drawScaled(skewUs);
    int[] signs = random.ints(GATEWAY_COUNT, 0, 8).map(i -> i < 2 ? 2 * i - 1 : 0).toArray();
    return addDelay((flow, _, _) -> signs[flow.gatewayId()] * (flow.isUplink() ? skewNs : -skewNs));
  }

  MarketBuilder skewRemoteZone(double skewUs) {
    remoteSkewUs = drawScaled(random.nextBoolean() ? skewUs : -skewUs);
    return this;
  }

  /** Biases the time sources of the two zones without PTP, each in either direction. */
  MarketBuilder biasZones(double biasUs) {
    for (Zone zone : List.of(Zone.CHRONY, Zone.REMOTE)) {
      biasesUs.put(zone, drawScaled(random.nextBoolean() ? biasUs : -biasUs));
    }
    return this;
  }

  /** Makes one gateway of each zone a time reference. */
  MarketBuilder addReferences() {
    hasReferences = true;
    return this;
  }

  MarketBuilder rampTargets(double sizeUs, double durationS) {
    targetIds.forEach(
        id ->
            addEvent(
                ClockEvent.Kind.OFFSET_RAMP, id, 0, drawScaled(durationS), drawErrorUs(sizeUs)));
    return this;
  }

  MarketBuilder stepTargets(double sizeUs, double startS) {
    targetIds.forEach(
        id -> addEvent(ClockEvent.Kind.OFFSET_STEP, id, startS, 0, drawErrorUs(sizeUs)));
    return this;
  }

  /** Steps the targets' clocks {@code delayS} after their first logon. */
  MarketBuilder stepTargetsAtLogon(double sizeUs, double delayS) {
    return stepTargets(sizeUs, delayS - WARM_UP_NS / 1e9);
  }

  MarketBuilder rampTargetJitter(double deviationUs, double startS, double durationS) {
    targetIds.forEach(
        id ->
            addEvent(
                ClockEvent.Kind.JITTER_RAMP,
                id,
                startS,
                drawScaled(durationS),
                drawScaled(deviationUs)));
    return this;
  }

  MarketBuilder setRaceSize(int gatewayCount) {
    raceSize = gatewayCount;
    return this;
  }

  /** Makes each racing order of a target the first of a burst. */
  MarketBuilder addTargetBursts(int length, double spacingUs) {
    bursts =
        new Market.Bursts(Set.copyOf(targetIds), length, Math.round(1e3 * drawScaled(spacingUs)));
    return this;
  }

  /** Gives three targets a worker to themselves, and lets two of them drift together. */
  MarketBuilder rampMajorityOfSmallWorker(double sizeUs, double durationS) {
    isolatedIds = Set.copyOf(targetIds.subList(0, 3));
    double errorUs = drawErrorUs(sizeUs);
    double scaledDurationS = drawScaled(durationS);
    for (int id : targetIds.subList(0, 2)) {
      addEvent(ClockEvent.Kind.OFFSET_RAMP, id, 0, scaledDurationS, errorUs);
    }
    return this;
  }

  /** Three quarters of the clocks follow a step of their time source within 0.2 s. */
  MarketBuilder stepMostClocks(double sizeUs) {
    double errorUs = drawErrorUs(sizeUs);
    for (int id : Arrays.copyOf(random.drawPermutation(GATEWAY_COUNT), GATEWAY_COUNT * 3 / 4)) {
      addEvent(ClockEvent.Kind.OFFSET_STEP, id, random.nextDouble(0.2), 0, errorUs);
    }
    return this;
  }

  MarketBuilder reconnectTargets() {
    logonIntervalNs = Math.round(drawScaled(2e9));
    return this;
  }

  MarketBuilder jumpIngress(double sizeUs) {
    ingressJumpNs = Math.round(1e3 * drawScaled(sizeUs));
    return this;
  }

  /** Adds one to 1.8 times {@code delayUs} to both directions of each target, from its logon. */
  MarketBuilder delayTargets(double delayUs) {
    double[] delaysNs = random.doubles(GATEWAY_COUNT, 1e3 * delayUs, 1.8e3 * delayUs).toArray();
    return addDelay((flow, _, _) -> isTarget(flow) ? delaysNs[flow.gatewayId()] : 0);
  }

  /** Delays each message of a target by between half and all of {@code maxDelayUs}. */
  MarketBuilder queueTargets(double maxDelayUs) {
    double maxDelayNs = 1e3 * drawScaled(maxDelayUs);
    return addDelay(
        (flow, timeNs, noise) ->
            isTarget(flow) && timeNs >= 0 ? noise.nextDouble(0.5, 1) * maxDelayNs : 0);
  }

  MarketBuilder rerouteTargets(double uplinkChangeUs, double downlinkChangeUs) {
    double scale = drawScaled(1e3);
    return addDelay(
        (flow, timeNs, _) ->
            isTarget(flow) && timeNs >= 0
                ? scale * (flow.isUplink() ? uplinkChangeUs : downlinkChangeUs)
                : 0);
  }

  /** The first ingress has a queue on its uplinks, and later on its downlinks instead. */
  MarketBuilder addReversingQueue(double delayUs) {
    double delayNs = 1e3 * drawScaled(delayUs);
    double reversalNs = drawScaled(4e9);
    return addDelay(
        (flow, timeNs, noise) ->
            flow.ingressIndex() == 0 && timeNs >= 0 && flow.isUplink() == (timeNs < reversalNs)
                ? noise.nextDouble(1, 1.3) * delayNs
                : 0);
  }

  MarketBuilder addUplinkNoise() {
    double scale = drawScaled(1e3);
    return addDelay(
        (flow, _, noise) ->
            scale
                * (flow.isUplink() ? SLOW_QUANTILES_US : FAST_QUANTILES_US)
                    .value(noise.nextDouble()));
  }

  /** Adds long queues in both directions, scaled by a load that differs between gateways. */
  MarketBuilder addOverloadNoise() {
    double[] scales = new double[GATEWAY_COUNT];
    Arrays.setAll(scales, _ -> 1e3 * Math.exp(random.nextGaussian(1, 0.7)));
    return addDelay(
        (flow, _, noise) ->
            Math.min(
                MAX_QUEUE_DELAY_NS,
                scales[flow.gatewayId()] * SLOW_QUANTILES_US.value(noise.nextDouble())));
  }

  /** As between virtual machines, each flow has a constant bias, and no sharp minimum delay. */
  MarketBuilder tunnelFlows(double biasDeviationUs, double hopDelayUs) {
    commonDelayUs = 500;
    double deviationNs = 1e3 * drawScaled(biasDeviationUs);
    double hopDelayNs = 1e3 * drawScaled(hopDelayUs);
    double[] biasesNs = new double[4 * GATEWAY_COUNT];
    Arrays.setAll(biasesNs, _ -> random.nextGaussian(0, deviationNs));
    return addDelay(
        (flow, _, noise) ->
            biasesNs[4 * flow.gatewayId() + 2 * flow.ingressIndex() + (flow.isUplink() ? 1 : 0)]
                + hopDelayNs
                    * (noise.nextExponential()
                        + noise.nextExponential()
                        + noise.nextExponential()));
  }

  private List<ClockGroup> createGroups() {
    List<ClockGroup> groups = new ArrayList<>();
    for (Zone zone : Zone.values()) {
      groups.add(createGroup(zone, false));
      if (hasReferences) {
        groups.add(createGroup(zone, true));
      }
    }
    return groups;
  }

  private ClockGroup createGroup(Zone zone, boolean isReference) {
    Zone clocks = hasOnlyPtp || isReference ? Zone.PTP : zone;
    double boundMargin = hasReports || isReference ? 1.3 : 0;
    double referenceShare = hasReferences ? 1.0 / GATEWAY_COUNT : 0;
    double biasUs = isReference ? 0 : biasesUs.getOrDefault(zone, 0.0);
    // A reference has a third of a PTP clock's error, and a shared source most of a zone's.
    double errorScale = isReference || biasUs != 0 ? 1.0 / 3 : 1;
    double delayUs = commonDelayUs > 0 ? commonDelayUs : zone.delayUs;
    double skewUs = zone == Zone.REMOTE ? remoteSkewUs : 0;
    return new ClockGroup(
        zone.name(),
        isReference ? referenceShare : zone.share - referenceShare,
        toRangeNs(biasUs - errorScale * clocks.offsetUs, biasUs + errorScale * clocks.offsetUs),
        new Range(-clocks.driftPpm, clocks.driftPpm),
        toRangeNs(1e6 * clocks.resyncIntervalS, 1e6 * clocks.resyncIntervalS),
        toRangeNs(errorScale * clocks.wanderUs / 3, errorScale * clocks.wanderUs),
        toRangeNs(3e6, 3e6),
        JitterShape.GAUSSIAN,
        toRangeNs(clocks.jitterUs / 2, clocks.jitterUs),
        new Range(boundMargin, boundMargin),
        toRangeNs(delayUs + skewUs, delayUs + skewUs),
        toRangeNs(delayUs - skewUs, delayUs - skewUs),
        toRangeNs(zone.delayJitterUs, zone.delayJitterUs),
        toRangeNs(0, flowSpanUs),
        true,
        isReference);
  }

  private void addEvent(
      ClockEvent.Kind kind, int gatewayId, double startS, double durationS, double targetUs) {
    // Scenario time 0 is between two frames of every gateway, which no real event would respect.
    long startNs = Math.round(1e9 * startS) + random.nextLong(MAX_START_DELAY_NS);
    events.add(
        new ClockEvent(
            kind,
            startNs,
            Math.round(1e9 * durationS),
            1e3 * targetUs,
            false,
            List.of(gatewayId),
            1));
  }

  private MarketBuilder addDelay(ExtraDelay delay) {
    extraDelays.add(delay);
    return this;
  }

  private boolean isTarget(Flow flow) {
    return targetIds.contains(flow.gatewayId());
  }

  /** Three errors in four are early, because those win races. */
  private double drawErrorUs(double sizeUs) {
    return drawScaled(random.nextInt(4) == 0 ? sizeUs : -sizeUs);
  }

  private double drawScaled(double value) {
    return value * random.nextDouble(0.7, 1.4);
  }

  private static Range toRangeNs(double lowUs, double highUs) {
    return new Range(1e3 * lowUs, 1e3 * highUs);
  }

  private static UnivariateFunction interpolateQuantiles(double... quantiles) {
    return new LinearInterpolator()
        .interpolate(new double[] {0, 0.01, 0.1, 0.5, 0.9, 1}, quantiles);
  }
}
