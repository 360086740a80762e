package org.bilbrook.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.bilbrook.server.node.admin.AdminJson;
import org.bilbrook.server.node.config.ClusterConfig;

/** A Prometheus process on loopback that scrapes a local cluster. */
final class PrometheusServer implements AutoCloseable {
  private final Process process;
  private final String address;

  PrometheusServer(ClusterConfig cluster, int port) throws IOException {
    address = "127.0.0.1:" + port;
    Path directory = cluster.getDirectory();
    List<String> targets =
        cluster.getNodes().stream()
            .map(node -> "'127.0.0.1:" + node.ports().getHttpPort() + "'")
            .toList();
    String configuration =
        """
        scrape_configs:
          - job_name: bilbrook
            scrape_interval: 1s
            static_configs: [{targets: %s}]
        """
            .formatted(targets);
    process =
        new ProcessBuilder(
                "prometheus",
                "--config.file="
                    + Files.writeString(directory.resolve("prometheus.yml"), configuration),
                "--storage.tsdb.path=" + directory.resolve("prometheus"),
                "--web.listen-address=" + address)
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("prometheus.log").toFile())
            .start();
  }

  /** Returns the samples of {@code query}; none while the server starts, or if it is invalid. */
  JsonNode evaluateQuery(String query) {
    URI uri =
        URI.create(
            "http://"
                + address
                + "/api/v1/query?query="
                + URLEncoder.encode(query, StandardCharsets.UTF_8));
    try (InputStream response = uri.toURL().openStream()) {
      return AdminJson.MAPPER.readTree(response).path("data").path("result");
    } catch (IOException e) {
      return MissingNode.getInstance();
    }
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
