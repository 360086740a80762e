package org.bilbrook.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.bilbrook.cli.CommandResult.runSuccessfully;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.gateway.GatewayClient;
import org.bilbrook.client.gateway.GatewayListener;
import org.bilbrook.local.LocalCluster;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.server.node.admin.AdminJson;
import org.bilbrook.server.node.admin.FirmSpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Market events and cancel-only orders, against real processes. */
@Timeout(240)
class MarketEventsTest {
  @TempDir Path directory;

  private final List<String> outcomes = new CopyOnWriteArrayList<>();

  @Test
  void announcesEachChangeOnceAndAcceptsCancelOfSuspendedFirm() throws Exception {
    var topology = TestTopologies.createWithLongWindows().withIngresses(1, 1).withRelays(1, 1);
    try (var cluster = LocalCluster.start(directory.resolve("cluster"), topology)) {
      cluster.awaitReady(LocalCluster.START_TIMEOUT);
      String config = "--config=" + cluster.getConfig().getFile();
      List<Credentials> firms =
          cluster.addFirms(
              List.of(FirmSpec.createGateway("acme"), FirmSpec.createParticipant("reader")));
      Path reader = Files.writeString(directory.resolve("reader"), firms.getLast().toFileText());
      try (var gateway = GatewayClient.connect(firms.getFirst(), new OutcomeRecorder())) {
        runSuccessfully("firm", "suspend", "acme", "--allow-cancels", config);
        assertEquals(List.of("SUSPENDED", "acknowledged", "SUSPENDED"), submitOrders(gateway));
        runSuccessfully("firm", "suspend", "acme", config);
        assertEquals(List.of("SUSPENDED", "SUSPENDED", "SUSPENDED"), submitOrders(gateway));
      }
      runSuccessfully("halt", config);
      cluster.findLeader().kill();
      runSuccessfully("firm", "reinstate", "acme", config);
      runSuccessfully("resume", config);
      runSuccessfully("firm", "revoke", "acme", config);

      List<String> expected =
          List.of(
              "suspend 0 true",
              "cancel true",
              "suspend 0 false",
              "halt",
              "reinstate 0",
              "resume",
              "revoke 0");
      assertEquals(expected, readChanges(reader));
      assertEquals(
          expected.stream().filter(line -> !line.startsWith("cancel")).toList(),
          readChanges(reader, "--topics=Q48"));
      int lineCount = readFeed(reader).size();
      Polling.waitUntil(
          "the idle market has two more events", () -> readFeed(reader).size() >= lineCount + 2);
      Path recording = directory.resolve("recording");
      assertFalse(
          runSuccessfully(
                  "tail", "--credentials", reader, "--from=1", "--no-follow", "--record", recording)
              .contains("event"));
      assertTrue(runSuccessfully("verify", recording).contains("No difference"));
    }
  }

  /** Repeats the orders if a stall of this process has closed their window. */
  private List<String> submitOrders(GatewayClient gateway) throws Exception {
    do {
      outcomes.clear();
      gateway.submitUnstamped("buy".getBytes(UTF_8));
      gateway.submitUnstamped("cancel".getBytes(UTF_8), true);
      gateway.submitUnstamped("sell".getBytes(UTF_8));
      gateway.awaitOutcomes(Polling.TIMEOUT);
    } while (!List.of("acknowledged", "SUSPENDED").contains(outcomes.get(1)));
    return outcomes;
  }

  /** Reads until the feed has the revocation, and omits the time. */
  private static List<String> readChanges(Path credentials, Object... options) {
    List<String> lines = new ArrayList<>();
    Polling.waitUntil(
        "the revocation is in the feed",
        () -> {
          lines.clear();
          lines.addAll(readFeed(credentials, options));
          return lines.contains("revoke 0");
        });
    return lines.stream().filter(line -> !line.equals("time")).toList();
  }

  private static List<String> readFeed(Path credentials, Object... options) {
    List<Object> arguments =
        new ArrayList<>(
            List.of("tail", "--credentials", credentials, "--from=1", "--no-follow", "--events"));
    arguments.addAll(List.of(options));
    return runSuccessfully(arguments.toArray())
        .lines()
        .filter(line -> line.startsWith("{"))
        .map(MarketEventsTest::describeLine)
        .toList();
  }

  private static String describeLine(String line) {
    try {
      JsonNode json = AdminJson.MAPPER.readTree(line);
      List<String> fields =
          json.has("event")
              ? List.of("event", "gateway_id", "allow_cancels")
              : List.of("payload", "cancel_only");
      return fields.stream()
          .map(field -> json.path(field).asText())
          .collect(Collectors.joining(" "))
          .trim();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private final class OutcomeRecorder implements GatewayListener {
    @Override
    public void onAcknowledged(long gatewaySequence, long sequence, long declaredBoundNs) {
      outcomes.add("acknowledged");
    }

    @Override
    public void onRefused(long gatewaySequence, RefusalReason reason) {
      outcomes.add(reason.name());
    }
  }
}
