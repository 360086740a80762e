package org.bilbrook.tools.acceptance;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Set;
import org.bilbrook.protocol.GatewayModel;
import org.junit.jupiter.api.Test;

class ClockFlagCheckTest {
  private static final long SECOND_NS = 1_000_000_000;
  private static final GatewayModel HEALTHY = SyntheticRecord.createUniformEntry(0);
  private static final GatewayModel PENALIZED = createFlaggedEntry(100_000);

  @Test
  void acceptsFlagThatFollowsTheClock() {
    assertEquals(Set.of(), checkOrders(PENALIZED, HEALTHY));
  }

  @Test
  void detectsMissingFlag() {
    assertEquals(Set.of(Violation.CLOCK_FLAG), checkOrders(HEALTHY, HEALTHY));
  }

  @Test
  void detectsMissingPenalty() {
    assertEquals(Set.of(Violation.CLOCK_FLAG), checkOrders(createFlaggedEntry(0), HEALTHY));
  }

  @Test
  void detectsFlagThatIsNeverCleared() {
    assertEquals(Set.of(Violation.CLOCK_FLAG), checkOrders(PENALIZED, PENALIZED));
  }

  private static GatewayModel createFlaggedEntry(int penaltyNs) {
    return new GatewayModel(GatewayModel.FLAG_DEGRADED, 0, penaltyNs, HEALTHY.copyKnotsNs());
  }

  /** The clock is degraded from 10 s to 20 s, and its entry changes 1 s after each of those. */
  private static Set<Violation> checkOrders(GatewayModel whileDegraded, GatewayModel afterwards) {
    var findings = new Findings();
    var check =
        new ClockFlagCheck(new Manifest.Degradation(0, 10 * SECOND_NS, 20 * SECOND_NS), findings);
    for (long timeNs = 0; timeNs < 40 * SECOND_NS; timeNs += SECOND_NS / 50) {
      GatewayModel laterEntry = timeNs < 21 * SECOND_NS ? whileDegraded : afterwards;
      check.checkOrder(timeNs, timeNs < 11 * SECOND_NS ? HEALTHY : laterEntry);
    }
    return findings.getViolationKinds();
  }
}
