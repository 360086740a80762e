package org.bilbrook.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.agrona.CloseHelper;
import org.bilbrook.client.Credentials;
import org.bilbrook.local.LocalCluster;
import org.bilbrook.server.ingress.IngressSettings;
import org.bilbrook.server.node.admin.AdminJson;
import org.bilbrook.server.node.admin.FirmSpec;
import org.bilbrook.server.replica.SequencerSettings;
import org.bilbrook.server.setup.ClusterValues;
import org.bilbrook.server.setup.LocalTopology;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * The documented clients against real processes with the default settings, even on a small host. A
 * stall of a few milliseconds then refuses an order. Each test therefore checks the outcomes of
 * every run, and repeats its client until a run has no refusal.
 */
@Timeout(300)
class DefaultSettingsClusterTest {
  private static final int LARGE_ORDER_COUNT = 2000;
  private static final int SMALL_ORDER_COUNT = 3;

  /** The payload that was acknowledged with sequence number n is at index n - 1. */
  private static final List<String> acknowledgedPayloads = new ArrayList<>();

  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static Path participantFile;

  @BeforeAll
  static void startCluster() throws IOException {
    LocalTopology topology = LocalTopology.createDefault().withIngresses(1, 1).withRelays(1, 1);
    ClusterValues.formatSettings(List.of(IngressSettings.DEFAULTS, SequencerSettings.DEFAULTS))
        .forEach(topology::withSetting);
    cluster = LocalCluster.start(directory.resolve("cluster"), topology);
    cluster.awaitReady(LocalCluster.START_TIMEOUT);
    participantFile = writeCredentials(FirmSpec.createParticipant("reader"));
  }

  @AfterAll
  static void stopCluster() {
    CloseHelper.close(cluster);
  }

  @Test
  void documentedExamplesSubmitAndReceiveOrder() throws Exception {
    Path gateway = DocumentedExample.writeSource("gateway.md", directory.resolve("Gateway.java"));
    Path credentials = writeCredentials(FirmSpec.createGateway("example"));
    Matcher outcome;
    int gatewaySequence = 0;
    do {
      CommandResult result = runJava(List.of(), gateway.toString(), credentials.toString());
      assertEquals(0, result.exitStatus(), result.output());
      gatewaySequence++;
      outcome =
          Pattern.compile(
                  "order " + gatewaySequence + " (?:has sequence number (\\d+)|was refused)")
              .matcher(result.output());
      assertTrue(outcome.find(), result.output());
    } while (outcome.group(1) == null);
    recordAcknowledgement("buy 10 MW at 84.50", Long.parseLong(outcome.group(1)));

    Path participant =
        DocumentedExample.writeSource("participant.md", directory.resolve("Participant.java"));
    CommandResult result = runJava(List.of(), participant.toString(), participantFile.toString());

    assertEquals(0, result.exitStatus(), result.output());
    assertTrue(
        result.output().contains("1 " + acknowledgedPayloads.getFirst() + " late=true"),
        result.output());
    assertFeedHasOnlyAcknowledgedOrders();
  }

  @Test
  void submitPrintsTrueOutcomeOfEachLine() throws Exception {
    Path credentials = writeCredentials(FirmSpec.createGateway("shell"));

    submitOrders(credentials, "large", LARGE_ORDER_COUNT);
    int runIndex = 0;
    while (submitOrders(credentials, "small " + runIndex, SMALL_ORDER_COUNT) > 0) {
      runIndex++;
    }

    assertFeedHasOnlyAcknowledgedOrders();
  }

  /** Runs {@code submit}, checks its output and exit status, and returns the refusal count. */
  private static int submitOrders(Path credentials, String payloadPrefix, int orderCount)
      throws Exception {
    List<String> payloads =
        IntStream.range(0, orderCount).mapToObj(index -> payloadPrefix + " " + index).toList();
    CommandResult result =
        runJava(
            payloads.stream().map(payload -> "{\"payload\": \"" + payload + "\"}").toList(),
            BilbrookCommand.class.getName(),
            "submit",
            "--timeout=90s",
            "--credentials=" + credentials);

    List<String> lines = result.output().lines().filter(line -> line.startsWith("{")).toList();
    assertEquals(orderCount, lines.size(), result.output());
    int refusalCount = 0;
    for (int index = 0; index < orderCount; index++) {
      JsonNode outcome = AdminJson.MAPPER.readTree(lines.get(index));
      if (outcome.path("outcome").asText().equals("refused")) {
        refusalCount++;
      } else {
        recordAcknowledgement(payloads.get(index), outcome.path("sequence").asLong());
      }
    }
    assertEquals(refusalCount == 0 ? 0 : 1, result.exitStatus(), result.output());
    return refusalCount;
  }

  private static void recordAcknowledgement(String payload, long sequence) {
    acknowledgedPayloads.add(payload);
    assertEquals(acknowledgedPayloads.size(), sequence, "sequence number of " + payload);
  }

  private static void assertFeedHasOnlyAcknowledgedOrders() throws IOException {
    try (var feed = new FeedRecorder(Credentials.load(participantFile))) {
      assertEquals(acknowledgedPayloads, feed.awaitPayloads(acknowledgedPayloads.size()));
    }
  }

  private static Path writeCredentials(FirmSpec firm) throws IOException {
    return Files.writeString(
        directory.resolve(firm.name()), cluster.addFirms(List.of(firm)).getFirst().toFileText());
  }

  private static CommandResult runJava(List<String> inputLines, String... arguments)
      throws Exception {
    Path outputFile = directory.resolve("output");
    Process process =
        JavaProcess.createBuilder(arguments)
            .redirectInput(Files.write(directory.resolve("input"), inputLines).toFile())
            .redirectOutput(outputFile.toFile())
            .start();
    try {
      return new CommandResult(process.waitFor(), Files.readString(outputFile, UTF_8));
    } finally {
      process.destroyForcibly();
    }
  }
}
