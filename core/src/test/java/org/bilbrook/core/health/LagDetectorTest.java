package org.bilbrook.core.health;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LagDetectorTest {
  private static final long MILLISECOND_NS = 1_000_000;

  private LagDetector detector;
  private List<LagDetector.Node> nodes;

  LagDetectorTest() {
    createDetector(false);
  }

  @Test
  void findsNodeThatLagsForOneWindow() {
    assertEquals(List.of(), applyDelays(299, 10, 1, 1));
    assertEquals(List.of(0), applyDelays(1, 10, 1, 1));
  }

  @Test
  void findsNoNodeWhenAllAreSlow() {
    assertEquals(List.of(), applyDelays(5000, 400, 300, 250));
  }

  @Test
  void findsNoNodeWhenAllAreEquallyNoisy() {
    var random = new SplittableRandom(1);
    for (int count = 0; count < 10_000; count++) {
      assertEquals(
          List.of(), applyDelays(5, random.nextInt(4) / 3 * 20, random.nextInt(4) / 3 * 20));
    }
  }

  @Test
  void accumulatesIntermittentLag() {
    applyDelays(200, 50, 1);
    assertEquals(List.of(), applyDelays(400, 1, 1));
    assertEquals(List.of(0), applyDelays(200, 50, 1));
  }

  @Test
  void ignoresNodeWhoseDelayIsFalling() {
    for (int delayMs = 500; delayMs > 0; delayMs--) {
      assertEquals(List.of(), applyDelays(10, delayMs, 1));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 1000, 60_000})
  void ignoresPeakOfPeerAfterTwoSeconds(int peakMs) {
    createDetector(true);
    applyDelays(250, 0, peakMs);

    assertEquals(List.of(), applyDelays(2000, 15, 0));
    assertEquals(List.of(0), applyDelays(550, 15, 0));
  }

  @Test
  void toleratesLagBelowRecurringPeaksOfPeer() {
    createDetector(true);
    for (int count = 0; count < 20; count++) {
      assertEquals(List.of(), applyDelays(10, 15, 100));
      assertEquals(List.of(), applyDelays(1900, 15, 0));
    }
  }

  private void createDetector(boolean isPeakTolerated) {
    detector = new LagDetector(3 * MILLISECOND_NS, 300 * MILLISECOND_NS, isPeakTolerated);
    nodes = List.of(detector.addNode(), detector.addNode(), detector.addNode());
  }

  /** Gives the first nodes {@code delaysMs}, and returns the indexes that are slow at the end. */
  private List<Integer> applyDelays(int durationMs, int... delaysMs) {
    for (int index = 0; index < delaysMs.length; index++) {
      nodes.get(index).setDelayNs(delaysMs[index] * MILLISECOND_NS);
    }
    for (int count = 0; count < durationMs; count++) {
      detector.updateNodes(MILLISECOND_NS);
    }
    return IntStream.range(0, nodes.size())
        .filter(index -> nodes.get(index).isSlow())
        .boxed()
        .toList();
  }
}
