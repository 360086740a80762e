package org.bilbrook.server.ingress;

import static org.bilbrook.server.ingress.OrderEntryFixture.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.bilbrook.core.clock.ClockStatus;
import org.bilbrook.protocol.RefusalReason;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Frames whose stamps, echo or watermark flag the client library does not produce. */
class FrameTimingTest {
  private static final int BASE_TIME_OFFSET = 24;
  private static final int ECHO_OFFSET = 48;
  private static final int IS_WATERMARK_OFFSET = 86;
  private static final int SECOND_EMPTY_ORDER_OFFSET = 94;

  private final OrderEntryFixture fixture = new OrderEntryFixture(1);
  private RawGateway gateway;

  /** Gateway 0 has a one-way delay of 2 ms, which keeps slots open for gateway 1's stamps. */
  @BeforeEach
  void logOnGateways() {
    fixture.simulation.setDelay("gateway0", "ingress0", 2 * MILLISECOND_NS, 0);
    fixture.simulation.setDelay("ingress0", "gateway0", 2 * MILLISECOND_NS, 0);
    fixture.startTrading(1, 2000);
    gateway = new RawGateway(fixture).logOn(1);
  }

  @Test
  void flagsBackdatingWithoutWatermarks() {
    sendOrdersWithoutWatermark(1_500_000, 0);

    assertEquals(List.of(ClockStatus.BACKDATING), getFlaggedStatuses());
  }

  @Test
  void doesNotFlagFreshOrdersWithoutWatermarks() {
    sendOrdersWithoutWatermark(0, 0);

    assertEquals(List.of(), getFlaggedStatuses());
    assertEquals(0, fixture.workers[0].getStatus().flooredRunCount());
  }

  @Test
  void raisesInvertedStampWithoutWatermarks() {
    sendOrdersWithoutWatermark(0, 0);
    ByteBuffer frame = createFrameWithoutWatermark(0, 0);
    gateway.sendMessage(frame.putInt(SECOND_EMPTY_ORDER_OFFSET, -1_000_000));
    fixture.runMilliseconds(150);

    assertEquals(1, fixture.workers[0].getStatus().flooredRunCount());
  }

  @Test
  void doesNotFlagBacklogOfFullFrames() {
    sendOrdersWithoutWatermark(1_500_000, IntStream.generate(() -> 1000).limit(15).toArray());

    assertEquals(List.of(), getFlaggedStatuses());
    assertEquals(0, fixture.workers[0].getStatus().flooredRunCount());
  }

  @Test
  void raisesOrderBelowPreviousFrameWithoutWatermarks() {
    sendOrdersWithoutWatermark(0, 0);
    long previousStampNs = fixture.marketClock.getTimeNs();
    gateway.sendMessage(createFrameWithoutWatermark(0));
    ByteBuffer frame = createFrameWithoutWatermark(0);
    gateway.sendMessage(frame.putLong(BASE_TIME_OFFSET, previousStampNs - MILLISECOND_NS));
    fixture.runMilliseconds(150);

    long[] timesNs =
        fixture.leader.readFeed().stream()
            .filter(order -> order.gatewayId() == 1)
            .mapToLong(order -> order.correctedTimeNs() - previousStampNs)
            .toArray();
    assertEquals(402, timesNs.length);
    assertEquals(0, (double) timesNs[400], 60_000);
  }

  @Test
  void refusesOrderWhoseBoundSaturates() {
    ByteBuffer frame = gateway.createFrame(0);
    gateway.sendMessage(
        frame.putLong(ECHO_OFFSET, frame.getLong(ECHO_OFFSET) - 10_000 * MILLISECOND_NS));
    fixture.runMilliseconds(150);

    assertEquals(List.of(), getFlaggedStatuses());
    assertEquals(
        1L, fixture.workers[0].getStatus().refusedCounts().get(RefusalReason.CLOCK_OUT_OF_RANGE));
  }

  /** Sends one frame each millisecond for 400 ms, stamped {@code shiftNs} before its probe. */
  private void sendOrdersWithoutWatermark(long shiftNs, int... payloadLengths) {
    for (int index = 0; index < 400; index++) {
      ByteBuffer frame = createFrameWithoutWatermark(payloadLengths);
      gateway.sendMessage(
          frame.putLong(BASE_TIME_OFFSET, frame.getLong(BASE_TIME_OFFSET) - shiftNs));
      fixture.runMilliseconds(1);
    }
  }

  private ByteBuffer createFrameWithoutWatermark(int... payloadLengths) {
    return gateway.createFrame(payloadLengths).putShort(IS_WATERMARK_OFFSET, (short) 0);
  }

  private List<ClockStatus> getFlaggedStatuses() {
    return fixture.workers[0].getStatus().degradedGateways().stream()
        .map(GatewayClockReport::status)
        .toList();
  }
}
