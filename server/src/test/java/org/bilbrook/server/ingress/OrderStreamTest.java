package org.bilbrook.server.ingress;

import static org.bilbrook.server.ingress.OrderEntryFixture.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.util.Map;
import org.bilbrook.protocol.DisconnectCode;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A client's orders form one stream across its sessions. Durations are virtual. */
class OrderStreamTest {
  private static final int RAW_GATEWAY_ID = 10;

  private final OrderEntryFixture fixture = new OrderEntryFixture(2);

  @BeforeEach
  void startTrading() {
    HandoverSupport.startTrading(fixture, 2);
  }

  /** A hold would last until the moved gateway's first frame, 40 ms after its logon. */
  @Test
  void plannedMoveDelaysNoOtherGateway() {
    fixture.gateways.getFirst().setOrderRate(0);
    fixture.simulation.setDelay("ingress1", "gateway0", 40 * MILLISECOND_NS, 0);
    fixture.workers[0].requestDrain();
    fixture.runMilliseconds(300);

    HandoverSupport.assertNoRefusal(fixture, 15, "ingress1", "ingress1");
  }

  /** An open predecessor would place orders whose outcomes go to its successor. */
  @ParameterizedTest
  @ValueSource(ints = {450, 470, 480, 490, 500, 520})
  void closesPredecessorWhoseLinkIsResetAroundOverlapTimeout(int resetMs) {
    RawGateway predecessor = logOnRawGateway("ingress0", 1);
    RawGateway successor = logOnRawGateway("ingress1", 2);
    fixture.runMilliseconds(resetMs);

    fixture.simulation.partitionOneWay("replica0", "ingress0");
    fixture.runMilliseconds(20);
    fixture.simulation.resetConnections("ingress0", "replica0");
    fixture.simulation.healPartitions();
    fixture.runMilliseconds(700 - resetMs);
    successor.connection.close("the client stays");
    fixture.runMilliseconds(50);

    assertNotNull(predecessor.disconnectCode);
  }

  /** A resent order's bound would include its age. */
  @Test
  void plannedMoveResendsNoOrder() {
    fixture.runMilliseconds(3000);
    fixture.simulation.setDelay("ingress0", "replica0", 30 * MILLISECOND_NS, 0);
    int startIndex = fixture.leader.readFeed().size();
    fixture.workers[0].requestDrain();
    fixture.runMilliseconds(300);

    HandoverSupport.assertNoRefusal(fixture, 50, "ingress1", "ingress1");
    fixture.leader.readFeed().stream()
        .skip(startIndex)
        .forEach(it -> assertTrue(it.declaredBoundNs() < 10 * MILLISECOND_NS, it.toString()));
  }

  /** The first worker's last orders reach the leader 30 ms after the move. */
  @ParameterizedTest
  @CsvSource({
    "leader, 0", "leader, 10", "leader, 30", "leader, 32", "previous, 0", "previous, 10",
    "previous, 30", "both, 0", "both, 10", "both, 32", "link, 0", "link, 10"
  })
  void refusesNothingWhenNodeFailsDuringMove(String failed, int delayMs) {
    fixture.simulation.setDelay("ingress0", "replica0", 30 * MILLISECOND_NS, 0);
    fixture.workers[0].requestDrain();
    fixture.runUntil(() -> fixture.gateways.getFirst().client.getIngressName().equals("ingress1"));
    fixture.runMilliseconds(delayMs);

    if (failed.equals("previous") || failed.equals("both")) {
      fixture.workerNetworks[0].close();
      fixture.simulation.resetConnections("ingress0");
    }
    if (failed.equals("leader") || failed.equals("both")) {
      fixture.leader.crash();
      fixture.startNextLeader();
    }
    if (failed.equals("link")) {
      fixture.simulation.resetConnections("ingress1", "replica0");
    }
    fixture.runMilliseconds(600);

    HandoverSupport.assertNoRefusal(fixture, 600, "ingress1", "ingress1");
  }

