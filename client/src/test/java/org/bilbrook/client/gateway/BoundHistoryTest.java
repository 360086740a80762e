package org.bilbrook.client.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.bilbrook.client.clock.ProbeSampler;
import org.bilbrook.core.clock.Probe;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BoundHistoryTest {
  /** A wider report would hide a repair in strict mode, and an invented one flag the clock. */
  @ParameterizedTest
  @ValueSource(longs = {500_000, Probe.NO_BOUND})
  void onlySingleStepWithinSessionKeepsReport(long boundNs) {
    var history = new BoundHistory();
    history.recordBound(boundNs);
    history.recordReading(400_000, 0, 0);
    history.recordStep();
    history.recordReading(1_000_000, 1_000_000, 0);

    assertEquals(boundNs, history.getMaxBoundNs(false));
    assertEquals(ProbeSampler.UNOBSERVED_BOUND_NS, history.getMaxBoundNs(true));
    history.recordStep();
    assertEquals(ProbeSampler.UNOBSERVED_BOUND_NS, history.getMaxBoundNs(false));
  }
}
