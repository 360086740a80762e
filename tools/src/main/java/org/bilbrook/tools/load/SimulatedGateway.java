package org.bilbrook.tools.load;

import java.util.Objects;
import java.util.SplittableRandom;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.checker.GatewayRecorder;
import org.bilbrook.checker.OrderPayloads;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.gateway.EmbeddedGatewayClient;
import org.bilbrook.client.gateway.GatewayListener;
import org.bilbrook.client.gateway.GatewaySettings;
import org.bilbrook.client.gateway.GatewayState;
import org.bilbrook.core.clock.ClockStatus;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.tools.network.ClientTimeline;
import org.bilbrook.tools.network.ImpairedNetwork;
import org.bilbrook.tools.scenario.GatewaySchedule;
import org.bilbrook.tools.scenario.SimulatedClock;
import org.jspecify.annotations.Nullable;

/** Submits one gateway's schedule through the client library and records every outcome. */
final class SimulatedGateway extends SimulatedClient implements GatewayListener {
  private static final int ORDERS_PER_GROUP = 64;
  private static final long MAX_DEFERRAL_NS = 5_000_000;

  private final int gatewayId;
  private final long deferralNs;
  private final GatewaySettings settings;
  private final GatewaySchedule schedule;
  private final SimulatedClock clock;
  private final UnsafeBuffer payloadBuffer;

  private @Nullable EmbeddedGatewayClient client;
  private @Nullable GatewayRecorder recorder;
  private long nextArrivalNs = GatewaySchedule.END;
  private long deferredUntilNs;
  private long firstGatewaySequence = -1;
  private boolean isAvailable = true;
  private boolean hasLoggedOn;
  private boolean hasHadFault;
  private boolean isFlagged;
  private long orderIndex;
  private long acknowledgedCount;
  private long refusedCount;
  private long lastSequence;

  /** {@code payloadBuffer} is scratch space that the gateways of one thread share. */
  SimulatedGateway(
      int gatewayId, Credentials credentials, ThreadContext context, UnsafeBuffer payloadBuffer) {
    super(
        context,
        ClientTimeline.createLagging(
            context.getTrueClock(),
            context.getWorkload().createGatewayPath(gatewayId),
            context.getWorkload().createGatewayOscillator(gatewayId)));
    this.gatewayId = gatewayId;
    this.payloadBuffer = payloadBuffer;
    double groupNs = ORDERS_PER_GROUP * 1e9 / context.getWorkload().getOrdersPerSecond(gatewayId);
    deferralNs = Math.min(MAX_DEFERRAL_NS, (long) groupNs);
    schedule = context.getWorkload().createSchedule(gatewayId);
    clock = context.getWorkload().createGatewayClock(gatewayId);
    if (context.getWorkload().getClockGroup(gatewayId).slewsMonotonicClock()) {
      timeline.setMonotonicSlew(timeNs -> clock.getSlewedErrorNs(context.toScenarioTimeNs(timeNs)));
    }
    settings =
        GatewaySettings.create(credentials, gatewayId)
            .withClockSource(new SimulatedClockSource(clock, timeline, context));
  }

  void startRecording(GatewayRecorder newRecorder) {
    recorder = newRecorder;
    if (isFlagged) {
      getRecorder().onFlagChanged(gatewayId, true, timeline.getTimeNs());
    }
  }

  /**
   * Starts the schedule, once the context has the measurement's start time. Arrivals that are
   * already past are skipped, because the client's watermarks have excluded them.
   */
  void startLoad() {
    updateNextArrival();
    skipArrivals(Math.min(timeline.getTimeNs(), context.getMeasurementStartNs() - 1));
  }

  @Override
  int doWork(long trueClockNs) {
    if (client == null || !isRunning()) {
      return 0;
    }
    long nowNs = timeline.advanceTo(trueClockNs);
    // After a restart, orders wait for the logon that supplies their sequence numbers.
    if (hasLoggedOn && nowNs >= getNextSubmissionNs()) {
      submitArrivals(nowNs);
      deferredUntilNs = nowNs + deferralNs;
    }
    long monotonicNs = timeline.toMonotonicNs(nowNs);
    long latenessNs = monotonicNs - client.getNextDeadlineNs();
    if (latenessNs >= 0 && !hasHadFault) {
      context.recordLateness(nowNs, latenessNs);
    }
    return client.doWork(monotonicNs);
  }

  @Override
  long computeDelayNs(long nowNs) {
    long libraryDelayNs =
        Objects.requireNonNull(client).getNextDeadlineNs() - timeline.toMonotonicNs(nowNs);
    return hasLoggedOn ? Math.min(libraryDelayNs, getNextSubmissionNs() - nowNs) : libraryDelayNs;
  }

  @Override
  ClientStatus getStatus() {
    return new ClientStatus(
        gatewayId,
        client == null ? "" : client.getIngressName(),
        client != null && client.getState() == GatewayState.LOGGED_ON,
        schedule.getTimeNs() == GatewaySchedule.END,
        acknowledgedCount,
        refusedCount,
        client == null ? 0 : client.getOutstandingCount(),
        lastSequence);
  }

