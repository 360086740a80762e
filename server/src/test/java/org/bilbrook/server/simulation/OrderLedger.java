package org.bilbrook.server.simulation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.RefusalReason;

/** Every submitted order and the outcomes that the gateways received. */
final class OrderLedger {
  /** One order. Its payload starts with {@link #id}, its index in the ledger. */
  static final class Order {
    final int id;
    final int gatewayId;
    final long gatewaySequence;
    final long trueTimeNs;
    final byte[] payload;

    /** The acknowledged sequence number, or 0. */
    long acknowledgedSequence;

    long acknowledgedBoundNs;
    boolean hasHonestStamp;
    RefusalReason refusal;

    /** Whether a later process of the gateway was told to reuse the gateway sequence number. */
    boolean isDiscarded;

    /** The sequence number in the committed log, or 0. */
    long committedSequence;

    Order(int id, int gatewayId, long gatewaySequence, long trueTimeNs, byte[] payload) {
      this.id = id;
      this.gatewayId = gatewayId;
      this.gatewaySequence = gatewaySequence;
      this.trueTimeNs = trueTimeNs;
      this.payload = payload;
    }

    boolean hasOutcome() {
      return acknowledgedSequence != 0 || refusal != null;
    }

    @Override
    public String toString() {
      return "order %d of gateway %d (true time %d, acknowledged %d, refusal %s, discarded %b, committed %d)"
          .formatted(
              gatewaySequence,
              gatewayId,
              trueTimeNs,
              acknowledgedSequence,
              refusal,
              isDiscarded,
              committedSequence);
    }
  }

  private final List<Order> orders = new ArrayList<>();
  private final Random random;

  OrderLedger(Random random) {
    this.random = random;
  }

  Order createOrder(int gatewayId, long gatewaySequence, long trueTimeNs) {
    byte[] payload = new byte[Integer.BYTES + random.nextInt(24)];
    random.nextBytes(payload);
    new UnsafeBuffer(payload).putInt(0, orders.size());
    orders.add(new Order(orders.size(), gatewayId, gatewaySequence, trueTimeNs, payload));
    return orders.getLast();
  }

  /** Returns the order with exactly this payload, or null. */
  Order findOrder(byte[] payload) {
    int id = payload.length < Integer.BYTES ? -1 : new UnsafeBuffer(payload).getInt(0);
    boolean isKnown =
        id >= 0 && id < orders.size() && Arrays.equals(payload, orders.get(id).payload);
    return isKnown ? orders.get(id) : null;
  }

  List<Order> getOrders() {
    return orders;
  }
}
