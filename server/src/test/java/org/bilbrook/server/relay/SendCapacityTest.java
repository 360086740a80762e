package org.bilbrook.server.relay;

import static org.bilbrook.server.relay.SimulatedTree.SECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class SendCapacityTest {
  @Test
  void admitsWhatTheMeasuredSendRateCarries() {
    var capacity = new SendCapacity(0);
    assertTrue(capacity.computeParticipantCapacity(0) > 1000);

    // A feed of 100 MB/s, and writes at 2 GB/s.
    for (int count = 0; count < 2000; count++) {
      capacity.recordBatch(1_000_000);
      capacity.recordWrite(1_000_000, 500_000);
    }

    assertEquals(19, capacity.computeParticipantCapacity(20 * SECOND_NS));
  }
}
