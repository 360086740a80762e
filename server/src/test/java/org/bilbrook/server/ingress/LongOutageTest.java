package org.bilbrook.server.ingress;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Set;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.transport.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** Open bugs: refusals of punctual orders after an outage of seconds. Durations are virtual. */
class LongOutageTest {
  @Test
  @ExpectedFailure("journal/bug-refusals-after-long-outage.md")
  void refusesNothingWhenOneIngressReconnectsLater() {
    var fixture = new OrderEntryFixture(2);
    HandoverSupport.startTrading(fixture, 2);

    fixture.leader.pause();
    fixture.runMilliseconds(2000);
    fixture.workerNetworks[0].setPaused(true);
    fixture.leader.resume();
    fixture.runMilliseconds(100);
    fixture.workerNetworks[0].setPaused(false);

    assertRefusalReasons(Set.of(), fixture);
  }

  @Test
  @ExpectedFailure("journal/bug-refusals-after-long-outage.md")
  void refusesNothingAsLateAfterPauseOfOnlyIngress() {
    var fixture = new OrderEntryFixture(1);
    HandoverSupport.startTrading(fixture, 1);

    fixture.workerNetworks[0].setPaused(true);
    fixture.runMilliseconds(200);
    fixture.simulation.partitionHosts("gateway0", "ingress0");
    fixture.simulation.resetConnections("gateway0", "ingress0");
    fixture.runMilliseconds(2800);
    fixture.workerNetworks[0].setPaused(false);
    fixture.runMilliseconds(500);
    fixture.simulation.healPartitions();

    assertRefusalReasons(Set.of(RefusalReason.OVERLOADED), fixture);
  }

  @Test
  @ExpectedFailure("journal/bug-refusals-after-long-outage.md")
  void expiredBacklogTakesNoTokens() {
    var fixture = new OrderEntryFixture(2);
    fixture.updateFirm(0, 4000, false);
    HandoverSupport.startTrading(fixture, 2);

    fixture.leader.crash();
    fixture.workerNetworks[0].close();
    fixture.runMilliseconds(3000);
    fixture.startNextLeader();

    assertRefusalReasons(Set.of(RefusalReason.OVERLOADED), fixture);
  }

  private static void assertRefusalReasons(Set<RefusalReason> expected, OrderEntryFixture fixture) {
    fixture.drainAndVerify();
    assertEquals(expected, fixture.gateways.getFirst().getRefusalReasons());
  }
}
