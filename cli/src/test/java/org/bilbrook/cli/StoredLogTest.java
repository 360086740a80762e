package org.bilbrook.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.bilbrook.cli.CommandResult.runSuccessfully;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Pattern;
import org.agrona.CloseHelper;
import org.agrona.IoUtil;
import org.bilbrook.audit.OrderVerifier;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.gateway.GatewayClient;
import org.bilbrook.client.gateway.GatewayListener;
import org.bilbrook.client.gateway.GatewaySettings;
import org.bilbrook.local.LocalCluster;
import org.bilbrook.local.LocalNode;
import org.bilbrook.log.Configuration;
import org.bilbrook.log.replica.LogDirectory;
import org.bilbrook.log.storage.FileDisk;
import org.bilbrook.log.storage.LogFiles;
import org.bilbrook.log.storage.LogLoader;
import org.bilbrook.log.storage.LogTail;
import org.bilbrook.log.storage.LogWriter;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.protocol.ResultLabel;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.replica.state.ReplicatedState;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.server.setup.PortAllocator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every release must start on the logs that earlier releases wrote. A release that changes a stored
 * format adds its own backup, and a test below:
 *
 * <pre>
 * mvn -Dquick -pl cli -am package -Dtest='StoredLogTest#writeFixture' -DfixtureVersion=VERSION
 * </pre>
 */
class StoredLogTest {
  private static final Path FIXTURES = Path.of("src/test/logs");
  private static final Path RELEASE_0_3_0 = Path.of("../server/src/test/stored/0.3.0");
  private static final long EPOCH_0_3_0 = 2026119346948399227L;
  private static final String PAYLOADS_NAME = "payloads.txt";
  private static final int ORDER_COUNT = 100;
  private static final String RETIRED_REPLICA = "replica-4";
  private static final Pattern PAYLOAD = Pattern.compile("\"payload\":\"(\\w+)\"");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private LocalCluster cluster;
  private String configOption;

  private void startCluster() throws IOException {
    cluster =
        LocalCluster.start(
            directory, LocalTopology.createDefault().withIngresses(1, 1).withRelays(1, 1));
    configOption = "--config=" + cluster.getConfig().getFile();
  }

