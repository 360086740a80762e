package org.bilbrook.tools.simulate;

import java.util.List;
import java.util.PriorityQueue;
import java.util.random.RandomGenerator;
import org.agrona.collections.LongArrayQueue;
import org.bilbrook.client.clock.ClockSource;
import org.bilbrook.client.clock.ProbeSampler;
import org.bilbrook.core.clock.Probe;
import org.bilbrook.tools.fault.FaultPlan;
import org.bilbrook.tools.scenario.GatewaySchedule;
import org.bilbrook.tools.scenario.MonotonicOscillator;
import org.bilbrook.tools.scenario.Scenario.Fault;
import org.bilbrook.tools.scenario.SimulatedClock;
import org.bilbrook.tools.scenario.SimulatedPath;
import org.bilbrook.tools.scenario.Workload;
import org.jspecify.annotations.Nullable;

/** One gateway and its path in virtual time: it stamps orders and exchanges frames and replies. */
final class VirtualGateway implements ClockSource {
  /** The market time of scenario time 0. */
  static final long EPOCH_NS = 1_800_000_000_000_000_000L;

  private static final long MIN_FRAME_INTERVAL_NS = 1_000_000;
  private static final long IDLE_FRAME_INTERVAL_NS = 10_000_000;

  /** One-way time in the two hosts' network stacks, on top of the scenario's delays. */
  static final long HOST_DELAY_NS = 10_000;

  private final int gatewayId;
  private final GatewaySchedule schedule;
  private final SimulatedClock clock;
  private final SimulatedPath path;
  private final VirtualIngress ingress;
  private final List<Fault> faults;
  private final MonotonicOscillator oscillator;

  /** A second copy of the clock, because each must be read at non-decreasing times. */
  private final @Nullable SimulatedClock slewingClock;

  private final Market market;
  private final RandomGenerator extraDelayRandom;
  private final ProbeSampler sampler;
  private final long startNs;

  /** Pairs of a reply's arrival time and its market timestamp. */
  private final LongArrayQueue replies = new LongArrayQueue();

  /** The times of the orders that follow racing ones in their bursts. */
  private final PriorityQueue<Long> burstTimesNs = new PriorityQueue<>();

  private long nextLogonNs;
  private long frameTimeNs;
  private long samplerTimeNs;
  private long frameArrivalNs = Long.MIN_VALUE;
  private long orderArrivalNs = Long.MIN_VALUE;
  private long replyArrivalNs = Long.MIN_VALUE;

  VirtualGateway(
      Market market,
      Workload workload,
      int gatewayId,
      List<VirtualIngress> ingresses,
      FaultPlan faultPlan) {
    this.market = market;
    this.gatewayId = gatewayId;
    extraDelayRandom = workload.createRandom("extra delays", gatewayId);
    nextLogonNs =
        market.reconnectingIds().contains(gatewayId)
            ? extraDelayRandom.nextLong(market.logonIntervalNs())
            : Long.MAX_VALUE;
    ingress = ingresses.get(market.getIngressIndex(gatewayId, ingresses.size()));
    faults = faultPlan.getClientFaults(Fault.Target.GATEWAY, gatewayId);
    schedule = workload.createSchedule(gatewayId);
    clock = workload.createGatewayClock(gatewayId);
    SimulatedPath hostPath = workload.createGatewayPath(gatewayId);
    path = hostPath.drawFlow();
    oscillator = workload.createGatewayOscillator(gatewayId);
    slewingClock =
        workload.getClockGroup(gatewayId).slewsMonotonicClock()
            ? workload.createGatewayClock(gatewayId)
            : null;
    startNs = -workload.getScenario().warmupNs();
    frameTimeNs = startNs;
    samplerTimeNs = startNs;
    MonotonicOscillator rawOscillator = workload.createGatewayRawOscillator(gatewayId);
    sampler =
        new ProbeSampler(
            this,
            () -> readMonotonicNs(samplerTimeNs),
            () -> rawOscillator.toReadingNs(samplerTimeNs - startNs));
    sendReply(startNs);
  }

  SimulatedClock getClock() {
    return clock;
  }

  /**
   * Appends the orders before {@code endNs} to {@code window}, and shows their frames to every
   * learner. Orders that the first learner refuses are left out for all rules.
   */
  void sendFrames(long endNs, OrderWindow window, List<ClockLearner> learners) {
    while (true) {
      long dueNs =
          Math.clamp(
              getNextOrderTimeNs(),
              frameTimeNs + MIN_FRAME_INTERVAL_NS,
              frameTimeNs + IDLE_FRAME_INTERVAL_NS);
      if (dueNs >= endNs && getNextOrderTimeNs() >= endNs) {
        return;
      }
      frameTimeNs = Math.min(dueNs, endNs - 1);
      int firstIndex = window.getCount();
      while (getNextOrderTimeNs() <= frameTimeNs) {
        stampNextArrival(window);
      }
      sendFrame(window, firstIndex, learners);
    }
  }

  @Override
  public long getTimeNs() {
    return EPOCH_NS + frameTimeNs + clock.drawProbeErrorNs(frameTimeNs);
  }

  @Override
  public long getBoundNs() {
    return clock.getReportedBoundNs(frameTimeNs);
  }

