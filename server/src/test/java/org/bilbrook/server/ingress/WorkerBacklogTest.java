package org.bilbrook.server.ingress;

import static org.bilbrook.server.ingress.OrderEntryFixture.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker stalls, and a gateway's frames wait behind its full socket buffer. */
class WorkerBacklogTest {
  /** The gateway sends 10 MB/s, and its connection carries 32 MB/s. */
  @ParameterizedTest
  @CsvSource({"15, 10, false", "40, 3, false", "40, 3, true", "110, 1, false", "110, 1, true"})
  void refusesNothingOfBacklog(int stallMs, int stallCount, boolean hasDatagrams) {
    var fixture =
        new OrderEntryFixture(
            1, 1, OrderEntryFixture.createSettings(60_000, 1 << 28, hasDatagrams));
    fixture.simulation.setSocketBufferLength(64 * 1024);
    fixture.simulation.setDelay("gateway0", "ingress0", 2 * MILLISECOND_NS, 0);
    fixture.startTrading(2, 1000);
    SimulatedGateway heavy = fixture.gateways.getFirst();
    heavy.payloadLength = 1000;
    heavy.setOrderRate(10_000);
    fixture.runMilliseconds(400);

    for (int count = 0; count < stallCount; count++) {
      stallWorker(fixture, stallMs);
      fixture.runMilliseconds(stallMs + 15);
    }
    fixture.drainAndVerify();

    assertEquals(Set.of(), heavy.getRefusalReasons());
  }

  /**
   * A firm feigns a backlog that it delivers at {@code speedPercent} of the speed of time. No slot
   * stays open longer than for a silent firm, and the effect ends within the stall's duration.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 100, 150, 210})
  void feignedBacklogHoldsNoSlotLongerThanStall(int speedPercent) {
    var fixture =
        new OrderEntryFixture(1, 1, OrderEntryFixture.createSettings(60_000, 1 << 28, false));
    fixture.startTrading(1, 1000);
    SimulatedGateway honest = fixture.gateways.getFirst();
    fixture.runMilliseconds(200);
    RawGateway raw = new RawGateway(fixture).logOn(2);
    var heldFrames = new ArrayDeque<ByteBuffer>();
    for (int count = 0; count < 100; count++) {
      raw.sendMessage(raw.createFrame());
      fixture.runMilliseconds(1);
    }
    honest.maxLatencyNs = 0;
    int sentCount = 0;
    for (int elapsedMs = -60; elapsedMs < 200; elapsedMs++) {
      fixture.workerNetworks[0].setPaused(elapsedMs < 0);
      heldFrames.add(raw.createFrame());
      for (; sentCount < elapsedMs * speedPercent / 100 && !heldFrames.isEmpty(); sentCount++) {
        raw.sendMessage(heldFrames.remove());
      }
      if (elapsedMs == 65) {
        assertTrue(honest.maxLatencyNs < 70 * MILLISECOND_NS, "latency " + honest.maxLatencyNs);
        honest.maxLatencyNs = 0;
      }
      fixture.runMilliseconds(1);
    }

    assertTrue(honest.maxLatencyNs < 12 * MILLISECOND_NS, "latency " + honest.maxLatencyNs);
    assertEquals(Map.of(), honest.refusals);
  }

  private static void stallWorker(OrderEntryFixture fixture, int durationMs) {
    fixture.workerNetworks[0].setPaused(true);
    fixture.runMilliseconds(durationMs);
    fixture.workerNetworks[0].setPaused(false);
  }
}
