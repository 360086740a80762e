package org.bilbrook.checker;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;

class FaultTimelineTest {
  @Test
  void windowOfALateFaultCountsFromItsRealStart() {
    var clientFault = new RunDescription.Fault("kill gateway", 50, 70, 50, false);
    var timeline =
        new FaultTimeline(
            List.of(new RunDescription.Fault("pause", 10, 20, 40, false), clientFault));
    var periods =
        new RunPeriods(
            new RunDescription("test", 0, 0, 100, List.of(), List.of(), timeline, 0, 0, 0));
    assertFalse(periods.overlapsFaultWindow(0, 100));

    timeline.recordStart(0, 19);

    assertEquals(
        List.of(new RunDescription.Fault("pause", 19, 29, 49, false), clientFault), timeline);
    assertFalse(periods.overlapsFaultWindow(10, 18));
    assertTrue(periods.overlapsFaultWindow(48, 48));
    assertFalse(periods.overlapsFaultWindow(49, 100));
  }
}
