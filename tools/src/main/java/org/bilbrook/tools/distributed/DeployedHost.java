package org.bilbrook.tools.distributed;

import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.stream.Stream;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.setup.ClusterInitializer;
import org.bilbrook.server.setup.SettingsTables;
import org.bilbrook.tools.run.RunResult;
import org.bilbrook.tools.run.WorkDirectory;
import org.bilbrook.tools.scenario.Scenario;
import org.bilbrook.transport.Processors;
import org.jspecify.annotations.Nullable;

/** One host's part in one run of a {@link Deployment}, in a temporary copy of its directory. */
public final class DeployedHost implements AutoCloseable {
  private final Deployment deployment;
  private final String host;
  private final Path outputDirectory;
  private final WorkDirectory workDirectory;
  private final ClusterConfig cluster;

  /** {@code outputDirectory} receives the logs of this host's nodes. */
  public DeployedHost(Path deploymentDirectory, String host, Path outputDirectory)
      throws IOException {
    deployment = Deployment.readDeployment(deploymentDirectory);
    this.host = host;
    this.outputDirectory = Files.createDirectories(outputDirectory).toAbsolutePath();
    workDirectory = new WorkDirectory(null);
    try {
      cluster = copyCluster(deploymentDirectory, workDirectory.getPath().resolve("cluster"));
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  public boolean isCoordinator() {
    return host.equals(deployment.coordinatorHost());
  }

  /** Runs the coordinator; {@code sampleFile} is null if no sample is requested. */
  public RunResult runCoordinator(Scenario scenario, @Nullable Path sampleFile, PrintWriter output)
      throws IOException, InterruptedException {
    int processCount =
        cluster.getNodes().size()
            + deployment.gatewayHosts().size()
            + deployment.participantHosts().size();
    return new Coordinator(scenario, cluster, output)
        .runScenario(getCoordinatorAddress(), processCount, sampleFile);
  }

  /** Runs this host's nodes and clients. */
  public void runLoad(Scenario scenario, PrintWriter output)
      throws IOException, InterruptedException {
    new LoadProcess(
            scenario,
            cluster,
            deployment.createAssignment(cluster, host, Processors.getCount()),
            output)
        .runLoad(getCoordinatorAddress());
  }

  @Override
  public void close() throws IOException {
    // Deleting the directory would follow this link.
    Files.deleteIfExists(workDirectory.getPath().resolve("cluster", "logs"));
    workDirectory.close();
  }

  private InetSocketAddress getCoordinatorAddress() {
    return new InetSocketAddress(deployment.coordinatorHost(), deployment.coordinatorPort());
  }

  private ClusterConfig copyCluster(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(
            path, target.resolve(source.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
    Files.createSymbolicLink(target.resolve("logs"), outputDirectory);
    return SettingsTables.loadCluster(target.resolve(ClusterInitializer.CLUSTER_FILE_NAME));
  }
}
