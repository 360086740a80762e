package org.bilbrook.cli;

import static org.bilbrook.cli.CommandResult.runCommand;
import static org.bilbrook.cli.CommandResult.runSuccessfully;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.bilbrook.log.LogSettings;
import org.bilbrook.server.node.admin.CertificateStore;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.node.release.ReleaseSettings;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.server.setup.PortAllocator;
import org.bilbrook.server.setup.SettingsTables;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands that need no running cluster. */
class SetupCommandsTest {
  @TempDir Path directory;

  @Test
  void initPlacesEachRoleOnEachHost() {
    ClusterConfig cluster = initializeCluster();

    for (NodeRole role : NodeRole.values()) {
      List<NodeConfig> nodes = cluster.getNodes(role);
      assertEquals(
          List.of("127.0.0.1", "127.0.0.2", "127.0.0.3"),
          nodes.stream().map(NodeConfig::host).toList());
      assertEquals(List.of("a", "b", "127.0.0.3"), nodes.stream().map(NodeConfig::zone).toList());
    }
  }

  @Test
  void commentedOutSettingsAreTheDefaults() throws IOException {
    ClusterConfig original = initializeCluster();
    String text = Files.readString(original.getFile());
    String uncommented = text.replaceAll("(?m)^# (\\w+ = )", "$1");
    Files.writeString(original.getFile(), uncommented);

    assertNotEquals(text, uncommented);
    ClusterConfig explicit = SettingsTables.loadCluster(original.getFile());
    for (Record defaults : SettingsTables.DEFAULTS) {
      assertEquals(original.getSettings(defaults), explicit.getSettings(defaults));
    }
  }

  @Test
  void initPlansForwardingEdgesByParticipantLocation() {
    List<Object> arguments =
        new ArrayList<>(
            List.of(
                "init",
                "a",
                "b",
                "c",
                "--relays=d,e,f",
                "--retention=keep",
                "--rate=2000000",
                "--participants=60",
                "--directory",
                directory));
    assertError("need 16 relay hosts, but got 6", runCommand(arguments.toArray()));

    arguments.add("--local-participants");
    runSuccessfully(arguments.toArray());

    ClusterConfig cluster = SettingsTables.loadCluster(directory.resolve("cluster.toml"));
    assertEquals(6, cluster.getEdgeRelays().size());
    assertTrue(cluster.getSettings(ReleaseSettings.DEFAULTS).edgeForwarding());
  }

  @Test
  void rejectsForwardingEdgeWithOneThread() throws IOException {
    Path file = initializeCluster().getFile();
    Files.writeString(
        file,
        Files.readString(file).replace("# edge_forwarding = false", "edge_forwarding = true"));

    assertError(
        "at least 2 threads, but relay-1 has parents = [] and threads = 1",
        runCommand("log", "create", "--config=" + file, "replica-1"));
  }

  @Test
  void initRequiresValidRetention() {
    assertError("--retention", runCommand("init", "a", "b", "c", "--directory", directory));
    assertError(
        "expected keep",
        runCommand("init", "a", "b", "c", "--directory", directory, "--retention", "30"));
    assertFalse(Files.exists(directory.resolve("certificates")));
  }

  @Test
  void initRejectsHostWithPort() {
    assertError(
        "without a port (see --base-port), but got 127.0.0.1:7000",
        runCommand(
            "init", "127.0.0.1:7000", "::1", "::1", "--directory", directory, "--retention=keep"));
    runSuccessfully("init", "::1", "::1", "::1", "--directory", directory, "--retention=keep");
  }

  @Test
  void explicitRetentionSettingReplacesTopologyRetention() throws IOException {
    ClusterConfig cluster;
    try (var ports = new PortAllocator()) {
      cluster =
          LocalTopology.createDefault()
              .withRetention(0, 1L << 30)
              .withSetting("log.retention_bytes", "5GiB")
              .initializeCluster(directory, ports);
    }

    assertEquals(5L << 30, cluster.getSettings(LogSettings.DEFAULTS).retentionBytes());
  }

