package org.bilbrook.server.ingress;

import static org.bilbrook.server.ingress.OrderEntryFixture.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Collections;
import java.util.Comparator;
import org.bilbrook.protocol.FragmentWriter;
import org.bilbrook.server.replica.metrics.BatchTrace;
import org.bilbrook.transport.SimulatedNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The leader's trace of a slow batch names who held its window open. */
class BatchTraceTest {
  private static final int PAUSE_MS = 4;

  private final OrderEntryFixture fixture = new OrderEntryFixture(1);

  @BeforeEach
  void startTrading() {
    fixture.startTrading(6, 5000);
    fixture.runMilliseconds(200);
  }

  @Test
  void namesTheGatewayThatStalled() {
    assertEquals(3, traceSlowestBatch(fixture.gateways.get(3).network).closure().lastGatewayId());
  }

  @Test
  void namesNoGatewayIfTheWorkerStalled() {
    assertEquals(
        FragmentWriter.NO_GATEWAY_ID,
        traceSlowestBatch(fixture.workerNetworks[0]).closure().lastGatewayId());
  }

  private BatchTrace traceSlowestBatch(SimulatedNetwork pausedHost) {
    fixture.leader.drainTraces();
    pausedHost.setPaused(true);
    fixture.runMilliseconds(PAUSE_MS);
    pausedHost.setPaused(false);
    fixture.runMilliseconds(50);
    BatchTrace trace =
        Collections.max(
            fixture.leader.drainTraces(),
            Comparator.comparingLong(it -> it.commitTimeNs() - it.orderTimeNs()));

    assertTrue(
        trace.closure().closeTimeNs() - trace.orderTimeNs() >= PAUSE_MS * MILLISECOND_NS,
        trace::toString);
    return trace;
  }
}
