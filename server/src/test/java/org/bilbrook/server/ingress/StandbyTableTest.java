package org.bilbrook.server.ingress;

import static org.bilbrook.server.ingress.OrderEntryFixture.MILLISECOND_NS;
import static org.bilbrook.server.ingress.OrderEntryFixture.SETTINGS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.lang.reflect.Proxy;
import org.agrona.concurrent.CachedNanoClock;
import org.bilbrook.server.node.time.HostMarketClock;
import org.bilbrook.transport.Connection;
import org.junit.jupiter.api.Test;

class StandbyTableTest {
  private static final int GATEWAY_COUNT = 10;
  private static final long STEP_NS = 10 * MILLISECOND_NS;
  private static final int MESSAGES_PER_HEARTBEAT = 2;

  private int messageCount;

  @Test
  void spreadsHeartbeatsAgainAfterStall() {
    var clock = new CachedNanoClock();
    var replies =
        new ReplyWriter(
            new HostMarketClock(clock, 0),
            new LeaderProgress(),
            new FramePacer(SETTINGS, 0),
            new ConfirmationLimits(),
            SETTINGS,
            null);
    var table = new StandbyTable(replies, new IngressMonitor(0, clock), SETTINGS, 0);
    for (int id = 0; id < GATEWAY_COUNT; id++) {
      var request = new StandbyRequest(id, false, false, false, "firm", "token");
      table.add(createConnection(), request, null, id * STEP_NS);
    }
    long stallEndNs = 50 * STEP_NS;
    table.sendHeartbeats(stallEndNs);

    for (int step = 1; step <= GATEWAY_COUNT; step++) {
      messageCount = 0;
      table.sendHeartbeats(stallEndNs + step * STEP_NS);
      assertEquals(MESSAGES_PER_HEARTBEAT, messageCount, "step " + step);
    }
  }

  /** Returns a connection that supports only {@code send} and {@code equals}. */
  @SuppressWarnings("ReferenceEquality") // A proxy implements equals as identity.
  private Connection createConnection() {
    return (Connection)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Connection.class},
            (proxy, method, arguments) -> {
              if (method.getName().equals("equals")) {
                return proxy == arguments[0];
              }
              assertEquals("send", method.getName());
              messageCount++;
              return true;
            });
  }
}
