package org.bilbrook.server.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.checker.BoundWidthCheck;
import org.bilbrook.checker.GatewayRecorder;
import org.bilbrook.checker.OrderPayloads;
import org.bilbrook.checker.RunDescription;
import org.bilbrook.checker.RunDescription.Gateway.Role;
import org.bilbrook.client.clock.ClockSource;
import org.bilbrook.client.gateway.EmbeddedGatewayClient;
import org.bilbrook.client.gateway.GatewayListener;
import org.bilbrook.client.gateway.GatewaySettings;
import org.bilbrook.client.gateway.GatewayState;
import org.bilbrook.core.clock.ClockStatus;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.transport.SimulatedNetwork;

/**
 * A firm's gateway or publisher. Its clock stays within its reported bound unless it misreports.
 */
final class GatewayHost extends SimulatedHost implements ClockSource {
  /** Keeps the largest log entry within the limit of the small segments. */
  private static final int MAX_OUTSTANDING_COUNT = 80;

  private static final int MAX_BURST_COUNT = 8;
  private static final int SURGE_ORDER_COUNT = 1000;
  private static final int MIN_PAYLOAD_LENGTH = 6;
  private static final int MAX_PAYLOAD_LENGTH = 27;

  /** The link and an event loop's step at each end, to the ingress and from there to a replica. */
  private static final long MAX_ONE_WAY_DELAY_NS = 540_000;

  private static final long[] BOUNDS_NS = {20_000, 100_000, 500_000};

  private final int gatewayId;
  private final GatewaySettings settings;
  private final String preferredIngressName;
  private final long boundNs;
  private final long jitterNs;
  private final long meanOrderIntervalNs;

  /** The true time of the order with gateway sequence number n is at index n - 1. */
  private final List<Long> trueTimesNs = new ArrayList<>();

  /** Whether a process presents the last receipt of its predecessor. */
  boolean keepsReceipt = true;

  private ClientProcess newestProcess;
  private ClientProcess sessionOwner;
  private long misreportedErrorNs;
  private boolean hasMisreported;
  private long nextOrderIndex;
  private long openLoopIntervalNs;
  private int openLoopPayloadLength;
  private RefusalReason lastRefusalReason;
  private long refusalCount;
  private boolean isSubmitting = true;
  private boolean isBoundReported = true;
  private boolean isSurgeDue;
  private boolean wasClockFaulted;
  private boolean hadHighDeviation;
  private long lastAcknowledgedTrueTimeNs;
  private long lastDeclaredBoundNs;
  private long departureCount;

  GatewayHost(SimulatedCluster cluster, int gatewayId, boolean isPublisher) {
    super(cluster, "gateway-" + gatewayId);
    this.gatewayId = gatewayId;
    preferredIngressName = cluster.config.getIngressEndpoints(gatewayId).getFirst().node();
    boundNs = BOUNDS_NS[random.nextInt(BOUNDS_NS.length)];
    jitterNs = random.nextLong(boundNs / 2);
    meanOrderIntervalNs = 2_000_000L << random.nextInt(4);
    GatewaySettings base =
        GatewaySettings.create(cluster.createCredentials(gatewayId)).withClockSource(this);
    settings = isPublisher ? base.asPublisher() : base;
    describeGateway(RunDescription.NEVER);
  }

  @Override
  void start() {
    startWithReceipt(keepsReceipt && newestProcess != null ? getClient().getReceipt() : "");
  }

  void startWithReceipt(String receipt) {
    newestProcess = new ClientProcess(receipt);
  }

  /** Returns the client of the running or the last process. */
  EmbeddedGatewayClient getClient() {
    return newestProcess.client;
  }

  /** Also replaces a process that the delayed logon of a dead predecessor has fenced. */
  @Override
  void repair() {
    if (newestProcess.client.getState() == GatewayState.FENCED) {
      crash();
    }
    misreportedErrorNs = 0;
    super.repair();
  }

  /** Starts a second process, whose logon must fence the first. */
  void startSecondProcess() {
    if (newestProcess.equals(sessionOwner)) {
      start();
    }
  }

  /** Steps the clock beyond its bound until the repair. */
  void misreportClock() {
    long maxErrorNs = random.nextBoolean() ? 3_000_000 : 40_000_000_000L;
    misreportedErrorNs = random.nextLong(-maxErrorNs, maxErrorNs);
    if (!hasMisreported) {
      describeGateway(cluster.checker.getEpochTimeNs());
    }
    hasMisreported = true;
  }

  void stopReportingBound() {
    isBoundReported = false;
  }

  /** Submits a megabyte of orders at once, when the gateway next submits. */
  void requestSurge() {
    isSurgeDue = true;
  }

  /** Replaces the light default load by Poisson arrivals that do not wait for outcomes. */
  void setOpenLoopLoad(long meanIntervalNs, int payloadLength) {
    openLoopIntervalNs = meanIntervalNs;
    openLoopPayloadLength = payloadLength;
  }

