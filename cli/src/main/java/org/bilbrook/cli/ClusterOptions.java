package org.bilbrook.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.bilbrook.server.node.admin.AdminClient;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.setup.SettingsTables;
import picocli.CommandLine.Option;

/** The option that names the cluster file. */
public final class ClusterOptions {
  @Option(
      names = {"-c", "--config"},
      paramLabel = "FILE",
      defaultValue = "${env:BILBROOK_CONFIG:-cluster.toml}",
      description = "The cluster file (default: BILBROOK_CONFIG, or cluster.toml).")
  private Path file = Path.of("");

  public ClusterConfig loadCluster() {
    return SettingsTables.loadCluster(file);
  }

  public AdminClient openAdminClient() throws IOException {
    return AdminClient.open(loadCluster());
  }
}
