package org.bilbrook.tools.peer;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.List;
import org.agrona.concurrent.CachedNanoClock;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.tools.peer.Comparison.SystemResult;
import org.junit.jupiter.api.Test;

class ComparisonTest {
  private static final TrialResult FAST = new TrialResult(1, 1, 2, 3, 0, true);
  private static final TrialResult SLOW = new TrialResult(1, 1, 8, 9, 0, true);

  @Test
  void givesRatiosOfMedians() {
    SystemResult service = createResult(6, FAST, SLOW, FAST);
    SystemResult peer = createResult(2, SLOW, FAST, SLOW);

    assertEquals(0.25, Comparison.computeP99Ratio(service, peer));
    assertEquals(3, Comparison.computeThroughputRatio(service, peer));
  }

  @Test
  void givesNoRatioAfterOneFailedRun() {
    SystemResult good = createResult(6, FAST, FAST, FAST);
    SystemResult invalid = createResult(0, SLOW, new TrialResult(1, 1, 8, 9, 0, false), SLOW);
    SystemResult refusing = createResult(2, new TrialResult(1, 1, 8, 9, 2e-4, true));

    assertNull(Comparison.computeP99Ratio(good, invalid));
    assertNull(Comparison.computeP99Ratio(refusing, good));
    assertNull(Comparison.computeThroughputRatio(good, invalid));
    assertEquals(
        2,
        new Comparison.Result("", 1.0, 1.0, null, 1.0, false, good, good, good, invalid)
            .computeExitStatus());
  }

  @Test
  void timesOrderToItsLastReceiver() {
    var clock = new CachedNanoClock();
    var recorder = new LatencyRecorder(2, clock);
    recorder.startWarmUp(0);
    var message = new UnsafeBuffer(new byte[2 * LatencyRecorder.ORDER_HEADER_LENGTH]);
    LatencyRecorder.writeOrderHeader(message, 0, -1, 0, 0);
    LatencyRecorder.writeOrderHeader(message, LatencyRecorder.ORDER_HEADER_LENGTH, 100, 0, 0);
    recorder.addMessage(message, 0, message.capacity());

    clock.update(600);
    recorder.completeNextMessage(1);
    assertEquals(0, recorder.recordNextMessage());
    clock.update(1100);
    recorder.completeNextMessage(0);
    assertEquals(1, recorder.recordNextMessage());

    assertEquals(new TrialResult(1, 1, 1, 1, 0, true), recorder.createResult(1, 1));
    assertFalse(recorder.createResult(1, 2).valid());
  }

  private static SystemResult createResult(double highestRate, TrialResult... runs) {
    return new SystemResult(List.of(runs), List.of(highestRate), List.of());
  }
}
