package org.bilbrook.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.bilbrook.cli.CommandResult.runCommand;
import static org.bilbrook.cli.CommandResult.runSuccessfully;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.gateway.GatewayClient;
import org.bilbrook.client.gateway.GatewayException;
import org.bilbrook.client.participant.FeedListener;
import org.bilbrook.client.participant.FeedPosition;
import org.bilbrook.client.participant.ParticipantClient;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.local.LocalCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Private results, topics and snapshots through the commands, against real processes. */
@Timeout(240)
class ResultsClusterTest {
  @TempDir static Path directory;
  private static LocalCluster cluster;

  /** {@code --no-follow} could stop before a result that is acknowledged, but not yet released. */
  private static long lastSequence;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        LocalCluster.start(
            directory.resolve("cluster"),
            TestTopologies.createWithLongWindows().withIngresses(1, 1).withRelays(1, 1));
    cluster.awaitReady(LocalCluster.START_TIMEOUT);
    runFirmCommand("add", "engine", "--roles", "publisher,participant");
    runFirmCommand("add", "acme");
    runFirmCommand("add", "rival");
    runFirmCommand("add", "press", "--roles", "results");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void onlyRecipientAndPublisherReadPrivateResult() throws IOException {
    long sequence =
        publishResults(
                "{\"payload\": \"fill\", \"recipient\": \"gateway:1\", \"topic\": \"Q1\"}",
                "{\"payload\": \"note\", \"recipient\": \"press\"}")
            .getFirst();
    runFirmCommand("read-only", "acme");

    for (String firm : List.of("acme", "acme@read-only", "engine")) {
      JsonNode fill = readFeed(firm, "--from", sequence, "--to", sequence).getFirst();
      assertEquals(
          List.of("fill", "acme", "Q1"),
          List.of(
              fill.path("payload").asText(),
              fill.path("recipient").asText(),
              fill.path("topic").asText()));
    }
    for (String firm : List.of("rival", "press")) {
      ObjectNode fill =
          (ObjectNode) readFeed(firm, "--from", sequence, "--to", sequence).getFirst();
      assertEquals(
          "{\"sequence\":%d,\"kind\":\"result\",\"gateway_id\":0,\"private\":true}"
              .formatted(sequence),
          fill.remove(List.of("batch", "late")).toString());
    }
    String rows =
        runSuccessfully("orders", cluster.getConfig().getNode("replica-1").getLogDirectory());
    for (String payload : List.of("fill", "note")) {
      assertTrue(
          rows.contains(",0x" + HexFormat.of().formatHex(payload.getBytes(UTF_8)) + ","), payload);
    }
    assertEquals(
        List.of("note"),
        readPayloads("press", "--from", sequence, "--to", sequence + 1, "--topics", "Q1"));
    assertEquals(
        List.of("fill"),
        readPayloads("acme@read-only", "--from", sequence, "--to", sequence + 1, "--topics", ""));
  }

  @Test
  void readOnlyCredentialsCannotSubmit() throws IOException {
    runFirmCommand("read-only", "rival");
    Credentials main = Credentials.load(getFile("rival"));
    String token = Credentials.load(getFile("rival@read-only")).token();
    var forged =
        new Credentials(
            "rival",
            token,
            main.caCertificate(),
            main.gatewayIds(),
            main.ingresses(),
            main.relays());

    var error =
        assertThrows(GatewayException.class, () -> GatewayClient.connect(forged, new NoOutcomes()));

    assertTrue(error.getMessage().contains("NOT_AUTHORIZED"), error::toString);
  }

  @Test
  void unknownRecipientIsRefusedAndTakesNoSequenceNumber() throws IOException {
    CommandResult result =
        runPublisher(
"""
{"payload": "a"}
{"payload": "b", "recipient": "nobody"}
{"payload": "c"}
""");

    List<JsonNode> outcomes = parseLines(result.output());
    assertEquals(1, result.exitStatus());
    assertTrue(outcomes.get(1).toString().contains("UNKNOWN_RECIPIENT"), result.output());
    assertEquals(
        outcomes.get(0).path("sequence").asLong() + 1, outcomes.get(2).path("sequence").asLong());
  }

  @Test
  void selectsAmongTenThousandTopics() throws IOException {
    List<String> topics = IntStream.range(0, 10_000).mapToObj("größe %05d"::formatted).toList();
    List<Long> sequences =
        publishResults(
            topics.stream()
                .map(
                    topic ->
                        "{\"payload\": \"%1$s\", \"topic\": \"%1$s\", \"snapshot\": true, \"snapshot_end\": true}"
                            .formatted(topic))
                .toArray(String[]::new));

    assertEquals(
        List.of(topics.get(7), topics.getLast()),
        readPayloads(
            "rival",
            "--from",
            sequences.getFirst(),
            "--to",
            lastSequence,
            "--topics",
            topics.getLast() + "," + topics.get(7)));
    assertEquals(
        topics,
        readPayloads(
            "rival",
            "--from-snapshot",
            "--to",
            lastSequence,
            "--topics",
            String.join(",", topics)));
  }

