package org.bilbrook.cli.engine;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.gateway.GatewayClient;
import org.bilbrook.client.gateway.GatewayException;
import org.bilbrook.client.gateway.GatewayListener;
import org.bilbrook.client.gateway.GatewaySettings;
import org.bilbrook.client.gateway.GatewayState;
import org.bilbrook.client.participant.Delivery;
import org.bilbrook.client.participant.FeedException;
import org.bilbrook.client.participant.FeedListener;
import org.bilbrook.client.participant.FeedState;
import org.bilbrook.client.participant.ParticipantClient;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.protocol.ResultCursor;
import org.bilbrook.protocol.ResultLabel;
import org.jspecify.annotations.Nullable;

/**
 * Reads the order as a participant, and publishes each result exactly once without storing
 * anything.
 *
 * <p>The market is a deterministic function of the feed, so result {@code n} is always the same.
 * Every engine starts as a standby: it replays the feed, and keeps the results that it has not yet
 * seen there. Once it is live and no other engine is, it logs on and reads its predecessor's last
 * outcomes. When the feed has shown the last acknowledged result, it publishes the remaining ones.
 * A production engine would start from its saved state.
 */
public final class ExampleEngine implements FeedListener {
  private static final long BACKPRESSURE_WAIT_NS = 1_000_000;
  private static final long LOGON_INTERVAL_MS = 250;

  private record Result(ResultLabel label, String text) {}

  private final Market market;
  private final BlockingQueue<String> stopReasons = new LinkedBlockingQueue<>();
  private final ArrayDeque<Result> unpublishedResults = new ArrayDeque<>();
  private final int gatewayId;
  private GatewaySettings settings;
  private @Nullable GatewayClient publisher;

  // The number of this gateway's results that the feed has shown, and the last one's sequence.
  private long seenCount;
  private long lastSeenSequence;

  private long feedEpoch;

  /** The sequence number of this gateway's last result that the log had at the logon. */
  private long lastPublishedSequence = Long.MAX_VALUE;

  private ExampleEngine(GatewaySettings settings, Map<String, Instant> closureTimes) {
    market = new Market(this::addResult, closureTimes);
    this.settings = settings;
    gatewayId = settings.gatewayId();
  }

  /**
   * Runs until the feed or the publisher's session ends, and returns the reason.
   *
   * @param credentials of a firm with the publisher and participant roles
   * @param closureTimes by product; every engine of one gateway needs the same
   */
  public static String runEngine(Credentials credentials, Map<String, Instant> closureTimes)
      throws IOException, InterruptedException {
    return runEngine(credentials, GatewaySettings.create(credentials), closureTimes);
  }

  static String runEngine(
      Credentials credentials, GatewaySettings gateway, Map<String, Instant> closureTimes)
      throws IOException, InterruptedException {
    ParticipantSettings feedSettings =
        ParticipantSettings.createDefault().withStartSequence(1).withEvents();
    var engine = new ExampleEngine(gateway.asStandbyPublisher(), closureTimes);
    try (var feed = ParticipantClient.start(credentials, feedSettings, engine)) {
      while (true) {
        String reason = engine.stopReasons.poll(LOGON_INTERVAL_MS, TimeUnit.MILLISECONDS);
        if (reason != null) {
          return reason;
        }
        var outcomes = new Outcomes();
        try (GatewayClient client =
            feed.getState() == FeedState.LIVE ? engine.tryLogOn(outcomes) : null) {
          if (client != null) {
            if (engine.awaitEarlierOutcomes(client)) {
              engine.startPublishing(client, outcomes.lastSequence);
            }
            return engine.stopReasons.take();
          }
        }
      }
    }
  }

  @Override
  public synchronized void onBatch(Delivery delivery) {
    if (delivery.isResultsOnly()) {
      throw new IllegalStateException(
          "the feed has no orders; the firm needs the role participant");
    }
    feedEpoch = delivery.getPosition().epoch();
    BatchView batch = delivery.getBatch();
    delivery.getEvents().forEach(market::applyEvent);
    int payloadOffset = batch.getFirstPayloadOffset();
    for (int index = 0; index < batch.getOrderCount(); index++) {
      int length = batch.getPayloadLength(index);
      String text = batch.getBuffer().getStringWithoutLengthAscii(payloadOffset, length);
      payloadOffset += length;
      market.applyOrder(
          batch.getFirstSequence() + index,
          batch.getGatewayId(index),
          text,
          batch.isCancelOnly(index));
    }
    for (int index = batch.getOrderCount(); index < batch.getRecordCount(); index++) {
      if (batch.isSessionEnd(index)) {
        market.cancelOrders(batch.getGatewayId(index));
      }
    }
    if (lastSeenSequence < lastPublishedSequence) {
      skipPublishedResults(delivery.getResults());
    }
    publishResults();
  }

