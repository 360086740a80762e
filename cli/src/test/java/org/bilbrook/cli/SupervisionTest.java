package org.bilbrook.cli;

import static org.bilbrook.cli.CommandResult.runCommand;
import static org.bilbrook.cli.CommandResult.runSuccessfully;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.gateway.GatewayClient;
import org.bilbrook.client.gateway.GatewayListener;
import org.bilbrook.client.gateway.GatewaySettings;
import org.bilbrook.local.LocalCluster;
import org.bilbrook.log.storage.LogFiles;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.server.setup.LocalTopology;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Audits the history of a stopped cluster against what its gateways were told. */
class SupervisionTest {
  @TempDir static Path directory;
  private static Path logDirectory;
  private static Path exportDirectory;
  private static Instant startTime;
  private static List<String> limitedOutcomes;

  private static final class Outcomes implements GatewayListener {
    final Queue<String> rows = new ConcurrentLinkedQueue<>();
    final AtomicInteger acknowledgedCount = new AtomicInteger();

    @Override
    public void onAcknowledged(long gatewaySequence, long sequence, long declaredBoundNs) {
      rows.add(gatewaySequence + ":" + sequence);
      acknowledgedCount.incrementAndGet();
    }

    @Override
    public void onRefused(long gatewaySequence, RefusalReason reason) {
      rows.add(gatewaySequence + ":" + reason);
    }
  }

  /** Writes three segments, and exports only the second, as if retention had deleted the first. */
  @BeforeAll
  static void writeHistory() throws Exception {
    try (var cluster =
        LocalCluster.start(directory.resolve("cluster"), LocalTopology.createDefault())) {
      String config = "--config=" + cluster.getConfig().getFile();
      cluster.awaitReady(LocalCluster.START_TIMEOUT);
      runSuccessfully("firm", "add", config, "limited", "--output-directory", directory);
      runSuccessfully("firm", "limit", config, "limited", "--rate=50");
      runSuccessfully(
          "firm",
          "add",
          config,
          "bulk",
          "--cancel-on-disconnect=yes",
          "--output-directory",
          directory);
      startTime = Instant.now();
      int bulkCount = 2 * LogFiles.SEGMENT_LENGTH / Limits.MAX_PAYLOAD_LENGTH;
      sendOrders("bulk", outcomes -> outcomes.acknowledgedCount.get() > bulkCount);
      limitedOutcomes =
          sendOrders(
              "limited",
              outcomes ->
                  outcomes.acknowledgedCount.get() > 0
                      && outcomes.rows.stream().anyMatch(row -> row.endsWith("RATE_LIMITED")));
      Instant lastSessionStart = Instant.now();
      sendOrders("bulk", outcomes -> outcomes.acknowledgedCount.get() > 2000);
      logDirectory = cluster.findLeader().getConfig().getLogDirectory();
      awaitStoredSessionEnd(lastSessionStart);
    }
    exportDirectory = Files.createDirectory(directory.resolve("export"));
    String name = LogFiles.getSegmentName(1);
    Files.copy(logDirectory.resolve(name), exportDirectory.resolve(name));
  }

  @Test
  void verifiesAndExplainsEveryOrderOfSegmentAlone() {
    List<String[]> rows = findRows(exportDirectory, "--firm=bulk");

    String output = runSuccessfully("verify", exportDirectory);

    assertTrue(rows.size() > 20_000, output);
    assertTrue(output.contains("Verified %,d orders".formatted(rows.size())), output);
    runSuccessfully("explain", "--source", exportDirectory, rows.get(0)[5], rows.get(1)[5]);
  }

  @Test
  void findsExactlyTheOutcomesOfOneFirm() {
    List<String[]> rows = readRows("orders", logDirectory, "--firm=limited", "--from=" + startTime);

    assertEquals(
        limitedOutcomes.stream().sorted().toList(),
        rows.stream().map(row -> row[3] + ":" + row[5] + row[10]).sorted().toList());
  }

  @Test
  void explainsRefusalWithTheLimitInForce() {
    String output = runSuccessfully("orders", logDirectory, "--firm=limited", "--refused");

    assertTrue(output.contains("its limit of 50 orders a second"), output);
    assertFalse(output.contains("acknowledged"), output);
  }

  @Test
  void distinguishesSessionEndFromResult() {
    assertTrue(
        readRows("orders", logDirectory, "--firm=bulk").stream()
            .anyMatch(row -> row[4].equals("session_end")));
  }

