package org.bilbrook.server.ingress;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.bilbrook.client.gateway.GatewaySettings;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.server.replica.SequencerSettings;
import org.bilbrook.server.replica.SimulatedLeader.Committed;
import org.junit.jupiter.api.Test;

/** Logons, confirmations and session ends while the leader has queued orders without outcomes. */
class QueuedOrderTest {
  private static final int CONFIRMED_SEQUENCE_OFFSET = 16;
  private static final int BASE_TIME_OFFSET = 24;

  private static final SequencerSettings DEFAULTS = SequencerSettings.createDefaults(32);

  /** With one entry in flight, a leader that does not commit keeps its input queued. */
  private final OrderEntryFixture fixture =
      new OrderEntryFixture(
          1,
          3,
          OrderEntryFixture.SETTINGS,
          new SequencerSettings(DEFAULTS.evictionTimeoutNs(), DEFAULTS.modelIntervalNs(), 1, 0));

  @Test
  void idleGatewayGetsOutcomeIfLeaderFailsAfterItsHandover() {
    SimulatedGateway gateway = fixture.logOn(0);
    fixture.logOn(2);
    fixture.runMilliseconds(HandoverSupport.STANDBY_DELAY_MS);
    fixture.workerNetworks[2].setPaused(true);
    fixture.runMilliseconds(1);
    gateway.submitOrder(0);
    fixture.runMilliseconds(5);
    fixture.workerNetworks[0].close();
    fixture.runMilliseconds(30);
    assertEquals("ingress1", gateway.client.getIngressName());
    assertEquals(1, gateway.client.getOutstandingCount());

    fixture.leader.crash();
    fixture.workerNetworks[2].setPaused(false);
    fixture.startWorker(0);
    fixture.startNextLeader();
    fixture.runMilliseconds(1000);

    assertEquals(0, gateway.client.getOutstandingCount());
    assertTrue(Set.of(RefusalReason.OVERLOADED).containsAll(gateway.getRefusalReasons()));
  }

  @Test
  void idleGatewayGetsOutcomeIfLeaderFailsAfterLogonWithoutPredecessor() {
    SimulatedGateway gateway = fixture.logOn(0);
    fixture.logOn(2);
    fixture.runMilliseconds(HandoverSupport.STANDBY_DELAY_MS);
    fixture.workerNetworks[2].setPaused(true);
    fixture.runMilliseconds(1);
    gateway.submitOrder(0);
    fixture.runMilliseconds(5);
    gateway.network.setPaused(true);
    fixture.workerNetworks[0].close();
    fixture.startWorker(0);
    fixture.runMilliseconds(30);
    gateway.network.setPaused(false);
    fixture.runMilliseconds(30);
    assertTrue(gateway.isLoggedOn());
    assertEquals(1, gateway.client.getOutstandingCount());

    fixture.leader.crash();
    fixture.workerNetworks[2].setPaused(false);
    fixture.startNextLeader();
    fixture.runMilliseconds(1000);

    assertEquals(0, gateway.client.getOutstandingCount());
    assertTrue(Set.of(RefusalReason.OVERLOADED).containsAll(gateway.getRefusalReasons()));
  }

  /** A batch takes 4,096 results, so most of them are still queued when the logon commits. */
  @Test
  void idlePublisherResendsResultsThatFailedLeaderHadQueued() {
    SimulatedGateway publisher =
        fixture.logOn(OrderEntryFixture.PUBLISHER_ID, GatewaySettings::asPublisher);
    publisher.payloadLength = Long.BYTES;
    fixture.runMilliseconds(HandoverSupport.STANDBY_DELAY_MS);
    fixture.leader.setCommitting(false);
    for (int index = 0; index < 40_000; index++) {
      publisher.submitOrder(0);
    }
    fixture.runMilliseconds(50);
    fixture.workerNetworks[0].close();
    fixture.runMilliseconds(10);
    while (!publisher.isLoggedOn()) {
      fixture.leader.setCommitting(true);
      fixture.simulation.runStep();
      fixture.leader.setCommitting(false);
      fixture.runMilliseconds(2);
    }
    fixture.leader.crash();
    assertTrue(fixture.leader.readFeed().size() < 40_000, "no result is queued");
    fixture.leader.setCommitting(true);

    fixture.startNextLeader();
    fixture.drainAndVerify();

    assertEquals(Map.of(), publisher.refusals);
  }

  /** The worker resumes after the end of the lease, and before its eviction. */
  @Test
  void noRetainedOrderFollowsSessionEnd() {
    fixture.enableCancelOnDisconnect(0);
    SimulatedGateway gateway = fixture.logOn(0);
    fixture.logOn(1);
    fixture.runMilliseconds(100);
    fixture.workerNetworks[1].setPaused(true);
    fixture.runMilliseconds(1);
    gateway.submitOrder(0);
    gateway.client.close();
    fixture.runMilliseconds(30);
    fixture.leader.crash();
    fixture.workerNetworks[1].setPaused(false);
    fixture.runMilliseconds(1000);
    fixture.workerNetworks[0].setPaused(true);
    fixture.startNextLeader();
    fixture.runUntil(() -> !fixture.leader.readFeed().isEmpty());
    fixture.workerNetworks[0].setPaused(false);
    fixture.runMilliseconds(2000);

    List<Committed> feed = fixture.leader.readFeed();
    assertEquals(
        List.of(feed.getLast()), feed.stream().filter(it -> it.declaredBoundNs() < 0).toList());
  }

  @Test
  void confirmationOfQueuedOrdersHasNoEffect() {
    fixture.logOn(1);
    var first = new RawGateway(fixture);
    first.sendMessage(RawGateway.createLogon(0, 77));
    fixture.runUntil(() -> first.nextGatewaySequence > 0);
    fixture.workerNetworks[1].setPaused(true);
    first.sendMessage(first.createFrame(8, 8));
    fixture.runMilliseconds(10);
    first.network.close();
    var second = new RawGateway(fixture);
    second.sendMessage(RawGateway.createLogon(0, 77).putLong(16, 2));
    fixture.runUntil(() -> second.nextGatewaySequence > 0);
    assertEquals(3, second.nextGatewaySequence);
    // The refusal of this order has an outcome block of its own.
    ByteBuffer frame = second.createFrame(8).putLong(BASE_TIME_OFFSET, 1);
    second.sendMessage(frame.putLong(CONFIRMED_SEQUENCE_OFFSET, 2));
    fixture.runMilliseconds(10);
    fixture.workerNetworks[1].setPaused(false);
    fixture.runMilliseconds(50);

    RawGateway successor = new RawGateway(fixture).logOn(0);
    fixture.runMilliseconds(50);

    assertEquals(Set.of(1L, 2L, 3L), successor.outcomes.keySet());
  }
}
