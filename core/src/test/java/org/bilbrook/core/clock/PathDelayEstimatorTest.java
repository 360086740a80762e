package org.bilbrook.core.clock;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class PathDelayEstimatorTest {
  @Test
  void pathDelayUsesReportedBoundToSplitRoundTrip() {
    for (long boundNs : new long[] {Probe.NO_BOUND, 10_000}) {
      PathDelayEstimator estimator = new PathDelayEstimator();
      assertEquals(0, estimator.getDownlinkDelayNs());
      for (long sendNs = SimulatedGateway.EPOCH_NS;
          sendNs < SimulatedGateway.EPOCH_NS + 3_000_000_000L;
          sendNs += 20_000_000) {
        long readingNs = sendNs + 400_000 + 7_000;
        estimator.addProbe(
            new Probe().set(readingNs, readingNs - 55, sendNs, 7_000, boundNs, 0),
            readingNs + 50_000);
      }
      assertEquals(
          boundNs < 0 ? 225_000 : 400_000, (double) estimator.getDownlinkDelayNs(), 10_000);
    }
  }
}