  @Override
  void startLibrary(ImpairedNetwork network) {
    // Not seeded: the instance identifier must differ from that of any earlier run.
    client = new EmbeddedGatewayClient(settings, network, this, new SplittableRandom());
    client.setOrderSupplier(this::submitBeforeFrame);
  }

  @Override
  void dropLibrary() {
    client = null;
    hasLoggedOn = false;
  }

  /** A gateway that a fault has stopped schedules no orders. */
  @Override
  void beforeFaultChange() {
    long nowNs = timeline.getTimeNs();
    if (isRunning()) {
      submitArrivals(nowNs);
      return;
    }
    skipArrivals(nowNs);
  }

  @Override
  void afterFaultChange() {
    hasHadFault = true;
    if (isAvailable == hasActiveFault()) {
      isAvailable = !hasActiveFault();
      getRecorder().onAvailabilityChanged(gatewayId, isAvailable, timeline.getTimeNs());
    }
  }

  @Override
  public void onLoggedOn(long nextGatewaySequence) {
    hasLoggedOn = true;
    if (firstGatewaySequence < 0) {
      firstGatewaySequence = nextGatewaySequence;
    } else {
      getRecorder().onRestarted(gatewayId, nextGatewaySequence, timeline.getTimeNs());
    }
  }

  /**
   * Outcomes below the first sequence number belong to an earlier run on the same cluster. The
   * outcomes of one message share a clock reading, taken when the message was delivered.
   */
  @Override
  public void onAcknowledged(long gatewaySequence, long sequence, long declaredBoundNs) {
    if (gatewaySequence >= firstGatewaySequence) {
      acknowledgedCount++;
      lastSequence = Math.max(lastSequence, sequence);
      getRecorder()
          .onAcknowledged(
              gatewayId, gatewaySequence, sequence, declaredBoundNs, timeline.getLastTimeNs());
    }
  }

  @Override
  public void onRefused(long gatewaySequence, RefusalReason reason) {
    if (gatewaySequence >= firstGatewaySequence) {
      refusedCount++;
      getRecorder().onRefused(gatewayId, gatewaySequence, reason.name(), timeline.getLastTimeNs());
    }
  }

  @Override
  public void onClockStatus(ClockStatus status) {
    isFlagged = status.isFlagged();
    if (recorder != null) {
      getRecorder().onFlagChanged(gatewayId, isFlagged, timeline.getTimeNs());
    }
  }

  @Override
  public void onStateChanged(GatewayState state, String reason) {
    if (state.isFinal()) {
      context.reportClientError("gateway " + gatewayId + " is " + state + ": " + reason);
    }
  }

  /**
   * A frame's first order is submitted on time if it can start the library's linger timer. The
   * others only have to be there when the frame leaves, and cost far less in groups than one by one
   * between other gateways' system calls; see journal/load-threads.md.
   */
  private long getNextSubmissionNs() {
    return Math.max(nextArrivalNs, deferredUntilNs);
  }

  private void submitBeforeFrame() {
    submitArrivals(timeline.getTimeNs());
    boolean isPeriodic = Objects.requireNonNull(client).isSendingPeriodically();
    deferredUntilNs = isPeriodic ? timeline.getLastTimeNs() + deferralNs : 0;
  }

  private void submitArrivals(long nowNs) {
    if (nextArrivalNs > nowNs) {
      return;
    }
    EmbeddedGatewayClient library = Objects.requireNonNull(client);
    GatewayRecorder target = getRecorder();
    do {
      submitArrival(library, target);
      schedule.advanceSchedule();
      updateNextArrival();
    } while (nextArrivalNs <= nowNs);
  }

  private void submitArrival(EmbeddedGatewayClient library, GatewayRecorder target) {
    long scenarioTimeNs = schedule.getTimeNs();
    long meanErrorNs = clock.getMeanErrorNs(scenarioTimeNs);
    long stampNs = nextArrivalNs + meanErrorNs + clock.drawStampDeviationNs(scenarioTimeNs);
    long reportedBoundNs = clock.getReportedBoundNs(scenarioTimeNs);
    int raceId = schedule.getRaceId();
    for (int remainingCount = schedule.getOrderCount(); remainingCount > 0; remainingCount--) {
      int length = schedule.drawPayloadLength();
      OrderPayloads.writePayload(gatewayId, orderIndex, payloadBuffer, length);
      long gatewaySequence = library.submit(stampNs, payloadBuffer, 0, length);
      if (gatewaySequence < 0) {
        target.onNotSubmitted(gatewayId, nextArrivalNs);
        continue;
      }
      target.onSubmitted(
          gatewayId,
          gatewaySequence,
          orderIndex++,
          length,
          nextArrivalNs,
          stampNs,
          meanErrorNs,
          reportedBoundNs,
          raceId);
    }
  }

  private void skipArrivals(long nowNs) {
    while (nextArrivalNs <= nowNs) {
      schedule.advanceSchedule();
      updateNextArrival();
    }
  }

  private void updateNextArrival() {
    long timeNs = schedule.getTimeNs();
    nextArrivalNs =
        timeNs == GatewaySchedule.END ? timeNs : context.getMeasurementStartNs() + timeNs;
  }

  private GatewayRecorder getRecorder() {
    context.markUnflushedEvents();
    return Objects.requireNonNull(recorder);
  }
}
