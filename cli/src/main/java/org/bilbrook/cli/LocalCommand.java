package org.bilbrook.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.bilbrook.client.Credentials;
import org.bilbrook.local.LocalCluster;
import org.bilbrook.local.LocalNode;
import org.bilbrook.server.node.admin.CertificateAuthority;
import org.bilbrook.server.node.admin.CertificateStore;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmManager;
import org.bilbrook.server.node.admin.FirmRole;
import org.bilbrook.server.node.admin.FirmSpec;
import org.bilbrook.server.node.admin.SecretFiles;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.replica.log.LogNodeService;
import org.bilbrook.server.setup.ClusterInitializer;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.server.setup.PortAllocator;
import org.bilbrook.server.setup.RetentionLimits;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "local",
    description = {
      "Run a whole cluster on loopback until Ctrl-C.",
      "Create it, with a firm named demo, unless the directory already holds one."
    },
    sortOptions = false,
    showDefaultValues = true)
final class LocalCommand implements Callable<Integer> {
  private static final long MONITOR_INTERVAL_MS = 200;

  /**
   * Clients compete with all the nodes for this host's cores, so their frames are often later than
   * the default slack permits. See journal/client-bursts.md.
   */
  private static final String SHARED_HOST_SLACK = "\"25ms\"";

  private static final FirmSpec DEMO_FIRM =
      new FirmSpec("demo", Set.of(FirmRole.GATEWAY, FirmRole.PARTICIPANT), 2, Firm.NO_RATE_LIMIT);

  @Option(names = "--directory", paramLabel = "DIRECTORY", description = "Where to keep all files.")
  private Path directory = Path.of("local-cluster");

  @Option(names = "--replicas", paramLabel = "N", description = "Replicas: 3 or 5.")
  private int replicaCount = 3;

  @Option(names = "--ingresses", paramLabel = "N", description = "Ingress nodes.")
  private int ingressCount = 2;

  @Option(names = "--relays", paramLabel = "N", description = "Relay nodes.")
  private int relayCount = 2;

  @Option(names = "--retention", paramLabel = "POLICY", description = "As for init.")
  private String retention = "keep";

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path clusterFile = directory.resolve(ClusterInitializer.CLUSTER_FILE_NAME);
    boolean isNew = !Files.exists(clusterFile);
    System.out.println(
        (isNew ? "Creating a cluster in " : "Restarting the cluster in ") + directory);
    try (var ports = new PortAllocator()) {
      if (isNew) {
        createCluster(ports);
      } else {
        new CertificateAuthority(new CertificateStore(ClusterConfig.load(clusterFile)))
            .renewOutdatedCertificates();
      }
      runCluster();
    }
    return 1;
  }

  /** Delays the exit after a signal, so that it leaves no cluster without certificates or logs. */
  private void createCluster(PortAllocator ports) throws IOException {
    var completion = new CompletableFuture<Boolean>();
    Runtime.getRuntime().addShutdownHook(new Thread(completion::join, "creation"));
    try {
      ClusterConfig config = createTopology().initializeCluster(directory, ports);
      for (NodeConfig replica : config.getNodes(NodeRole.REPLICA)) {
        LogNodeService.createLog(config, replica);
      }
    } finally {
      completion.complete(true);
    }
  }

  private void runCluster() throws IOException, InterruptedException {
    try (LocalCluster cluster = LocalCluster.restart(directory)) {
      Runtime.getRuntime().addShutdownHook(new Thread(cluster::close, "shutdown"));
      cluster.awaitReady(LocalCluster.START_TIMEOUT);
      Path credentialsFile = directory.resolve("demo.credentials");
      var firms = new FirmManager(cluster.getAdminClient(), LocalCluster.START_TIMEOUT);
      if (firms.getRegistry().getFirms().isEmpty()) {
        Credentials credentials = firms.addFirms(List.of(DEMO_FIRM)).getFirst();
        SecretFiles.writeSecret(credentialsFile, credentials.toFileText());
        firms.awaitPropagation();
      }
      for (LocalNode node : cluster.getNodes()) {
        System.out.printf(
            "  %-12s pid %-8d log %s%n", node.getName(), node.getPid(), node.getLogFile());
      }
      System.out.println(
          "Cluster file: " + directory.resolve(ClusterInitializer.CLUSTER_FILE_NAME));
      System.out.println(
          "Credentials:  "
              + credentialsFile
              + (Files.exists(credentialsFile)
                  ? ""
                  : " is missing; 'bilbrook firm rotate demo' writes a new file"));
      System.out.println("The cluster is ready. Press Ctrl-C to stop it.");
      reportExits(cluster);
    }
  }

  private LocalTopology createTopology() {
    RetentionLimits limits = RetentionLimits.parse(retention);
    return LocalTopology.createDefault()
        .withReplicas(replicaCount)
        .withIngresses(ingressCount, 1)
        .withRelays(relayCount, 1)
        .withSetting("ingress.slack", SHARED_HOST_SLACK)
        .withRetention(limits.ageNs(), limits.sizeBytes());
  }

  /** Leaves the other nodes running, so that a user can kill one and start it again manually. */
  private static void reportExits(LocalCluster cluster) throws InterruptedException {
    Set<LocalNode> reportedNodes = new HashSet<>();
    while (cluster.getNodes().stream().anyMatch(LocalNode::isAlive)) {
      Thread.sleep(MONITOR_INTERVAL_MS);
      for (LocalNode node : cluster.getNodes()) {
        if (node.getUnexpectedExitStatus().isPresent() && reportedNodes.add(node)) {
          System.out.printf(
              "%s exited with status %d. To start it: bilbrook node --config %s --name %s%n",
              node.getName(),
              node.getUnexpectedExitStatus().getAsInt(),
              cluster.getConfig().getFile(),
              node.getName());
        }
      }
    }
  }
}
