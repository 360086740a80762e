package org.bilbrook.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.File;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.bilbrook.client.Credentials;
import org.bilbrook.local.LocalCluster;
import org.bilbrook.server.node.admin.AdminJson;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmRole;
import org.bilbrook.server.node.admin.FirmSpec;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.server.setup.PortAllocator;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks the shipped dashboard and alert rules with Prometheus itself. */
class MonitoringTest {
  @TempDir Path directory;

  @BeforeAll
  static void requirePrometheus() {
    boolean isInstalled =
        Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
            .anyMatch(path -> Files.isExecutable(Path.of(path, "promtool")));
    assumeTrue(isInstalled || System.getenv("CI") != null, "Prometheus is not installed");
  }

  @Test
  void everyDashboardQueryAndAlertSelectorHasValueInRunningCluster() throws Exception {
    JsonNode dashboard = AdminJson.MAPPER.readTree(new File("../packaging/grafana-dashboard.json"));
    List<String> queries = new ArrayList<>(dashboard.findValuesAsText("expr"));
    assertFalse(queries.isEmpty());
    queries.replaceAll(query -> query.replace("$__rate_interval", "1m"));
    queries.addAll(AlertRules.readSelectors());

    var topology = LocalTopology.createDefault().withIngresses(1, 1).withRelays(1, 1);
    try (var cluster = LocalCluster.start(directory, topology);
        var ports = new PortAllocator();
        var prometheus = new PrometheusServer(cluster.getConfig(), ports.allocatePorts(1))) {
      var firm =
          new FirmSpec(
              "acme", Set.of(FirmRole.GATEWAY, FirmRole.PARTICIPANT), 1, Firm.NO_RATE_LIMIT);
      Credentials credentials = cluster.addFirms(List.of(firm)).getFirst();
      try (var _ = new OrderSender(credentials, 0);
          var _ = new FeedRecorder(credentials)) {
        for (String query : queries) {
          Polling.waitUntil(
              query + " has a value", () -> hasNumber(prometheus.evaluateQuery(query)));
        }
      }
    }
  }

  @Test
  void everyAlertFiresOnlyAfterItsFault() throws Exception {
    var text = new StringBuilder(Files.readString(Path.of("src/test/resources/alert-tests.yml")));
    text.append("    promql_expr_test:\n");
    text.append(
        "      - {expr: 'count(count_over_time(ALERTS[20m])) by (alertname)', eval_time: 20m}\n");
    for (String name : AlertRules.readAlertNames()) {
      text.append(
          """
                - expr: count(ALERTS{alertname="%s", alertstate="firing"}) > bool 0
                  eval_time: 60m
                  exp_samples: [{labels: '{}', value: 1}]
          """
              .formatted(name));
    }
    assertRuleTestsPass(text.toString());
  }

  @Test
  void noAlertFiresNearItsCondition() throws Exception {
    assertRuleTestsPass(Files.readString(Path.of("src/test/resources/false-alert-tests.yml")));
  }

  @Test
  void countsElectionsAfterLeaderCrashes() throws Exception {
    assertRuleTestsPass(
        Files.readString(Path.of("src/test/resources/leader-crash-alert-tests.yml")));
  }

  private void assertRuleTestsPass(String tests) throws Exception {
    String text = "rule_files: ['" + AlertRules.FILE.toAbsolutePath() + "']\n" + tests;
    Path file = Files.writeString(directory.resolve("tests.yml"), text);

    Process process =
        new ProcessBuilder("promtool", "test", "rules", file.toString())
            .redirectErrorStream(true)
            .start();

    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertEquals(0, process.waitFor(), output);
  }

  private static boolean hasNumber(JsonNode samples) {
    return samples
        .valueStream()
        .anyMatch(sample -> !sample.path("value").path(1).asText().equals("NaN"));
  }
}
