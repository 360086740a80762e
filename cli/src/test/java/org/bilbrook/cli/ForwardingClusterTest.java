package org.bilbrook.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.bilbrook.client.Credentials;
import org.bilbrook.local.LocalCluster;
import org.bilbrook.local.LocalNode;
import org.bilbrook.server.node.admin.FirmSpec;
import org.bilbrook.server.node.admin.NodeHealth;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.setup.LocalTopology;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Forwarding edges as real processes. The time limits are tested in virtual time. */
@Timeout(240)
class ForwardingClusterTest {
  private static final int EDGE_COUNT = 6;

  /** The killed edges are the only forwarders of two stripes, so no other can rebuild a batch. */
  @Test
  void repairsTreeAfterAThirdOfEdgesAreKilled(@TempDir Path directory) throws Exception {
    LocalTopology topology =
        TestTopologies.createWithLongWindows()
            .withIngresses(1, 1)
            .withRelays(EDGE_COUNT, 2)
            .withSetting("release.edge_forwarding", "true")
            .withSetting("release.spool_bytes", "\"16MiB\"");
    List<FeedRecorder> recorders = new ArrayList<>();
    try (LocalCluster cluster = LocalCluster.start(directory, topology)) {
      cluster.awaitReady(LocalCluster.START_TIMEOUT);
      cluster
          .addFirms(
              IntStream.range(0, EDGE_COUNT)
                  .mapToObj(index -> FirmSpec.createParticipant("reader-" + index))
                  .toList())
          .forEach(firm -> recorders.add(new FeedRecorder(firm)));
      Credentials trader = cluster.addFirms(List.of(FirmSpec.createGateway("trader"))).getFirst();
      try (var sender = new OrderSender(trader, 0)) {
        sender.awaitAcknowledgements(500);

        List<String> killedNames = List.of("relay-2", "relay-3");
        killedNames.forEach(name -> cluster.getNode(name).kill());
        for (LocalNode relay : cluster.getNodes(NodeRole.RELAY)) {
          if (relay.isAlive()) {
            Polling.waitUntil(
                relay.getName() + " has no killed parent",
                () -> Collections.disjoint(killedNames, readParents(cluster, relay)));
          }
        }
        sender.awaitAcknowledgements(500);
        sender.finishSending();

        List<String> expected = OrderSender.mergeAcknowledgements(1, sender);
        recorders.forEach(it -> assertEquals(expected, it.awaitPayloads(expected.size())));
      }
    } finally {
      recorders.forEach(FeedRecorder::close);
    }
  }

  private static List<String> readParents(LocalCluster cluster, LocalNode relay) {
    try {
      return cluster
          .getAdminClient()
          .callNode(relay.getConfig(), NodeHealth.STATUS_COMMAND, Map.of(), Polling.TIMEOUT)
          .findValue("tree")
          .required("parents")
          .valueStream()
          .map(JsonNode::asText)
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
