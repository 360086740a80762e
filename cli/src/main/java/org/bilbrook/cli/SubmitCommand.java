package org.bilbrook.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.gateway.GatewayClient;
import org.bilbrook.client.gateway.GatewayListener;
import org.bilbrook.client.gateway.GatewaySettings;
import org.bilbrook.core.clock.ClockStatus;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.RefusalReason;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Submits orders from standard input and prints their outcomes. */
@Command(
    name = "submit",
    description = {
      "Submit orders from standard input, and print one outcome for each, both as JSON Lines.",
      "An input line is {\"payload\": \"text\"} or {\"payload_base64\": \"AAEC\"}.",
      "Exit status: 0, all acknowledged; 1, an order was refused; 2, an error."
    })
final class SubmitCommand implements Callable<Integer> {
  /** Small enough for the client's buffers, so that a submission never meets backpressure. */
  private static final int MAX_OUTSTANDING_COUNT = 512;

  private static final ObjectMapper JSON =
      new ObjectMapper().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  @Spec private @Nullable CommandSpec spec;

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
      names = "--unconfirmed",
      description = "First print the outcomes that an earlier client did not confirm.")
  private boolean isPrintingUnconfirmed;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "Longest wait for the logon or an outcome; default: ${DEFAULT-VALUE}.")
  private int timeoutSeconds = 15;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Credentials credentials = Credentials.load(Objects.requireNonNull(credentialsFile));
    GatewaySettings settings =
        (gatewayId == null
                ? GatewaySettings.create(credentials)
                : GatewaySettings.create(credentials, gatewayId))
            .withLogonTimeout(Duration.ofSeconds(timeoutSeconds));
    try (var printer = new OutcomePrinter();
        var client =
            GatewayClient.connect(isPublisher ? settings.asPublisher() : settings, printer)) {
      try {
        submitLines(client, printer.permits);
      } finally {
        // The orders before a malformed line are already sent, so their outcomes are printed.
        client.awaitOutcomes(Duration.ofSeconds(timeoutSeconds));
      }
      return printer.refusedCount.get() == 0 ? 0 : 1;
    } catch (TimeoutException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /** Returns the payload of an input line, or throws {@link IllegalArgumentException}. */
  static byte[] parsePayload(String line) {
    JsonNode order;
    try {
      order = JSON.readTree(line);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException("invalid JSON: " + e.getOriginalMessage(), e);
    }
    byte[] payload;
    if (order.size() == 1 && order.path("payload").isTextual()) {
      payload = order.path("payload").textValue().getBytes(UTF_8);
    } else if (order.size() == 1 && order.path("payload_base64").isTextual()) {
      payload = Base64.getDecoder().decode(order.path("payload_base64").textValue());
    } else {
      throw new IllegalArgumentException(
          "expected an object with one string field, \"payload\" or \"payload_base64\"");
    }
    if (payload.length > Limits.MAX_PAYLOAD_LENGTH) {
      throw new IllegalArgumentException(
          "the payload has "
              + payload.length
              + " bytes; the limit is "
              + Limits.MAX_PAYLOAD_LENGTH);
    }
    return payload;
  }

  private void submitLines(GatewayClient client, Semaphore permits)
      throws IOException, InterruptedException, TimeoutException {
    var input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    long lineNumber = 0;
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      lineNumber++;
      if (line.isBlank()) {
        continue;
      }
      byte[] payload;
      try {
        payload = parsePayload(line);
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException("line " + lineNumber + ": " + e.getMessage(), e);
      }
      // Without a permit, either outcomes are missing, which is an error, or the output is slow.
      while (!permits.tryAcquire(100, TimeUnit.MILLISECONDS)) {
        client.awaitOutcomes(Duration.ofSeconds(timeoutSeconds));
      }
      if (client.submit(payload) == GatewayClient.BACKPRESSURE) {
        throw new IllegalStateException("the client's buffer is smaller than the permitted orders");
      }
    }
  }

  /** Prints on its own thread, so that a slow reader of the output does not stall the client. */
  private final class OutcomePrinter implements GatewayListener, AutoCloseable {
    final Semaphore permits = new Semaphore(MAX_OUTSTANDING_COUNT);
    final AtomicInteger refusedCount = new AtomicInteger();
    private final ExecutorService executor = Executors.newSingleThreadExecutor();
    private final CommandLine command = Objects.requireNonNull(spec).commandLine();
    private long firstOwnSequence;

    @Override
    public void onLoggedOn(long nextGatewaySequence) {
      firstOwnSequence = nextGatewaySequence;
    }

    @Override
    public void onAcknowledged(long gatewaySequence, long sequence, long declaredBoundNs) {
      printOutcome(
          gatewaySequence,
          createOutcome(gatewaySequence, "acknowledged")
              .put("sequence", sequence)
              .put("declared_bound_ns", declaredBoundNs));
    }

    @Override
    public void onRefused(long gatewaySequence, RefusalReason reason) {
      refusedCount.addAndGet(gatewaySequence >= firstOwnSequence ? 1 : 0);
      printOutcome(
          gatewaySequence, createOutcome(gatewaySequence, "refused").put("reason", reason.name()));
    }

    @Override
    public void onClockStatus(ClockStatus status) {
      executor.execute(() -> command.getErr().println("bilbrook: clock: " + status.getReason()));
    }

    @Override
    public void close() {
      executor.close();
    }

    private ObjectNode createOutcome(long gatewaySequence, String outcome) {
      return JSON.createObjectNode()
          .put("gateway_sequence", gatewaySequence)
          .put("outcome", outcome);
    }

    private void printOutcome(long gatewaySequence, ObjectNode outcome) {
      boolean isOwn = gatewaySequence >= firstOwnSequence;
      if (isOwn || isPrintingUnconfirmed) {
        executor.execute(
            () -> {
              command.getOut().println(outcome);
              permits.release(isOwn ? 1 : 0);
            });
      }
    }
  }
}
