package org.bilbrook.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.bilbrook.cli.CommandResult.runCommand;
import static org.bilbrook.cli.CommandResult.runSuccessfully;
import static org.bilbrook.protocol.RecordingFormat.ATTACHMENT_LENGTH_OFFSET;
import static org.bilbrook.protocol.RecordingFormat.BATCH_LENGTH_OFFSET;
import static org.bilbrook.protocol.RecordingFormat.CHECKSUM_OFFSET;
import static org.bilbrook.protocol.RecordingFormat.FILE_HEADER_LENGTH;
import static org.bilbrook.protocol.RecordingFormat.MODEL_LENGTH_OFFSET;
import static org.bilbrook.protocol.RecordingFormat.RECORD_HEADER_LENGTH;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.zip.CRC32;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.client.Credentials;
import org.bilbrook.local.LocalCluster;
import org.bilbrook.protocol.feed.Checkpoint;
import org.bilbrook.server.node.admin.CertificateStore;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmRole;
import org.bilbrook.server.node.admin.FirmSpec;
import org.bilbrook.server.setup.LocalTopology;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code tail --record} and {@code verify} against real processes. */
@Timeout(240)
class SignedRecordingTest {
  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static Credentials trader;

  /** Sequence number 1 is an order, 2 a private result for {@code fund}, and 3 a public one. */
  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        LocalCluster.start(
            directory.resolve("cluster"),
            LocalTopology.createDefault()
                .withIngresses(1, 1)
                .withRelays(2, 1)
                .withSetting("clock.max_window", "\"1s\"")
                .withSetting("ingress.slack", "\"200ms\"")
                .withSetting("ingress.silence_timeout", "\"10s\"")
                .withSetting("sequencer.eviction_timeout", "\"10s\""));
    cluster.awaitReady(LocalCluster.START_TIMEOUT);
    trader = addFirm("trader", 2, FirmRole.GATEWAY, FirmRole.PARTICIPANT);
    addFirm("engine", 1, FirmRole.PUBLISHER);
    addFirm("fund", 0, FirmRole.RESULTS);
    Polling.waitUntil(
        "the order is acknowledged",
        () -> submitLines("{\"payload\": \"BUY 5\"}", "trader", "--timeout=60s") == 0);
    String results = "{\"payload\": \"FILL 5\", \"recipient\": \"fund\"}\n{\"payload\": \"TRADE\"}";
    assertEquals(0, submitLines(results, "engine", "--publisher"));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void rejectsABuyThatWasChangedToASell() throws IOException {
    Path recording = directory.resolve("buy");
    runSuccessfully("tail", getOption("trader"), "--from=1", "--to=1", "--record", recording);
    Path caFile =
        new CertificateStore(cluster.getConfig()).getCertificateFile(CertificateStore.CA_NAME);
    assertOutput(0, "No difference", "verify", recording, "--ca", caFile);

    assertOutput(
        0, "Signed by replica-", "verify", recording, "--signers=replica-1,replica-2,replica-3");
    assertOutput(1, "A signer is not among", "verify", recording, "--signers=replica-9");

    replaceText(recording, "BUY 5", "SEL 5");

    assertOutput(1, "The recording was edited: the checkpoint of batches", "verify", recording);
  }

  @Test
  void resultsOnlyFirmVerifiesTheOrderingAndItsFill() throws IOException {
    Path recording = directory.resolve("fill");
    String options = getOption("fund");

    String output = runSuccessfully("tail", options, "--from=1", "--to=3", "--record", recording);

    assertEquals(runSuccessfully("tail", options, "--from=1", "--to=3"), output);
    assertFalse(Files.readString(recording, ISO_8859_1).contains("BUY 5"));
    assertOutput(0, "Verified 1 orders", "verify", recording, "--ca", getFile("fund"));
    assertOutput(0, "and 1 private results", "verify", recording);
    assertOutput(0, output, "verify", recording, "--show=2,3");
    assertFalse(runSuccessfully("verify", recording, "--show=1").contains("\"payload\""));
    replaceText(recording, "FILL 5", "FILL 9");
    assertOutput(1, "private result 2 does not have the commitment", "verify", recording);
  }

  @Test
  void recordingWithoutItsLastCheckpointIsIncomplete() throws IOException {
    Path recording = directory.resolve("truncated");
    runSuccessfully(
        "tail", getOption("trader"), "--from=2", "--to=3", "--timeout=0s", "--record", recording);
    assertOutput(0, "No difference", "verify", recording);
    byte[] content = Files.readAllBytes(recording);

    Files.write(recording, Arrays.copyOf(content, content.length - 1));

    assertOutput(2, "are unsigned", "verify", recording);
  }

  @Test
  void recordingOfAnEarlierReleaseIsNoProof() {
    Path recording = Path.of("../server/src/test/stored/0.3.0/feed.recording");

    assertOutput(0, "an edit is not detected", "verify", recording);
    assertOutput(2, "are unsigned", "verify", recording, "--ca", getFile("trader"));
  }

