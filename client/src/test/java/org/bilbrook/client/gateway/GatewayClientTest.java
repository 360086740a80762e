package org.bilbrook.client.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.bilbrook.client.Endpoint;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.transport.EventLoop;
import org.bilbrook.transport.IdlePolicy;
import org.bilbrook.transport.MemoryNetwork;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.NioNetwork;
import org.bilbrook.transport.Security;
import org.junit.jupiter.api.Assertions;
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
  void signalsBackpressureAtSequenceLimit() throws Exception {
    ingress.sequenceLimit = 2;
    try (var client = connectClient()) {
      assertEquals(1, client.submit(new byte[1]));
      assertEquals(GatewayClient.BACKPRESSURE, client.submit(new byte[1]));
    }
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

  @Test
  void awaitOutcomesReturnsIfListenerClosesClientOnLastOutcome() throws Exception {
    ingress.isRefusingOrders = true;
    try (GatewayClient client = connectClient()) {
      refusalAction = client::close;
      client.submit(new byte[1]);

      client.awaitOutcomes(TIMEOUT);

      assertEquals(List.of(1L), refusedSequences);
    }
  }

  @Test
  void awaitOutcomesWaitsForListenerThatHasClosedClient() throws Exception {
    ingress.isRefusingOrders = true;
    var closeCall = new CompletableFuture<Boolean>();
    var listenerReturn = new CompletableFuture<Boolean>();
    GatewayClient client = connectClient();
    refusalAction =
        () -> {
          client.close();
          closeCall.complete(true);
          listenerReturn.join();
        };
    client.submit(new byte[1]);
    closeCall.get();

    try {
      assertThrows(TimeoutException.class, () -> client.awaitOutcomes(Duration.ZERO));
    } finally {
      listenerReturn.complete(true);
    }
    client.awaitOutcomes(TIMEOUT);
  }

  @Test
  void awaitOutcomesThrowsIfListenerClosesClientBeforeLastOutcome() throws Exception {
    ingress.isRefusingOrders = true;
    ingress.minRefusalCount = 2;
    try (GatewayClient client = connectClient()) {
      refusalAction = client::close;
      client.submit(new byte[1]);
      client.submit(new byte[1]);

      assertThrows(GatewayException.class, () -> client.awaitOutcomes(TIMEOUT));
    }
  }

  @Test
  void closeSendsUnstampedOrders() throws Exception {
    var maxTimeNs = new AtomicLong(Long.MAX_VALUE);
    var clientNetwork = new NioNetwork(() -> Math.min(System.nanoTime(), maxTimeNs.get()));
    var network = new NioNetwork();
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    int port =
        network.listen(address, Security.PLAIN, ignored -> ingress).getLocalAddress().getPort();
    try (var unused =
        EventLoop.start("ingress", network, IdlePolicy.BLOCKING, Assertions::fail, List.of())) {
      try (var client = connectClient(new Endpoint("a", "a", "127.0.0.1", port), clientNetwork)) {
        maxTimeNs.set(System.nanoTime()); // No further frame becomes due.
        for (int count = 0; count < 3; count++) {
          client.submitUnstamped(new byte[1]);
        }
      }

      ingress.closeReason.get();

      assertEquals(3, ingress.lastReceivedSequence);
    }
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
    return connectClient(new Endpoint("a", "a", "a", 1), network);
  }

  private GatewayClient connectClient(Endpoint endpoint, Network network)
      throws GatewayException, InterruptedException {
    var endpoints = List.of(endpoint);
    var settings =
        GatewaySettings.create("acme", "token", 7, endpoints, ignored -> Security.PLAIN)
            .asPublisher()
            .withMaxBufferedBytes(32 << 10)
            .withLogonTimeout(TIMEOUT);
    return GatewayClient.connect(settings, this, network);
  }
}
