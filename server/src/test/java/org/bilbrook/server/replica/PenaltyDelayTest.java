package org.bilbrook.server.replica;

import static org.junit.jupiter.api.Assertions.assertTrue;

import org.bilbrook.core.clock.ClockStatus;
import org.bilbrook.core.clock.ClockSummary;
import org.bilbrook.core.clock.PathEvidence;
import org.bilbrook.server.replica.merge.ModelUpdater;
import org.junit.jupiter.api.Test;

class PenaltyDelayTest {
  private static final long SUMMARY_INTERVAL_NS = 250_000_000;

  @Test
  void appliesNewAndGrowingPenaltyWhileModelExecutorIsBusy() {
    var models = new ModelUpdater(_ -> {}, 1_000_000_000);
    int[] knotsNs = ClockSummary.createCold(0).jitterKnotsNs();
    long timeNs = 0;
    for (int excessNs : new int[] {300_000, 900_000}) {
      timeNs += SUMMARY_INTERVAL_NS;
      var summary =
          new ClockSummary(0, ClockStatus.BACKDATING, knotsNs, 0, 1, excessNs, PathEvidence.NONE);

      models.onSummary(summary, timeNs, false);
      models.applyDueSummaries(timeNs);

      int penaltyNs = models.getModel().prepared().getPenaltyNs(0);
      assertTrue(penaltyNs >= excessNs, "penaltyNs " + penaltyNs + ", excessNs " + excessNs);
    }
  }
}
