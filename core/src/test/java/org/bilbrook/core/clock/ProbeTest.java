package org.bilbrook.core.clock;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class ProbeTest {
  private final Probe probe =
      new Probe().set(0, 0, /* echoNs= */ 1_000_000, /* heldNs= */ 2_000_000, Probe.NO_BOUND, 0);

  @Test
  void subtractsQueueDelayLessRateAllowance() {
    assertEquals(4_002_000, probe.computeArrivalTimeNs(5_000_000, 1_000_000));
  }

  @Test
  void ignoresQueueDelayThatMakesRoundTripNegative() {
    assertEquals(5_000_000, probe.computeArrivalTimeNs(5_000_000, 2_500_000));
  }
}
