package org.bilbrook.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.gateway.GatewayClient;
import org.bilbrook.client.gateway.GatewayException;
import org.bilbrook.client.gateway.GatewayListener;
import org.bilbrook.client.gateway.GatewaySettings;
import org.bilbrook.client.gateway.GatewayState;
import org.bilbrook.protocol.RefusalReason;

/** Submits an order each millisecond, whose payload is "gateway id:gateway sequence number". */
final class OrderSender implements GatewayListener, AutoCloseable {
  private final int gatewayId;
  private final NavigableMap<Long, String> acknowledgements = new ConcurrentSkipListMap<>();
  private final Set<RefusalReason> refusalReasons = ConcurrentHashMap.newKeySet();
  private final ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor();
  private final GatewayClient client;

  OrderSender(Credentials credentials, int gatewayId)
      throws GatewayException, InterruptedException {
    this.gatewayId = gatewayId;
    client =
        GatewayClient.connect(
            GatewaySettings.create(credentials, gatewayId).withLogonTimeout(Polling.TIMEOUT), this);
    var _ = scheduler.scheduleWithFixedDelay(this::submitOrder, 0, 1, TimeUnit.MILLISECONDS);
  }

  /** Has at least {@code count} orders acknowledged, and returns their payloads in sequence. */
  static List<String> sendOrders(
      Credentials credentials, int gatewayId, long expectedFirstSequence, int count)
      throws Exception {
    try (var sender = new OrderSender(credentials, gatewayId)) {
      sender.awaitAcknowledgements(count);
      sender.finishSending();
      return mergeAcknowledgements(expectedFirstSequence, sender);
    }
  }

  /** Returns the payloads of all senders in sequence, and checks that no number is skipped. */
  static List<String> mergeAcknowledgements(long firstSequence, OrderSender... senders) {
    NavigableMap<Long, String> merged = new ConcurrentSkipListMap<>();
    for (OrderSender sender : senders) {
      sender.acknowledgements.forEach(
          (sequence, payload) -> merged.merge(sequence, payload, String::concat));
    }
    assertEquals(firstSequence, merged.firstKey());
    assertEquals(firstSequence + merged.size() - 1, merged.lastKey());
    return List.copyOf(merged.values());
  }

  /** Waits until {@code count} more orders have been acknowledged. */
  void awaitAcknowledgements(int count) {
    int expectedCount = acknowledgements.size() + count;
    Polling.waitUntil(
        "gateway " + gatewayId + " has " + expectedCount + " acknowledgements",
        () -> acknowledgements.size() >= expectedCount);
  }

  /** Stops submitting, and waits for every outcome. */
  void finishSending() throws Exception {
    scheduler.close();
    client.awaitOutcomes(Polling.TIMEOUT);
  }

  boolean hasRefusal(RefusalReason reason) {
    return refusalReasons.contains(reason);
  }

  long getEpoch() {
    return client.getEpoch();
  }

  GatewayState getState() {
    return client.getState();
  }

  @Override
  public void onAcknowledged(long gatewaySequence, long sequence, long declaredBoundNs) {
    acknowledgements.merge(sequence, gatewayId + ":" + gatewaySequence, String::concat);
  }

  @Override
  public void onRefused(long gatewaySequence, RefusalReason reason) {
    refusalReasons.add(reason);
  }

  @Override
  public void close() {
    scheduler.close();
    client.close();
  }

  private void submitOrder() {
    try {
      client.submit(
          (gatewayId + ":" + client.getNextGatewaySequence()).getBytes(StandardCharsets.UTF_8));
    } catch (GatewayException e) {
      scheduler.shutdown();
    }
  }
}
