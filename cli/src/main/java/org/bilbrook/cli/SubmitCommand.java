package org.bilbrook.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import org.agrona.LangUtil;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.gateway.GatewayClient;
import org.bilbrook.client.gateway.GatewaySettings;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Submits orders from standard input and prints their outcomes. */
@Command(
    name = "submit",
    description = {
      "Submit orders from standard input, and print one outcome for each, both as JSON Lines.",
      "An input line is {\"payload\": \"text\"} or {\"payload_base64\": \"AAEC\"}.",
      "An order can have \"cancel_only\": true.",
      "A result can also have \"topic\", \"recipient\" (a firm) and \"snapshot\": true. A snapshot",
      "ends with \"snapshot_end\": true or before another result, but not at the end of the input.",
      "Exit status: 0, all acknowledged; 1, an order was refused; 2, an error."
    })
final class SubmitCommand implements Callable<Integer> {
  private static final long BACKPRESSURE_DELAY_NS = TimeUnit.MICROSECONDS.toNanos(100);

  /** After a pause in the input, at most this much of the unused rate is made up for. */
  private static final long MAX_BURST_NS = TimeUnit.MILLISECONDS.toNanos(1);

  private static final long SUPERVISION_INTERVAL_MS = 100;

  private final OrderResubmitter resubmitter = new OrderResubmitter(System::nanoTime);

  @Option(
      names = "--credentials",
      required = true,
      paramLabel = "FILE",
      description = "The firm's credentials file.")
  private @Nullable Path credentialsFile;

  @Option(
      names = "--gateway",
      paramLabel = "ID",
      description = "Gateway identifier; default: the firm's first. Fences its current client.")
  private @Nullable Integer gatewayId;

  @Option(names = "--publisher", description = "Publish results instead of orders.")
  private boolean isPublisher;

  @Option(
      names = "--standby",
      description = "With --publisher: fail instead of fencing a live publisher.")
  private boolean isStandby;

  @Option(
      names = "--unconfirmed",
      description = "First print the outcomes that an earlier client did not confirm.")
  private boolean isPrintingUnconfirmed;

