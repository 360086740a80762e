package org.bilbrook.tools.acceptance;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.bilbrook.checker.DeliveryRecorder;
import org.bilbrook.client.participant.Delivery;
import org.bilbrook.client.participant.FeedException;
import org.bilbrook.client.participant.FeedListener;
import org.bilbrook.client.participant.FeedState;
import org.bilbrook.client.participant.ParticipantClient;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.tools.load.DeliveryConverter;
import org.bilbrook.transport.Poller;

/** A new participant that reads the whole feed, as the service has it after the last fault. */
final class ReplayRecorder implements FeedListener {
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(30);

  private final RecordingContext context;
  private final DeliveryRecorder recorder;
  private final DeliveryConverter converter;

  private ReplayRecorder(
      RecordingContext context, DeliveryRecorder recorder, int participantIndex) {
    this.context = context;
    this.recorder = recorder;
    converter = new DeliveryConverter(participantIndex);
  }

  /** Replays from sequence number 1 to the live end, and at least to {@code lastSequence}. */
  static void recordReplay(
      RecordingContext context, Firms firms, DeliveryRecorder recorder, long lastSequence)
      throws InterruptedException {
    if (lastSequence == 0) {
      context.reportFailure("the feed has no record");
    }
    var listener = new ReplayRecorder(context, recorder, firms.participants().size());
    var settings = ParticipantSettings.createDefault().withStartSequence(1);
    try (var client =
        ParticipantClient.start(firms.participants().getFirst(), settings, listener)) {
      BooleanSupplier isComplete =
          () -> client.getState() == FeedState.LIVE && client.getNextSequence() > lastSequence;
      while (!isComplete.getAsBoolean()) {
        long sequence = client.getNextSequence();
        if (!Poller.waitUntil(
            () -> client.getNextSequence() > sequence || isComplete.getAsBoolean(),
            PROGRESS_TIMEOUT)) {
          context.reportFailure(
              "the replay stalled at sequence " + sequence + " of " + lastSequence);
          return;
        }
      }
    }
  }

  @Override
  public void onBatch(Delivery delivery) {
    long timeNs = context.getClock().toTrueTimeNs(delivery.getDeliveryTimeNs());
    recorder.flush();
    recorder.onDelivered(converter.convertDelivery(delivery, timeNs, true));
  }

  @Override
  public void onError(FeedException error) {
    context.reportFailure("the replay failed: " + error);
  }
}
