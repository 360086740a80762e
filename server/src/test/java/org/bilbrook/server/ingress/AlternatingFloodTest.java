package org.bilbrook.server.ingress;

import static org.bilbrook.server.ingress.OrderEntryFixture.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.bilbrook.transport.ExpectedFailure;
import org.junit.jupiter.api.Test;

/**
 * A suspended firm sends 100,000 cancels and as many new orders a second. A delay of 20 ms limits
 * the path to the leader to 13 MB/s. All durations are virtual.
 */
class AlternatingFloodTest {
  private static final int ORDERS_PER_MS = 200;

  @Test
  void groupedFloodDoesNotDelayOtherFirm() {
    assertOtherFirmUndelayed(ORDERS_PER_MS / 2);
  }

  @Test
  @ExpectedFailure("journal/bugs/alternating-flood-delays-others.md")
  void alternatingFloodDoesNotDelayOtherFirm() {
    assertOtherFirmUndelayed(1);
  }

  private static void assertOtherFirmUndelayed(int groupSize) {
    var fixture = new OrderEntryFixture(1);
    fixture.suspendExceptCancels(0);
    SimulatedGateway flooder = fixture.logOn(0);
    SimulatedGateway other = fixture.logOn(1);
    fixture.simulation.setDelay("ingress0", "replica0", 20 * MILLISECOND_NS, 0);
    other.setOrderRate(1000);
    fixture.runMilliseconds(500);
    long expectedMaxLatencyNs = other.maxLatencyNs * 6 / 5;
    for (int elapsedMs = 0; elapsedMs < 1000; elapsedMs++) {
      for (int index = 0; index < ORDERS_PER_MS; index++) {
        if (index / groupSize % 2 == 0) {
          flooder.submitCancelOnly();
        } else {
          flooder.submitOrder(0);
        }
      }
      fixture.runMilliseconds(1);
    }

    assertTrue(
        other.maxLatencyNs <= expectedMaxLatencyNs,
        "maxLatencyNs is " + other.maxLatencyNs + ", expected at most " + expectedMaxLatencyNs);
  }
}
