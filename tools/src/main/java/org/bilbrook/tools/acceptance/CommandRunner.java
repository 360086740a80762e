package org.bilbrook.tools.acceptance;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.bilbrook.server.node.config.ClusterConfig;

/** Runs the operator's commands on a local cluster, each as a process. */
final class CommandRunner {
  /** The standard output and error of a command. */
  record Result(int exitStatus, String output) {}

  private CommandRunner() {}

  /**
   * Runs {@code bilbrook} with the space-separated {@code arguments} in the cluster's directory.
   */
  static Result runCommand(ClusterConfig cluster, String arguments)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(arguments.split(" ", -1)));
    command.addFirst(
        Path.of(System.getProperty("bilbrook.home", "."), "bin", "bilbrook")
            .toAbsolutePath()
            .toString());
    var builder =
        new ProcessBuilder(command)
            .directory(cluster.getDirectory().toFile())
            .redirectErrorStream(true);
    builder.environment().put("BILBROOK_CONFIG", cluster.getFile().toAbsolutePath().toString());
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    return new Result(process.waitFor(), output);
  }
}
