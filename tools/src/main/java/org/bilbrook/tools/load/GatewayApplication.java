package org.bilbrook.tools.load;

import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.checker.GatewayRecorder;
import org.bilbrook.checker.OrderPayloads;
import org.bilbrook.client.gateway.GatewayListener;
import org.bilbrook.client.gateway.GatewayState;
import org.bilbrook.core.clock.ClockStatus;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.tools.network.ClientTimeline;
import org.bilbrook.tools.scenario.GatewaySchedule;
import org.bilbrook.tools.scenario.SimulatedClock;
import org.jspecify.annotations.Nullable;

/** One gateway's application: it submits the schedule, and records every order and outcome. */
class GatewayApplication implements GatewayListener {
  /** The {@code submit} method of either kind of client. */
  @FunctionalInterface
  interface OrderSink {
    long submit(long stampNs, DirectBuffer payload, int offset, int length);
  }

  private final int gatewayId;
  private final int serviceId;
  private final ThreadContext context;
  private final ClientTimeline timeline;
  private final GatewaySchedule schedule;
  private final SimulatedClock clock;
  private final UnsafeBuffer payloadBuffer;
  private final DisconnectCounter disconnects = new DisconnectCounter();

  private @Nullable GatewayRecorder recorder;
  private long nextArrivalNs = GatewaySchedule.END;
  private long firstGatewaySequence = -1;
  private boolean hasLoggedOn;
  private boolean isAvailable = true;
  private boolean isFlagged;
  private String lastIngressName = "";
  private long orderIndex;
  private long acknowledgedCount;
  private long refusedCount;
  private long lastSequence;

  /** {@code payloadBuffer} is scratch space that the gateways of one thread share. */
  GatewayApplication(
      int gatewayId,
      ThreadContext context,
      ClientTimeline timeline,
      SimulatedClock clock,
      UnsafeBuffer payloadBuffer) {
    this.gatewayId = gatewayId;
    serviceId = context.getWorkload().getServiceId(gatewayId);
    this.context = context;
    this.timeline = timeline;
    this.clock = clock;
    this.payloadBuffer = payloadBuffer;
    schedule = context.getWorkload().createSchedule(gatewayId);
  }

  void startRecording(GatewayRecorder newRecorder) {
    recorder = newRecorder;
    if (isFlagged) {
      getRecorder().onFlagChanged(serviceId, true, timeline.getTimeNs());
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

  long getNextArrivalNs() {
    return nextArrivalNs;
  }

  /** Returns whether the current client has had a logon, which supplies the sequence numbers. */
  boolean hasLoggedOn() {
    return hasLoggedOn;
  }

  void onClientDropped() {
    hasLoggedOn = false;
  }

  /** Records that the client is logged on at {@code name}, if that is a change. */
  void setIngressName(String name) {
    if (recorder != null && !name.equals(lastIngressName)) {
      lastIngressName = name;
      getRecorder().onIngressChanged(serviceId, name.hashCode(), timeline.getLastTimeNs());
    }
  }

  void setAvailable(boolean newAvailability) {
    if (isAvailable != newAvailability) {
      isAvailable = newAvailability;
      getRecorder().onAvailabilityChanged(serviceId, isAvailable, timeline.getTimeNs());
    }
  }

  ClientStatus createStatus(String ingressName, boolean isLoggedOn, long outstandingCount) {
    return new ClientStatus(
        gatewayId,
        ingressName,
        isLoggedOn,
        schedule.getTimeNs() == GatewaySchedule.END,
        acknowledgedCount,
        refusedCount,
        outstandingCount,
        lastSequence,
        0,
        disconnects.updateCount(ingressName),
        0,
        0);
  }

  @Override
  public void onLoggedOn(long nextGatewaySequence) {
    hasLoggedOn = true;
    if (firstGatewaySequence < 0) {
      firstGatewaySequence = nextGatewaySequence;
    } else {
      getRecorder().onRestarted(serviceId, nextGatewaySequence, timeline.getTimeNs());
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
              serviceId, gatewaySequence, sequence, declaredBoundNs, timeline.getLastTimeNs());
    }
  }

  @Override
  public void onRefused(long gatewaySequence, RefusalReason reason) {
    if (gatewaySequence >= firstGatewaySequence) {
      refusedCount++;
      getRecorder().onRefused(serviceId, gatewaySequence, reason.name(), timeline.getLastTimeNs());
    }
  }

  @Override
  public void onClockStatus(ClockStatus status) {
    isFlagged = status.isFlagged();
    if (recorder != null) {
      getRecorder().onFlagChanged(serviceId, isFlagged, timeline.getTimeNs());
    }
  }

  @Override
  public void onStateChanged(GatewayState state, String reason) {
    disconnects.recordState(state == GatewayState.LOGGED_ON);
    if (state.isFinal()) {
      context.reportClientError("gateway " + serviceId + " is " + state + ": " + reason);
    }
  }

  /** Submits the orders whose true time is at most {@code nowNs}. */
  void submitArrivals(long nowNs, OrderSink library) {
    while (nextArrivalNs <= nowNs) {
      submitArrival(library, getRecorder());
      schedule.advanceSchedule();
      updateNextArrival();
    }
  }

  private void submitArrival(OrderSink library, GatewayRecorder target) {
    long scenarioTimeNs = schedule.getTimeNs();
    long meanErrorNs = clock.getMeanErrorNs(scenarioTimeNs);
    long stampNs = nextArrivalNs + meanErrorNs + clock.drawStampDeviationNs(scenarioTimeNs);
    long reportedBoundNs = clock.getReportedBoundNs(scenarioTimeNs);
    int raceId = schedule.getRaceId();
    for (int remainingCount = schedule.getOrderCount(); remainingCount > 0; remainingCount--) {
      int length = schedule.drawPayloadLength();
      OrderPayloads.writePayload(serviceId, orderIndex, payloadBuffer, length);
      long gatewaySequence = library.submit(stampNs, payloadBuffer, 0, length);
      if (gatewaySequence < 0) {
        target.onNotSubmitted(serviceId, nextArrivalNs);
        continue;
      }
      target.onSubmitted(
          serviceId,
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

  void skipArrivals(long nowNs) {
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
