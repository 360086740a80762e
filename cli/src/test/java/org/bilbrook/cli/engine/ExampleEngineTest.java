package org.bilbrook.cli.engine;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.gateway.GatewayClient;
import org.bilbrook.client.gateway.GatewayException;
import org.bilbrook.client.gateway.GatewayListener;
import org.bilbrook.client.gateway.GatewaySettings;
import org.bilbrook.client.participant.FeedListener;
import org.bilbrook.client.participant.ParticipantClient;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.local.LocalCluster;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.protocol.ResultCursor;
import org.bilbrook.protocol.ResultLabel;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmRole;
import org.bilbrook.server.node.admin.FirmSpec;
import org.bilbrook.server.setup.LocalTopology;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The engine's logon and replay, against real processes. */
@Timeout(240)
class ExampleEngineTest {
  @Test
  void survivesIngressOutageButNotRejectionOrOtherRules(@TempDir Path directory) throws Exception {
    var topology = LocalTopology.createDefault().withIngresses(1, 1).withRelays(1, 1);
    try (var cluster = LocalCluster.start(directory, topology)) {
      Credentials credentials = addEngineFirm(cluster);
      GatewaySettings settings = GatewaySettings.create(credentials);
      Credentials reader =
          cluster
              .addFirms(
                  List.of(
                      new FirmSpec(
                          "reader",
                          Set.of(FirmRole.GATEWAY, FirmRole.PARTICIPANT),
                          1,
                          Firm.NO_RATE_LIMIT)))
              .getFirst();
      assertThrows(GatewayException.class, () -> ExampleEngine.runEngine(reader, Map.of()));
      var resultsSpec =
          new FirmSpec(
              "results", Set.of(FirmRole.PUBLISHER, FirmRole.RESULTS), 1, Firm.NO_RATE_LIMIT);
      String roleError =
          ExampleEngine.runEngine(cluster.addFirms(List.of(resultsSpec)).getFirst(), Map.of());
      assertTrue(roleError.contains("needs the role participant"), roleError);
      cluster.getNode("ingress-1").kill();
      GatewaySettings shortSettings = settings.withLogonTimeout(Duration.ofSeconds(1));
      var engine =
          new FutureTask<>(
              () ->
                  ExampleEngine.runEngine(
                      credentials, shortSettings, Map.of("Q48", Instant.EPOCH)));
      Thread thread = Thread.ofPlatform().start(engine);
      try {
        assertThrows(TimeoutException.class, () -> engine.get(3, TimeUnit.SECONDS));
        cluster.getNode("ingress-1").start();
        awaitFirstResult(reader);
      } finally {
        thread.interrupt();
        thread.join();
      }

      for (Map<String, Instant> closureTimes :
          List.of(Map.<String, Instant>of(), Map.of("Q49", Instant.EPOCH))) {
        var restarted = new FutureTask<>(() -> ExampleEngine.runEngine(credentials, closureTimes));
        Thread restartedThread = Thread.ofPlatform().start(restarted);
        try {
          String reason = restarted.get(60, TimeUnit.SECONDS);
          assertTrue(reason.contains("sequence number 1 differs"), reason);
        } finally {
          restartedThread.interrupt();
        }
      }
    }
  }

  @Test
  void omitsNoResultAfterRefusalOnItsGateway(@TempDir Path directory) throws Exception {
    var topology = LocalTopology.createDefault().withIngresses(1, 1).withRelays(1, 1);
    try (var cluster = LocalCluster.start(directory, topology)) {
      Credentials credentials = addEngineFirm(cluster);
      var refusals = new LinkedBlockingQueue<RefusalReason>();
      var listener =
          new GatewayListener() {
            @Override
            public void onAcknowledged(long gatewaySequence, long sequence, long boundNs) {}

            @Override
            public void onRefused(long gatewaySequence, RefusalReason reason) {
              refusals.add(reason);
            }
          };
      try (var client =
          GatewayClient.connect(GatewaySettings.create(credentials).asPublisher(), listener)) {
        client.submitResult(ResultLabel.forRecipient("misspelled"), new byte[1]);
        refusals.take();
        GatewaySettings standby = GatewaySettings.create(credentials).asStandbyPublisher();
        var error =
            assertThrows(GatewayException.class, () -> GatewayClient.connect(standby, listener));
        assertEquals(credentials.ingresses(), error.getAdvertisedIngresses());
      }

      assertEquals(List.of("Q48"), runUntilResults(credentials, 1, "Q48"));
      assertEquals(List.of("Q48", "Q49"), runUntilResults(credentials, 2, "Q48", "Q49"));
    }
  }

