package org.bilbrook.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.clock.ClockSource;
import org.bilbrook.client.gateway.GatewayClient;
import org.bilbrook.client.gateway.GatewayException;
import org.bilbrook.client.gateway.GatewayListener;
import org.bilbrook.client.gateway.GatewaySettings;
import org.bilbrook.local.LocalCluster;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.server.node.admin.FirmSpec;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The threaded client, the submit command and the documented example against real processes. */
@Timeout(180)
class OrderEntryClusterTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir static Path directory;
  private static LocalCluster cluster;

  private record ProcessResult(int exitStatus, String output) {}

  /** Maps each gateway sequence number to its sequence number, or to -1 if it was refused. */
  private static final class RecordingListener implements GatewayListener {
    final Map<Long, Long> sequences = new ConcurrentSkipListMap<>();

    @Override
    public void onAcknowledged(long gatewaySequence, long sequence, long declaredBoundNs) {
      sequences.put(gatewaySequence, sequence);
    }

    @Override
    public void onRefused(long gatewaySequence, RefusalReason reason) {
      sequences.put(gatewaySequence, -1L);
    }
  }

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        LocalCluster.start(directory.resolve("cluster"), TestTopologies.createWithLongWindows());
    cluster.awaitReady(LocalCluster.START_TIMEOUT);
  }

  @AfterAll
  static void stopCluster() {
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void documentedExampleCompilesAndRuns() throws Exception {
    Path source = DocumentedExample.writeSource("gateway.md", directory.resolve("Gateway.java"));

    ProcessResult result = runJava("", source.toString(), writeCredentials("example"));

    assertEquals(0, result.exitStatus(), result.output());
    assertTrue(result.output().contains("order 1 has sequence number "), result.output());
  }

  @Test
  void submitPrintsOutcomesUpToMalformedLine() throws Exception {
    String[] command = {
      BilbrookCommand.class.getName(), "submit", "--credentials", writeCredentials("shell")
    };
    String input = "{\"payload\": \"a\"}\n\n{\"payload_base64\": \"AAEC\"}\n";

    ProcessResult first = runJava(input.repeat(1000), command);
    ProcessResult second = runJava(input + "{\"price\": 1}\n", command);

    assertEquals(0, first.exitStatus(), first.output());
    assertEquals(2000, first.output().lines().filter(it -> it.contains("acknowledged")).count());
    assertEquals(2, second.exitStatus());
    List<String> lines = second.output().lines().toList();
    assertEquals(3, lines.size(), second.output());
    assertTrue(lines.get(0).startsWith("{\"gateway_sequence\":2001,\"outcome\":\"acknowledged\""));
    assertTrue(lines.get(2).startsWith("bilbrook: line 4: expected an object"));
  }

  @Test
  void acknowledgesConcurrentSubmissionsInSequence() throws Exception {
    var listener = new RecordingListener();
    List<Long> gatewaySequences = new ArrayList<>();
    try (var client = GatewayClient.connect(addFirm("threads"), listener);
        var executor = Executors.newFixedThreadPool(4)) {
      Callable<Long> submission =
          () -> {
            long gatewaySequence;
            while ((gatewaySequence = client.submit(new byte[40])) == GatewayClient.BACKPRESSURE) {
              Thread.sleep(1);
            }
            return gatewaySequence;
          };
      for (Future<Long> result : executor.invokeAll(Collections.nCopies(10_000, submission))) {
        gatewaySequences.add(result.get());
      }
      client.awaitOutcomes(TIMEOUT);
    }

    assertEquals(10_000, listener.sequences.size());
    assertEquals(Set.copyOf(gatewaySequences), listener.sequences.keySet());
    long previousSequence = 0;
    for (long sequence : listener.sequences.values()) {
      assertTrue(sequence > previousSequence, sequence + " follows " + previousSequence);
      previousSequence = sequence;
    }
  }

  @Test
  void signalsBackpressureWhileItsThreadCannotSend() throws Exception {
    var listenerEntered = new Semaphore(0);
    var listenerReleased = new Semaphore(0);
    var listener =
        new GatewayListener() {
          @Override
          public void onAcknowledged(long gatewaySequence, long sequence, long boundNs) {
            blockListener();
          }

          @Override
          public void onRefused(long gatewaySequence, RefusalReason reason) {
            blockListener();
          }

          private void blockListener() {
            listenerEntered.release();
            listenerReleased.acquireUninterruptibly();
          }
        };
    try (var client = GatewayClient.connect(addFirm("burst"), listener)) {
      client.submit(new byte[32]);
      listenerEntered.acquire();
      int acceptedCount = 0;
      for (int count = 0; count < 100_000; count++) {
        acceptedCount += client.submit(new byte[32]) == GatewayClient.BACKPRESSURE ? 0 : 1;
      }
      listenerReleased.release(Integer.MAX_VALUE);
      client.awaitOutcomes(TIMEOUT);

      assertEquals(Math.ceilDiv(4096, 40), acceptedCount);
      assertEquals(acceptedCount + 2, client.submit(new byte[32]));
    }
  }

  @Test
  void statusNamesGatewayThatSetsWindow() throws Exception {
    Credentials credentials = addFirm("distant");
    try (var _ = GatewayClient.connect(credentials, new RecordingListener())) {
      String clusterFile = cluster.getConfig().getFile().toString();
      String expectedText =
          "The window is set by gateway "
              + credentials.gatewayIds().getFirst()
              + " of firm distant";

      Polling.waitUntil(
          "status prints '" + expectedText + "'",
          () ->
              CommandResult.runCommand("status", "--config", clusterFile)
                  .output()
                  .contains(expectedText));
    }
  }

  @Test
  void connectReturnsAfterFirstProbes() throws Exception {
    var probeCount = new AtomicInteger();
    var clockSource =
        new ClockSource() {
          @Override
          public long getTimeNs() {
            return TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis());
          }

          @Override
          public long getBoundNs() {
            probeCount.incrementAndGet();
            return NO_BOUND;
          }
        };
    var settings = GatewaySettings.create(addFirm("probes")).withClockSource(clockSource);

    try (var _ = GatewayClient.connect(settings, new RecordingListener())) {
      assertTrue(probeCount.get() >= 8, probeCount + " probes");
    }
  }

  @Test
  void reportsFencingAndWrongToken() throws Exception {
    Credentials credentials = addFirm("fenced");
    try (var first = GatewayClient.connect(credentials, new RecordingListener());
        var second = GatewayClient.connect(credentials, new RecordingListener())) {
      GatewayException error =
          assertThrows(
              GatewayException.class,
              () -> {
                first.submit(new byte[1]);
                first.awaitOutcomes(TIMEOUT);
              });
      assertTrue(error.getMessage().contains("another client logged on"), error.getMessage());
      assertEquals(1, second.submit(new byte[1]));
    }

    var wrong = Credentials.parse(credentials.toFileText().replace("token=", "token=x"));
    GatewayException error =
        assertThrows(
            GatewayException.class, () -> GatewayClient.connect(wrong, new RecordingListener()));
    assertTrue(error.getMessage().contains("token is wrong"), error.getMessage());
  }

  private static Credentials addFirm(String name) throws IOException {
    return cluster.addFirms(List.of(FirmSpec.createGateway(name))).getFirst();
  }

  private static String writeCredentials(String name) throws IOException {
    return Files.writeString(directory.resolve(name), addFirm(name).toFileText()).toString();
  }

  private static ProcessResult runJava(String input, String... arguments) throws Exception {
    Process process =
        JavaProcess.createBuilder(arguments)
            .redirectInput(Files.writeString(directory.resolve("input"), input).toFile())
            .start();
    try {
      String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      return new ProcessResult(process.waitFor(), output);
    } finally {
      process.destroyForcibly();
    }
  }
}