  @Test
  void explainsSessionEndAsSessionEnd() {
    List<String[]> rows = readRows("orders", logDirectory, "--firm=bulk");
    String endSequence =
        rows.stream().filter(row -> row[4].equals("session_end")).findFirst().orElseThrow()[5];
    String orderSequence =
        rows.stream().filter(row -> row[4].equals("acknowledged")).findFirst().orElseThrow()[5];

    String output =
        runSuccessfully("explain", "--source", logDirectory, orderSequence, endSequence);

    assertTrue(output.contains("(session end)"), output);
    assertFalse(output.contains("(publisher)"), output);
  }

  @Test
  void findsTheSameOrdersAsScanningAll() {
    List<String[]> all = findRows(logDirectory);
    Instant from = Instant.parse(all.get(all.size() * 2 / 3)[0]);
    Instant to = Instant.parse(all.get(all.size() * 3 / 4)[0]);
    List<String> expected =
        all.stream()
            .filter(
                row -> !Instant.parse(row[0]).isBefore(from) && Instant.parse(row[0]).isBefore(to))
            .map(row -> row[1] + row[5])
            .toList();

    List<String[]> found =
        findRows(
            logDirectory,
            "--from=" + from.atOffset(ZoneOffset.ofHours(1)),
            "--to=" + to.toString().replace('T', ' ').replace("Z", ""));

    assertFalse(expected.isEmpty());
    assertEquals(expected, found.stream().map(row -> row[1] + row[5]).toList());
  }

  @Test
  void namesTheCauseOfAnEmptyResult() {
    assertTrue(
        runSuccessfully("orders", logDirectory, "--at=2001-01-01T00:00:00")
            .contains("Nothing matches"));
    assertEquals(
        new CommandResult(2, "bilbrook: the history has no firm 'acme'\n"),
        runCommand("orders", logDirectory, "--firm=acme"));
    assertTrue(
        runCommand("orders", logDirectory, "--at=14:03:07")
            .output()
            .contains("expected a date and time"));
  }

  @Test
  void keepsFormulasAsText() {
    assertEquals("\"'=1+\"\"a\"\"\"", CsvText.quoteText("=1+\"a\""));
  }

  /**
   * Waits until the log shows the commit of the session end that follows the last orders. No
   * outcome follows it, so killing the replica then leaves no row in doubt.
   */
  private static void awaitStoredSessionEnd(Instant sessionStart) {
    Polling.waitUntil(
        "the log shows that the last session end is committed",
        () -> {
          List<String> outcomes =
              readRows("orders", logDirectory, "--firm=bulk", "--from=" + sessionStart).stream()
                  .map(row -> row[4])
                  .toList();
          return outcomes.contains("acknowledged") && outcomes.getLast().equals("session_end");
        });
  }

  /** Returns the acknowledged orders. */
  private static List<String[]> findRows(Path source, String... options) {
    Object[] arguments = Stream.concat(Stream.of("orders", source), Stream.of(options)).toArray();
    return readRows(arguments).stream().filter(row -> row[4].equals("acknowledged")).toList();
  }

  private static List<String[]> readRows(Object... arguments) {
    return runSuccessfully(arguments)
        .lines()
        .skip(1)
        // From standard error.
        .filter(line -> !line.startsWith("No replica runs on "))
        .filter(line -> !line.contains(" lacks the outcomes before "))
        .map(line -> line.split(",", -1))
        .toList();
  }

  private static List<String> sendOrders(String firm, Predicate<Outcomes> isComplete)
      throws Exception {
    var credentials = Credentials.load(directory.resolve(firm + ".credentials"));
    var settings =
        GatewaySettings.create(credentials, credentials.gatewayIds().getFirst())
            .withLogonTimeout(Polling.TIMEOUT);
    var outcomes = new Outcomes();
    try (var gateway = GatewayClient.connect(settings, outcomes)) {
      for (int burstCount = 0; !isComplete.test(outcomes); burstCount++) {
        assertTrue(burstCount < 10_000, "the expected outcomes did not arrive");
        for (int index = 0; index < 300; index++) {
          gateway.submit(new byte[Limits.MAX_PAYLOAD_LENGTH]);
        }
        gateway.awaitOutcomes(Polling.TIMEOUT);
      }
    }
    return List.copyOf(outcomes.rows);
  }
}
