package org.bilbrook.server.ingress;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.client.clock.ClockSource;
import org.bilbrook.client.gateway.EmbeddedGatewayClient;
import org.bilbrook.client.gateway.GatewayListener;
import org.bilbrook.client.gateway.GatewaySettings;
import org.bilbrook.client.gateway.GatewayState;
import org.bilbrook.core.clock.ClockStatus;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.server.replica.SimulatedLeader.Committed;
import org.bilbrook.transport.SimulatedNetwork;

/**
 * A gateway client on its own host, with an open-loop load: an order is stamped with its scheduled
 * time, even if the host was paused then. Each payload starts with its gateway sequence number.
 */
final class SimulatedGateway implements Agent, GatewayListener, ClockSource {
  final Map<Long, Long> sequencesByGatewaySequence = new TreeMap<>();
  final Map<Long, RefusalReason> refusals = new TreeMap<>();
  final List<ClockStatus> clockNotices = new ArrayList<>();
  final List<String> stateChanges = new ArrayList<>();
  final List<String> expiredRanges = new ArrayList<>();
  final SimulatedNetwork network;
  final EmbeddedGatewayClient client;
  long clockErrorNs;
  long maxJitterNs;
  int stepCount;
  long reportedBoundNs = 50_000;
  int payloadLength = 32;
  long firstGatewaySequence;
  long backpressureCount;
  long maxLatencyNs;
  LongConsumer latencyObserver = _ -> {};
  long confirmationLimit = Long.MAX_VALUE;
  boolean isReadyForStoredOutcomes = true;

  private final OrderEntryFixture fixture;
  private final int gatewayId;
  private final UnsafeBuffer payload = new UnsafeBuffer(new byte[Limits.MAX_PAYLOAD_LENGTH]);
  private final Map<Long, Long> submitTimesNs = new HashMap<>();
  private long orderIntervalNs;
  private long nextOrderTimeNs;
  private long lastOutcomeSequence;

  SimulatedGateway(OrderEntryFixture fixture, GatewaySettings settings, String host) {
    this.fixture = fixture;
    gatewayId = settings.gatewayId();
    network = fixture.simulation.createAnonymousNetwork(host);
    client =
        new EmbeddedGatewayClient(
            settings.withClockSource(this), network, this, fixture.simulation.getRandom());
    client.setOrderSupplier(this::submitScheduledOrders);
    fixture.simulation.addAgent(network, this);
  }

  void setOrderRate(int ordersPerSecond) {
    orderIntervalNs = ordersPerSecond == 0 ? 0 : 1_000_000_000L / ordersPerSecond;
    nextOrderTimeNs = fixture.marketClock.getTimeNs();
  }

  /** Submits an order whose stamp is {@code stampOffsetNs} from the clock's current reading. */
  long submitOrder(long stampOffsetNs) {
    payload.putLong(0, client.getNextGatewaySequence());
    long result = client.submit(getTimeNs() + stampOffsetNs, payload, 0, payloadLength);
    backpressureCount += result == EmbeddedGatewayClient.BACKPRESSURE ? 1 : 0;
    submitTimesNs.put(result, fixture.marketClock.getTimeNs());
    return result;
  }

  long submitCancelOnly() {
    payload.putLong(0, client.getNextGatewaySequence());
    return client.submitCancelOnly(getTimeNs(), payload, 0, payloadLength);
  }

  boolean isLoggedOn() {
    return client.getState() == GatewayState.LOGGED_ON;
  }

  boolean isDrained() {
    return network.isClosed() || client.getState().isFinal() || client.getOutstandingCount() == 0;
  }

  Set<RefusalReason> getRefusalReasons() {
    return Set.copyOf(refusals.values());
  }

  void verifyOutcomes(List<Committed> feed) {
    sequencesByGatewaySequence.forEach(
        (gatewaySequence, sequence) -> {
          Committed committed = feed.get((int) (sequence - 1));
          assertEquals(gatewayId, committed.gatewayId());
          assertEquals(gatewaySequence, committed.tag());
        });
    long previousTag = 0;
    for (Committed committed : feed) {
      if (committed.gatewayId() == gatewayId) {
        assertTrue(committed.tag() > previousTag, "duplicate or reordered " + committed);
        assertFalse(refusals.containsKey(committed.tag()), "refused but sequenced " + committed);
        previousTag = committed.tag();
      }
    }
  }

  @Override
  public int doWork() {
    submitScheduledOrders();
    return client.doWork();
  }

  @Override
  public String roleName() {
    return client.roleName();
  }

  @Override
  public long getTimeNs() {
    long jitterNs =
        maxJitterNs == 0 ? 0 : fixture.simulation.getRandom().nextLong(-maxJitterNs, maxJitterNs);
    return fixture.marketClock.getTimeNs() + clockErrorNs + jitterNs;
  }

  @Override
  public long getBoundNs() {
    return reportedBoundNs;
  }

  @Override
  public int getStepCount() {
    return stepCount;
  }

  @Override
  public void onAcknowledged(long gatewaySequence, long sequence, long declaredBoundNs) {
    recordOutcome(gatewaySequence);
    sequencesByGatewaySequence.put(gatewaySequence, sequence);
  }

  @Override
  public void onRefused(long gatewaySequence, RefusalReason reason) {
    recordOutcome(gatewaySequence);
    refusals.put(gatewaySequence, reason);
  }

  @Override
  public void onOutcomesExpired(long firstGatewaySequence, long endGatewaySequence) {
    expiredRanges.add("[" + firstGatewaySequence + ", " + endGatewaySequence + ")");
  }

  @Override
  public boolean isReadyForStoredOutcomes() {
    return isReadyForStoredOutcomes;
  }

  @Override
  public long getConfirmationLimit() {
    return confirmationLimit;
  }

  @Override
  public void onLoggedOn(long nextGatewaySequence) {
    firstGatewaySequence = nextGatewaySequence;
  }

  @Override
  public void onClockStatus(ClockStatus status) {
    clockNotices.add(status);
  }

  @Override
  public void onStateChanged(GatewayState state, String reason) {
    stateChanges.add(state + " " + reason);
  }

  private void recordOutcome(long gatewaySequence) {
    if (lastOutcomeSequence > 0) {
      assertEquals(lastOutcomeSequence + 1, gatewaySequence);
    }
    lastOutcomeSequence = gatewaySequence;
    Long submitTimeNs = submitTimesNs.remove(gatewaySequence);
    if (submitTimeNs != null) {
      long latencyNs = fixture.marketClock.getTimeNs() - submitTimeNs;
      maxLatencyNs = Math.max(maxLatencyNs, latencyNs);
      latencyObserver.accept(latencyNs);
    }
  }

  private void submitScheduledOrders() {
    long nowNs = fixture.marketClock.getTimeNs();
    for (; orderIntervalNs > 0 && nextOrderTimeNs <= nowNs; nextOrderTimeNs += orderIntervalNs) {
      submitOrder(nextOrderTimeNs - nowNs);
    }
  }
}
