package org.bilbrook.cli;

import static org.bilbrook.protocol.RefusalReason.OVERLOADED;
import static org.bilbrook.protocol.RefusalReason.RATE_LIMITED;
import static org.bilbrook.protocol.RefusalReason.WINDOW_CLOSED;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.CachedNanoClock;
import org.bilbrook.client.gateway.GatewayClient;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OrderResubmitterTest {
  private final CachedNanoClock clock = new CachedNanoClock();
  private final OrderResubmitter resubmitter = new OrderResubmitter(clock);
  private final byte[] payload = {1};
  private final List<byte[]> submittedPayloads = new ArrayList<>();
  private boolean hasBackpressure;

  @BeforeEach
  void submitFirstOrder() throws Exception {
    assertTrue(resubmitter.trySubmitOrder(this::recordOrder, payload));
  }

  @Test
  void printsOnlyTheLastOutcomeOfResubmittedOrder() {
    var output = new StringWriter();
    try (var printer =
        new OutcomePrinter(new PrintWriter(output), false, resubmitter::tryResubmitOrder)) {
      printer.onRefused(1, WINDOW_CLOSED);
      printer.onRefused(2, WINDOW_CLOSED);
      printer.onAcknowledged(3, 70, 5);
      assertEquals(0, printer.getRefusedCount());
    }

    assertEquals(List.of(payload, payload, payload), submittedPayloads);
    assertEquals(
        "{\"gateway_sequence\":3,\"outcome\":\"acknowledged\",\"sequence\":70,\"declared_bound_ns\":5}\n",
        output.toString());
  }

  @Test
  void hidesNoRefusalThatCannotBeConfirmed() {
    var output = new StringWriter();
    try (var printer =
        new OutcomePrinter(new PrintWriter(output), false, resubmitter::tryResubmitOrder)) {
      printer.onRefused(1, WINDOW_CLOSED);
      // Holding the buffer's monitor blocks the printer's writes.
      synchronized (output.getBuffer()) {
        printer.onAcknowledged(2, 70, 5);
        assertDoesNotThrow(() -> resubmitter.trySubmitOrder(this::recordOrder, payload));
        printer.onRefused(3, WINDOW_CLOSED);
      }
    }

    assertEquals(3, submittedPayloads.size());
    assertEquals(2, output.toString().lines().count());
  }

  @Test
  void resubmitsOrderThatEvictionDelayed() {
    assertTrue(resubmitter.tryResubmitOrder(1, OVERLOADED));
    assertEquals(List.of(payload, payload), submittedPayloads);
  }

  @Test
  void doesNotResubmitOrderThatHasSuccessor() throws Exception {
    resubmitter.trySubmitOrder(this::recordOrder, new byte[2]);

    assertFalse(resubmitter.tryResubmitOrder(1, WINDOW_CLOSED));
  }

  @Test
  void keepsRefusalForOtherReasonOrBackpressureOrAge() {
    assertFalse(resubmitter.tryResubmitOrder(1, RATE_LIMITED));
    hasBackpressure = true;
    assertFalse(resubmitter.tryResubmitOrder(1, WINDOW_CLOSED));
    hasBackpressure = false;
    clock.advance(OrderResubmitter.MAX_ORDER_AGE_NS);
    assertFalse(resubmitter.tryResubmitOrder(1, WINDOW_CLOSED));
    assertEquals(1, submittedPayloads.size());
  }

  private long recordOrder(byte[] submittedPayload) {
    if (hasBackpressure) {
      return GatewayClient.BACKPRESSURE;
    }
    submittedPayloads.add(submittedPayload);
    return submittedPayloads.size();
  }
}
