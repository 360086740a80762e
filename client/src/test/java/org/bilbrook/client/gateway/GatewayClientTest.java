package org.bilbrook.client.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.bilbrook.client.Endpoint;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.transport.MemoryNetwork;
import org.bilbrook.transport.Security;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The threaded client against a scripted ingress. */
@Timeout(60)
class GatewayClientTest implements GatewayListener {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final long CONFIRMATION_LIMIT = 1;

  private final ScriptedIngress ingress = new ScriptedIngress();
  private final List<Long> refusedSequences = new CopyOnWriteArrayList<>();
  private volatile Runnable refusalAction = () -> {};

  @Test
  void confirmsUpToConfirmationLimit() throws Exception {
    ingress.isRefusingOrders = true;
    try (var client = connectClient()) {
      for (int count = 0; count < 4; count++) {
        client.submit(new byte[1]);
        client.awaitOutcomes(TIMEOUT);
      }
    }

    assertEquals(CONFIRMATION_LIMIT, ingress.confirmedSequence);
  }

  @Test
  void sendsEveryAcceptedOrderWhenBufferFills() throws Exception {
    try (var client = connectClient()) {
      long sequence;
      while ((sequence = client.submit(new byte[1024])) != GatewayClient.BACKPRESSURE) {
        assertTrue(sequence <= 34, "sequence " + sequence);
        while (ingress.lastReceivedSequence < sequence) {
          Thread.sleep(1);
        }
      }
    }
  }

  @Test
  void stopsAtOnceIfListenerClosesIt() throws Exception {
    ingress.isRefusingOrders = true;
    ingress.minRefusalCount = 3;
    var isSubmitRejected = new CompletableFuture<Boolean>();
    GatewayClient client = connectClient();
    refusalAction =
        () -> {
          client.close();
          try {
            client.submit(new byte[1]);
            isSubmitRejected.complete(false);
          } catch (GatewayException e) {
            isSubmitRejected.complete(true);
          }
        };

    for (int count = 0; count < 3; count++) {
      client.submit(new byte[1]);
    }

    assertTrue(isSubmitRejected.get());
    client.close();
    assertEquals(List.of(1L), refusedSequences);
    assertEquals(GatewayState.CLOSED, client.getState());
  }

  @Override
  public void onAcknowledged(long gatewaySequence, long sequence, long declaredBoundNs) {}

  @Override
  public void onRefused(long gatewaySequence, RefusalReason reason) {
    refusedSequences.add(gatewaySequence);
    refusalAction.run();
  }

  @Override
  public long getConfirmationLimit() {
    return CONFIRMATION_LIMIT;
  }

  private GatewayClient connectClient() throws GatewayException, InterruptedException {
    var network = new MemoryNetwork(System::nanoTime);
    network.listen(InetSocketAddress.createUnresolved("a", 1), Security.PLAIN, ignored -> ingress);
    var endpoints = List.of(new Endpoint("a", "a", "a", 1));
    var settings =
        GatewaySettings.create("acme", "token", 7, endpoints, ignored -> Security.PLAIN)
            .asPublisher()
            .withMaxBufferedBytes(32 << 10)
            .withLogonTimeout(TIMEOUT);
    return GatewayClient.connect(settings, this, network);
  }
}
