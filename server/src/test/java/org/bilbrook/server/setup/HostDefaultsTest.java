package org.bilbrook.server.setup;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.util.List;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodePorts;
import org.bilbrook.server.node.config.NodeRole;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HostDefaultsTest {
  @ParameterizedTest
  @CsvSource({
    "/var/lib/bilbrook/old, /var/lib/bilbrook/new",
    "../var/old, ../var/new",
    "old, new",
    "/srv/old/state, /srv/new/state",
    "/var/lib/bilbrook, /var/lib/bilbrook/new"
  })
  void derivesDataDirectoryFromEntryAsWritten(String directory, String expected) {
    ClusterConfig file = createFile("data_directory = '" + directory + "'");

    for (NodeConfig predecessor : new NodeConfig[] {null, file.getNode("old")}) {
      NodeConfig node = HostDefaults.applyDefaults(createRelay("new.test"), predecessor, file);
      assertEquals(Path.of(expected), node.dataDirectory());
    }
  }

  @ParameterizedTest
  @CsvSource({
    "0.0.0.0, new.test, 0.0.0.0",
    "10.0.0.1, old.test, 10.0.0.1",
    "10.0.0.1, new.test, new.test"
  })
  void keepsBindAddressThatAppliesToHost(String bindHost, String host, String expected) {
    ClusterConfig file = createFile("bind = '" + bindHost + "'");

    assertEquals(expected, HostDefaults.applyDefaults(createRelay(host), null, file).bindHost());
  }

  @Test
  void keepsCpusOfPredecessorUnlessAnotherNodeOfHostHasThem() {
    ClusterConfig file = createFile("cpus = '3-4'");
    NodeConfig old = file.getNode("old");

    for (String host : List.of("old.test", "new.test")) {
      assertEquals(List.of(3, 4), HostDefaults.applyDefaults(createRelay(host), old, file).cpus());
    }
    assertEquals(List.of(), HostDefaults.applyDefaults(createRelay("a.test"), old, file).cpus());
    assertEquals(List.of(), HostDefaults.applyDefaults(createRelay("old.test"), null, file).cpus());
  }

  private static NodeConfig createRelay(String host) {
    return new NodeConfig(
        "new", NodeRole.RELAY, host, host, new NodePorts(8000), "z", 1, List.of(), Path.of(""));
  }

  private static ClusterConfig createFile(String relayKeys) {
    var text = new StringBuilder("version = 1\nname = 'test'\n");
    List.of("r1", "r2", "r3").forEach(name -> text.append(formatNode(name, "replica")));
    text.append(formatNode("a", "ingress")).append("cpus = '4'\n");
    return ClusterConfig.parse(
        text + formatNode("old", "relay") + relayKeys, Path.of("/workstation/cluster.toml"));
  }

  private static String formatNode(String name, String role) {
    return "[[nodes]]\nname = '%1$s'\nrole = '%2$s'\nhost = '%1$s.test'\nbase_port = 7000\n"
        .formatted(name, role);
  }
}