  @AfterEach
  void stopCluster() {
    CloseHelper.close(cluster);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "0.3.0", "0.4.0", "0.5.0"})
  void startsOnRestoredBackup(String version) throws Exception {
    startOnRestoredBackup(FIXTURES.resolve(version));

    assertFeedEquals(Files.readAllLines(FIXTURES.resolve(version).resolve(PAYLOADS_NAME)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.4.0", "0.5.0"})
  void readsConfigurations(String version) {
    LogTail tail = loadLog(FIXTURES.resolve(version));

    Configuration inSnapshot = tail.getSnapshot().getLastRecord().configuration().configuration();
    Configuration last = tail.getLastConfiguration().configuration();
    assertEquals(2, inSnapshot.newVoters().names().size());
    assertEquals(List.of("replica-1", "replica-2", "replica-3"), last.newVoters().names());
    assertEquals(List.of(RETIRED_REPLICA), last.retiredNames());
  }

  @Test
  void readsRenewalDigestOfRelease050() {
    byte[] content = loadLog(FIXTURES.resolve("0.5.0")).getSnapshot().getState();

    assertNotEquals(0, ReplicatedState.decodeSnapshot(content).copySessions()[0].renewalDigest());
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.4.0", "0.5.0"})
  void restoresTopologyAndLabelledResults(String version) throws Exception {
    Path fixture = FIXTURES.resolve(version);
    startOnRestoredBackup(fixture);

    CommandResult addition = addReplica(RETIRED_REPLICA);
    assertTrue(addition.toString().contains("was removed"), addition::toString);
    String results =
        runSuccessfully(
            "tail",
            "--credentials=" + rotateCredentials("acme"),
            "--topics=Q1",
            "--from=1",
            "--to=" + Files.readAllLines(fixture.resolve(PAYLOADS_NAME)).size());
    assertEquals(
        List.of("book", "fill"),
        PAYLOAD.matcher(results).results().map(match -> match.group(1)).toList());
  }

  @Test
  void tradesOnLogDirectoryOfPreviousReleaseWithoutResume() throws Exception {
    startCluster();
    replaceDataDirectories(FIXTURES.resolve("e8c3041-replica"));
    startNodes();

    List<String> expected =
        new ArrayList<>(Files.readAllLines(FIXTURES.resolve("e8c3041", PAYLOADS_NAME)));
    Credentials credentials = addFirm("trader");
    expected.addAll(
        OrderSender.sendOrders(
            credentials, credentials.gatewayIds().getFirst(), expected.size() + 1, ORDER_COUNT));
    assertFeedEquals(expected);
  }

  @Test
  void servesConfirmedOutcomesOfLogWithoutEpoch() throws Exception {
    startCluster();
    replaceDataDirectories(FIXTURES.resolve("e8c3041-replica"));
    startNodes();
    List<String> payloads = Files.readAllLines(FIXTURES.resolve("e8c3041", PAYLOADS_NAME));
    List<String> acknowledged = new CopyOnWriteArrayList<>();
    var listener =
        new GatewayListener() {
          @Override
          public void onAcknowledged(long gatewaySequence, long sequence, long declaredBoundNs) {
            acknowledged.add(payloads.get(Math.toIntExact(sequence - 1)));
          }

          @Override
          public void onRefused(long gatewaySequence, RefusalReason reason) {}
        };

    var settings = GatewaySettings.create(Credentials.load(rotateCredentials("acme")), 0);
    try (var client = GatewayClient.connect(settings.withOutcomesFrom(1), listener)) {
      client.awaitOutcomes(Polling.TIMEOUT);
    }

    assertEquals(payloads.stream().filter(it -> it.startsWith("0:")).toList(), acknowledged);
  }

  @Test
  void eachUpgradeOfLogWithoutEpochStartsAnotherEpoch() throws Exception {
    startCluster();
    List<Long> epochs = new ArrayList<>();
    for (int upgradeCount = 0; upgradeCount < 2; upgradeCount++) {
      replaceDataDirectories(FIXTURES.resolve("e8c3041-replica"));
      startNodes();
      epochs.add(readEpoch(addFirm("trader" + upgradeCount)));
    }
    cluster.getNodes().forEach(LocalNode::kill);
    startNodes();

    assertNotEquals(epochs.getFirst(), epochs.getLast());
    assertEquals(epochs.getLast(), readEpoch(addFirm("restarted")));
  }

  @Test
  void tradesInSameEpochOnDataDirectoriesOfRelease030() throws Exception {
    startCluster();
    replaceDataDirectories(RELEASE_0_3_0.resolve("log"));
    copyFixture(RELEASE_0_3_0.resolve("ingress"), cluster.getNode("ingress-1").getDataDirectory());
    startNodes();

    List<String> expected =
        new ArrayList<>(Files.readAllLines(FIXTURES.resolve("0.3.0", PAYLOADS_NAME)));
    Credentials credentials = addFirm("trader");
    expected.addAll(
        OrderSender.sendOrders(
            credentials, credentials.gatewayIds().getFirst(), expected.size() + 1, ORDER_COUNT));
    assertFeedEquals(expected);
    assertEquals(EPOCH_0_3_0, readEpoch(credentials));
  }

  @Test
  void restoresAndExtendsBackupOfPreviousRelease() throws IOException {
    Path backup = copyFixture(FIXTURES.resolve("e8c3041"), directory.resolve("backup"));
    long expectedCount = Files.readAllLines(backup.resolve(PAYLOADS_NAME)).size();

    LogDirectory.restoreBackup(backup, directory.resolve("restored"));
    LogDirectory.createBackup(FIXTURES.resolve("e8c3041-replica"), backup);

    for (Path copy : List.of(backup, directory.resolve("restored"))) {
      runSuccessfully("verify", copy);
      assertEquals(expectedCount, OrderVerifier.verifyHistory(copy, 1).orderCount());
    }
  }

  /**
   * Writes a log with a complete segment, a snapshot with a demoted replica, and then that
   * replica's promotion, a learner's addition and removal, and labelled results. Also copies the
   * ingress's witness files, for {@code StoredWitnessTest}.
   */
  @Test
  @EnabledIfSystemProperty(named = "fixtureVersion", matches = ".+")
  void writeFixture() throws Exception {
    startCluster();
    cluster.awaitReady(LocalCluster.START_TIMEOUT);
    Credentials credentials = addFirm("acme");
    List<String> payloads = new ArrayList<>(OrderSender.sendOrders(credentials, 0, 1, ORDER_COUNT));
    LocalNode leader = cluster.findLeader();
    Path logDirectory = leader.getConfig().getLogDirectory();
    cluster.getNodes(NodeRole.REPLICA).stream()
        .filter(node -> !node.equals(leader))
        .findFirst()
        .orElseThrow()
        .kill();
    Polling.waitUntil(
        "the follower is demoted",
        () -> {
          var logged = loadLog(logDirectory).getLastConfiguration();
          return logged != null && logged.configuration().oldVoters().names().size() == 2;
        });
    // The leader dies last, so that no later term supersedes its log.
    cluster.getNodes().stream().filter(node -> !node.equals(leader)).forEach(LocalNode::kill);
    leader.kill();
    endSegment(logDirectory);
    startNodes();
    payloads.addAll(OrderSender.sendOrders(credentials, 1, payloads.size() + 1, ORDER_COUNT));
    assertEquals(0, addReplica(RETIRED_REPLICA).exitStatus());
    runSuccessfully("member", "remove", RETIRED_REPLICA, "--force", configOption);
    publishLabelledResults();
    payloads.addAll(List.of("book", "")); // A batch omits the payload of a private result.
    addFirm("later"); // Its entry records that all orders are committed.

    Path fixture = FIXTURES.resolve(System.getProperty("fixtureVersion"));
    IoUtil.delete(fixture.toFile(), false);
    LogDirectory.createBackup(cluster.findLeader().getConfig().getLogDirectory(), fixture);
    assertTrue(Files.exists(fixture.resolve("odd.snapshot")));
    Files.delete(fixture.resolve("lock"));
    Files.write(fixture.resolve(PAYLOADS_NAME), payloads);
    for (long number : LogFiles.listSegmentNumbers(new FileDisk(fixture), 0, Long.MAX_VALUE)) {
      removeTrailingZeros(fixture.resolve(LogFiles.getSegmentName(number)));
    }
    LocalNode ingress = cluster.getNode("ingress-1");
    ingress.kill();
    Path witnessFixture = RELEASE_0_3_0.resolveSibling(fixture.getFileName()).resolve("ingress");
    IoUtil.delete(witnessFixture.toFile(), false);
    copyFixture(ingress.getDataDirectory(), witnessFixture);
  }

  private void startOnRestoredBackup(Path fixture) throws IOException {
    startCluster();
    runSuccessfully("verify", fixture);
    cluster.getNodes().forEach(LocalNode::kill);
    for (LocalNode replica : cluster.getNodes(NodeRole.REPLICA)) {
      IoUtil.delete(replica.getDataDirectory().toFile(), false);
      runSuccessfully("log", "restore", configOption, replica.getName(), fixture);
    }
    startNodes();
    runSuccessfully("halt", configOption);
  }

  private CommandResult addReplica(String name) throws IOException {
    try (var ports = new PortAllocator()) {
      String basePort = "--base-port=" + ports.allocatePorts(9);
      return CommandResult.runCommand(
          "member", "add", name, "--role=replica", "--host=127.0.0.1", basePort, configOption);
    }
  }

  private void publishLabelledResults() throws Exception {
    String outputOption = "--output-directory=" + directory;
    runSuccessfully("firm", "add", "engine", "--roles=publisher", configOption, outputOption);
    var settings =
        GatewaySettings.create(Credentials.load(directory.resolve("engine.credentials")));
    try (var publisher = GatewayClient.connect(settings.asPublisher(), new NoOutcomes())) {
      publisher.submitResult(
          ResultLabel.forTopic("Q1").withSnapshotPart(true, true), "book".getBytes(UTF_8));
      publisher.submitResult(ResultLabel.forRecipient("acme"), "fill".getBytes(UTF_8));
      publisher.awaitOutcomes(Polling.TIMEOUT);
    }
  }

  private static LogTail loadLog(Path logDirectory) {
    var tail = new LogTail(LogFiles.SEGMENT_LENGTH, () -> 0);
    LogLoader.loadLog(new FileDisk(logDirectory), tail);
    return tail;
  }

  private void assertFeedEquals(List<String> expected) throws Exception {
    assertTrue(runSuccessfully("firm", "list", configOption).contains("acme"));
    try (var feed = new FeedRecorder(addFirm("reader"))) {
      assertEquals(expected, feed.awaitPayloads(expected.size()));
    }
  }

  /** Kills the nodes, and leaves no data but a copy of {@code logFixture} on each replica. */
  private void replaceDataDirectories(Path logFixture) throws IOException {
    for (LocalNode node : cluster.getNodes()) {
      node.kill();
      IoUtil.delete(node.getDataDirectory().toFile(), false);
    }
    for (LocalNode replica : cluster.getNodes(NodeRole.REPLICA)) {
      copyFixture(logFixture, replica.getConfig().getLogDirectory());
    }
  }

  private static long readEpoch(Credentials credentials) throws Exception {
    try (var sender = new OrderSender(credentials, credentials.gatewayIds().getFirst())) {
      sender.awaitAcknowledgements(1);
      return sender.getEpoch();
    }
  }

  private static Path copyFixture(Path fixture, Path targetDirectory) throws IOException {
    Files.createDirectories(targetDirectory);
    try (var files = Files.newDirectoryStream(fixture)) {
      for (Path file : files) {
        Files.copy(file, targetDirectory.resolve(file.getFileName()));
      }
    }
    return targetDirectory;
  }

  private Credentials addFirm(String name) throws IOException {
    runSuccessfully(
        "firm", "add", name, configOption, "--gateways=2", "--output-directory=" + directory);
    return Credentials.load(directory.resolve(name + ".credentials"));
  }

  private Path rotateCredentials(String name) {
    runSuccessfully("firm", "rotate", name, configOption, "--output-directory=" + directory);
    return directory.resolve(name + ".credentials");
  }

  private void startNodes() throws IOException {
    for (LocalNode node : cluster.getNodes()) {
      node.start();
    }
    cluster.awaitReady(LocalCluster.START_TIMEOUT);
  }

  private static void endSegment(Path logDirectory) {
    var disk = new FileDisk(logDirectory);
    var tail = new LogTail(LogFiles.SEGMENT_LENGTH, () -> 0);
    var writer = new LogWriter(disk, tail, LogLoader.recoverLog(disk, tail).metadata(), () -> {});
    tail.setWritableTerm(tail.getVersion().lastTerm());
    tail.appendMarker(true);
    while (writer.hasPendingWrites()) {
      writer.doWork();
    }
    writer.onClose();
  }

  /** A segment reads as zeros beyond the end of its file. */
  private static void removeTrailingZeros(Path file) throws IOException {
    byte[] content = Files.readAllBytes(file);
    int length = content.length;
    while (content[length - 1] == 0) {
      length--;
    }
    Files.write(file, Arrays.copyOf(content, length));
  }
}
