package org.bilbrook.server.ingress;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Map;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.transport.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** A gateway resends its orders on the stream after the loss of datagrams. Its report is true. */
class ResendAfterStepTest {
  @Test
  void resendWithoutStepRefusesNoOrder() {
    assertEquals(Map.of(), resendOrders(0));
  }

  @Test
  @ExpectedFailure("journal/bugs/step-refuses-resent-orders.md")
  void resendAfterSmallSignalledStepRefusesNoOrder() {
    assertEquals(Map.of(), resendOrders(1));
  }

  private static Map<Long, RefusalReason> resendOrders(int stepCount) {
    var fixture =
        new OrderEntryFixture(1, 1, OrderEntryFixture.createSettings(100_000, 384L << 20, true));
    fixture.startTrading(10, 2000);
    fixture.runMilliseconds(3500);
    SimulatedGateway gateway = fixture.gateways.getFirst();
    var datagrams = fixture.workerNetworks[0].getDatagrams();

    datagrams.setFilter((host, bytes) -> host.equals("gateway0") ? List.of() : List.of(bytes));
    gateway.clockErrorNs += 5_000L * stepCount;
    gateway.stepCount += stepCount;
    fixture.runMilliseconds(2);
    datagrams.setFilter((_, bytes) -> List.of(bytes));
    fixture.runMilliseconds(200);
    fixture.drainAndVerify();
    return gateway.refusals;
  }
}
