package org.bilbrook.server.setup;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.ConfigException;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodePorts;
import org.bilbrook.server.node.config.NodeRole;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterFileEditorTest {
  private static final String TEXT =
      "version = 1\nname = \"test\"\n"
          + formatNode("r1", "replica")
          + formatNode("r2", "replica")
          + formatNode("r3", "replica")
          + formatNode("a", "ingress")
          + formatNode("root", "relay")
          + "\n# About the edge.\n"
          + formatNode("edge", "relay")
          + "parents = [\n  'root', # first\n]\ncpus = \"3\"\n\n[http]\nbind = \"0.0.0.0\"";

  private Path file;
  private ClusterFileEditor editor;

  @BeforeEach
  void writeFile(@TempDir Path directory) throws IOException {
    file = Files.writeString(directory.resolve("cluster.toml"), TEXT);
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r-----"));
    editor = ClusterFileEditor.load(file);
  }

  @Test
  void replacesParentAndKeepsOtherLinesAndPermissions() throws IOException {
    editor.replaceNode("root", createRelay("root2", "new.test")).writeFile();

    ClusterConfig cluster = ClusterConfig.load(file);
    assertEquals(
        List.of("root2", "edge"),
        cluster.getNodes(NodeRole.RELAY).stream().map(NodeConfig::name).toList());
    assertEquals(List.of("root2"), cluster.getNode("edge").parents());
    assertEquals(List.of(3), cluster.getNode("edge").cpus());
    assertTrue(Files.readString(file).contains("# About the edge."));
    assertTrue(Files.readString(file).endsWith("[http]\nbind = \"0.0.0.0\""));
    assertEquals("rw-r-----", PosixFilePermissions.toString(Files.getPosixFilePermissions(file)));
  }

  @Test
  void removalUndoesRepeatedAddition() {
    NodeConfig node = createRelay("edge2", "new.test");

    assertEquals(TEXT + "\n", editor.addNode(node).addNode(node).replaceNode("edge2", null).text());
  }

  @Test
  void refusesEditThatMakesFileInvalid() {
    assertThrows(ConfigException.class, () -> editor.addNode(createRelay("edge2", "a.test")));
    assertThrows(ConfigException.class, () -> editor.replaceNode("a", null));
  }

  private static NodeConfig createRelay(String name, String host) {
    return new NodeConfig(
        name, NodeRole.RELAY, host, host, new NodePorts(7000), "z", 1, List.of(), Path.of(name));
  }

  private static String formatNode(String name, String role) {
    return "[[nodes]] # %1$s\nname = '%1$s'\n\n# Role.\nrole = '%2$s'\nhost = '%1$s.test'\nbase_port = 7000\n"
        .formatted(name, role);
  }
}
