package org.bilbrook.core.health;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PeerHealthTest {
  private static final long MILLISECOND_NS = 1_000_000;

  private final PeerHealth health =
      new PeerHealth(3 * MILLISECOND_NS, 300 * MILLISECOND_NS, 5000 * MILLISECOND_NS);
  private final List<PeerHealth.Node> nodes =
      List.of(health.addNode(), health.addNode(), health.addNode());

  @Test
  void excludesNodeThatLagsForOneWindow() {
    assertEquals(List.of(), applyDelays(299, 10, 1, 1));
    assertEquals(List.of(0), applyDelays(1, 10, 1, 1));
  }

  @Test
  void excludesNoNodeWhenAllAreSlow() {
    assertEquals(List.of(), applyDelays(5000, 400, 300, 250));
  }

  @Test
  void excludesNoNodeWhenAllAreEquallyNoisy() {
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
  void keepsNodeWhoseDelayIsFalling() {
    for (int delayMs = 500; delayMs > 0; delayMs--) {
      assertEquals(List.of(), applyDelays(10, delayMs, 1));
    }
  }

  @Test
  void doublesHoldDownAfterSecondExclusion() {
    applyDelays(300, 10, 1);
    assertEquals(List.of(0), applyDelays(4999, 1, 1));
    assertEquals(List.of(), applyDelays(1, 1, 1));
    applyDelays(300, 10, 1);
    assertEquals(List.of(0), applyDelays(9000, 1, 1));
    assertEquals(List.of(), applyDelays(1000, 1, 1));
  }

  @Test
  void excludesNoMoreThanTheSurvivorsCarry() {
    nodes.forEach(node -> node.setLoad(10, 15));
    assertEquals(List.of(0), applyDelays(300, 50, 1, 1));
    nodes.forEach(node -> node.setLoad(11, 15));
    assertEquals(List.of(), applyDelays(1000, 50, 1, 1));
  }

  @Test
  void readmitsNodeWhenItsLastPeerFails() {
    applyDelays(300, 10, 1);
    nodes.get(1).clearDelay();
    assertEquals(List.of(), applyDelays(1, 10));
  }

  @Test
  void prefersExcludedNodeToSurvivorThatBecomesSlower() {
    applyDelays(300, 10, 1);
    assertEquals(List.of(1), applyDelays(301, 10, 500));
  }

  /** Gives the first nodes {@code delaysMs}, and returns the indexes excluded at the end. */
  private List<Integer> applyDelays(int durationMs, int... delaysMs) {
    for (int index = 0; index < delaysMs.length; index++) {
      nodes.get(index).setDelayNs(delaysMs[index] * MILLISECOND_NS);
    }
    for (int count = 0; count < durationMs; count++) {
      health.updateNodes(MILLISECOND_NS);
    }
    return IntStream.range(0, nodes.size())
        .filter(index -> nodes.get(index).isExcluded())
        .boxed()
        .toList();
  }
}