  @Test
  void signerWithoutRoleMustBeNamed() {
    Path recording = Path.of("../server/src/test/stored/0.4.0/feed.recording");

    assertOutput(2, "state no role", "verify", recording);
    assertOutput(0, "No difference", "verify", recording, "--signers=replica-2, replica-1");
  }

  @Test
  void onlyCertificateOfReplicaStatesThatRole() throws Exception {
    var store = new CertificateStore(cluster.getConfig());
    for (String name : List.of("replica-1", "ingress-1", "relay-1", "admin")) {
      assertEquals(
          List.of(Checkpoint.ROLE_URI_PREFIX + name.replace("-1", "")),
          Checkpoint.readRoleUris(store.loadCertificate(name)));
    }
  }

  @Test
  void signsBothLiveFeedsAcrossKillsOfEachRelayAndTheLeader() throws Exception {
    try (var first = new OrderSender(trader, trader.gatewayIds().get(0));
        var second = new OrderSender(trader, trader.gatewayIds().get(1));
        var full = startRecorder("trader");
        var ordering = startRecorder("fund")) {
      awaitOutput(full, ordering);
      for (var node :
          List.of(cluster.getNode("relay-1"), cluster.getNode("relay-2"), cluster.findLeader())) {
        node.kill();
        first.awaitAcknowledgements(200);
        awaitOutput(full, ordering);
        node.start();
        cluster.awaitReady(LocalCluster.START_TIMEOUT);
      }
      second.awaitAcknowledgements(200);
      for (CommandProcess recorder : List.of(full, ordering)) {
        recorder.getHandle().destroy();
        recorder.assertExitStatus(143);
      }
    }

    for (String firm : List.of("trader", "fund")) {
      String output =
          runSuccessfully("verify", directory.resolve(firm + ".live"), "--ca", getFile(firm));
      assertTrue(output.matches("(?s).*Verified [\\d,]{3,} orders.*No difference.*"), output);
    }
  }

  private static CommandProcess startRecorder(String firm) throws IOException {
    Path recording = directory.resolve(firm + ".live");
    return new CommandProcess(
        directory, "tail", getOption(firm), "--events", "--timeout=90s", "--record", recording);
  }

  /** Waits until each recorder has printed two more time events. */
  private static void awaitOutput(CommandProcess... recorders) {
    for (CommandProcess recorder : recorders) {
      long expectedCount = countTimeEvents(recorder) + 2;
      Polling.waitUntil("the recorder advances", () -> countTimeEvents(recorder) >= expectedCount);
    }
  }

  private static long countTimeEvents(CommandProcess recorder) {
    return recorder.readOutput().lines().filter(line -> line.contains("\"time\"")).count();
  }

  /** Replaces text of the same length, and recomputes the checksums. */
  private static void replaceText(Path recording, String text, String replacement)
      throws IOException {
    byte[] content =
        Files.readString(recording, ISO_8859_1).replace(text, replacement).getBytes(ISO_8859_1);
    var buffer = new UnsafeBuffer(content);
    for (int position = FILE_HEADER_LENGTH; position < content.length; ) {
      int length =
          RECORD_HEADER_LENGTH
              + buffer.getInt(position + BATCH_LENGTH_OFFSET)
              + buffer.getInt(position + MODEL_LENGTH_OFFSET)
              + buffer.getInt(position + ATTACHMENT_LENGTH_OFFSET);
      var checksum = new CRC32();
      checksum.update(content, position + BATCH_LENGTH_OFFSET, length - BATCH_LENGTH_OFFSET);
      buffer.putInt(position + CHECKSUM_OFFSET, (int) checksum.getValue());
      position += length;
    }
    Files.write(recording, content);
  }

  private static void assertOutput(int expectedStatus, String expectedText, Object... arguments) {
    CommandResult result = runCommand(arguments);
    assertEquals(expectedStatus, result.exitStatus(), result.output());
    assertTrue(result.output().contains(expectedText), result.output());
  }

  private static int submitLines(String lines, String firm, String option) {
    InputStream originalInput = System.in;
    System.setIn(new ByteArrayInputStream(lines.getBytes(ISO_8859_1)));
    try {
      return runCommand("submit", getOption(firm), option).exitStatus();
    } finally {
      System.setIn(originalInput);
    }
  }

  private static Credentials addFirm(String name, int gatewayCount, FirmRole... roles)
      throws IOException {
    var spec = new FirmSpec(name, Set.of(roles), gatewayCount, Firm.NO_RATE_LIMIT);
    Credentials credentials = cluster.addFirms(List.of(spec)).getFirst();
    Files.writeString(getFile(name), credentials.toFileText());
    return credentials;
  }

  private static String getOption(String firm) {
    return "--credentials=" + getFile(firm);
  }

  private static Path getFile(String firm) {
    return directory.resolve(firm + ".credentials");
  }
}