  @Test
  void createsLogOnlyOnceAndBacksItUp() {
    String configOption = "--config=" + initializeCluster().getFile();
    Path backupDirectory = directory.resolve("backup");

    runSuccessfully("log", "create", configOption, "replica-1");

    assertError("already holds a log", runCommand("log", "create", configOption, "replica-1"));
    assertError("not a replica", runCommand("log", "create", configOption, "relay-1"));
    assertError(
        "run this on the host of replica-2",
        runCommand("log", "backup", configOption, "replica-2", backupDirectory));
    assertEquals(
        "Segments copied: 0. "
            + backupDirectory
            + " holds no orders.\nNo replica runs on "
            + backupDirectory.resolveSibling("data/replica-1/log")
            + ". Its committed log ends before any order; the cluster may have committed more.",
        runSuccessfully("log", "backup", configOption, "replica-1", backupDirectory).strip());
  }

  @Test
  void usageErrorNamesValueWithoutUsageText() {
    CommandResult result = runCommand("status", "--wait=soon");

    assertError("but got \"soon\"", result);
    assertEquals("See 'bilbrook status --help'.", result.output().lines().toList().get(1));
    assertError("Commands:", runCommand("firm"));
  }

  @Test
  void namesCredentialsFileThatIsNotUtf8OrNotFile() throws IOException {
    Path file = Files.writeString(directory.resolve("acme"), "version=1", StandardCharsets.UTF_16);

    assertError(
        file + " is not a valid credentials file: it is not UTF-8",
        runCommand("tail", "--credentials", file));
    assertError(directory + " is a directory", runCommand("submit", "--credentials", directory));
  }

  @Test
  void initNeverReplacesCluster() throws IOException {
    Path caKeyFile = new CertificateStore(initializeCluster()).getKeyFile("ca");
    String caKey = Files.readString(caKeyFile);

    assertError(
        "already exists",
        runCommand("init", "a", "b", "c", "--directory", directory, "--retention", "keep"));
    assertEquals(caKey, Files.readString(caKeyFile));
  }

  @Test
  void namesLineOfUnknownKeyInAnotherRolesTable() throws IOException {
    Path file = initializeCluster().getFile();
    List<String> lines = Files.readAllLines(file);
    int index = lines.indexOf("[release]") + 1;
    lines.add(index, "spread = \"1ms\"");
    Files.write(file, lines);

    assertError(
        file + ":" + (index + 1) + ": release.spread: unknown key",
        runCommand("node", "--config", file, "--name", "replica-1"));
  }

  @Test
  void nodeAsksForNameWhenHostHasSeveralKeys() {
    assertError("--name", runCommand("node", "--config", initializeCluster().getFile()));
  }

  @Test
  void renewsCertificateUnderTheSameCa() throws Exception {
    ClusterConfig cluster = initializeCluster();
    var store = new CertificateStore(cluster);
    var original = store.loadCertificate("relay-2");

    runSuccessfully("certificate", "--config", cluster.getFile(), "relay-2");

    assertNotEquals(original, store.loadCertificate("relay-2"));
    store.loadCertificate("relay-2").verify(store.loadCertificate("ca").getPublicKey());
    assertError("no node named ca", runCommand("certificate", "--config", cluster.getFile(), "ca"));
  }

  private ClusterConfig initializeCluster() {
    runSuccessfully(
        "init",
        "127.0.0.1@a",
        "127.0.0.2@b",
        "127.0.0.3",
        "--directory",
        directory,
        "--retention",
        "30d,2TiB");
    return SettingsTables.loadCluster(directory.resolve("cluster.toml"));
  }

  private static void assertError(String expectedText, CommandResult result) {
    assertEquals(2, result.exitStatus(), result.output());
    assertTrue(result.output().contains(expectedText), result.output());
  }
}
