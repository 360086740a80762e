package org.bilbrook.client.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.OrderRecord;
import org.junit.jupiter.api.Test;

class OrderBufferTest {
  private static final long FIRST_SEQUENCE = 1000;

  private record Order(long stampNs, int length) {}

  @Test
  void releasesChunksWhoseOutcomesArrivedAfterRewind() {
    var buffer = new OrderBuffer(2 * OrderBuffer.CHUNK_LENGTH);
    var bytes = new UnsafeBuffer(new byte[1024]);
    buffer.startAt(1);
    while (buffer.appendOrder(0, bytes, 0, 1024)) {
      buffer.selectRun();
      buffer.markRunSent();
    }

    buffer.rewindTo(1);
    buffer.releaseBelow(buffer.getNextSequence());
    while (buffer.hasUnsentOrders()) {
      buffer.selectRun();
      buffer.markRunSent();
    }

    assertTrue(buffer.appendOrder(0, bytes, 0, 1024));
  }

  /** Random appends, sends, releases and rewinds, checked against a list. */
  @Property(tries = 100, seed = "1")
  void sendsEachOrderWithItsStampAndPayload(@ForAll long seed) {
    var random = new Random(seed);
    var buffer = new OrderBuffer(4 * OrderBuffer.CHUNK_LENGTH);
    var payload = new UnsafeBuffer(new byte[Limits.MAX_PAYLOAD_LENGTH]);
    List<Order> orders = new ArrayList<>();
    buffer.startAt(FIRST_SEQUENCE);
    long released = FIRST_SEQUENCE;
    long sent = FIRST_SEQUENCE;
    long stampNs = 0;
    for (int step = 0; step < 2000; step++) {
      switch (random.nextInt(20)) {
        case 0 -> sent = sendAll(buffer, orders, sent);
        case 1 -> {
          released = random.nextLong(released, sent + 1);
          buffer.releaseBelow(released);
        }
        case 2 -> {
          sent = random.nextLong(released, buffer.getNextSequence() + 1);
          buffer.rewindTo(sent);
        }
        default -> {
          stampNs += random.nextInt(50) == 0 ? random.nextLong() : random.nextInt(1000);
          var order = new Order(stampNs, random.nextInt(1, Limits.MAX_PAYLOAD_LENGTH + 1));
          payload.putByte(order.length() - 1, (byte) orders.size());
          if (buffer.appendOrder(stampNs, payload, 0, order.length())) {
            orders.add(order);
          }
        }
      }
      assertEquals(FIRST_SEQUENCE + orders.size(), buffer.getNextSequence());
    }
  }

  private static long sendAll(OrderBuffer buffer, List<Order> orders, long firstSequence) {
    long sequence = firstSequence;
    do {
      buffer.selectRun();
      assertEquals(sequence, buffer.getRunFirstSequence());
      DirectBuffer records = buffer.getRunBuffer();
      int offset = buffer.getRunOffset();
      for (int count = 0; count < buffer.getRunCount(); count++) {
        int index = (int) (sequence++ - FIRST_SEQUENCE);
        long stampNs = buffer.getRunBaseTimeNs() + OrderRecord.getTimeOffsetNs(records, offset);
        assertEquals(
            orders.get(index), new Order(stampNs, OrderRecord.getPayloadLength(records, offset)));
        offset += OrderRecord.getRecordLength(records, offset);
        assertEquals((byte) index, records.getByte(offset - 1));
      }
      assertEquals(buffer.getRunOffset() + buffer.getRunLength(), offset);
      buffer.markRunSent();
    } while (!buffer.isLastRun());
    assertFalse(buffer.hasUnsentOrders());
    return sequence;
  }
}
