package org.bilbrook.cli;

import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.ArrayList;
import java.util.List;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.participant.Delivery;
import org.bilbrook.client.participant.FeedException;
import org.bilbrook.client.participant.FeedListener;
import org.bilbrook.client.participant.ParticipantClient;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.protocol.BatchView;

/** Records the payloads of the feed from sequence number 1. */
final class FeedRecorder implements FeedListener, AutoCloseable {
  private final List<String> payloads = new ArrayList<>();
  private final ParticipantClient client;
  private String error;

  FeedRecorder(Credentials credentials) {
    client =
        ParticipantClient.start(
            credentials, ParticipantSettings.createDefault().withStartSequence(1), this);
  }

  /** Waits for the first {@code count} payloads, and returns them. */
  List<String> awaitPayloads(int count) {
    Polling.waitUntil("the feed has " + count + " orders", () -> getPayloadCount() >= count);
    synchronized (this) {
      return List.copyOf(payloads.subList(0, count));
    }
  }

  synchronized String getError() {
    return error;
  }

  @Override
  public synchronized void onBatch(Delivery delivery) {
    BatchView batch = delivery.getBatch();
    if (batch.getFirstSequence() != payloads.size() + 1) {
      error = "sequence number " + batch.getFirstSequence() + " follows " + payloads.size();
    }
    int offset = batch.getFirstPayloadOffset();
    for (int index = 0; index < batch.getRecordCount(); index++) {
      int length = batch.getPayloadLength(index);
      payloads.add(batch.getBuffer().getStringWithoutLengthUtf8(offset, length));
      offset += length;
    }
  }

  @Override
  public synchronized void onError(FeedException exception) {
    error = exception.getMessage();
  }

  @Override
  public void close() {
    client.close();
  }

  private synchronized int getPayloadCount() {
    assertNull(error);
    return payloads.size();
  }
}
