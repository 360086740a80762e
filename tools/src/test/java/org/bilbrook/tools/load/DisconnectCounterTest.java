package org.bilbrook.tools.load;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class DisconnectCounterTest {
  private final DisconnectCounter counter = new DisconnectCounter();

  @Test
  void countsEachEndedSessionOnce() {
    counter.recordState(false);
    assertEquals(0, counter.updateCount("relay-2"));
    counter.recordState(true);
    assertEquals(0, counter.updateCount("relay-1"));

    counter.recordState(false);
    counter.recordState(true);
    assertEquals(1, counter.updateCount("relay-2"));

    assertEquals(2, counter.updateCount("relay-3"));
  }
}
