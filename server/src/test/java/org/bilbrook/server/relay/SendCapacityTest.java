package org.bilbrook.server.relay;

import static org.bilbrook.server.relay.SimulatedTree.SECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SendCapacityTest {
  @Test
  void admitsWhatTheMeasuredSendRateCarries() {
    var capacity = new SendCapacity(25_000_000, 0);
    assertTrue(capacity.computeParticipantCapacity(0) > 1000);

    // A feed of 100 MB/s, and writes at 2 GB/s.
    for (int count = 0; count < 2000; count++) {
      capacity.recordBatch(1_000_000);
      capacity.recordWrite(1_000_000, 500_000);
    }

    assertEquals(18, capacity.computeParticipantCapacity(20 * SECOND_NS));
  }

  @ParameterizedTest
  @CsvSource({"0, 42", "5000000, 214", "25000000, 1071", "1000000000, 4096"})
  void countsAKeyAndAWriteForEachBatch(long maxBatchIntervalNs, int expectedCapacity) {
    var capacity = new SendCapacity(maxBatchIntervalNs, 0);
    for (int count = 0; count < 4000; count++) {
      capacity.recordKey(13_000);
    }

    assertEquals(expectedCapacity, capacity.computeParticipantCapacity(SECOND_NS));
  }
}
