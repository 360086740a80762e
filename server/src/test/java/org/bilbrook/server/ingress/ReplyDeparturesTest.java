package org.bilbrook.server.ingress;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.bilbrook.core.clock.Probe;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReplyDeparturesTest {
  private static final long REPLY_INTERVAL_NS = 1_000_000;

  private final ReplyDepartures departures = new ReplyDepartures();

  @BeforeEach
  void recordReplies() {
    for (int number = 1; number <= 40; number++) {
      departures.recordReply(number * REPLY_INTERVAL_NS, number * 500L);
    }
  }

  @Test
  void addsOwnSendDelayLessRateErrorToEachRecentEcho() {
    for (int number = 9; number <= 40; number++) {
      long echoNs = number * REPLY_INTERVAL_NS;
      assertEquals(echoNs + number * 499L, departures.findDepartureTimeNs(echoNs));
    }
  }

  @Test
  void leavesUnknownEchoUnchanged() {
    for (long echoNs :
        new long[] {Probe.NO_ECHO, 0, 8 * REPLY_INTERVAL_NS, 20_000_001, Long.MAX_VALUE}) {
      assertEquals(echoNs, departures.findDepartureTimeNs(echoNs));
    }
  }
}
