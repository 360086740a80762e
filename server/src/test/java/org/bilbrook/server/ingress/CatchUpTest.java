package org.bilbrook.server.ingress;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Set;
import org.bilbrook.protocol.RefusalReason;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A gateway's stall after a leader failover. All durations are virtual. */
class CatchUpTest {
  private final OrderEntryFixture fixture = new OrderEntryFixture(1);

  @BeforeEach
  void replaceLeader() {
    fixture.startTrading(3, 2000);
    fixture.leader.crash();
    fixture.runMilliseconds(150);
    fixture.startNextLeader();
    fixture.runMilliseconds(100);
  }

  @Test
  void waitsForGatewayThatStallsDuringCatchUp() {
    assertEquals(Set.of(), stallGateway(30));
  }

  @Test
  void refusesOrdersAfterStallBeyondExtraSlack() {
    assertEquals(Set.of(RefusalReason.WINDOW_CLOSED), stallGateway(70));
  }

  @Test
  void grantsNoExtraSlackAfterCatchUp() {
    fixture.runMilliseconds(3000);

    assertEquals(Set.of(RefusalReason.WINDOW_CLOSED), stallGateway(10));
  }

  /** Returns the reasons for which the stalled gateway's orders were refused. */
  private Set<RefusalReason> stallGateway(int durationMs) {
    SimulatedGateway gateway = fixture.gateways.getFirst();
    gateway.network.setPaused(true);
    fixture.runMilliseconds(durationMs);
    gateway.network.setPaused(false);
    fixture.runMilliseconds(50);
    fixture.drainAndVerify();
    assertEquals(gateway.refusals.size(), fixture.countRefusals());
    return gateway.getRefusalReasons();
  }
}