  /** A second cluster stands for the restored one, which lacks what the engine's feed has shown. */
  @Test
  void publishesNothingInEpochThatItsFeedHasNotReached(@TempDir Path directory) throws Exception {
    var topology = LocalTopology.createDefault().withIngresses(1, 1).withRelays(1, 1);
    try (var lost = LocalCluster.start(directory.resolve("lost"), topology);
        var restored = LocalCluster.start(directory.resolve("restored"), topology)) {
      Credentials feedCredentials = addEngineFirm(lost);
      GatewaySettings gateway = GatewaySettings.create(addEngineFirm(restored));
      Map<String, Instant> closureTimes = Map.of("Q48", Instant.EPOCH);
      Thread thread =
          Thread.ofPlatform()
              .start(
                  new FutureTask<>(
                      () -> ExampleEngine.runEngine(feedCredentials, gateway, closureTimes)));
      var timeEvents = new CountDownLatch(8);
      var settings = ParticipantSettings.createDefault().withEvents();
      try (var _ =
          ParticipantClient.start(feedCredentials, settings, _ -> timeEvents.countDown())) {
        timeEvents.await();
      } finally {
        thread.interrupt();
        thread.join();
      }

      try (var client = GatewayClient.connect(gateway.asPublisher(), new IgnoredOutcomes())) {
        assertEquals(1, client.getNextGatewaySequence());
      }
    }
  }

  private static Credentials addEngineFirm(LocalCluster cluster) throws IOException {
    cluster.awaitReady(LocalCluster.START_TIMEOUT);
    var roles = Set.of(FirmRole.PUBLISHER, FirmRole.PARTICIPANT);
    return cluster
        .addFirms(List.of(new FirmSpec("engine", roles, 1, Firm.NO_RATE_LIMIT)))
        .getFirst();
  }

  private static final class IgnoredOutcomes implements GatewayListener {
    @Override
    public void onAcknowledged(long gatewaySequence, long sequence, long boundNs) {}

    @Override
    public void onRefused(long gatewaySequence, RefusalReason reason) {}
  }

  /** Runs an engine that closes {@code products}, and returns the topics of the first results. */
  private static List<String> runUntilResults(
      Credentials credentials, int resultCount, String... products) throws InterruptedException {
    Map<String, Instant> closureTimes = new HashMap<>();
    for (int index = 0; index < products.length; index++) {
      closureTimes.put(products[index], Instant.ofEpochSecond(index));
    }
    var topics = new LinkedBlockingQueue<String>();
    FeedListener listener =
        delivery -> {
          for (ResultCursor results = delivery.getResults(); results.next(); ) {
            topics.add(String.valueOf(results.getTopic()));
          }
        };
    Runnable engine =
        new FutureTask<>(() -> topics.add(ExampleEngine.runEngine(credentials, closureTimes)));
    Thread thread = Thread.ofPlatform().start(engine);
    var settings = ParticipantSettings.createDefault().withStartSequence(1);
    try (var _ = ParticipantClient.start(credentials, settings, listener)) {
      List<String> received = new ArrayList<>();
      while (received.size() < resultCount) {
        received.add(topics.take());
      }
      return received;
    } finally {
      thread.interrupt();
      thread.join();
    }
  }

  private static void awaitFirstResult(Credentials credentials) throws InterruptedException {
    var latch = new CountDownLatch(1);
    var settings = ParticipantSettings.createDefault().withStartSequence(1);
    try (var _ = ParticipantClient.start(credentials, settings, _ -> latch.countDown())) {
      latch.await();
    }
  }
}
