package org.bilbrook.server.relay;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

class DelayTailTest {
  private static long computeTailNs(IntToLongFunction delayNs) {
    var tail = new DelayTail(200);
    for (int i = 0; i < 512; i++) {
      tail.addSample(delayNs.applyAsLong(i));
    }
    return tail.computeTailNs(0);
  }

  @Test
  void followsRecurringJitter() {
    assertEquals(250, computeTailNs(i -> i % 20 == 0 ? 250 : 100));
  }

  @Test
  void ignoresOneLongStall() {
    assertEquals(100, computeTailNs(i -> i >= 300 && i < 340 ? 9000 : 100));
  }

  @Test
  void doesNotWaitForFrequentStalls() {
    assertEquals(400, computeTailNs(i -> i % 20 == 0 ? 9000 : 100));
  }
}