  @Option(
      names = "--outcomes-from",
      paramLabel = "N",
      description =
          "First print the outcomes from this gateway sequence number on, confirmed or not.")
  private @Nullable Long outcomesFrom;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Most orders a second, for a firm with a rate limit; default: 0, no limit.")
  private long maxOrdersPerSecond;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "Longest wait for the logon or an outcome; default: 15s.")
  private Duration timeout = Duration.ofSeconds(15);

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (maxOrdersPerSecond < 0) {
      throw new IllegalArgumentException(
          "--rate must not be negative, but is " + maxOrdersPerSecond);
    }
    if (outcomesFrom != null && outcomesFrom < 1) {
      throw new IllegalArgumentException(
          "--outcomes-from must be at least 1, but is " + outcomesFrom);
    }
    if (outcomesFrom != null && isPrintingUnconfirmed) {
      throw new IllegalArgumentException(
          "--outcomes-from and --unconfirmed are mutually exclusive");
    }
    if (isStandby && !isPublisher) {
      throw new IllegalArgumentException("--standby needs --publisher");
    }
    Credentials credentials = Credentials.load(Objects.requireNonNull(credentialsFile));
    GatewaySettings settings =
        (gatewayId == null
                ? GatewaySettings.create(credentials)
                : GatewaySettings.create(credentials, gatewayId))
            .withLogonTimeout(timeout)
            .withOutcomesFrom(outcomesFrom == null ? 0 : outcomesFrom)
            // The printer's permits keep the first frames short instead.
            .withWarmUpTime(Duration.ZERO);
    if (isPublisher) {
      settings = isStandby ? settings.asStandbyPublisher() : settings.asPublisher();
    }
    // A resubmission would count against the rate limit.
    var printer =
        new OutcomePrinter(
            new PrintWriter(System.out, false, StandardCharsets.UTF_8),
            isPrintingUnconfirmed || outcomesFrom != null,
            maxOrdersPerSecond == 0 ? resubmitter::tryResubmitOrder : (_, _) -> false);
    try (printer;
        var client = GatewayClient.connect(settings, printer)) {
      awaitEarlierOutcomes(client, printer);
      superviseSubmission(client, printer);
    } catch (TimeoutException e) {
      throw new IOException(e.getMessage(), e);
    }
    printer.checkOutput();
    printer.checkRetention();
    return printer.getRefusedCount() == 0 ? 0 : 1;
  }

  /** Waits for an earlier client's outcomes. The timeout applies only while none can be printed. */
  private void awaitEarlierOutcomes(GatewayClient client, OutcomePrinter printer)
      throws IOException, InterruptedException, TimeoutException {
    long receivedSequence = 0;
    long progressTimeNs = System.nanoTime();
    while (!tryAwaitOutcomes(client)) {
      printer.checkOutput();
      if (printer.getLastReceivedSequence() > receivedSequence
          || !printer.isReadyForStoredOutcomes()) {
        receivedSequence = printer.getLastReceivedSequence();
        progressTimeNs = System.nanoTime();
      } else if (System.nanoTime() - progressTimeNs > timeout.toNanos()) {
        throw new TimeoutException(
            "no outcome of an earlier client has arrived for %d ms; the client is %s"
                .formatted(timeout.toMillis(), client.getState()));
      }
    }
    printer.checkRetention();
  }

  private static boolean tryAwaitOutcomes(GatewayClient client)
      throws IOException, InterruptedException {
    try {
      client.awaitOutcomes(Duration.ofMillis(SUPERVISION_INTERVAL_MS));
      return true;
    } catch (TimeoutException e) {
      return false;
    }
  }

  /** Submits on another thread, because a read of the input can block without limit. */
  private void superviseSubmission(GatewayClient client, OutcomePrinter printer)
      throws IOException, InterruptedException, TimeoutException {
    var submission =
        new FutureTask<>(
            () -> {
              submitOrders(new OrderReader(System.in), client, printer);
              return true;
            });
    Thread thread = Thread.ofPlatform().name("submit-input").daemon().start(submission);
    try {
      while (!thread.join(Duration.ofMillis(SUPERVISION_INTERVAL_MS))) {
        printer.checkOutput();
        client.awaitOutcomes(timeout);
        printer.checkClientState();
      }
    } finally {
      thread.interrupt();
    }
    // The orders before a malformed line are already sent, so their outcomes are printed.
    awaitFinalOutcomes(client);
    if (submission.state() == Future.State.FAILED) {
      LangUtil.rethrowUnchecked(submission.exceptionNow());
    }
  }

  private void submitOrders(OrderReader reader, GatewayClient client, OutcomePrinter printer)
      throws IOException, InterruptedException {
    long intervalNs =
        maxOrdersPerSecond == 0 ? 0 : Math.ceilDiv(TimeUnit.SECONDS.toNanos(1), maxOrdersPerSecond);
    var results = new ResultReader(reader);
    long dueTimeNs = System.nanoTime();
    while (true) {
      OrderReader.Line line = isPublisher ? results.readResult() : reader.readLine(false);
      if (line == null) {
        return;
      }
      OrderResubmitter.Submitter submitter =
          isPublisher
              ? payload -> client.submitResult(line.label(), payload)
              : payload -> client.submitUnstamped(payload, line.isCancelOnly());
      printer.acquirePermit();
      if (intervalNs > 0) {
        dueTimeNs = waitUntilDue(dueTimeNs) + intervalNs;
      }
      printer.checkOutput();
      // The client's buffer holds every permitted order, so only its handoff queue can be full.
      while (!resubmitter.trySubmitOrder(submitter, line.payload())) {
        LockSupport.parkNanos(BACKPRESSURE_DELAY_NS);
      }
    }
  }

  /** Also waits for the orders that are submitted again meanwhile. */
  private void awaitFinalOutcomes(GatewayClient client)
      throws IOException, InterruptedException, TimeoutException {
    long endSequence;
    do {
      endSequence = client.getNextGatewaySequence();
      client.awaitOutcomes(timeout);
    } while (endSequence < client.getNextGatewaySequence());
  }

  /** Returns the time from which the next interval counts. */
  private static long waitUntilDue(long dueTimeNs) {
    long nowNs = System.nanoTime();
    for (; nowNs < dueTimeNs; nowNs = System.nanoTime()) {
      LockSupport.parkNanos(dueTimeNs - nowNs);
    }
    return Math.max(dueTimeNs, nowNs - MAX_BURST_NS);
  }
}
