package org.bilbrook.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.bilbrook.client.gateway.GatewayClient;
import org.bilbrook.client.gateway.GatewayException;
import org.bilbrook.client.gateway.GatewaySettings;
import org.bilbrook.local.LocalCluster;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmRole;
import org.bilbrook.server.node.admin.FirmSpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A standby, the status and the halt without a publisher, against real processes. */
@Timeout(240)
class EngineSupervisionTest {
  @TempDir Path directory;

  @Test
  void standbyReplacesOnlyAbsentPublisher() throws Exception {
    var topology =
        TestTopologies.createWithLongTimeouts()
            .withIngresses(1, 1)
            .withRelays(1, 1)
            .withSetting("sequencer.publisher_timeout", "\"2s\"");
    try (var cluster = LocalCluster.start(directory, topology)) {
      cluster.awaitReady(LocalCluster.START_TIMEOUT);
      var spec = new FirmSpec("engine", Set.of(FirmRole.PUBLISHER), 1, Firm.NO_RATE_LIMIT);
      GatewaySettings standby =
          GatewaySettings.create(cluster.addFirms(List.of(spec)).getFirst()).asStandbyPublisher();
      awaitStatus(cluster, "no publisher is logged on", "Publishers: engine is missing");

      try (var primary = GatewayClient.connect(standby, new NoOutcomes())) {
        awaitStatus(cluster, "Publishers: engine is live");
        assertFalse(readStatus(cluster).contains("halted"));
        assertOccupied(standby);
        cluster.findLeader().kill();
        assertOccupied(standby);
        primary.submit(new byte[1]);
        primary.awaitOutcomes(Polling.TIMEOUT);
      }

      awaitStatus(cluster, "no publisher is logged on", "Publishers: engine is missing");
      try (var successor = GatewayClient.connect(standby, new NoOutcomes())) {
        assertEquals(2, successor.getNextGatewaySequence());
        assertOccupied(standby);
      }
    }
  }

  private static void assertOccupied(GatewaySettings standby) {
    var error =
        assertThrows(
            GatewayException.class,
            () ->
                GatewayClient.connect(standby.withLogonTimeout(Polling.TIMEOUT), new NoOutcomes()));
    assertTrue(error.isOccupied(), error::toString);
  }

  private static void awaitStatus(LocalCluster cluster, String... expectedParts) {
    Polling.waitUntil(
        "the status has " + List.of(expectedParts),
        () -> Arrays.stream(expectedParts).allMatch(readStatus(cluster)::contains));
  }

  private static String readStatus(LocalCluster cluster) {
    return CommandResult.runCommand("status", "--config", cluster.getConfig().getFile()).output();
  }
}
