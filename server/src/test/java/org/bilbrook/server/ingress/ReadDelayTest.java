package org.bilbrook.server.ingress;

import static org.bilbrook.server.ingress.OrderEntryFixture.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.bilbrook.server.node.time.MarketClock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Refusal reasons of a worker that reads frames over 1 s late. All durations are virtual. */
class ReadDelayTest {
  private static final int ECHO_OFFSET = 48;

  private final OrderEntryFixture fixture = new OrderEntryFixture(1);
  private RawGateway gateway = new RawGateway(fixture).logOn(1);

  @ParameterizedTest
  @ValueSource(ints = {1200, 1900, 2500})
  void refusesOrderOfCorrectClockAsOverloaded(int readDelayMs) {
    sendOrderWithReadDelay(readDelayMs);
    sendEmptyFrames(100);

    assertEquals(Map.of(1L, "OVERLOADED"), gateway.outcomes);
  }

  @Test
  void refusesOrderOfFirstFrameAfterDelayAsOverloaded() {
    sendOrderWithReadDelay(1500);
    gateway.sendMessage(gateway.createFrame(0));
    sendEmptyFrames(100);
    gateway.sendMessage(gateway.createFrame(0));
    sendEmptyFrames(100);

    assertEquals(List.of("OVERLOADED", "OVERLOADED", "ACKNOWLEDGED"), getOutcomes());
  }

  @ParameterizedTest
  @ValueSource(ints = {-37_000, 37_000})
  void refusesOrderOfWrongClockAsOutOfRange(int clockErrorMs) {
    gateway.clockErrorNs = clockErrorMs * MILLISECOND_NS;
    sendOrderWithReadDelay(1500);
    sendEmptyFrames(100);

    assertEquals(Map.of(1L, "CLOCK_OUT_OF_RANGE"), gateway.outcomes);
  }

  @Test
  void refusesBoundThatReadDelayDoesNotExplainAsOutOfRange() {
    fixture.workerNetworks[0].setPaused(true);
    ByteBuffer frame = gateway.createFrame(0);
    gateway.sendMessage(
        frame.putLong(ECHO_OFFSET, frame.getLong(ECHO_OFFSET) - 10_000 * MILLISECOND_NS));
    resumeWorkerAfter(100);
    sendEmptyFrames(100);

    assertEquals(Map.of(1L, "CLOCK_OUT_OF_RANGE"), gateway.outcomes);
  }

  @ParameterizedTest
  @CsvSource({"0, OVERLOADED", "37000, CLOCK_OUT_OF_RANGE", "-37000, CLOCK_OUT_OF_RANGE"})
  void distinguishesCausesOfDeferredRefusal(int clockErrorMs, String expectedReason) {
    fixture.workerNetworks[0].close();
    fixture.startWorker(0, 1, createClockWithVerificationDelay(5 * MILLISECOND_NS));
    fixture.runUntil(() -> fixture.workers[0].getStatus().isReady());
    gateway = new RawGateway(fixture).logOn(2);
    gateway.clockErrorNs = clockErrorMs * MILLISECOND_NS;
    sendOrderWithReadDelay(1500);
    sendEmptyFrames(100);

    assertEquals(Map.of(1L, expectedReason), gateway.outcomes);
  }

  /** Returns the fixture's clock with a verified time {@code delayNs} before the market time. */
  private MarketClock createClockWithVerificationDelay(long delayNs) {
    return (MarketClock)
        Proxy.newProxyInstance(
            MarketClock.class.getClassLoader(),
            new Class<?>[] {MarketClock.class},
            (_, method, arguments) ->
                method.getName().equals("getVerifiedTimeNs")
                    ? Long.valueOf(fixture.marketClock.getTimeNs() - delayNs)
                    : method.invoke(fixture.marketClock, arguments));
  }

  private void sendOrderWithReadDelay(int readDelayMs) {
    fixture.workerNetworks[0].setPaused(true);
    gateway.sendMessage(gateway.createFrame(0));
    resumeWorkerAfter(readDelayMs);
  }

  private void resumeWorkerAfter(int delayMs) {
    fixture.runMilliseconds(delayMs);
    fixture.workerNetworks[0].setPaused(false);
    fixture.runMilliseconds(1);
  }

  private void sendEmptyFrames(int frameCount) {
    for (int index = 0; index < frameCount; index++) {
      fixture.runMilliseconds(1);
      gateway.sendMessage(gateway.createFrame());
    }
  }

  private List<String> getOutcomes() {
    return List.copyOf(gateway.outcomes.values());
  }
}
