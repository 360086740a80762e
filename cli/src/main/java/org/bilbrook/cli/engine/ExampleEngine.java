package org.bilbrook.cli.engine;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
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
import org.bilbrook.protocol.ResultLabel;
import org.jspecify.annotations.Nullable;

/**
 * Reads the order as a participant, and publishes each result exactly once without storing
 * anything.
 *
 * <p>The market is a deterministic function of the feed, so result {@code n} is always the same,
 * and it is published as gateway sequence number {@code n}. Every engine starts as a standby: it
 * replays the feed, and keeps the results that it has not yet seen there. Once it is live and no
 * other engine is, its logon returns the first number that the log lacks, and it publishes from
 * there. A production engine would start from its saved state.
 */
public final class ExampleEngine implements FeedListener {
  private static final long BACKPRESSURE_WAIT_NS = 1_000_000;
  private static final long LOGON_INTERVAL_MS = 250;

  private record Result(long number, ResultLabel label, String text) {}

  private final Market market;
  private final BlockingQueue<String> stopReasons = new LinkedBlockingQueue<>();
  private final ArrayDeque<Result> unpublishedResults = new ArrayDeque<>();
  private final int gatewayId;
  private @Nullable GatewayClient publisher;
  private long resultCount;

  /** The number of this gateway's results that the log is known to have. */
  private long publishedCount;

  private ExampleEngine(int gatewayId, Map<String, Instant> closureTimes) {
    market = new Market(this::addResult, closureTimes);
    this.gatewayId = gatewayId;
  }

  /**
   * Runs until the feed or the publisher's session ends, and returns the reason.
   *
   * @param credentials of a firm with the publisher and participant roles
   * @param closureTimes by product; every engine of one gateway needs the same
   */
  public static String runEngine(Credentials credentials, Map<String, Instant> closureTimes)
      throws IOException, InterruptedException {
    GatewaySettings settings = GatewaySettings.create(credentials).asStandbyPublisher();
    ParticipantSettings feedSettings =
        ParticipantSettings.createDefault().withStartSequence(1).withEvents();
    var engine = new ExampleEngine(settings.gatewayId(), closureTimes);
    try (var feed = ParticipantClient.start(credentials, feedSettings, engine)) {
      while (true) {
        String reason = engine.stopReasons.poll(LOGON_INTERVAL_MS, TimeUnit.MILLISECONDS);
        if (reason != null) {
          return reason;
        }
        try (GatewayClient client =
            feed.getState() == FeedState.LIVE ? engine.tryLogOn(settings) : null) {
          if (client != null) {
            engine.startPublishing(client);
            return engine.stopReasons.take();
          }
        }
      }
    }
  }

  @Override
  public synchronized void onBatch(Delivery delivery) {
    BatchView batch = delivery.getBatch();
    batch.decodeEvents().forEach(market::applyEvent);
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
      } else if (publisher == null && batch.getGatewayId(index) == gatewayId) {
        publishedCount++;
      }
    }
    publishResults();
  }

  @Override
  public void onError(FeedException error) {
    stopReasons.add("the feed ended: " + error.getMessage());
  }

  /** Returns null while another engine is live. */
  private @Nullable GatewayClient tryLogOn(GatewaySettings settings)
      throws GatewayException, InterruptedException {
    try {
      return GatewayClient.connect(settings, new Outcomes(stopReasons));
    } catch (GatewayException e) {
      if (e.isOccupied()) {
        return null;
      }
      throw e;
    }
  }

  private synchronized void startPublishing(GatewayClient client) {
    publisher = client;
    publishedCount = client.getNextGatewaySequence() - 1;
    publishResults();
  }

  private void addResult(ResultLabel label, String text) {
    unpublishedResults.addLast(new Result(++resultCount, label, text));
  }

  private void publishResults() {
    while (!unpublishedResults.isEmpty()
        && (publisher != null || unpublishedResults.getFirst().number() <= publishedCount)) {
      Result result = unpublishedResults.removeFirst();
      if (publisher != null && result.number() > publishedCount) {
        submitResult(publisher, result);
      }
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

  private record Outcomes(BlockingQueue<String> stopReasons) implements GatewayListener {
    @Override
    public void onAcknowledged(long gatewaySequence, long sequence, long declaredBoundNs) {}

    @Override
    public void onRefused(long gatewaySequence, RefusalReason reason) {
      stopReasons.add("result " + gatewaySequence + " was refused: " + reason);
    }

    @Override
    public void onStateChanged(GatewayState state, String reason) {
      if (state.isFinal() && state != GatewayState.OCCUPIED) {
        stopReasons.add("the publisher is " + state + ": " + reason);
      }
    }
  }
}
