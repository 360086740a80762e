package org.bilbrook.server.node.affinity;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.Map;
import org.bilbrook.server.node.affinity.LinuxThreads.SchedulerTimes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StarvationDetectorTest {
  private static final long INTERVAL_NS = 1000;

  private final StarvationDetector detector = new StarvationDetector(0);

  @ParameterizedTest
  @CsvSource({"100, 900, true", "400, 900, false", "10, 600, false"})
  void needsBothALongAndADisproportionateWait(long runNs, long waitNs, boolean expectedStarved) {
    detector.addSample(createThreeThreads(new SchedulerTimes(0, 0)), 0);
    detector.addSample(createThreeThreads(new SchedulerTimes(runNs, waitNs)), INTERVAL_NS);

    long holdEndNs = INTERVAL_NS + StarvationDetector.HOLD_TIME_NS;
    assertEquals(expectedStarved, detector.isStarved(holdEndNs - 1));
    assertFalse(detector.isStarved(holdEndNs));
  }

  @Test
  void ignoresTheTimesBeforeAThreadsFirstSample() {
    detector.addSample(createThreeThreads(new SchedulerTimes(0, 50 * INTERVAL_NS)), INTERVAL_NS);

    assertFalse(detector.isStarved(INTERVAL_NS));
  }

  private static Map<Integer, SchedulerTimes> createThreeThreads(SchedulerTimes times) {
    return Map.of(1, times, 2, times, 3, times);
  }
}
