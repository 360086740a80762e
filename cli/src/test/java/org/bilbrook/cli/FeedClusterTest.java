package org.bilbrook.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.bilbrook.cli.CommandResult.runCommand;
import static org.bilbrook.cli.CommandResult.runSuccessfully;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import org.bilbrook.cli.engine.OrderBook;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.gateway.GatewayClient;
import org.bilbrook.client.gateway.GatewayListener;
import org.bilbrook.client.participant.Delivery;
import org.bilbrook.client.participant.FeedListener;
import org.bilbrook.client.participant.ParticipantClient;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.local.LocalCluster;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmRole;
import org.bilbrook.server.node.admin.FirmSpec;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The feed commands, the documented example and the example engine against real processes. */
@Timeout(240)
class FeedClusterTest {
  private static final String FIRST_ORDER = "say \"größe\", twice";

  private static final Set<Long> refusedGatewaySequences = ConcurrentHashMap.newKeySet();

  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static GatewayClient gateway;
  private static Credentials participant;
  private static Path participantFile;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        LocalCluster.start(
            directory.resolve("cluster"),
            TestTopologies.createWithLongWindows().withIngresses(1, 1).withRelays(1, 1));
    cluster.awaitReady(LocalCluster.START_TIMEOUT);
    participant = addFirm(FirmSpec.createParticipant("reader"));
    participantFile = Files.writeString(directory.resolve("reader"), participant.toFileText());
    gateway =
        GatewayClient.connect(addFirm(FirmSpec.createGateway("trader")), new RefusalRecorder());
    submitUntilAcknowledged(FIRST_ORDER.getBytes(UTF_8));
    submitUntilAcknowledged(new byte[] {0, 1, 2});
  }

  @AfterAll
  static void stopCluster() {
    if (gateway != null) {
      gateway.close();
    }
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void documentedExampleCompilesAndRuns() throws Exception {
    Path source =
        DocumentedExample.writeSource("participant.md", directory.resolve("Participant.java"));

    Process process =
        JavaProcess.createBuilder(source.toString(), participantFile.toString()).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);

    assertEquals(0, process.waitFor(), output);
    assertTrue(output.contains("1 say ") && output.contains("twice late=true"), output);
  }

  @Test
  void tailPrintsTextAsTextAndOtherBytesAsBase64() {
    List<String> json = runTail("--from", 1, "--to", 2).output().lines().toList();
    List<String> csv = runTail("--from", 1, "--to", 2, "--format", "csv").output().lines().toList();

    assertEquals(2, json.size(), json::toString);
    assertTrue(json.get(0).matches("\\{\"sequence\":1,\"batch\":\\d+,\"kind\":\"order\",.*"));
    assertTrue(json.get(0).endsWith("\"payload\":\"say \\\"größe\\\", twice\"}"), json.get(0));
    assertTrue(json.get(1).endsWith("\"payload_base64\":\"AAEC\"}"), json.get(1));
    assertTrue(csv.get(1).endsWith(",\"say \"\"größe\"\", twice\","), csv.get(1));
    assertTrue(csv.get(2).matches("2,\\d+,order,0,\\d+,\\d+,true,,AAEC"), csv.get(2));
  }

  @Test
  void tailReportsPositionBeyondEnd() {
    CommandResult result = runTail("--from", 1_000_000_000);

    assertEquals(2, result.exitStatus());
    assertTrue(result.output().contains("1000000000 is beyond the next one"), result.output());
  }

  @Test
  void recordingVerifiesAndReplayIsInDeliveryRecord() {
    Path recording = directory.resolve("recording");

    CommandResult result =
        runTail("--from", 2, "--no-follow", "--format", "none", "--record", recording);

    assertEquals(new CommandResult(0, ""), result);
    assertTrue(runSuccessfully("verify", recording).contains("No difference"));
    Path replicaDirectory = cluster.getConfig().getNode("replica-1").dataDirectory();
    Polling.waitUntil(
        "the log of a running replica explains the first two orders",
        () ->
            runCommand("explain", "--source", replicaDirectory, 1, 2)
                .output()
                .contains("Rule GATEWAY_SEQUENCE"));
    Path relayDirectory = cluster.getConfig().getNode("relay-1").dataDirectory();
    Polling.waitUntil(
        "the replay is recorded",
        () ->
            runCommand("deliveries", relayDirectory, "--firm", 0).output().contains(",replay,0,"));
  }

  @Test
  void enginePublishesEachTradeOnceAcrossKillsOfItselfAndTheLeader() throws Exception {
    var roles = Set.of(FirmRole.PUBLISHER, FirmRole.PARTICIPANT);
    Credentials credentials = addFirm(new FirmSpec("engine", roles, 1, Firm.NO_RATE_LIMIT));
    Path file = Files.writeString(directory.resolve("engine"), credentials.toFileText());
    ProcessBuilder builder =
        JavaProcess.createBuilder(
                BilbrookCommand.class.getName(), "example-engine", "--credentials", file.toString())
            .redirectOutput(directory.resolve("engine.log").toFile());
    var trades = new TradeChecker();
    var random = new Random(1);
    Process engine = builder.start();
    try (var _ =
        ParticipantClient.start(
            participant, ParticipantSettings.createDefault().withStartSequence(1), trades)) {
      for (int round = 0; round < 4; round++) {
        int expectedCount = trades.published.size() + 200;
        while (trades.published.size() < expectedCount) {
          assertTrue(engine.isAlive());
          String side = random.nextBoolean() ? "BUY " : "SELL ";
          gateway.submit(
              (side + (1 + random.nextInt(9)) + " " + random.nextInt(5)).getBytes(UTF_8));
          LockSupport.parkNanos(1_000_000);
        }
        // Orders and trades are in flight at each kill.
        if (round == 1) {
          cluster.findLeader().kill();
        } else if (round < 3) {
          engine.destroyForcibly().waitFor();
          engine = builder.start();
        }
      }
      submitUntilAcknowledged("BUY 1 999".getBytes(UTF_8));
      submitUntilAcknowledged("SELL 1 -999".getBytes(UTF_8));
      Polling.waitUntil(
          "every trade is published",
          () -> trades.hasLastOrder && trades.published.size() >= trades.expected.size());
    } finally {
      engine.destroyForcibly().waitFor();
    }

    assertEquals(trades.expected, trades.published);
  }

  /** A stall of this process can close an order's window. */
  private static void submitUntilAcknowledged(byte[] payload) throws Exception {
    long gatewaySequence;
    do {
      gatewaySequence = gateway.submit(payload);
      gateway.awaitOutcomes(Polling.TIMEOUT);
    } while (gatewaySequence == GatewayClient.BACKPRESSURE
        || refusedGatewaySequences.contains(gatewaySequence));
  }

  private static CommandResult runTail(Object... options) {
    List<Object> arguments = new ArrayList<>(List.of("tail", "--credentials", participantFile));
    arguments.addAll(List.of(options));
    return runCommand(arguments.toArray());
  }

  private static Credentials addFirm(FirmSpec spec) throws IOException {
    return cluster.addFirms(List.of(spec)).getFirst();
  }

  private static final class RefusalRecorder implements GatewayListener {
    @Override
    public void onAcknowledged(long gatewaySequence, long sequence, long declaredBoundNs) {}

    @Override
    public void onRefused(long gatewaySequence, RefusalReason reason) {
      refusedGatewaySequences.add(gatewaySequence);
    }
  }

  /** Matches the feed's orders in a book of its own, and collects the feed's results. */
  private static final class TradeChecker implements FeedListener {
    final List<String> expected = new CopyOnWriteArrayList<>();
    final List<String> published = new CopyOnWriteArrayList<>();
    volatile boolean hasLastOrder;
    private final OrderBook book = new OrderBook();

    @Override
    public void onBatch(Delivery delivery) {
      BatchView batch = delivery.getBatch();
      int offset = batch.getFirstPayloadOffset();
      for (int index = 0; index < batch.getRecordCount(); index++) {
        int length = batch.getPayloadLength(index);
        String text = batch.getBuffer().getStringWithoutLengthUtf8(offset, length);
        offset += length;
        if (index < batch.getOrderCount()) {
          book.matchOrder(batch.getFirstSequence() + index, 0, text)
              .forEach(trade -> expected.add(trade.formatTrade()));
          hasLastOrder = text.equals("SELL 1 -999");
        } else {
          published.add(text);
        }
      }
    }
  }
}
