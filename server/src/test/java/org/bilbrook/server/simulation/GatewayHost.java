package org.bilbrook.server.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.client.clock.ClockSource;
import org.bilbrook.client.gateway.EmbeddedGatewayClient;
import org.bilbrook.client.gateway.GatewayListener;
import org.bilbrook.client.gateway.GatewaySettings;
import org.bilbrook.client.gateway.GatewayState;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.transport.SimulatedNetwork;

/**
 * A firm's gateway or publisher. Its clock stays within its reported bound unless it misreports.
 */
final class GatewayHost extends SimulatedHost implements ClockSource {
  /** Keeps the largest log entry within the limit of the small segments. */
  private static final int MAX_OUTSTANDING_COUNT = 80;

  private static final int MAX_BURST_COUNT = 8;
  private static final long[] BOUNDS_NS = {20_000, 100_000, 500_000};

  private final int gatewayId;
  private final GatewaySettings settings;
  private final long boundNs;
  private final long jitterNs;
  private final long meanOrderIntervalNs;

  /** The order with gateway sequence number n is at index n - 1. */
  private final List<OrderLedger.Order> orders = new ArrayList<>();

  private ClientProcess newestProcess;
  private ClientProcess sessionOwner;
  private long misreportedErrorNs;
  private boolean hasMisreported;
  private boolean isSubmitting = true;
  private long lastAcknowledgedTrueTimeNs;

  GatewayHost(SimulatedCluster cluster, int gatewayId, boolean isPublisher) {
    super(cluster, "gateway-" + gatewayId);
    this.gatewayId = gatewayId;
    boundNs = BOUNDS_NS[random.nextInt(BOUNDS_NS.length)];
    jitterNs = random.nextLong(boundNs / 2);
    meanOrderIntervalNs = 2_000_000L << random.nextInt(4);
    GatewaySettings base =
        GatewaySettings.create(cluster.createCredentials(gatewayId)).withClockSource(this);
    settings = isPublisher ? base.asPublisher() : base;
  }

  @Override
  void start() {
    newestProcess = new ClientProcess();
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

  /** Steps the clock beyond its bound until the repair. Later orders lose the true-time promise. */
  void misreportClock() {
    long maxErrorNs = random.nextBoolean() ? 3_000_000 : 40_000_000_000L;
    misreportedErrorNs = random.nextLong(-maxErrorNs, maxErrorNs);
    hasMisreported = true;
  }

  void stopSubmitting() {
    isSubmitting = false;
  }

  /** Returns the true time of the latest order that was acknowledged. */
  long getLastAcknowledgedTrueTimeNs() {
    return lastAcknowledgedTrueTimeNs;
  }

  boolean isDrained() {
    return newestProcess.client.getState() == GatewayState.LOGGED_ON
        && newestProcess.client.getOutstandingCount() == 0;
  }

  String describeState() {
    EmbeddedGatewayClient client = newestProcess.client;
    return "%s: %s, last failure: %s, %d outstanding, last outcome: %s"
        .formatted(
            name,
            client.getState(),
            client.getLastFailure(),
            client.getOutstandingCount(),
            orders.reversed().stream().filter(OrderLedger.Order::hasOutcome).findFirst());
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
    return boundNs;
  }

  private final class ClientProcess implements Agent, GatewayListener {
    final EmbeddedGatewayClient client;
    private boolean hasLoggedOn;
    private long nextOrderTimeNs;
    private long lastOutcomeSequence;

    ClientProcess() {
      SimulatedNetwork network = createNetwork();
      client = new EmbeddedGatewayClient(settings, network, this, createRandom());
      network.addAgent(this);
    }

    @Override
    public int doWork() {
      long nowNs = simulation.getTimeNs();
      if (isSubmitting
          && nowNs >= nextOrderTimeNs
          && hasLoggedOn
          && !client.getState().isFinal()
          && client.getOutstandingCount() < MAX_OUTSTANDING_COUNT) {
        nextOrderTimeNs = nowNs + (long) (random.nextExponential() * meanOrderIntervalNs);
        for (int count = random.nextInt(20) == 0 ? MAX_BURST_COUNT : 1; count > 0; count--) {
          submitOrder(nowNs);
        }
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
      if (nextGatewaySequence > orders.size() + 1) {
        cluster.checker.reportViolation(
            Violation.Kind.GATEWAY_SEQUENCE, name + " continues at " + nextGatewaySequence);
      }
      while (orders.size() >= nextGatewaySequence) {
        orders.removeLast().isDiscarded = true;
      }
    }

    @Override
    public void onAcknowledged(long gatewaySequence, long sequence, long declaredBoundNs) {
      OrderLedger.Order order = resolveOrder(gatewaySequence);
      cluster.checker.recordAcknowledgement(order, sequence, declaredBoundNs);
      lastAcknowledgedTrueTimeNs = Math.max(lastAcknowledgedTrueTimeNs, order.trueTimeNs);
    }

    @Override
    public void onRefused(long gatewaySequence, RefusalReason reason) {
      OrderLedger.Order order = resolveOrder(gatewaySequence);
      cluster.checker.recordRefusal(order, reason);
      if (settings.isPublisher()) {
        cluster.checker.reportViolation(Violation.Kind.WRONG_OUTCOME, "refused result: " + order);
      }
    }

    @Override
    public void onStateChanged(GatewayState state, String reason) {
      if (state == GatewayState.REJECTED) {
        cluster.checker.reportViolation(
            Violation.Kind.NO_PROGRESS, name + " was rejected: " + reason);
      }
    }

    private void submitOrder(long nowNs) {
      OrderLedger.Order order =
          cluster.ledger.createOrder(gatewayId, client.getNextGatewaySequence(), nowNs);
      order.hasHonestStamp = !hasMisreported;
      assertEquals(
          order.gatewaySequence,
          client.submit(new UnsafeBuffer(order.payload), 0, order.payload.length));
      if (equals(sessionOwner)) {
        orders.add(order);
      } else {
        order.isDiscarded = true;
      }
    }

    private OrderLedger.Order resolveOrder(long gatewaySequence) {
      if (lastOutcomeSequence != 0 && gatewaySequence != lastOutcomeSequence + 1) {
        cluster.checker.reportViolation(
            Violation.Kind.GATEWAY_SEQUENCE,
            name + " received outcome " + gatewaySequence + " after " + lastOutcomeSequence);
      }
      lastOutcomeSequence = gatewaySequence;
      return orders.get((int) gatewaySequence - 1);
    }
  }
}
