package org.bilbrook.tools.load;

import java.util.Objects;
import org.bilbrook.checker.DeliveryEvent;
import org.bilbrook.checker.DeliveryRecorder;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.participant.BatchDecryptor;
import org.bilbrook.client.participant.Delivery;
import org.bilbrook.client.participant.FeedException;
import org.bilbrook.client.participant.FeedListener;
import org.bilbrook.client.participant.FeedState;
import org.bilbrook.client.participant.ParticipantClient;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.tools.network.ClientTimeline;
import org.bilbrook.tools.network.ImpairedNetwork;
import org.jspecify.annotations.Nullable;

/**
 * Receives, decrypts and checksums every batch through the client library. After a kill it resumes
 * from the sequence number that it had reached, as an application that saves its position would.
 */
final class SimulatedParticipant extends SimulatedClient implements FeedListener {
  private final int index;
  private final Credentials credentials;
  private final ParticipantSettings settings;
  private final BatchDecryptor decryptor;
  private final DeliveryConverter converter;

  private @Nullable ParticipantClient client;
  private @Nullable DeliveryRecorder recorder;
  private @Nullable FeedTap feedTap;
  private long nextSequence;
  private boolean hasRestarted;

  SimulatedParticipant(
      int index,
      Credentials credentials,
      long startSequence,
      ThreadContext context,
      BatchDecryptor decryptor) {
    super(
        context,
        ClientTimeline.createHolding(
            context.getTrueClock(),
            context.getWorkload().createParticipantPath(index),
            context.getWorkload().createParticipantOscillator(index)));
    this.index = index;
    converter = new DeliveryConverter(index);
    this.credentials = credentials;
    this.decryptor = decryptor;
    nextSequence = startSequence;
    ParticipantSettings defaults = ParticipantSettings.createDefault();
    settings =
        context
            .getWorkload()
            .createParticipantClock(index)
            .map(
                clock ->
                    defaults.withClockSource(new SimulatedClockSource(clock, timeline, context)))
            .orElse(defaults);
  }

  void startRecording(DeliveryRecorder newRecorder, FeedTap newFeedTap) {
    recorder = newRecorder;
    feedTap = newFeedTap;
  }

  @Override
  int doWork(long trueClockNs) {
    if (client == null || !isRunning()) {
      return 0;
    }
    return client.doWork(timeline.toMonotonicNs(timeline.advanceTo(trueClockNs)));
  }

  @Override
  long computeDelayNs(long nowNs) {
    return Objects.requireNonNull(client).getNextDeadlineNs() - timeline.toMonotonicNs(nowNs);
  }

  @Override
  ClientStatus getStatus() {
    return new ClientStatus(
        index,
        client == null ? "" : client.getRelayName(),
        client != null && client.getState() == FeedState.LIVE,
        true,
        0,
        0,
        0,
        Math.max(0, nextSequence - 1));
  }

  @Override
  void startLibrary(ImpairedNetwork network) {
    client =
        new ParticipantClient(
            credentials, settings.withStartSequence(nextSequence), network, decryptor, this);
  }

  @Override
  void dropLibrary() {
    nextSequence = Objects.requireNonNull(client).getNextSequence();
    hasRestarted = true;
    client = null;
  }

  /**
   * The delivery time is the library's reading after decryption, immediately before this call. The
   * late mark was decided on that reading, so a preemption in between is not a missing mark.
   */
  @Override
  public void onBatch(Delivery delivery) {
    BatchView batch = delivery.getBatch();
    nextSequence = batch.getNextSequence();
    if (recorder == null || feedTap == null) {
      context.reportClientError(
          "participant " + index + " received a batch before the load: the cluster is in use");
      return;
    }
    // Decoding every model in every participant would add to the measured latency.
    DeliveryEvent event =
        converter.convertDelivery(
            delivery,
            timeline.toTrueTimeNs(delivery.getDeliveryTimeNs()),
            index == 0 || hasRestarted);
    feedTap.offerBatch(batch, event.digest);
    context.markUnflushedEvents();
    recorder.onDelivered(event);
  }

  @Override
  public void onError(FeedException error) {
    context.reportClientError("participant " + index + " failed: " + error.getMessage());
  }
}
