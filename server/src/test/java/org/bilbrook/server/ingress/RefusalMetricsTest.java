package org.bilbrook.server.ingress;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Collections;
import java.util.Set;
import org.bilbrook.protocol.RefusalReason;
import org.junit.jupiter.api.Test;

class RefusalMetricsTest {
  @Test
  void countsEachOrderOnceByItsOutcome() {
    var fixture = new OrderEntryFixture(1);
    fixture.updateFirm(0, 100, false);
    fixture.startTrading(1, 1000);
    var halt = fixture.leader.getSequencer().setHalted(true);
    fixture.runUntil(halt::isDone);
    fixture.runMilliseconds(200);
    fixture.drainAndVerify();
    fixture.runMilliseconds(200);

    SimulatedGateway gateway = fixture.gateways.getFirst();
    IngressStatus status = fixture.workers[0].getStatus();
    assertEquals(
        Set.of(RefusalReason.HALTED, RefusalReason.RATE_LIMITED), gateway.getRefusalReasons());
    assertEquals(gateway.sequencesByGatewaySequence.size(), status.acceptedCount());
    for (RefusalReason reason : RefusalReason.values()) {
      long expectedCount = Collections.frequency(gateway.refusals.values(), reason);
      assertEquals(expectedCount, status.refusedCounts().get(reason), reason.name());
    }
  }
}
