package org.bilbrook.cli.engine;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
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
import org.bilbrook.client.participant.ParticipantClient;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.protocol.ResultLabel;

/**
 * Reads the order as a participant, and publishes each result exactly once without storing
 * anything.
 *
 * <p>The market is a deterministic function of the feed, so result {@code n} is always the same,
 * and it is published as gateway sequence number {@code n}. A logon fences the previous engine and
 * returns the first number that the log lacks, so a restarted engine replays the feed and skips the
 * results before that number. A production engine would start from its saved state.
 */
public final class ExampleEngine implements FeedListener {
  private static final long BACKPRESSURE_WAIT_NS = 1_000_000;

  private final Market market = new Market(this::publishResult);
  private final GatewayClient publisher;
  private final BlockingQueue<String> stopReasons;
  private final long firstUnpublishedNumber;
  private long resultCount;

  private ExampleEngine(GatewayClient publisher, BlockingQueue<String> stopReasons) {
    this.publisher = publisher;
    this.stopReasons = stopReasons;
    firstUnpublishedNumber = publisher.getNextGatewaySequence();
  }

  /**
   * Runs until the feed or the publisher's session ends, and returns the reason.
   *
   * @param credentials of a firm with the publisher and participant roles
   */
  public static String runEngine(Credentials credentials) throws IOException, InterruptedException {
    BlockingQueue<String> stopReasons = new LinkedBlockingQueue<>();
    GatewaySettings publisherSettings = GatewaySettings.create(credentials).asPublisher();
    ParticipantSettings feedSettings = ParticipantSettings.createDefault().withStartSequence(1);
    try (var publisher = GatewayClient.connect(publisherSettings, new Outcomes(stopReasons));
        var _ =
            ParticipantClient.start(
                credentials, feedSettings, new ExampleEngine(publisher, stopReasons))) {
      return stopReasons.take();
    }
  }

  @Override
  public void onBatch(Delivery delivery) {
    BatchView batch = delivery.getBatch();
    int payloadOffset = batch.getFirstPayloadOffset();
    for (int index = 0; index < batch.getOrderCount(); index++) {
      int length = batch.getPayloadLength(index);
      String text = batch.getBuffer().getStringWithoutLengthAscii(payloadOffset, length);
      payloadOffset += length;
      market.applyOrder(batch.getFirstSequence() + index, batch.getGatewayId(index), text);
    }
    for (int index = batch.getOrderCount(); index < batch.getRecordCount(); index++) {
      if (batch.isSessionEnd(index)) {
        market.cancelOrders(batch.getGatewayId(index));
      }
    }
  }

  @Override
  public void onError(FeedException error) {
    stopReasons.add("the feed ended: " + error.getMessage());
  }

  private void publishResult(ResultLabel label, String text) {
    if (++resultCount < firstUnpublishedNumber) {
      return;
    }
    try {
      while (publisher.submitResult(label, text.getBytes(US_ASCII)) == GatewayClient.BACKPRESSURE) {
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
      if (state.isFinal()) {
        stopReasons.add("the publisher is " + state + ": " + reason);
      }
    }
  }
}
