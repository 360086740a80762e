package org.bilbrook.server.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class LeaderWarmUpTest {
  /** 1,500 slots of 64 runs with a mean of 6.5 orders, of which 1% are refused. */
  @Test
  void sequencesNearlyAllSyntheticOrders() {
    assertEquals(613_000, (double) LeaderWarmUp.runWarmUp(), 10_000);
  }
}
