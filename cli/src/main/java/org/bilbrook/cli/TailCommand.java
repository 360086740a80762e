package org.bilbrook.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.participant.Delivery;
import org.bilbrook.client.participant.FeedException;
import org.bilbrook.client.participant.FeedListener;
import org.bilbrook.client.participant.FeedState;
import org.bilbrook.client.participant.ParticipantClient;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.client.recording.SignedRecorder;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.StreamNames;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Prints the feed, and can record it for {@code verify}. */
@Command(
    name = "tail",
    description = {
      "Print the feed, one order or result a line, until interrupted or --timeout expires.",
      "A payload that is UTF-8 text is printed as text, and any other in Base64.",
      "Another firm's private result has no payload."
    })
final class TailCommand implements Callable<Integer> {
  @Option(
      names = "--credentials",
      required = true,
      paramLabel = "FILE",
      description = "A participant's credentials file.")
  private Path credentialsFile = Path.of("");

  @Option(
      names = "--from",
      paramLabel = "N",
      description = "First sequence number, from 1; default: the next one to be released.")
  private @Nullable Long fromSequence;

  @Option(
      names = "--topics",
      paramLabel = "TOPIC,...",
      description = "Receive only these topics and the firm's private results; '' for none.")
  private @Nullable List<String> topics;

  @Option(
      names = "--from-snapshot",
      description = "Start each topic at its latest complete snapshot, or else its first result.")
  private boolean isFromSnapshot;

  @Option(
      names = "--events",
      description = "Also print halts, changes of firms and the time; only as jsonl.")
  private boolean isPrintingEvents;

  @Option(names = "--to", paramLabel = "N", description = "Stop after this sequence number.")
  private long toSequence = Long.MAX_VALUE;

