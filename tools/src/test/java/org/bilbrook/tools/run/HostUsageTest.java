package org.bilbrook.tools.run;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;

class HostUsageTest {
  @Test
  void separatesStealTimeAndLeavesOutLoopback() {
    var start = HostUsage.Counters.parseCounters(0, List.of(), List.of());
    var end =
        HostUsage.Counters.parseCounters(
            2_000_000_000,
            List.of("cpu  100 0 60 90 10 0 40 100 30 0", "cpu0 1", "cpu1 1", "intr 5"),
            List.of(
                "Inter-|   Receive",
                "    lo: 999 1 0 0 0 0 0 0 999 1",
                "  eth0:8000000 1 0 0 0 0 0 0 2000000 1"));

    assertEquals(new HostUsage(1, 0.25, 1, 4), end.computeUsageSince(start));
  }
}
