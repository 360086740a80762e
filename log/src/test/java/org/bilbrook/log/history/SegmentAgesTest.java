package org.bilbrook.log.history;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.bilbrook.log.storage.AgeCheckpoint;
import org.junit.jupiter.api.Test;

class SegmentAgesTest {
  private static final long SEGMENT_INTERVAL_NS = TimeUnit.MINUTES.toNanos(1);
  private static final int SEGMENT_COUNT = 30 * 24 * 60;

  @Test
  void mergesMonthOfCheckpointsWithinOnePercent() {
    List<AgeCheckpoint> checkpoints = new ArrayList<>();
    for (long endNumber = 1; endNumber <= SEGMENT_COUNT; endNumber++) {
      checkpoints.add(new AgeCheckpoint(endNumber, 0));
      checkpoints = SegmentAges.mergeCheckpoints(checkpoints, SEGMENT_INTERVAL_NS);
    }

    assertTrue(checkpoints.size() < 1500, checkpoints.size() + " checkpoints");
    long number = 0;
    for (AgeCheckpoint checkpoint : checkpoints) {
      for (; number < checkpoint.endNumber(); number++) {
        double ratio =
            (double) checkpoint.ageNs() / ((SEGMENT_COUNT - number) * SEGMENT_INTERVAL_NS);
        assertTrue(ratio >= 0.99 && ratio <= 1, "segment " + number + " has the ratio " + ratio);
      }
    }
    assertEquals(SEGMENT_COUNT, number);
  }
}
