package org.bilbrook.server.replica.session;

import static org.junit.jupiter.api.Assertions.assertFalse;

import org.junit.jupiter.api.Test;

class SourceTest {
  private static final long TIMEOUT_NS = 250_000_000;
  private static final long TICK_NS = 2_000_000;
  private static final long MARKET_TIME_NS = 1_800_000_000_000_000_000L;

  @Test
  void newIncarnationIsNotEvictedBeforeItsFirstFragment() {
    var source = new Source(0);
    source.closedThroughNs = MARKET_TIME_NS;
    source.recordLag(false, TICK_NS, MARKET_TIME_NS, TIMEOUT_NS);

    source.closedThroughNs = Long.MIN_VALUE;
    source.recordLag(false, TICK_NS, MARKET_TIME_NS + TICK_NS, TIMEOUT_NS);

    assertFalse(source.isEvictionDue(TIMEOUT_NS, true));
  }
}
