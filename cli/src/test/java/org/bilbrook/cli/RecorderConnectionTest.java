package org.bilbrook.cli;

import static org.bilbrook.cli.CommandResult.runSuccessfully;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.Endpoint;
import org.bilbrook.client.participant.FeedListener;
import org.bilbrook.client.participant.ParticipantClient;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.client.recording.SignedRecorder;
import org.bilbrook.local.LocalCluster;
import org.bilbrook.server.node.admin.FirmSpec;
import org.bilbrook.server.setup.LocalTopology;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** How a recorder reaches a relay, against real processes. */
@Timeout(240)
class RecorderConnectionTest {
  @Test
  void signsLastPermittedFeedOnRelayThatItsCredentialsLack(@TempDir Path directory)
      throws Exception {
    var topology =
        LocalTopology.createDefault()
            .withIngresses(1, 1)
            .withRelays(1, 1)
            .withSetting("release.max_connections_per_firm", "1");
    Path file = directory.resolve("feed.recording");
    try (var cluster = LocalCluster.start(directory.resolve("cluster"), topology)) {
      cluster.awaitReady(LocalCluster.START_TIMEOUT);
      Credentials current =
          cluster.addFirms(List.of(FirmSpec.createParticipant("acme"))).getFirst();
      Endpoint relay = current.relays().getFirst();
      var removedRelay = new Endpoint("relay-9", relay.zone(), relay.host(), relay.port());
      var outdated =
          new Credentials(
              "acme",
              current.token(),
              current.caCertificate(),
              List.of(),
              List.of(),
              List.of(removedRelay));
      var recorder = new SignedRecorder(outdated, file, Polling.TIMEOUT);
      var recorded = new CountDownLatch(1);
      FeedListener listener =
          delivery -> {
            try {
              if (recorded.getCount() > 0) {
                recorder.recordDelivery(delivery);
                recorded.countDown();
              }
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          };
      try (var _ =
              ParticipantClient.start(
                  current, ParticipantSettings.createDefault().withEvents(), listener);
          recorder) {
        recorded.await();
      }
    }
    runSuccessfully("verify", file);
  }
}
