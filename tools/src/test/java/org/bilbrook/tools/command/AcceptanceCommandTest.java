package org.bilbrook.tools.command;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.cli.CommandProcess;
import org.bilbrook.cli.CommandResult;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.gateway.GatewayClient;
import org.bilbrook.client.gateway.GatewayListener;
import org.bilbrook.client.gateway.GatewaySettings;
import org.bilbrook.local.LocalCluster;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.tools.acceptance.Manifest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AcceptanceCommandTest {
  @TempDir private Path directory;

  /** The participants replay the earlier history while the other clients are still starting. */
  @Test
  void recordsClientFaultsOnClusterThatHasTraded() throws Exception {
    Path firms = directory.resolve("firms");
    Path record = directory.resolve("record");
    try (var cluster =
        LocalCluster.start(
            directory.resolve("cluster"),
            LocalTopology.createDefault().withIngresses(1, 1).withRelays(1, 1))) {
      cluster.awaitReady(LocalCluster.START_TIMEOUT);
      String config = "--config=" + cluster.getConfig().getFile();
      for (String firm :
          List.of(
              "earlier --roles=publisher",
              "gateway --roles=gateway --count=4",
              "participant --roles=participant --count=4",
              "publisher --roles=publisher")) {
        runCommand(
            Stream.concat(
                    Stream.of("firm", "add", config, "--output-directory=" + firms),
                    Stream.of(firm.split(" ")))
                .toArray());
      }
      publishResult(Credentials.load(firms.resolve("earlier.credentials")));

      try (var recorder =
          new CommandProcess(
              ToolsMain.class,
              directory,
              "acceptance",
              "record",
              record,
              config,
              "--credentials=" + firms,
              "--seed=1",
              "--rate=500",
              "--seconds=6",
              "--faults=CLIENT")) {
        recorder.assertExitStatus(0);
      }
    }

    runCommand("acceptance", "check", record);
    Set<String> kinds = Manifest.readManifest(record).faultCounts().keySet();
    assertTrue(kinds.stream().anyMatch(kind -> kind.contains("threaded")), kinds::toString);
  }

  private static void publishResult(Credentials credentials) throws Exception {
    var isAcknowledged = new CompletableFuture<Boolean>();
    var listener =
        new GatewayListener() {
          @Override
          public void onAcknowledged(long gatewaySequence, long sequence, long declaredBoundNs) {
            isAcknowledged.complete(true);
          }

          @Override
          public void onRefused(long gatewaySequence, RefusalReason reason) {
            isAcknowledged.complete(false);
          }
        };
    try (var client =
        GatewayClient.connect(GatewaySettings.create(credentials).asPublisher(), listener)) {
      client.submit(new UnsafeBuffer(new byte[8]), 0, 8);
      assertTrue(isAcknowledged.get(1, TimeUnit.MINUTES));
    }
  }

  private static void runCommand(Object... arguments) {
    CommandResult result = CommandResult.runWithSubcommands(ToolsMain.SUBCOMMANDS, arguments);
    assertEquals(0, result.exitStatus(), result.output());
  }
}
