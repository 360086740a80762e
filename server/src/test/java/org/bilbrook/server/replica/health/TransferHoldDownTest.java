package org.bilbrook.server.replica.health;

import static org.bilbrook.server.replica.health.HealthMeasure.RELAYS;
import static org.bilbrook.server.replica.health.HealthMeasure.REPLICAS;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Set;
import org.junit.jupiter.api.Test;

class TransferHoldDownTest {
  private static final long INTERVAL_NS = 10_000_000;

  @Test
  void allowsTransferOnceOnlyAnotherCauseRemains() {
    var holdDown = new TransferHoldDown();
    holdDown.recordLeader(1, true, Set.of(REPLICAS), INTERVAL_NS);
    holdDown.recordLeader(2, true, Set.of(REPLICAS, RELAYS), INTERVAL_NS);
    assertTrue(holdDown.forbidsTransfer());

    holdDown.recordLeader(2, true, Set.of(RELAYS), INTERVAL_NS);

    assertFalse(holdDown.forbidsTransfer());
  }
}