  /** Returns how often a session of this gateway has left its preferred ingress. */
  long getDepartureCount() {
    return departureCount;
  }

  void resumeSubmitting() {
    isSubmitting = true;
  }

  void stopSubmitting() {
    isSubmitting = false;
  }

  /** Returns the true time of the latest order that was acknowledged. */
  long getLastAcknowledgedTrueTimeNs() {
    return lastAcknowledgedTrueTimeNs;
  }

  /** Returns whether the last declared bound is wider than this gateway's clock explains. */
  boolean hasLooseBound() {
    long offsetUncertaintyNs = BOUNDS_NS[BOUNDS_NS.length - 1] + MAX_ONE_WAY_DELAY_NS;
    return !hasMisreported
        && !hadHighDeviation
        && lastDeclaredBoundNs
            > BoundWidthCheck.computeMaxBoundNs(
                MAX_ONE_WAY_DELAY_NS, jitterNs, boundNs, offsetUncertaintyNs);
  }

  long getRefusalCount() {
    return refusalCount;
  }

  RefusalReason getLastRefusalReason() {
    return lastRefusalReason;
  }

  /** Returns whether the clock was ever flagged, or had an order refused. */
  boolean wasClockFaulted() {
    return wasClockFaulted;
  }

  boolean isLoggedOn() {
    return newestProcess.client.getState() == GatewayState.LOGGED_ON;
  }

  boolean isDrained() {
    return isLoggedOn() && newestProcess.client.getOutstandingCount() == 0;
  }

  String describeState() {
    EmbeddedGatewayClient client = newestProcess.client;
    return "%s: %s, last failure: %s, %d outstanding, last acknowledged order at %d ns, last refusal: %s, declared bound %d ns, reported %d ns"
        .formatted(
            name,
            client.getState(),
            client.getLastFailure(),
            client.getOutstandingCount(),
            lastAcknowledgedTrueTimeNs,
            lastRefusalReason,
            lastDeclaredBoundNs,
            boundNs);
  }

  @Override
  long getMaxClockErrorNs() {
    return boundNs - jitterNs;
  }

  @Override
  public long getTimeNs() {
    return getRealTimeNs() + misreportedErrorNs + random.nextLong(-jitterNs, jitterNs + 1);
  }

  @Override
  public long getBoundNs() {
    return isBoundReported ? boundNs : NO_BOUND;
  }

  private void describeGateway(long misreportStartNs) {
    Role role = settings.isPublisher() ? Role.PUBLISHER : Role.TRADER;
    cluster.checker.describeGateway(
        gatewayId,
        new RunDescription.Gateway(
            false, true, misreportStartNs, RunDescription.NEVER, List.of(), false, role, 0));
  }

  private final class ClientProcess implements Agent, GatewayListener {
    final EmbeddedGatewayClient client;
    private boolean hasLoggedOn;
    private long nextOrderTimeNs;
    private long lastOutcomeSequence;
    private boolean wasAtPreferredIngress;

    ClientProcess(String receipt) {
      SimulatedNetwork network = createNetwork();
      client =
          new EmbeddedGatewayClient(settings.withReceipt(receipt), network, this, createRandom());
      network.addAgent(this);
    }

    @Override
    public int doWork() {
      long nowNs = simulation.getTimeNs();
      countDeparture();
      if (openLoopIntervalNs > 0) {
        submitArrivals(nowNs);
      } else if (isSubmitting
          && nowNs >= nextOrderTimeNs
          && hasLoggedOn
          && (!hasLabels() || cluster.results.areFirmsLogged)
          && !client.getState().isFinal()
          && client.getOutstandingCount() < MAX_OUTSTANDING_COUNT) {
        nextOrderTimeNs = nowNs + (long) (random.nextExponential() * meanOrderIntervalNs);
        for (int count = random.nextInt(20) == 0 ? MAX_BURST_COUNT : 1; count > 0; count--) {
          submitOrder(nowNs, random.nextInt(MIN_PAYLOAD_LENGTH, MAX_PAYLOAD_LENGTH + 1));
        }
        for (int count = isSurgeDue ? SURGE_ORDER_COUNT : 0; count > 0; count--) {
          submitOrder(nowNs, Limits.MAX_PAYLOAD_LENGTH);
        }
        isSurgeDue = false;
      }
      return client.doWork();
    }

    @Override
    public String roleName() {
      return name;
    }

    @Override
    public void onLoggedOn(long nextGatewaySequence) {
      hasLoggedOn = true;
      sessionOwner = this;
      long nowNs = cluster.checker.getEpochTimeNs();
      cluster.checker.recordGatewayEvent(
          it -> it.onRestarted(gatewayId, nextGatewaySequence, nowNs));
      while (trueTimesNs.size() >= nextGatewaySequence) {
        trueTimesNs.removeLast();
      }
    }

