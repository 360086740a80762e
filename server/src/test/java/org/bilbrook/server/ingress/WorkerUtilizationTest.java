package org.bilbrook.server.ingress;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A worker is busy for a fifth of each duty cycle. */
class WorkerUtilizationTest {
  @ParameterizedTest
  @CsvSource({"1000000, 10000, 0.2", "20000000, 10000, 0.9", "20000000, 50, 0.2"})
  void countsLongGapAsUsedOnlyIfFramesWereDue(
      long cycleNs, double framesPerSecond, double expectedUtilization) {
    var controller = new FrameIntervalController(OrderEntryFixture.SETTINGS, 0);

    for (long nowNs = cycleNs; nowNs <= 1000 * cycleNs; nowNs += cycleNs) {
      controller.recordMessage(nowNs - cycleNs / 5);
      controller.recordCycleEnd(nowNs);
      controller.endPeriod(FramePacer.MAX_HEARTBEAT_INTERVAL_NS, framesPerSecond, 0, 0, nowNs);
    }

    assertEquals(expectedUtilization, controller.getMinUtilization(), 0.01);
  }
}
