package org.bilbrook.tools.acceptance;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Creates a cluster on this host with the operator's commands, and records a run with random
 * faults.
 *
 * @param workerCount threads of each of the two ingresses and two relays
 * @param isOneAtATime whether each fault hits one node, and waits for the recovery from the last
 */
public record LocalFaultRun(
    int replicaCount,
    int gatewayCount,
    int participantCount,
    int workerCount,
    boolean isOneAtATime) {
  private static final int EDGE_NODES_PER_ROLE = 2;

  /** The distance between the base ports that {@code init} assigns on one host. */
  private static final int PORTS_PER_NODE = 100;

  /** Leaves the record and {@code cluster/} with the nodes' logs in the output directory. */
  public void recordRun(RecordOptions options)
      throws IOException, InterruptedException, ExecutionException {
    if (isOneAtATime
        && !Collections.disjoint(
            options.faultKinds(), EnumSet.range(FaultKind.KILL_ALL, FaultKind.FULL_DISK))) {
      throw new IllegalArgumentException(
          "expected only faults of single nodes, clients and clocks with --one-at-a-time, but got "
              + options.faultKinds());
    }
    Path directory =
        Files.createDirectory(Files.createDirectories(options.outputDirectory()).resolve("cluster"))
            .toAbsolutePath();
    int basePort = findFreePorts(PORTS_PER_NODE * (replicaCount + 2 * EDGE_NODES_PER_ROLE));
    runCommand(
        directory,
        "init --retention keep --base-port %d --replicas %s --ingresses %s --relays %s --ingress-threads %d --relay-threads %d"
            .formatted(
                basePort,
                listHosts(replicaCount),
                listHosts(EDGE_NODES_PER_ROLE),
                listHosts(EDGE_NODES_PER_ROLE),
                workerCount,
                workerCount));
    var diskFiller = new DiskFiller(directory);
    if (options.faultKinds().contains(FaultKind.FULL_DISK)) {
      diskFiller.configureReserve();
    }
    List<ClusterNode> nodes = new CopyOnWriteArrayList<>();
    Runnable killNodes =
        () ->
            nodes.stream().map(ClusterNode::killProcess).toList().forEach(CompletableFuture::join);
    Runtime.getRuntime().addShutdownHook(new Thread(killNodes));
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      for (String role : List.of("replica", "ingress", "relay")) {
        boolean isReplica = role.equals("replica");
        for (int number = 1; number <= (isReplica ? replicaCount : EDGE_NODES_PER_ROLE); number++) {
          nodes.add(
              new ClusterNode(
                  directory, role + "-" + number, basePort + PORTS_PER_NODE * nodes.size(), http));
          nodes.getLast().startProcess(isReplica);
        }
      }
      runCommand(directory, "status --wait 120s");
      for (String firm :
          List.of(
              "gateway --roles gateway --count " + gatewayCount,
              "participant --roles participant --count " + participantCount,
              "publisher --roles publisher",
              "limited --roles gateway --gateways 2 --rate " + Recorder.LIMITED_FIRM_RATE,
              "revoked")) {
        runCommand(directory, "firm add " + firm + " --output-directory firms");
      }
      List<ClusterNode> replicas = nodes.subList(0, replicaCount);
      new Recorder(options, directory.resolve("firms"), directory.resolve("cluster.toml"))
          .recordRun(
              isOneAtATime
                  ? new SingleFaults(nodes)
                  : new RandomFaults(
                      replicas, nodes.subList(replicaCount, nodes.size()), diskFiller),
              (context, lastSequence) ->
                  ReplicaAudit.verifyDisks(context, directory, replicas, lastSequence));
    } finally {
      killNodes.run();
    }
  }

  private static void runCommand(Path directory, String arguments)
      throws IOException, InterruptedException {
    ClusterNode.runCommand(ClusterNode.createCommand(directory, "commands", arguments));
  }

  private static String listHosts(int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> "127.0.0.1@zone-" + index)
        .collect(Collectors.joining(","));
  }

  /** Searches below the usual ephemeral ranges, so that a restarted node finds its ports free. */
  private static int findFreePorts(int count) throws IOException {
    for (int attempt = 0; attempt < 100; attempt++) {
      int basePort = ThreadLocalRandom.current().nextInt(10_000, 15_000);
      if (IntStream.range(basePort, basePort + count).allMatch(LocalFaultRun::isPortFree)) {
        return basePort;
      }
    }
    throw new IOException("no range of " + count + " free ports was found");
  }

  private static boolean isPortFree(int port) {
    try (var socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return socket.isBound();
    } catch (IOException _) {
      return false;
    }
  }
}