  @Test
  void startsAtLatestCompleteSnapshotAfterLeaderAndRelayRestart() throws Exception {
    publishResults(
        "{\"payload\": \"old\", \"topic\": \"A\", \"snapshot\": true}",
        "{\"payload\": \"b0\", \"topic\": \"B\"}",
        "{\"payload\": \"a1\", \"topic\": \"A\", \"snapshot\": true}",
        "{\"payload\": \"a2\", \"topic\": \"A\", \"snapshot\": true}",
        "{\"payload\": \"b1\", \"topic\": \"B\"}",
        "{\"payload\": \"b2\", \"topic\": \"B\", \"snapshot\": true}",
        "{\"payload\": \"a3\", \"topic\": \"A\"}");
    assertEquals(
        2,
        runPublisher("{\"payload\": \"incomplete\", \"topic\": \"A\", \"snapshot\": true}")
            .exitStatus());
    for (var node : List.of(cluster.findLeader(), cluster.getNode("relay-1"))) {
      node.kill();
      node.start();
    }
    cluster.awaitReady(LocalCluster.START_TIMEOUT);
    publishResults("{\"payload\": \"a4\", \"topic\": \"A\"}");

    List<JsonNode> results =
        readFeed("press", "--topics", "A,B,unused", "--from-snapshot", "--to", lastSequence);

    assertEquals(
        List.of("a1 2", "a2 3", "b2 3", "a3 4", "incomplete 5", "a4 6"),
        results.stream()
            .filter(it -> !it.has("private"))
            .map(it -> it.path("payload").asText() + " " + it.path("stream_sequence"))
            .toList());
  }

  @Test
  void resumesStartAtSnapshotsWithoutOlderResults() throws Exception {
    String snapshot =
        "{\"payload\": \"%s\", \"topic\": \"%s\", \"snapshot\": true, \"snapshot_end\": true}";
    publishResults(snapshot.formatted("c", "C"));
    publishResults(snapshot.formatted("old", "D"), snapshot.formatted("d", "D"));
    readFeed("press", "--from", lastSequence, "--to", lastSequence);
    var settings = ParticipantSettings.createDefault().withTopics(List.of("C", "D"));
    List<String> payloads = new ArrayList<>();

    FeedPosition position = readUntil(settings.withStartAtLatestSnapshot(), 0, payloads);
    readUntil(settings.withStartPosition(position), lastSequence, payloads);

    assertEquals(List.of("c", "d"), payloads);
  }

  @Test
  void deliversSnapshotOf64Mebibytes() throws IOException {
    List<String> parts = IntStream.range(0, 64 << 10).mapToObj("%01024d"::formatted).toList();
    publishResults(
        Stream.concat(
                parts.stream()
                    .map(
                        "{\"payload\": \"%s\", \"topic\": \"large\", \"snapshot\": true}"
                            ::formatted),
                Stream.of("{\"payload\": \"next\"}"))
            .toArray(String[]::new));

    List<String> payloads =
        readPayloads("rival", "--topics", "large", "--from-snapshot", "--to", lastSequence);

    assertEquals(-1, Arrays.mismatch(parts.toArray(), payloads.toArray()));
  }

  /** Appends to {@code payloads}, and returns the first position after {@code sequence}. */
  private static FeedPosition readUntil(
      ParticipantSettings settings, long sequence, List<String> payloads) throws Exception {
    var position = new CompletableFuture<FeedPosition>();
    FeedListener listener =
        delivery -> {
          for (var results = delivery.getResults(); !position.isDone() && results.next(); ) {
            payloads.add(new String(results.copyPayload(), UTF_8));
          }
          if (delivery.getPosition().nextSequence() > sequence) {
            position.complete(delivery.getPosition());
          }
        };
    try (var _ = ParticipantClient.start(Credentials.load(getFile("rival")), settings, listener)) {
      return position.get();
    }
  }

  private static List<Long> publishResults(String... lines) throws IOException {
    CommandResult result = runPublisher(String.join("\n", lines));
    assertEquals(0, result.exitStatus(), () -> result.output().lines().toList().getLast());
    List<Long> sequences =
        parseLines(result.output()).stream().map(it -> it.path("sequence").asLong()).toList();
    lastSequence = sequences.getLast();
    return sequences;
  }

  private static CommandResult runPublisher(String input) {
    InputStream originalInput = System.in;
    System.setIn(new ByteArrayInputStream(input.getBytes(UTF_8)));
    try {
      return runCommand(
          "submit", "--publisher", "--timeout=60s", "--credentials", getFile("engine"));
    } finally {
      System.setIn(originalInput);
    }
  }

  private static List<String> readPayloads(String firm, Object... options) throws IOException {
    return readFeed(firm, options).stream().map(it -> it.path("payload").asText()).toList();
  }

  private static List<JsonNode> readFeed(String firm, Object... options) throws IOException {
    List<Object> arguments = new ArrayList<>(List.of("tail", "--credentials", getFile(firm)));
    arguments.addAll(List.of(options));
    return parseLines(runSuccessfully(arguments.toArray()));
  }

  private static List<JsonNode> parseLines(String output) throws IOException {
    List<JsonNode> objects = new ArrayList<>();
    var mapper = new ObjectMapper();
    for (String line : output.lines().filter(line -> line.startsWith("{")).toList()) {
      objects.add(mapper.readTree(line));
    }
    return objects;
  }

  private static void runFirmCommand(Object... options) {
    List<Object> arguments = new ArrayList<>(List.of("firm"));
    arguments.addAll(List.of(options));
    arguments.addAll(
        List.of(
            "--config",
            directory.resolve("cluster/cluster.toml"),
            "--output-directory",
            directory));
    runSuccessfully(arguments.toArray());
  }

  private static Path getFile(String firm) {
    return directory.resolve(firm + ".credentials");
  }
}
