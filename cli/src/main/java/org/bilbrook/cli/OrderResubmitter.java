package org.bilbrook.cli;

import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;
import org.bilbrook.client.gateway.GatewayClient;
import org.bilbrook.client.gateway.GatewayException;
import org.bilbrook.protocol.RefusalReason;
import org.jspecify.annotations.Nullable;

/**
 * Submits the latest order again if its window closed, because a process on busy CPUs can be
 * descheduled between any stamp and its frame. After an eviction that refusal is {@code
 * OVERLOADED}. An earlier order is never submitted again, since that would reorder the input.
 * Thread-safe. See journal/client-bursts.md.
 */
final class OrderResubmitter {
  /** An order whose refusal took longer, as in an outage, may be out of date. */
  static final long MAX_ORDER_AGE_NS = TimeUnit.SECONDS.toNanos(1);

  /** {@link GatewayClient#submit(byte[])}. */
  @FunctionalInterface
  interface Submitter {
    long submitOrder(byte[] payload) throws GatewayException;
  }

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Order(Submitter submitter, byte[] payload, long firstSubmitTimeNs) {}

  private final NanoClock clock;
  private @Nullable Order latestOrder;
  private long latestSequence;

  OrderResubmitter(NanoClock clock) {
    this.clock = clock;
  }

  /** Returns false on backpressure. */
  synchronized boolean trySubmitOrder(Submitter submitter, byte[] payload) throws GatewayException {
    return trySubmit(new Order(submitter, payload, clock.nanoTime()));
  }

  /** Returns true if the order was submitted again, so that a later outcome replaces this one. */
  synchronized boolean tryResubmitOrder(long gatewaySequence, RefusalReason reason) {
    try {
      return (reason == RefusalReason.WINDOW_CLOSED || reason == RefusalReason.OVERLOADED)
          && latestOrder != null
          && gatewaySequence == latestSequence
          && clock.nanoTime() - latestOrder.firstSubmitTimeNs() < MAX_ORDER_AGE_NS
          && trySubmit(latestOrder);
    } catch (GatewayException e) {
      // The client has stopped, which the command reports. The refusal stands.
      return false;
    }
  }

  private boolean trySubmit(Order order) throws GatewayException {
    long gatewaySequence = order.submitter().submitOrder(order.payload());
    if (gatewaySequence == GatewayClient.BACKPRESSURE) {
      return false;
    }
    latestOrder = order;
    latestSequence = gatewaySequence;
    return true;
  }
}
