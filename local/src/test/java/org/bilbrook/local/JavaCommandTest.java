package org.bilbrook.local;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.bilbrook.local.node.NodeMain;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JavaCommandTest {
  private static final Path OPTION_FILE =
      Path.of("../server/src/main/resources/jvm/common.options");

  @TempDir Path directory;

  @Test
  void classPathHasToolsOnlyForMainClassOfTools() {
    String nodeClassPath = "/opt/bilbrook-tools-1/lib/bilbrook-server-0.2.0.jar";
    String fullClassPath =
        nodeClassPath + ":lib/tools/bilbrook-checker-0.2.0.jar:lib/tools/bilbrook-tools-0.2.0.jar";

    assertEquals(
        nodeClassPath, JavaCommand.selectClassPath(fullClassPath, NodeMain.class.getName()));
    assertEquals(
        fullClassPath, JavaCommand.selectClassPath(fullClassPath, "org.bilbrook.tools.Main"));
  }

  /** Several load processes can start their nodes from one cluster directory. */
  @Test
  void optionFileStaysCompleteDuringConcurrentStarts() throws Exception {
    Callable<String> start =
        () -> {
          String argument = JavaCommand.createNodeCommand(directory, NodeMain.class).get(1);
          return Files.readString(Path.of(argument.substring("@".length())));
        };

    try (var executor = Executors.newFixedThreadPool(4)) {
      for (Future<String> options : executor.invokeAll(Collections.nCopies(200, start))) {
        assertEquals(Files.readString(OPTION_FILE), options.get());
      }
    }
  }
}