  @Option(names = "--no-follow", description = "Stop on reaching the live end.")
  private boolean isStoppingAtLiveEnd;

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description = "jsonl (default), csv, or none to print nothing.")
  private FeedPrinter.Format format = FeedPrinter.Format.JSONL;

  @Option(
      names = "--record",
      paramLabel = "FILE",
      description =
          "Also write whole batches and the exchange's signatures to a file for 'verify'.")
  private @Nullable Path recordingFile;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "Longest time without a relay that supplies the feed; default: 15s.")
  private Duration timeout = Duration.ofSeconds(15);

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (fromSequence != null && (fromSequence < 1 || fromSequence > toSequence)) {
      throw new IllegalArgumentException(
          "--from must be at least 1 and at most --to, but is " + fromSequence);
    }
    if (toSequence < 1) {
      throw new IllegalArgumentException("--to must be at least 1, but is " + toSequence);
    }
    if (isPrintingEvents && format != FeedPrinter.Format.JSONL) {
      throw new IllegalArgumentException("--events needs --format jsonl");
    }
    ParticipantSettings settings = createSettings();
    Credentials credentials = Credentials.load(credentialsFile);
    try (var output =
        new Output(
            recordingFile == null
                ? null
                : new SignedRecorder(credentials, recordingFile, timeout))) {
      ParticipantClient client = ParticipantClient.start(credentials, settings, output);
      // Ctrl-C must not leave the end of the recording unsigned.
      Runtime.getRuntime().addShutdownHook(new Thread(output::closeAtShutdown));
      try {
        CompletableFuture.anyOf(output.liveEnd, output.completion).get();
        // In an idle market, no batch shows that --to has already passed.
        if (client.getNextSequence() > toSequence) {
          output.completion.complete(true);
        }
        output.completion.get();
      } finally {
        client.close();
      }
      return output.hasUnrecordedBatch ? BilbrookCommand.ERROR_EXIT_STATUS : 0;
    } catch (ExecutionException e) {
      throw new IOException(Objects.requireNonNull(e.getCause()).getMessage(), e);
    }
  }

  private ParticipantSettings createSettings() {
    ParticipantSettings settings =
        ParticipantSettings.createDefault()
            .withStartSequence(fromSequence == null ? ParticipantSettings.LIVE_END : fromSequence)
            .withConnectTimeout(timeout);
    settings = isPrintingEvents ? settings.withEvents() : settings;
    settings = recordingFile == null ? settings : settings.withOrdering();
    List<String> names = topics == null ? List.of() : splitTopics(topics);
    if (isFromSnapshot && (names.isEmpty() || fromSequence != null)) {
      throw new IllegalArgumentException("--from-snapshot needs --topics, and excludes --from");
    }
    if (topics == null) {
      return settings;
    }
    if (recordingFile != null) {
      throw new IllegalArgumentException("--record needs whole batches, and excludes --topics");
    }
    settings = settings.withTopics(names);
    return isFromSnapshot ? settings.withStartAtLatestSnapshot() : settings;
  }

  /** Splits at every comma. Picocli would interpret quotation marks, which a topic may contain. */
  static List<String> splitTopics(List<String> arguments) {
    List<String> names =
        arguments.stream()
            .flatMap(argument -> Arrays.stream(argument.split(",")))
            .map(name -> name.startsWith(StreamNames.BYTE_ORDER_MARK) ? name.substring(1) : name)
            .filter(name -> !name.isEmpty())
            .toList();
    for (String name : names) {
      if (Character.isSpaceChar(name.charAt(0))
          || Character.isSpaceChar(name.charAt(name.length() - 1))) {
        throw new IllegalArgumentException(
            "--topics has a space at the start or end of \"%.80s\"; separate topics only by commas"
                .formatted(name));
      }
    }
    return names;
  }

  private final class Output implements FeedListener, AutoCloseable {
    final CompletableFuture<Boolean> completion = new CompletableFuture<>();
    final CompletableFuture<Boolean> liveEnd = new CompletableFuture<>();
    volatile boolean hasUnrecordedBatch;
    private final FeedPrinter printer = new FeedPrinter(format, System.out, topics != null);
    private @Nullable SignedRecorder recording;

    Output(@Nullable SignedRecorder recording) throws IOException {
      this.recording = recording;
    }

    @Override
    public void onBatch(Delivery delivery) {
      if (completion.isDone()) {
        return;
      }
      BatchView batch = delivery.getBatch();
      try {
        recordBatch(delivery);
        if (completion.isDone()) {
          return;
        }
        if (isPrintingEvents) {
          printer.printEvents(delivery.getEvents(), batch.getBatchNumber());
        }
        printer.printDelivery(delivery, toSequence);
      } catch (IOException e) {
        completion.completeExceptionally(e);
      }
      if (System.out.checkError()) {
        completion.completeExceptionally(new IOException(BilbrookCommand.OUTPUT_ERROR_MESSAGE));
      } else if (batch.getNextSequence() > toSequence
          // With a slow reader of the output, the client may never report LIVE.
          || (isStoppingAtLiveEnd && delivery.isAtLiveEnd())) {
        completion.complete(true);
      }
    }

    @Override
    public void onStateChanged(FeedState state, String reason) {
      if (state == FeedState.LIVE && isStoppingAtLiveEnd) {
        completion.complete(true);
      } else if (state == FeedState.LIVE) {
        liveEnd.complete(true);
      } else if (state == FeedState.CONNECTING) {
        System.err.println("bilbrook: reconnecting: " + reason);
      }
    }

    @Override
    public void onError(FeedException error) {
      completion.completeExceptionally(error);
    }

    @Override
    public synchronized void close() throws IOException {
      try (SignedRecorder _ = recording) {
        recording = null;
      }
    }

    /** Stops the output first, which would otherwise continue beyond the recording. */
    synchronized void closeAtShutdown() {
      completion.complete(true);
      try {
        close();
      } catch (IOException e) {
        System.err.println("bilbrook: " + e.getMessage());
      }
    }

    /** A batch whose model has expired cannot be verified, so the recording starts after it. */
    private synchronized void recordBatch(Delivery delivery) throws IOException {
      if (recording != null && delivery.hasModel()) {
        recording.recordDelivery(delivery);
      } else if (recording != null && !hasUnrecordedBatch) {
        hasUnrecordedBatch = true;
        System.err.println(
            "bilbrook: the recording is incomplete: it omits the batches from sequence number "
                + delivery.getBatch().getFirstSequence()
                + " up to the next model, because their model is no longer retained");
      }
    }
  }
}