  @Override
  public int getStepCount() {
    return clock.getStepCount(frameTimeNs);
  }

  private long readMonotonicNs(long timeNs) {
    return oscillator.toReadingNs(timeNs - startNs)
        + (slewingClock == null ? 0 : slewingClock.getSlewedErrorNs(timeNs));
  }

  private long getNextOrderTimeNs() {
    Long burstTimeNs = burstTimesNs.peek();
    return burstTimeNs == null ? schedule.getTimeNs() : Math.min(burstTimeNs, schedule.getTimeNs());
  }

  private void stampNextArrival(OrderWindow window) {
    long timeNs = getNextOrderTimeNs();
    if (timeNs < schedule.getTimeNs()) {
      stampArrival(window, burstTimesNs.remove(), 1, GatewaySchedule.NO_RACE);
      return;
    }
    stampArrival(window, timeNs, schedule.getOrderCount(), schedule.getRaceId());
    Market.Bursts bursts = market.bursts();
    if (schedule.getRaceId() != GatewaySchedule.NO_RACE
        && bursts.gatewayIds().contains(gatewayId)) {
      for (int index = 1; index < bursts.length(); index++) {
        burstTimesNs.add(timeNs + index * bursts.spacingNs());
      }
    }
    schedule.advanceSchedule();
  }

  private void stampArrival(OrderWindow window, long timeNs, int orderCount, int raceId) {
    long meanErrorNs = clock.getMeanErrorNs(timeNs);
    long stampNs = EPOCH_NS + timeNs + meanErrorNs + clock.drawStampDeviationNs(timeNs);
    // Arrival order is scored at its best: as if each order were sent at once, without a frame.
    orderArrivalNs = Math.max(orderArrivalNs, timeNs + drawUplinkDelayNs());
    for (int i = 0; i < orderCount; i++) {
      window.gatewayIds.addInt(gatewayId);
      window.raceIds.addInt(raceId);
      window.trueTimesNs.addLong(EPOCH_NS + timeNs);
      window.stampsNs.addLong(stampNs);
      window.meanErrorsNs.addLong(meanErrorNs);
      window.arrivalTimesNs.addLong(EPOCH_NS + orderArrivalNs);
      window.reportedBoundsNs.addLong(clock.getReportedBoundNs(timeNs));
    }
  }

  private void sendFrame(OrderWindow window, int firstIndex, List<ClockLearner> learners) {
    if (frameTimeNs >= nextLogonNs) {
      nextLogonNs += market.logonIntervalNs();
      learners.forEach(learner -> learner.restartSession(gatewayId));
    }
    while (!replies.isEmpty() && replies.peekLong() <= frameTimeNs) {
      samplerTimeNs = replies.pollLong();
      sampler.recordServiceTime(replies.pollLong(), readMonotonicNs(samplerTimeNs));
    }
    samplerTimeNs = frameTimeNs;
    Probe probe = sampler.sampleProbe();
    frameArrivalNs = Math.max(frameArrivalNs, frameTimeNs + HOST_DELAY_NS + drawUplinkDelayNs());
    for (ClockLearner learner : learners) {
      learner.observeFrame(gatewayId, probe, ingress, frameArrivalNs, window, firstIndex);
    }
    if (learners.getFirst().getStatus(gatewayId).isBeyondWindow()) {
      window.truncate(firstIndex);
    }
    for (ClockLearner learner : learners) {
      learner.correctOrders(gatewayId, window, firstIndex);
    }
    sendReply(frameArrivalNs);
  }

  private void sendReply(long timeNs) {
    long delayNs = drawDownlinkDelayNs(path, ingress, timeNs);
    replyArrivalNs = Math.max(replyArrivalNs, timeNs + HOST_DELAY_NS + delayNs);
    replies.addLong(replyArrivalNs);
    replies.addLong(ingress.toMarketTimeNs(timeNs));
  }

  private long drawUplinkDelayNs() {
    return path.drawUplinkDelayNs()
        + sumDelaysNs(faults, frameTimeNs)
        + drawExtraDelayNs(new ExtraDelay.Flow(gatewayId, ingress.getIndex(), true), frameTimeNs);
  }

  private long drawDownlinkDelayNs(SimulatedPath flowPath, VirtualIngress sender, long timeNs) {
    return flowPath.drawDownlinkDelayNs()
        + sumDelaysNs(sender.getGatewayDelays(), timeNs)
        + drawExtraDelayNs(new ExtraDelay.Flow(gatewayId, sender.getIndex(), false), timeNs);
  }

  private long drawExtraDelayNs(ExtraDelay.Flow flow, long timeNs) {
    double sumNs = 0;
    for (ExtraDelay delay : market.extraDelays()) {
      sumNs += delay.drawDelayNs(flow, timeNs, extraDelayRandom);
    }
    return Math.round(sumNs);
  }

  private static long sumDelaysNs(List<Fault> faults, long timeNs) {
    double sumNs = 0;
    for (Fault fault : faults) {
      boolean isActive = fault.startNs() <= timeNs && timeNs < fault.getEndNs();
      sumNs += isActive && fault.kind() == Fault.Kind.DELAY ? fault.magnitude() : 0;
    }
    return Math.round(sumNs);
  }
}
