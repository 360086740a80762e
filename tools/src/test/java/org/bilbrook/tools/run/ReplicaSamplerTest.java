package org.bilbrook.tools.run;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.server.setup.PortAllocator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicaSamplerTest {
  /** That of a cold replica on a busy host. */
  private static final long REPLY_DELAY_MS = 700;

  @AutoClose private final PortAllocator ports = new PortAllocator();
  private List<NodeConfig> replicas;
  private HttpServer server;
  private volatile long leadershipCount = 1;

  @BeforeEach
  void startServer(@TempDir Path directory) throws IOException {
    NodeConfig replica =
        LocalTopology.createDefault().initializeCluster(directory, ports).getNode("replica-1");
    replicas = List.of(replica);
    var address =
        new InetSocketAddress(InetAddress.getLoopbackAddress(), replica.ports().getHttpPort());
    server = HttpServer.create(address, 0, "/metrics", this::sendMetrics);
    server.start();
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void countsEveryLeadershipOfReplicaThatRepliesSlowly() throws Exception {
    try (var sampler = new ReplicaSampler(replicas, ReplicaSampler.fetchBaseline(replicas))) {
      leadershipCount = 3;

      assertEquals(2, sampler.sampleReplicas().leadershipCount());
    }
  }

  private void sendMetrics(HttpExchange exchange) throws IOException {
    byte[] body = ("bilbrook_sequencer_leaderships_total " + leadershipCount).getBytes(UTF_8);
    try (exchange) {
      TimeUnit.MILLISECONDS.sleep(REPLY_DELAY_MS);
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