  @Test
  void reconnectionKeepsOrdersThatWaitAtLeader() {
    SimulatedGateway gateway = fixture.gateways.getFirst();
    // The second worker holds the horizon, so the first one's orders wait.
    fixture.workerNetworks[1].setPaused(true);
    fixture.simulation.partitionHosts("gateway0", "ingress1");
    fixture.simulation.resetConnections("gateway0", "ingress1");
    fixture.runMilliseconds(60);
    gateway.setOrderRate(0);
    fixture.runMilliseconds(10);
    fixture.simulation.resetConnections("gateway0", "ingress0");
    fixture.runMilliseconds(30);
    fixture.workerNetworks[1].setPaused(false);
    fixture.simulation.healPartitions();
    fixture.drainAndVerify();

    assertEquals(Map.of(), gateway.refusals);
  }

  @Test
  void refusesSkippedOrdersThatPreviousSessionLacksWithoutDelayingOthers() {
    RawGateway first = logOnRawGateway("ingress0", 1);
    RawGateway second = logOnRawGateway("ingress1", 2);
    first.sendMessage(first.createFrame(8));
    second.nextGatewaySequence = 4;
    second.sendMessage(second.createFrame(8));
    fixture.runMilliseconds(30);

    assertEquals(
        Map.of(1L, "ACKNOWLEDGED", 2L, "WINDOW_CLOSED", 3L, "WINDOW_CLOSED", 4L, "ACKNOWLEDGED"),
        second.outcomes);
    HandoverSupport.assertNoRefusal(fixture, 15, "ingress0", "ingress1");
  }

  @Test
  void returnsOutcomesToPreviousSessionIfClientAbandonsMove() {
    RawGateway first = logOnRawGateway("ingress0", 1);
    RawGateway second = logOnRawGateway("ingress1", 2);
    first.sendMessage(first.createFrame(8));
    fixture.runMilliseconds(20);
    second.connection.close("the client stays");
    fixture.runMilliseconds(1000);

    assertEquals(Map.of(1L, "ACKNOWLEDGED"), first.outcomes);
    assertNull(first.disconnectCode);
  }

  @Test
  void acceptsFirstFrameThatItsDatagramCopyHasOvertaken() {
    logOnRawGateway("ingress0", 1);
    RawGateway second = logOnRawGateway("ingress1", 2);
    ByteBuffer frame = second.createFrame(8);
    byte[] copy = new byte[frame.limit()];
    frame.get(0, copy);
    second.sendDatagram(second.encryptDatagram(copy));
    fixture.simulation.runFor(300_000);
    second.sendMessage(frame);
    fixture.runMilliseconds(30);

    assertNull(second.disconnectCode);
    assertEquals(Map.of(1L, "ACKNOWLEDGED"), second.outcomes);
  }

  @Test
  void closesPreviousSessionOfClientThatKeepsBoth() {
    RawGateway first = logOnRawGateway("ingress0", 1);
    RawGateway second = logOnRawGateway("ingress1", 2);
    fixture.runMilliseconds(600);

    assertEquals(DisconnectCode.UNAVAILABLE, first.disconnectCode);
    assertNull(second.disconnectCode);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1L << 40})
  void rejectsFirstFrameOutsideSkippableRange(long firstSequence) {
    logOnRawGateway("ingress0", 1);
    RawGateway second = logOnRawGateway("ingress1", 2);
    second.nextGatewaySequence = firstSequence;
    second.sendMessage(second.createFrame(8));
    fixture.runMilliseconds(5);

    assertEquals(DisconnectCode.PROTOCOL_ERROR, second.disconnectCode);
  }

  private RawGateway logOnRawGateway(String ingressHost, int attempt) {
    var gateway = new RawGateway(fixture, ingressHost).sendLogon(RAW_GATEWAY_ID, attempt);
    fixture.runUntil(() -> gateway.nextGatewaySequence > 0);
    assertEquals(attempt > 1, gateway.canSkip);
    return gateway;
  }
}
