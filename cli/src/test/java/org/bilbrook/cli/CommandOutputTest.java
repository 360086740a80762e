package org.bilbrook.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.bilbrook.client.Credentials;
import org.bilbrook.local.LocalCluster;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmRole;
import org.bilbrook.server.node.admin.FirmSpec;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Exit status 0 means that a command's output is complete. Results are never refused. */
@Timeout(180)
class CommandOutputTest {
  private static final File FULL_DEVICE = new File("/dev/full");
  private static final String INPUT_LINE = "{\"payload\": \"a\"}\n";
  private static final String OUTPUT_ERROR = "cannot write to the standard output";

  @TempDir static Path directory;
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        LocalCluster.start(
            directory.resolve("cluster"),
            TestTopologies.createWithLongTimeouts().withIngresses(1, 1).withRelays(1, 1));
    cluster.awaitReady(LocalCluster.START_TIMEOUT);
  }

  @AfterAll
  static void stopCluster() {
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void submitLeavesUnwrittenOutcomesUnconfirmed() throws Exception {
    String credentials = addPublisher("unwritten");

    Process failed = createSubmit(credentials, 10, "--rate=10").redirectOutput(FULL_DEVICE).start();
    assertError(OUTPUT_ERROR, failed);

    Process recovery = createSubmit(credentials, 0, "--unconfirmed").start();
    String output = new String(recovery.getInputStream().readAllBytes(), UTF_8);
    assertEquals(0, recovery.waitFor());
    assertTrue(output.startsWith("{\"gateway_sequence\":1,\"outcome\":\"acknowledged\""), output);
  }

  @Test
  void submitPrintsConfirmedOutcomesFromNamedSequence() throws Exception {
    String credentials = addPublisher("stored");
    Process first = createSubmit(credentials, 500).start();
    List<String> expectedLines = first.inputReader().lines().skip(6).toList();
    assertEquals(0, first.waitFor());

    Process second = createSubmit(credentials, 0, "--outcomes-from=7").start();

    assertEquals(expectedLines, second.inputReader().lines().toList());
    assertEquals(0, second.waitFor());
    assertError("next order is 501", createSubmit(credentials, 0, "--outcomes-from=502").start());
  }

  @Test
  void tailFailsIfOutputCannotBeWritten() throws Exception {
    String credentials = addPublisher("reader");
    assertEquals(0, createSubmit(credentials, 1).start().waitFor());

    assertError(
        OUTPUT_ERROR,
        createCommand("tail", credentials, "--from=1", "--to=1")
            .redirectOutput(FULL_DEVICE)
            .start());
  }

  @Test
  void tailEndsInIdleMarketIfLastSequenceHasPassed() throws Exception {
    String credentials = addPublisher("idle");
    assertEquals(0, createSubmit(credentials, 1).start().waitFor());
    CommandResult.runSuccessfully("tail", credentials, "--from=1", "--to=1");

    assertEquals(0, CommandResult.runCommand("tail", credentials, "--to=1").exitStatus());
  }

  @Test
  void otherCommandFailsIfOutputCannotBeWritten() throws Exception {
    String config = "--config=" + cluster.getConfig().getFile();

    assertError(OUTPUT_ERROR, createCommand("status", config).redirectOutput(FULL_DEVICE).start());
  }

  @Test
  void submitTimesOutWhileInputIsOpen() throws Exception {
    Process process = startSubmitWithOpenInput(addPublisher("waiting"));
    var ingress = cluster.getNode("ingress-1");
    ingress.pause();
    try {
      process.outputWriter().append(INPUT_LINE).flush();

      assertError("1 orders have no outcome after 15000 ms", process);
    } finally {
      ingress.resume();
      cluster.awaitReady(LocalCluster.START_TIMEOUT);
    }
  }

  @Test
  void submitFailsIfFencedWhileInputIsOpen() throws Exception {
    String credentials = addPublisher("fenced");
    Process process = startSubmitWithOpenInput(credentials);

    assertEquals(0, createSubmit(credentials, 0).start().waitFor());

    assertError("the client is FENCED", process);
  }

  /** Returns once the process has printed its first outcome. */
  private static Process startSubmitWithOpenInput(String credentials) throws IOException {
    Process process = createCommand("submit", "--publisher", credentials).start();
    process.outputWriter().append(INPUT_LINE).flush();
    assertNotNull(process.inputReader().readLine());
    return process;
  }

  private static void assertError(String expectedText, Process process) throws Exception {
    try {
      int exitStatus = process.waitFor();
      String errors = new String(process.getErrorStream().readAllBytes(), UTF_8);
      assertEquals(2, exitStatus, errors);
      assertTrue(errors.contains(expectedText), errors);
    } finally {
      process.destroyForcibly();
    }
  }

  /** Returns the {@code --credentials} option. */
  private static String addPublisher(String name) throws IOException {
    var roles = Set.of(FirmRole.PUBLISHER, FirmRole.PARTICIPANT);
    Credentials credentials =
        cluster.addFirms(List.of(new FirmSpec(name, roles, 1, Firm.NO_RATE_LIMIT))).getFirst();
    return "--credentials=" + Files.writeString(directory.resolve(name), credentials.toFileText());
  }

  private static ProcessBuilder createSubmit(String credentials, int lineCount, String... options)
      throws IOException {
    ProcessBuilder builder = createCommand("submit", "--publisher", "--timeout=60s", credentials);
    builder.command().addAll(List.of(options));
    Path input = Files.writeString(directory.resolve("input"), INPUT_LINE.repeat(lineCount));
    return builder.redirectInput(input.toFile());
  }

  private static ProcessBuilder createCommand(String... arguments) {
    ProcessBuilder builder = JavaProcess.createBuilder(BilbrookCommand.class.getName());
    builder.command(new ArrayList<>(builder.command())).command().addAll(List.of(arguments));
    return builder.redirectErrorStream(false);
  }
}
