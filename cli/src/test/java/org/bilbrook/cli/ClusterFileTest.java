package org.bilbrook.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.Endpoint;
import org.bilbrook.server.ingress.IngressSettings;
import org.bilbrook.server.node.HttpSettings;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.ConfigException;
import org.bilbrook.server.setup.SettingsTables;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterFileTest {
  private static final Path STORED_FILE = Path.of("../server/src/test/stored/e8c3041/cluster.toml");

  @TempDir Path directory;

  @Test
  void defaultsAreEqualOnSmallAndLargeHosts() throws Exception {
    List<String> texts = new ArrayList<>();
    for (int coreCount : List.of(2, 32)) {
      Path outputDirectory = directory.resolve("cores-" + coreCount);
      Process process =
          JavaProcess.createBuilder(
                  "-XX:ActiveProcessorCount=" + coreCount,
                  BilbrookCommand.class.getName(),
                  "init",
                  "127.0.0.1",
                  "127.0.0.2",
                  "127.0.0.3",
                  "--retention=keep",
                  "--directory=" + outputDirectory)
              .start();
      assertEquals(0, process.waitFor());
      texts.add(Files.readString(outputDirectory.resolve("cluster.toml")));
    }
    assertEquals(texts.getFirst(), texts.getLast());
  }

  @Test
  void refusesSilenceTimeoutAboveEvictionTimeout() {
    var error =
        assertThrows(
            ConfigException.class,
            () -> loadEditedFile("# silence_timeout = .*", "silence_timeout = '600ms'"));

    String expected = "ingress.silence_timeout (600ms) exceeds sequencer.eviction_timeout";
    assertTrue(error.getMessage().contains(expected), error.getMessage());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "# bind = .* | bind = \"127.0.0.1:9100\"",
        "# bind = .* | bind = \"not a host\"",
        "# silence_timeout = .* | silence_timeout = \"600ms\"",
        "# eviction_timeout = .* | eviction_timeout = \"30ms\"",
        "data_directory = .*relay-1.* | data_directory = \"a\\u0000b\""
      })
  void namesLineOfWrongValue(String pattern, String line) throws IOException {
    var error =
        assertThrows(
            ConfigException.class, () -> loadEditedFile(pattern, Matcher.quoteReplacement(line)));

    int lineNumber = Files.readAllLines(directory.resolve("cluster.toml")).indexOf(line) + 1;
    assertTrue(error.getMessage().contains("cluster.toml:" + lineNumber + ":"), error.getMessage());
  }

  @Test
  void acceptsHttpAddressInBrackets() throws IOException {
    ClusterConfig cluster = loadEditedFile("# bind = .*", "bind = '[::1]'");

    assertEquals("[::1]", cluster.getSettings(HttpSettings.DEFAULTS).bind());
  }

  @Test
  void dryRunRefusesMoreGatewaysThanClusterHas() throws IOException {
    Path file = Files.writeString(directory.resolve("firms.csv"), "name,gateways\na,4096\nb,1");

    CommandResult result = CommandResult.runCommand("firm", "import", file.toString(), "--dry-run");

    assertTrue(result.output().contains("4097 gateways"), result.output());
  }

  @Test
  void sourceIdsStayUniqueWhileThreadCountChanges() throws IOException {
    ClusterConfig before = SettingsTables.loadCluster(STORED_FILE);
    ClusterConfig after =
        loadEditedFile(
            "(?s)(name = .ingress-1.*?host = ).127.0.0.1.(.*?threads = )1", "$1'127.0.0.2'$2 2");

    assertEquals(2, after.getNode("ingress-1").threadCount());
    assertNotEquals(
        before.getSourceId(before.getNode("ingress-2"), 0),
        after.getSourceId(after.getNode("ingress-1"), 1));
  }

  @Test
  void initAssignsDistinctCpusOnEachHost() {
    CommandResult.runSuccessfully(
        "init",
        "127.0.0.1",
        "127.0.0.2",
        "127.0.0.3",
        "--retention=keep",
        "--host-cpus=16",
        "--directory=" + directory);

    ClusterConfig cluster = SettingsTables.loadCluster(directory.resolve("cluster.toml"));
    List<Integer> hostCpus =
        cluster.getNodes().stream()
            .filter(node -> node.host().equals("127.0.0.2"))
            .flatMap(node -> node.cpus().stream())
            .toList();
    assertEquals(List.of(2, 3, 4), cluster.getNode("replica-2").cpus());
    assertEquals(
        cluster.getNode("ingress-2").threadCount(), cluster.getNode("ingress-2").cpus().size());
    assertEquals(hostCpus.stream().distinct().toList(), hostCpus);
  }

  @Test
  void addingFirmKeepsExistingCredentialsFile() throws IOException {
    Path file = Files.writeString(directory.resolve("acme.credentials"), "another token");

    CommandResult result =
        CommandResult.runCommand(
            "firm", "add", "acme", "--config=" + STORED_FILE, "--output-directory=" + directory);

    assertTrue(result.output().contains("already exists"), result.output());
    assertEquals("another token", Files.readString(file));
  }

  @Test
  void opensStoredFileWithEverySetting() throws IOException {
    for (ClusterConfig cluster :
        List.of(
            SettingsTables.loadCluster(STORED_FILE), loadEditedFile("(?m)^# (\\w+ = )", "$1"))) {
      assertEquals(7, cluster.getNodes().size());
      assertEquals(25_000_000, cluster.getSettings(IngressSettings.DEFAULTS).slackNs());
    }
  }

  @Test
  void opensStoredCredentialsWithEndpointsOfStoredCluster() throws IOException {
    Credentials credentials = Credentials.load(STORED_FILE.resolveSibling("demo.credentials"));
    ClusterConfig cluster = SettingsTables.loadCluster(STORED_FILE);

    assertEquals(List.of(0, 1), credentials.gatewayIds());
    for (Endpoint endpoint :
        List.of(credentials.ingresses().getFirst(), credentials.relays().getFirst())) {
      assertEquals(cluster.getNode(endpoint.node()).ports().getFirmPort(0), endpoint.port());
    }
  }

  private ClusterConfig loadEditedFile(String pattern, String replacement) throws IOException {
    String text = Files.readString(STORED_FILE).replaceAll(pattern, replacement);
    return SettingsTables.loadCluster(Files.writeString(directory.resolve("cluster.toml"), text));
  }
}
