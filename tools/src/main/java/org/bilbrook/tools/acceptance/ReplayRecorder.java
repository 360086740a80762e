package org.bilbrook.tools.acceptance;

import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.participant.Delivery;
import org.bilbrook.client.participant.FeedException;
import org.bilbrook.client.participant.FeedListener;
import org.bilbrook.client.participant.FeedState;
import org.bilbrook.client.participant.ParticipantClient;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.transport.Poller;

/** A new participant that stores the whole feed, as the service has it after the last fault. */
final class ReplayRecorder implements FeedListener {
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(30);

  private final RecordingContext context;
  private final DataOutputStream output;
  private volatile long batchNumber;

  private ReplayRecorder(RecordingContext context, DataOutputStream output) {
    this.context = context;
    this.output = output;
  }

  /** Replays from sequence number 1 to the live end, and at least to {@code lastBatchNumber}. */
  static void recordReplay(RecordingContext context, Credentials credentials, long lastBatchNumber)
      throws IOException, InterruptedException {
    Path file = Manifest.getReplayFile(context.getOptions().outputDirectory());
    try (var output =
        new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file), 1 << 20))) {
      output.writeInt(Manifest.FORMAT_VERSION);
      var recorder = new ReplayRecorder(context, output);
      var settings = ParticipantSettings.createDefault().withStartSequence(1);
      try (var client = ParticipantClient.start(credentials, settings, recorder)) {
        BooleanSupplier isComplete =
            () -> client.getState() == FeedState.LIVE && recorder.batchNumber >= lastBatchNumber;
        while (!isComplete.getAsBoolean()) {
          long previous = recorder.batchNumber;
          if (!Poller.waitUntil(
              () -> recorder.batchNumber > previous || isComplete.getAsBoolean(),
              PROGRESS_TIMEOUT)) {
            context.reportError(
                "the replay stalled after batch " + previous + " of " + lastBatchNumber);
            return;
          }
        }
      }
    }
  }

  @Override
  public void onBatch(Delivery delivery) {
    BatchView batch = delivery.getBatch();
    byte[] bytes = new byte[batch.getLength()];
    batch.getBuffer().getBytes(batch.getOffset(), bytes);
    try {
      output.writeInt(bytes.length);
      output.write(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    batchNumber = batch.getBatchNumber();
  }

  @Override
  public void onError(FeedException error) {
    context.reportError("the replay failed: " + error);
  }
}