  @Override
  public void onError(FeedException error) {
    stopReasons.add("the feed ended: " + error.getMessage());
  }

  /** Returns null unless the logon succeeds, as while another engine is live or no ingress is. */
  private @Nullable GatewayClient tryLogOn(Outcomes outcomes)
      throws GatewayException, InterruptedException {
    try {
      // A refusal also takes a gateway sequence number, so no unseen result has a lower one.
      GatewayClient client =
          GatewayClient.connect(settings.withOutcomesFrom(getSeenCount() + 1), outcomes);
      var _ = outcomes.stopReason.thenAccept(stopReasons::add);
      return client;
    } catch (GatewayException e) {
      if (outcomes.isRejected) {
        throw e;
      }
      if (!e.getAdvertisedIngresses().isEmpty()) {
        // The ingresses in the credentials may all be replaced before this engine takes over.
        settings = settings.withIngresses(e.getAdvertisedIngresses());
      }
      if (!e.isOccupied()) {
        System.err.println("bilbrook: repeating the logon: " + e.getMessage());
      }
      return null;
    }
  }

  /** If an engine with other rules has published, continuing would lose or repeat results. */
  private void skipPublishedResults(ResultCursor results) {
    while (results.next()) {
      if (results.getGatewayId() == gatewayId) {
        Result expected = unpublishedResults.pollFirst();
        if (expected == null
            || !Objects.equals(expected.label().getTopic(), results.getTopic())
            || !expected.text().equals(new String(results.copyPayload(), US_ASCII))) {
          throw new IllegalStateException(
              "the result with sequence number %d differs from this engine's; its publisher had other rules or gate closures"
                  .formatted(results.getSequence()));
        }
        seenCount++;
        lastSeenSequence = results.getSequence();
      }
    }
  }

  private synchronized long getSeenCount() {
    return seenCount;
  }

  /** Returns false if the engine must stop first. */
  private boolean awaitEarlierOutcomes(GatewayClient client)
      throws GatewayException, InterruptedException {
    while (stopReasons.isEmpty()) {
      try {
        client.awaitOutcomes(Duration.ofMillis(LOGON_INTERVAL_MS));
        return true;
      } catch (TimeoutException _) {
        // The service is in an outage.
      }
    }
    return false;
  }

  private synchronized void startPublishing(GatewayClient client, long lastSequence) {
    publisher = client;
    lastPublishedSequence = lastSequence;
    publishResults();
  }

  private void addResult(ResultLabel label, String text) {
    unpublishedResults.addLast(new Result(label, text));
  }

  /** After a restore, the logon can succeed before the feed shows which orders were lost. */
  private void publishResults() {
    while (publisher != null
        && publisher.getEpoch() == feedEpoch
        && lastSeenSequence >= lastPublishedSequence
        && !unpublishedResults.isEmpty()) {
      submitResult(publisher, unpublishedResults.removeFirst());
    }
  }

  private static void submitResult(GatewayClient client, Result result) {
    try {
      while (client.submitResult(result.label(), result.text().getBytes(US_ASCII))
          == GatewayClient.BACKPRESSURE) {
        LockSupport.parkNanos(BACKPRESSURE_WAIT_NS);
      }
    } catch (GatewayException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The listener of one logon attempt. */
  private static final class Outcomes implements GatewayListener {
    final CompletableFuture<String> stopReason = new CompletableFuture<>();
    volatile boolean isRejected;
    volatile long lastSequence;
    private long firstOwnGatewaySequence;

    @Override
    public void onLoggedOn(long nextGatewaySequence) {
      firstOwnGatewaySequence = nextGatewaySequence;
    }

    @Override
    public void onAcknowledged(long gatewaySequence, long sequence, long declaredBoundNs) {
      lastSequence = sequence;
    }

    @Override
    public void onRefused(long gatewaySequence, RefusalReason reason) {
      if (gatewaySequence >= firstOwnGatewaySequence) {
        stopReason.complete("result " + gatewaySequence + " was refused: " + reason);
      }
    }

    @Override
    public void onStateChanged(GatewayState state, String reason) {
      if (state == GatewayState.REJECTED) {
        isRejected = true;
      }
      if (state.isFinal()) {
        stopReason.complete("the publisher is " + state + ": " + reason);
      }
    }
  }
}
