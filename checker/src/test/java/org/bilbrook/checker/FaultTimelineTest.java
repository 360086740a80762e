package org.bilbrook.checker;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.bilbrook.checker.RunDescription.Fault.Effect;
import org.junit.jupiter.api.Test;

class FaultTimelineTest {
  @Test
  void windowOfALateFaultCountsFromItsRealStart() {
    var clientFault = new RunDescription.Fault("kill gateway", 50, 70, 50, Effect.OTHER);
    var timeline =
        new FaultTimeline(
            List.of(new RunDescription.Fault("pause", 10, 20, 40, Effect.OTHER), clientFault));
    var periods =
        new RunPeriods(
            new RunDescription(
                "test", 0, 0, 100, List.of(), List.of(), timeline, History.SETTINGS, 0, 0, null));
    assertEquals(100, periods.measureOutsideFaultWindows(0, 100));

    timeline.recordStart(0, 19);

    assertEquals(
        List.of(new RunDescription.Fault("pause", 19, 29, 49, Effect.OTHER), clientFault),
        timeline);
    assertFalse(periods.isInFaultWindow(18));
    assertTrue(periods.isInFaultWindow(48));
    assertFalse(periods.isInFaultWindow(49));
  }
}
