package org.bilbrook.server.replica.session;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.OutcomeBlock;
import org.bilbrook.server.node.time.HostMarketClock;
import org.bilbrook.transport.Connection;
import org.junit.jupiter.api.Test;

class OutcomeResendTest {
  private static final int BLOCKS_PER_GATEWAY = 5;

  private int queuedBytes;

  /** Together the outcomes have 80 MiB, and the link closes at 64 MiB. */
  @Test
  void resendsToAllGatewaysOfOneWorkerWithoutFillingLink() {
    var link = new SourceLink(createConnection(), new HostMarketClock(() -> 0, 0));
    byte[] block = new byte[4096];
    short[] indexes = new short[2030];
    List<OutcomeResend> resends = new ArrayList<>();
    for (int gatewayId = 0; gatewayId < Limits.MAX_GATEWAY_COUNT; gatewayId++) {
      resends.add(new OutcomeResend(link));
      for (long index = 0; index < BLOCKS_PER_GATEWAY; index++) {
        long sequence = 1 + index * indexes.length;
        OutcomeBlock.writeAcknowledgements(
            new UnsafeBuffer(block), 0, gatewayId, sequence, indexes.length, 0, 1, 0, indexes, 0);
        resends.getLast().addBlock(block, 0);
      }
    }
    for (int step = 0; step < 10; step++) {
      assertTrue(queuedBytes < 9 << 20, "queuedBytes is " + queuedBytes);
      queuedBytes = 0;
      resends.forEach(resend -> resend.sendQueuedBlocks(0));
    }

    assertEquals(0, resends.stream().filter(resend -> !resend.isDrained()).count());
  }

  /** Returns a connection that only counts the queued bytes. */
  private Connection createConnection() {
    return (Connection)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Connection.class},
            (_, method, arguments) -> {
              if (method.getName().equals("send")) {
                queuedBytes += (int) arguments[2];
                return true;
              }
              return queuedBytes;
            });
  }
}
