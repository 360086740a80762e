package org.bilbrook.server.ingress;

import static org.bilbrook.server.ingress.OrderEntryFixture.PUBLISHER_ID;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.bilbrook.client.gateway.GatewaySettings;
import org.junit.jupiter.api.Test;

class FinalConfirmationTest {
  @Test
  void freesConfirmedOutcomesOfIdlePublisher() {
    var fixture = new OrderEntryFixture(1);
    SimulatedGateway publisher = fixture.logOn(PUBLISHER_ID, GatewaySettings::asPublisher);
    publisher.payloadLength = Long.BYTES;
    fixture.leader.setCommitting(false);
    for (int index = 0; index < 50_000; index++) {
      publisher.submitOrder(0);
    }
    fixture.runMilliseconds(100);
    fixture.leader.setCommitting(true);
    fixture.drainAndVerify();
    fixture.runMilliseconds(300);

    // Only the last block, of at most 4,096 results, stays.
    int snapshotLength = fixture.leader.getSequencer().createSnapshot().length;
    assertTrue(snapshotLength < 10_000, "snapshotLength is " + snapshotLength);
  }
}
