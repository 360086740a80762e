package org.bilbrook.server.simulation;

import java.lang.reflect.Field;
import java.util.HashSet;
import java.util.Set;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.client.clock.ClockSource;
import org.bilbrook.client.gateway.EmbeddedGatewayClient;
import org.bilbrook.client.gateway.GatewayListener;
import org.bilbrook.client.gateway.GatewaySettings;
import org.bilbrook.client.gateway.GatewayState;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.transport.SimulatedNetwork;

/**
 * A gateway with cancel on disconnect that submits only on request, so that no later order reveals
 * a missing outcome. Each payload is the number of the process that submitted it.
 */
final class IdleGatewayHost extends SimulatedHost implements ClockSource, GatewayListener {
  private static final long BOUND_NS = 100_000;

  /** Below the 3 s after which a restarted ingress invites its gateways, whose logons resend. */
  private static final long OUTCOME_TIMEOUT_NS = 1_000_000_000;

  final int gatewayId;
  int logonCount;
  int sessionEndCount;

  private final boolean confirmsEarly;
  private final Set<Long> endedProcessNumbers = new HashSet<>();
  private EmbeddedGatewayClient client;
  private long processNumber;
  private long lastOutcomeSequence;
  private long logonTimeNs;

  /** The process of the feed's last order of this gateway, or 0 after a session end. */
  private long openProcessNumber;

  /** With {@code confirmsEarly}, a reconnection confirms every order that it need not resend. */
  IdleGatewayHost(SimulatedCluster cluster, int gatewayId, boolean confirmsEarly) {
    super(cluster, "gateway-" + gatewayId);
    this.gatewayId = gatewayId;
    this.confirmsEarly = confirmsEarly;
  }

  @Override
  void start() {
    SimulatedNetwork network = createNetwork();
    var settings = GatewaySettings.create(cluster.createCredentials(gatewayId));
    client =
        new EmbeddedGatewayClient(settings.withClockSource(this), network, this, createRandom());
    network.addAgent(client);
    processNumber++;
  }

  @Override
  void repair() {
    if (client.getState().isFinal()) {
      crash();
    }
    super.repair();
  }

  void submitOrder() {
    var payload = new UnsafeBuffer(new byte[Long.BYTES]);
    payload.putLong(0, processNumber);
    client.submit(payload, 0, Long.BYTES);
  }

  void closeClient() {
    client.close();
  }

  String getIngressName() {
    return client.getIngressName();
  }

  boolean isDrained() {
    return client.getState() == GatewayState.LOGGED_ON && client.getOutstandingCount() == 0;
  }

  /** Requires every outcome once other gateways' much later orders have been acknowledged. */
  void checkOutcomes(long repairTimeNs) {
    long dueTimeNs = Math.max(repairTimeNs, logonTimeNs) + OUTCOME_TIMEOUT_NS;
    if (client.getState() == GatewayState.LOGGED_ON
        && client.getOutstandingCount() > 0
        && cluster.hasTradedSince(dueTimeNs)) {
      reportViolation(Violation.Kind.NO_PROGRESS, "an order has no outcome");
    }
  }

  /** Checks one of this gateway's records, which has just been committed. */
  void checkRecord(BatchView batch, int index, int payloadOffset) {
    if (batch.isSessionEnd(index)) {
      sessionEndCount++;
      openProcessNumber = 0;
      // A live client may log on again after its end.
      for (long number = client.getState().isFinal() ? processNumber : 0; number > 0; number--) {
        endedProcessNumbers.add(number);
      }
      return;
    }
    long number = batch.getBuffer().getLong(payloadOffset);
    if (endedProcessNumbers.contains(number)) {
      reportViolation(Violation.Kind.WRONG_FEED, "an order follows the end of process " + number);
    } else if (openProcessNumber != 0 && openProcessNumber != number) {
      reportViolation(Violation.Kind.WRONG_FEED, "no session end precedes process " + number);
    }
    openProcessNumber = number;
  }

  @Override
  long getMaxClockErrorNs() {
    return BOUND_NS;
  }

  @Override
  public long getTimeNs() {
    return getRealTimeNs();
  }

  @Override
  public long getBoundNs() {
    return BOUND_NS;
  }

  @Override
  public void onLoggedOn(long nextGatewaySequence) {
    if (nextGatewaySequence <= lastOutcomeSequence) {
      reportViolation(
          Violation.Kind.GATEWAY_SEQUENCE,
          "a process starts at %d after outcome %d"
              .formatted(nextGatewaySequence, lastOutcomeSequence));
    }
  }

  @Override
  public void onAcknowledged(long gatewaySequence, long sequence, long declaredBoundNs) {
    lastOutcomeSequence = Math.max(lastOutcomeSequence, gatewaySequence);
  }

  @Override
  public void onRefused(long gatewaySequence, RefusalReason reason) {
    lastOutcomeSequence = Math.max(lastOutcomeSequence, gatewaySequence);
  }

  @Override
  public void onStateChanged(GatewayState state, String reason) {
    if (state == GatewayState.LOGGED_ON) {
      logonCount++;
      logonTimeNs = simulation.getTimeNs();
      if (confirmsEarly) {
        confirmSentOrders();
      }
    } else if (state == GatewayState.REJECTED && !confirmsEarly) {
      reportViolation(Violation.Kind.NO_PROGRESS, "it was rejected: " + reason);
    }
  }

  String describeState() {
    return "%s: %s, %d outstanding"
        .formatted(name, client.getState(), client.getOutstandingCount());
  }

  /** Acts as a firm that has modified the client library, whose interface does not allow this. */
  private void confirmSentOrders() {
    try {
      Object orders = findField(client, "orders").get(client);
      Object outcomes = findField(client, "outcomes").get(client);
      long sendSequence = findField(orders, "sendSequence").getLong(orders);
      if (client.getOutstandingCount() > 0) {
        findField(outcomes, "confirmedSequence").setLong(outcomes, sendSequence - 1);
      }
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot set confirmedSequence", e);
    }
  }

  private static Field findField(Object object, String fieldName) throws NoSuchFieldException {
    Field field = object.getClass().getDeclaredField(fieldName);
    field.setAccessible(true);
    return field;
  }

  private void reportViolation(Violation.Kind kind, String detail) {
    cluster.checker.reportViolation(kind, name + ": " + detail);
  }
}
