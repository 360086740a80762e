package org.bilbrook.tools.load;

import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.checker.DeliveryEvent;
import org.bilbrook.checker.DeliveryRecorder;
import org.bilbrook.client.participant.Delivery;
import org.bilbrook.client.participant.FeedException;
import org.bilbrook.client.participant.FeedListener;
import org.bilbrook.client.participant.FeedState;
import org.bilbrook.client.participant.ParticipantClient;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.tools.network.ClientTimeline;
import org.jspecify.annotations.Nullable;

/** One participant's application, which checksums and records every batch. */
class ParticipantApplication implements FeedListener {
  /** A replayed batch that arrived before {@link #startRecording}. */
  private record PendingDelivery(BatchView batch, DeliveryEvent event) {}

  private final int index;
  private final ThreadContext context;
  private final ClientTimeline timeline;
  private final ParticipantSettings settings;
  private final DeliveryConverter converter;
  private final boolean expectsReplay;
  private final List<PendingDelivery> pendingDeliveries = new ArrayList<>();
  private final DisconnectCounter disconnects = new DisconnectCounter();

  private @Nullable DeliveryRecorder recorder;
  private @Nullable FeedTap feedTap;
  private long nextSequence;
  private long lastOrderTimeNs;
  private long feedBytes;
  private long feedRecordCount;
  private boolean hasRestarted;

  ParticipantApplication(
      int index, long startSequence, ThreadContext context, ClientTimeline timeline) {
    this.index = index;
    this.context = context;
    this.timeline = timeline;
    converter = new DeliveryConverter(index);
    nextSequence = startSequence;
    expectsReplay = startSequence != ParticipantSettings.LIVE_END;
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
    for (PendingDelivery pending : pendingDeliveries) {
      newFeedTap.offerBatch(pending.batch(), pending.event().digest);
      newRecorder.onDelivered(pending.event());
    }
    pendingDeliveries.clear();
  }

  static ClientTimeline createTimeline(int index, ThreadContext context) {
    return ClientTimeline.createHolding(
        context.getTrueClock(),
        context.getWorkload().createParticipantPath(index),
        context.getWorkload().createParticipantOscillator(index));
  }

  /** Returns the settings of a client that continues this application's feed. */
  final ParticipantSettings getSettings() {
    return settings.withStartSequence(nextSequence);
  }

  void onClientDropped(ParticipantClient client) {
    nextSequence = client.getNextSequence();
    hasRestarted = true;
  }

  ClientStatus createStatus(@Nullable ParticipantClient client) {
    String relayName = client == null ? "" : client.getRelayName();
    return new ClientStatus(
        index,
        relayName,
        client != null && client.getState() == FeedState.LIVE,
        true,
        0,
        0,
        0,
        Math.max(0, nextSequence - 1),
        lastOrderTimeNs,
        disconnects.updateCount(relayName),
        feedBytes,
        feedRecordCount);
  }

  /**
   * The delivery time is the library's reading after decryption, immediately before this call. The
   * late mark was decided on that reading, so a preemption in between is not a missing mark.
   */
  @Override
  public void onBatch(Delivery delivery) {
    BatchView batch = delivery.getBatch();
    nextSequence = batch.getNextSequence();
    feedBytes += batch.getLength();
    feedRecordCount += batch.getRecordCount();
    if (batch.getRecordCount() > 0) {
      lastOrderTimeNs = batch.getCorrectedTimeNs(batch.getRecordCount() - 1);
    }
    if (recorder == null || feedTap == null) {
      if (expectsReplay) {
        pendingDeliveries.add(copyDelivery(delivery));
        return;
      }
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

  private PendingDelivery copyDelivery(Delivery delivery) {
    BatchView batch = delivery.getBatch();
    var buffer = new UnsafeBuffer(new byte[batch.getLength()]);
    buffer.putBytes(0, batch.getBuffer(), batch.getOffset(), batch.getLength());
    var batchCopy = new BatchView();
    batchCopy.wrap(buffer, 0, batch.getLength());
    // A converter reuses its event, so each pending delivery needs its own.
    return new PendingDelivery(
        batchCopy,
        new DeliveryConverter(index)
            .convertDelivery(delivery, timeline.toTrueTimeNs(delivery.getDeliveryTimeNs()), false));
  }

  @Override
  public void onStateChanged(FeedState state, String reason) {
    disconnects.recordState(state == FeedState.LIVE || state == FeedState.REPLAYING);
  }

  @Override
  public void onError(FeedException error) {
    context.reportClientError("participant " + index + " failed: " + error.getMessage());
  }
}
