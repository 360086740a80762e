package org.bilbrook.tools.log;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.agrona.IoUtil;
import org.bilbrook.log.LogSettings;
import org.bilbrook.log.replica.LogDirectory;
import org.bilbrook.log.replica.LogService;
import org.bilbrook.server.node.admin.CertificateStore;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.replica.log.LogNodeService;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.server.setup.PortAllocator;

/**
 * Measures append-to-commit latency with three replica processes on this machine, over mutual TLS.
 * A directory on tmpfs takes the disk out of the measurement. The replicas inherit the JVM options.
 *
 * <p>Arguments: {@code DIRECTORY ENTRIES_PER_SECOND ENTRY_BYTES SECONDS}.
 */
public final class CommitBenchmark {
  private static final int ARGUMENT_COUNT = 4;

  private CommitBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    if (arguments.length < ARGUMENT_COUNT) {
      System.err.println("Arguments: DIRECTORY ENTRIES_PER_SECOND ENTRY_BYTES SECONDS");
    } else if (arguments.length == ARGUMENT_COUNT) {
      runCluster(arguments);
    } else {
      runReplica(arguments);
    }
  }

  private static void runCluster(String[] arguments) throws Exception {
    Path directory = Files.createTempDirectory(Path.of(arguments[0]), "commit-benchmark");
    var processes = new ArrayList<Process>();
    try (var ports = new PortAllocator()) {
      ClusterConfig cluster = LocalTopology.createDefault().initializeCluster(directory, ports);
      for (NodeConfig replica : cluster.getNodes(NodeRole.REPLICA)) {
        var command = new ArrayList<String>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        command.addAll(List.of("-cp", System.getProperty("java.class.path")));
        command.addAll(List.of(CommitBenchmark.class.getName(), cluster.getFile().toString()));
        command.addAll(List.of(arguments[1], arguments[2], arguments[3], replica.name()));
        processes.add(new ProcessBuilder(command).inheritIO().start());
      }
      CompletableFuture.anyOf(
              processes.stream().map(Process::onExit).toArray(CompletableFuture[]::new))
          .join();
    } finally {
      for (Process process : processes) {
        process.destroyForcibly().waitFor();
      }
      IoUtil.delete(directory.toFile(), false);
    }
  }

  /** Takes the cluster file in place of the directory, and the replica's name last. */
  private static void runReplica(String[] arguments) throws IOException {
    ClusterConfig cluster = ClusterConfig.load(Path.of(arguments[0]));
    String name = arguments[ARGUMENT_COUNT];
    var load =
        new CommitLoad(
            Integer.parseInt(arguments[1]),
            Integer.parseInt(arguments[2]),
            Integer.parseInt(arguments[3]));
    Path directory = cluster.getNode(name).getLogDirectory();
    LogDirectory.createLog(directory);
    LogService service =
        LogService.start(
            directory,
            LogNodeService.createMembership(
                cluster, name, new CertificateStore(cluster).loadMaterial(name)),
            LogSettings.DEFAULTS,
            load::wakeUp,
            error -> {
              System.err.println(name + " failed: " + error);
              Runtime.getRuntime().halt(1);
            });
    System.out.println(load.runUntilMeasured(service.getLog()));
    Runtime.getRuntime().halt(0);
  }
}
