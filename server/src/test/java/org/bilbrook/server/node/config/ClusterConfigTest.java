package org.bilbrook.server.node.config;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.bilbrook.client.Endpoint;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

public class ClusterConfigTest {
  public record SampleSettings(
      long minDelayNs, long maxDelayNs, int timeoutMs, long queueBytes, boolean strict) {
    static final SampleSettings DEFAULTS = new SampleSettings(1_000, 2_000, 10, 1024, false);

    public SampleSettings {
      if (minDelayNs > maxDelayNs) {
        throw new IllegalArgumentException("min_delay exceeds max_delay");
      }
    }
  }

  private static final String TEXT =
      """
      version = 1
      name = "test"
      [sample]
      min_delay = "1.5ms"
      max_delay = "2 ms"
      timeout = "1s"
      queue_bytes = "4MiB"
      [[nodes]]
      name = "r1"
      role = "replica"
      host = "a"
      base_port = 7100
      [[nodes]]
      name = "r2"
      role = "replica"
      host = "a"
      base_port = 7109
      [[nodes]]
      name = "r3"
      role = "replica"
      host = "b"
      base_port = 7100
      [[nodes]]
      name = "in1"
      role = "ingress"
      host = "c"
      base_port = 7200
      threads = 2
      zone = "east"
      [[nodes]]
      name = "in2"
      role = "ingress"
      host = "d"
      base_port = 7200
      threads = 2
      zone = "west"
      [[nodes]]
      name = "root"
      role = "relay"
      host = "e"
      base_port = 7300
      [[nodes]]
      name = "edge"
      role = "relay"
      host = "f"
      base_port = 7300
      parents = ["root"]
      """;

  private static ClusterConfig parseCluster(String text) {
    ClusterConfig cluster = ClusterConfig.parse(text, Path.of("/etc/bilbrook/cluster.toml"));
    cluster.getSettings(SampleSettings.DEFAULTS);
    cluster.rejectUnknownKeys();
    return cluster;
  }

  @Test
  void bindsSettingsWithUnitsAndDefaults() {
    assertEquals(
        new SampleSettings(1_500_000, 2_000_000, 1000, 4 << 20, false),
        parseCluster(TEXT).getSettings(SampleSettings.DEFAULTS));
  }

  @Test
  void formatsSettingsInTheSyntaxThatItReads() {
    assertEquals(
        Map.of(
            "min_delay", "\"1us\"",
            "max_delay", "\"2us\"",
            "timeout", "\"10ms\"",
            "queue_bytes", "\"1KiB\"",
            "strict", "false"),
        SettingsBinder.formatValues(SampleSettings.DEFAULTS));
  }

  @Test
  void readsFileWithByteOrderMarkAndCrlf() {
    assertEquals(
        parseCluster(TEXT).getNodes(),
        parseCluster("\uFEFF" + TEXT.replace("\n", "\r\n")).getNodes());
  }

  @Test
  void resolvesDataDirectoryAgainstTheFile() {
    assertEquals(
        Path.of("/etc/bilbrook/data/r1"), parseCluster(TEXT).getNode("r1").dataDirectory());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          version = 1        | version = 2        | :1: version: this release reads version 1
          name = "test"      | name = test        | :2:
          [sample]           | [sampel]           | :3: sampel: unknown key
          "1.5ms"            | 1500               | :4: sample.min_delay: expected a duration
          "2 ms"             | "1ms"              | :4: sample.min_delay: min_delay exceeds max_delay
          timeout =          | timeout_ms =       | :6: sample.timeout_ms: unknown key
          "1s"               | "1us"              | :6: sample.timeout: expected a multiple of 1ms
          "1s"               | "99d"              | :6: sample.timeout: integer overflow
          "4MiB"             | "4 megs"           | :7: sample.queue_bytes: expected a size
          name = "r1"        | name = "admin"     | :9: nodes.name: admin is reserved
          name = "r2"        | name = "r1"        | :14: nodes.name: another node is also named r1
          base_port = 7109   | base_port = 7108   | :17: nodes.base_port: ports 7108-7116 overlap
          base_port = 7109   | base_port = "7109" | :17: nodes.base_port: expected an integer
          base_port = 7109   | base_port = 65530  | :17: nodes.base_port: expected an integer in
          base_port = 7109   | # no port          | :13: nodes.base_port: required key is missing
          host = "b"         | hots = "b"         | :21: nodes.hots: unknown key
          role = "ingress"   | role = "gateway"   | :25: nodes.role: expected one of replica, ingress
          role = "ingress"   | role = "replica"   | :28: nodes.threads: applies only to an ingress
          ["root"]           | ["r1"]             | :47: nodes.parents: no relay is named r1
          ["root"]           | ["edge"]           | :47: nodes.parents: the relay tree has a cycle
          role = "replica"   | role = "relay"     | nodes: expected 3 to 9 nodes with role replica
          """)
  void namesLineAndKeyOfError(String original, String replacement, String expectedMessage) {
    String message =
        assertThrows(ConfigException.class, () -> parseCluster(TEXT.replace(original, replacement)))
            .getMessage();
    assertTrue(message.contains(expectedMessage), message);
  }

  @Test
  void spreadsGatewaysEvenlyWithBackupInAnotherZone() {
    ClusterConfig cluster = parseCluster(TEXT);
    Map<Endpoint, Integer> gatewayCounts = new HashMap<>();
    for (int gatewayId = 0; gatewayId < 40; gatewayId++) {
      List<Endpoint> endpoints = cluster.getIngressEndpoints(gatewayId);
      assertEquals(4, Set.copyOf(endpoints).size());
      assertNotEquals(endpoints.get(0).zone(), endpoints.get(1).zone());
      gatewayCounts.merge(endpoints.getFirst(), 1, Integer::sum);
    }
    assertEquals(List.of(10, 10, 10, 10), List.copyOf(gatewayCounts.values()));
  }

  @Test
  void offersOnlyEdgeRelaysToFirms() {
    assertEquals(
        List.of(new Endpoint("edge", "default", "f", 7303)),
        parseCluster(TEXT).getRelayEndpoints(5));
  }
}
