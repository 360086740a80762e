package org.bilbrook.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import org.bilbrook.local.LocalCluster;
import org.bilbrook.local.LocalNode;
import org.bilbrook.server.setup.LocalTopology;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScrubCommandTest {
  @Test
  void failsIfNoReplicaAnswers(@TempDir Path directory) throws IOException {
    LocalTopology topology = LocalTopology.createDefault().withIngresses(1, 1).withRelays(1, 1);
    try (LocalCluster cluster = LocalCluster.start(directory, topology)) {
      cluster.getNodes().forEach(LocalNode::kill);

      CommandResult result =
          CommandResult.runCommand("log", "scrub", "--config=" + cluster.getConfig().getFile());

      assertEquals(BilbrookCommand.ERROR_EXIT_STATUS, result.exitStatus(), result.output());
      assertTrue(result.output().contains("but not on [replica-1: "), result.output());
    }
  }
}
