package org.bilbrook.tools.load;

import java.util.function.Supplier;
import org.bilbrook.checker.DeliveryRecorder;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.participant.Delivery;
import org.bilbrook.client.participant.ParticipantClient;
import org.bilbrook.tools.network.ClientTimeline;

/** A participant whose client has its own thread. This object's monitor guards its state. */
final class ThreadedParticipant extends ParticipantApplication implements AutoCloseable {
  private final ThreadContext context;
  private final Supplier<ParticipantClient> clientFactory;
  private volatile ParticipantClient client;
  private Runnable recorderFlusher = () -> {};

  ThreadedParticipant(
      int index, Credentials credentials, long startSequence, ThreadContext context) {
    this(index, credentials, startSequence, context, createTimeline(index, context));
  }

  private ThreadedParticipant(
      int index,
      Credentials credentials,
      long startSequence,
      ThreadContext context,
      ClientTimeline timeline) {
    super(index, startSequence, context, timeline);
    this.context = context;
    clientFactory =
        () ->
            ParticipantClient.start(
                credentials, getSettings(), this, context.createDedicatedNetwork(timeline));
    client = clientFactory.get();
  }

  ThreadContext getContext() {
    return context;
  }

  /** Replaces the client with one that continues at its sequence number. */
  void restartClient() {
    client.close();
    onClientDropped(client);
    client = clientFactory.get();
  }

  @Override
  synchronized void startRecording(DeliveryRecorder recorder, FeedTap feedTap) {
    super.startRecording(recorder, feedTap);
    recorderFlusher = recorder::flush;
  }

  synchronized ClientStatus getStatus() {
    return createStatus(client);
  }

  @Override
  public synchronized void onBatch(Delivery delivery) {
    super.onBatch(delivery);
    recorderFlusher.run();
  }

  @Override
  public void close() {
    client.close();
  }
}