    @Override
    public void onAcknowledged(long gatewaySequence, long sequence, long declaredBoundNs) {
      checkOutcomeSequence(gatewaySequence);
      cluster.checker.recordAcknowledgement(gatewayId, gatewaySequence, sequence, declaredBoundNs);
      if (hasLabels()) {
        cluster.results.recordOutcome(gatewaySequence, sequence);
      }
      long trueTimeNs = trueTimesNs.get((int) gatewaySequence - 1);
      lastAcknowledgedTrueTimeNs = Math.max(lastAcknowledgedTrueTimeNs, trueTimeNs);
      lastDeclaredBoundNs = declaredBoundNs;
      recordResult(gatewaySequence, OrderLedger.ACKNOWLEDGED);
    }

    @Override
    public void onRefused(long gatewaySequence, RefusalReason reason) {
      checkOutcomeSequence(gatewaySequence);
      if (hasLabels()) {
        cluster.results.recordOutcome(gatewaySequence, 0);
        return;
      }
      lastRefusalReason = reason;
      recordResult(gatewaySequence, reason.name());
      refusalCount++;
      wasClockFaulted |= reason == RefusalReason.CLOCK_OUT_OF_RANGE;
      cluster.checker.recordRefusal(gatewayId, gatewaySequence, reason);
    }

    @Override
    public void onClockStatus(ClockStatus status) {
      // The drawn jitter can truly exceed max_clock_deviation.
      wasClockFaulted |= status.isDegraded() && status != ClockStatus.HIGH_DEVIATION;
      hadHighDeviation |= status == ClockStatus.HIGH_DEVIATION;
    }

    @Override
    public void onStateChanged(GatewayState state, String reason) {
      if (state == GatewayState.REJECTED) {
        cluster.checker.reportViolation(
            Violation.Kind.NO_PROGRESS, name + " was rejected: " + reason);
      }
    }

    private void countDeparture() {
      if (client.getState() == GatewayState.LOGGED_ON) {
        boolean isPreferred = preferredIngressName.equals(client.getIngressName());
        departureCount += wasAtPreferredIngress && !isPreferred ? 1 : 0;
        wasAtPreferredIngress = isPreferred;
      }
    }

    private void recordResult(long gatewaySequence, String result) {
      if (openLoopIntervalNs > 0) {
        long submitTimeNs = trueTimesNs.get((int) gatewaySequence - 1);
        cluster.ledger.addEntry(gatewayId, submitTimeNs, simulation.getTimeNs(), result);
      }
    }

    /** Orders that arrived while this thread had no CPU get the current time as their stamp. */
    private void submitArrivals(long nowNs) {
      if (!isSubmitting || !hasLoggedOn) {
        nextOrderTimeNs = nowNs;
      }
      while (nextOrderTimeNs < nowNs) {
        nextOrderTimeNs += (long) (random.nextExponential() * openLoopIntervalNs);
        submitOrder(nowNs, openLoopPayloadLength);
      }
    }

    private void submitOrder(long nowNs, int length) {
      long orderIndex = nextOrderIndex++;
      var payload = new UnsafeBuffer(new byte[length + Long.BYTES]);
      OrderPayloads.writePayload(gatewayId, orderIndex, payload, length);
      long gatewaySequence = client.getNextGatewaySequence();
      long result = hasLabels() ? submitResult(orderIndex) : client.submit(payload, 0, length);
      if (result == EmbeddedGatewayClient.BACKPRESSURE && openLoopIntervalNs > 0) {
        nextOrderIndex--;
        cluster.ledger.addEntry(gatewayId, nowNs, nowNs, OrderLedger.BACKPRESSURE);
        return;
      }
      assertEquals(gatewaySequence, result);
      // The order of a fenced process is not recorded, so it is a violation if it is in the feed.
      if (equals(sessionOwner)) {
        trueTimesNs.add(nowNs);
        long timeNs = EPOCH_NS + nowNs;
        cluster.checker.recordGatewayEvent(
            it ->
                it.onSubmitted(
                    gatewayId,
                    gatewaySequence,
                    orderIndex,
                    length,
                    timeNs,
                    timeNs,
                    0,
                    boundNs,
                    GatewayRecorder.NO_RACE));
      }
    }

    private boolean hasLabels() {
      return settings.isPublisher() && cluster.results != null;
    }

    private long submitResult(long index) {
      var result = ResultChecker.Result.createResult(index);
      var payload = new UnsafeBuffer(result.createPayload());
      if (equals(sessionOwner)) {
        cluster.results.recordSubmission(client.getNextGatewaySequence(), result);
      }
      return client.submitResult(result.createLabel(), payload, 0, payload.capacity());
    }

    /** Covers the outcomes that a restart repeats, which the checker accepts in any order. */
    private void checkOutcomeSequence(long gatewaySequence) {
      if (lastOutcomeSequence != 0 && gatewaySequence != lastOutcomeSequence + 1) {
        cluster.checker.reportViolation(
            Violation.Kind.GATEWAY_SEQUENCE,
            name + " received outcome " + gatewaySequence + " after " + lastOutcomeSequence);
      }
      lastOutcomeSequence = gatewaySequence;
    }
  }
}
