package org.bilbrook.cli;

import static org.bilbrook.cli.CommandResult.runSuccessfully;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.util.List;
import javax.net.ssl.SSLSocket;
import org.bilbrook.client.Credentials;
import org.bilbrook.local.LocalCluster;
import org.bilbrook.server.node.admin.CertificateStore;
import org.bilbrook.server.node.admin.FirmSpec;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.setup.LocalTopology;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Follows "Certificates" in docs/operations/maintenance.md on real processes. */
@Timeout(300)
class CertificateRenewalTest {
  @Test
  void renewsEveryCertificateWithoutRestart(@TempDir Path directory) throws Exception {
    LocalTopology topology = LocalTopology.createDefault().withIngresses(1, 1).withRelays(1, 1);
    try (LocalCluster cluster = LocalCluster.start(directory, topology)) {
      cluster.awaitReady(LocalCluster.START_TIMEOUT);
      String configOption = "--config=" + cluster.getConfig().getFile();
      var store = new CertificateStore(cluster.getConfig());
      List<Credentials> firms =
          cluster.addFirms(
              List.of(FirmSpec.createGateway("trader"), FirmSpec.createParticipant("reader")));

      try (var sender = new OrderSender(firms.getFirst(), 0)) {
        for (NodeConfig node : cluster.getConfig().getNodes()) {
          sender.awaitAcknowledgements(100);
          runSuccessfully("certificate", configOption, node.name());
          Certificate expected = store.loadCertificate(node.name());
          Polling.waitUntil(
              node.name() + " presents its new certificate",
              () -> expected.equals(fetchCertificate(store, node)));
        }
        // New connections between nodes, and from a firm with its earlier credentials.
        runSuccessfully("log", "transfer", configOption);
        runSuccessfully("status", configOption, "--wait=90s");
        sender.awaitAcknowledgements(100);
        sender.finishSending();
        List<String> expected = OrderSender.mergeAcknowledgements(1, sender);
        try (var feed = new FeedRecorder(firms.getLast())) {
          assertEquals(expected, feed.awaitPayloads(expected.size()));
        }
      }
      cluster.checkNodesRunning();
    }
  }

  private static Certificate fetchCertificate(CertificateStore store, NodeConfig node) {
    try (var socket =
        (SSLSocket)
            store
                .loadMaterial(CertificateStore.ADMIN_NAME)
                .getContext()
                .getSocketFactory()
                .createSocket(node.host(), node.ports().getAdminPort())) {
      socket.startHandshake();
      return socket.getSession().getPeerCertificates()[0];
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
