package org.bilbrook.bench.log;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.agrona.IoUtil;
import org.bilbrook.server.log.LogMembership;
import org.bilbrook.server.log.LogSettings;
import org.bilbrook.server.log.replica.LogDirectory;
import org.bilbrook.server.log.replica.LogService;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.TlsMaterial;

/**
 * Measures append-to-commit latency with three replica processes on this machine, over mutual TLS.
 * A directory on tmpfs takes the disk out of the measurement. Needs {@code openssl} on the path.
 *
 * <p>Arguments: {@code DIRECTORY ENTRIES_PER_SECOND ENTRY_BYTES SECONDS}.
 */
public final class CommitBenchmark {
  private static final int REPLICA_COUNT = 3;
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
    try {
      var names = new ArrayList<String>();
      var ports = new ArrayList<String>();
      for (int index = 0; index < REPLICA_COUNT; index++) {
        names.add(getName(index));
        createCertificate(directory, getName(index));
        ports.addAll(List.of(findFreePort(), findFreePort()));
      }
      for (String name : names) {
        var command = new ArrayList<String>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        command.addAll(List.of("-cp", System.getProperty("java.class.path")));
        command.addAll(List.of(CommitBenchmark.class.getName(), directory.toString()));
        command.addAll(List.of(arguments[1], arguments[2], arguments[3], name));
        command.addAll(ports);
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

  private static void runReplica(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    String name = arguments[ARGUMENT_COUNT];
    var members = new ArrayList<LogMembership.Member>();
    var trusted = new StringBuilder();
    for (int index = 0; index < REPLICA_COUNT; index++) {
      int portIndex = ARGUMENT_COUNT + 1 + 2 * index;
      members.add(
          new LogMembership.Member(
              getName(index),
              parseAddress(arguments[portIndex]),
              parseAddress(arguments[portIndex + 1])));
      trusted.append(Files.readString(directory.resolve(getName(index) + ".crt")));
    }
    TlsMaterial material =
        TlsMaterial.fromPem(
            trusted.toString(),
            Files.readString(directory.resolve(name + ".crt")),
            Files.readString(directory.resolve(name + ".key")));
    var membership =
        new LogMembership(
            name,
            members,
            Security.forMutualServer(material),
            peerName -> Security.forClient(material, peerName));
    var load =
        new CommitLoad(
            Integer.parseInt(arguments[1]),
            Integer.parseInt(arguments[2]),
            Integer.parseInt(arguments[3]));
    LogDirectory.createLog(directory.resolve(name));
    LogService service =
        LogService.start(
            directory.resolve(name),
            membership,
            LogSettings.DEFAULTS,
            load::wakeUp,
            error -> {
              System.err.println(name + " failed: " + error);
              Runtime.getRuntime().halt(1);
            });
    System.out.println(load.runUntilMeasured(service.getLog()));
    Runtime.getRuntime().halt(0);
  }

  private static void createCertificate(Path directory, String name) throws Exception {
    String command =
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 1"
            + " -subj /CN=%1$s -keyout %1$s.key -out %1$s.crt".formatted(name);
    new ProcessBuilder(command.split(" ", -1)).directory(directory.toFile()).start().waitFor();
  }

  private static String getName(int index) {
    return "replica-" + index;
  }

  private static InetSocketAddress parseAddress(String port) {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), Integer.parseInt(port));
  }

  private static String findFreePort() throws IOException {
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return Integer.toString(socket.getLocalPort());
    }
  }
}
