package org.bilbrook.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.BiFunction;
import org.bilbrook.audit.SequenceRange;
import org.bilbrook.log.replica.LogDirectory;
import org.bilbrook.log.storage.LogCopier;
import org.bilbrook.log.storage.LogFiles;
import org.bilbrook.server.node.admin.AdminClient;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.replica.log.LogNodeService;
import org.bilbrook.server.replica.log.LogOperations;
import org.bilbrook.server.replica.log.SegmentLoss;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "log", description = "Create, back up, restore and repair the replicated log.")
final class LogCommand {

  @Spec private CommandSpec spec = CommandSpec.create();

  @Command(
      name = "create",
      description = "Create the empty log of a replica on this host. Only for a new cluster.")
  void createLog(
      @Mixin ClusterOptions clusterOptions, @Parameters(paramLabel = "REPLICA") String name) {
    Path directory = getLogDirectory(clusterOptions, name);
    ClusterConfig cluster = clusterOptions.loadCluster();
    LogNodeService.checkDurability(cluster, directory);
    LogNodeService.createLog(cluster, cluster.getNode(name));
    getOutput().println("Created " + directory);
  }

  @Command(name = "transfer", description = "Move the leadership to another replica while trading.")
  void transferLeadership(
      @Mixin ClusterOptions clusterOptions,
      @Parameters(
              paramLabel = "REPLICA",
              arity = "0..1",
              defaultValue = "",
              description = "The new leader (default: any follower).")
          String targetName)
      throws IOException {
    try (AdminClient client = clusterOptions.openAdminClient()) {
      getOutput().println(new LogOperations(client).transferLeadership(targetName) + " leads");
    }
  }

  @Command(
      name = "replace",
      description = "Check that a replica's disk or host can be replaced, and end its leadership.")
  void prepareReplacement(
      @Mixin ClusterOptions clusterOptions, @Parameters(paramLabel = "REPLICA") String name)
      throws IOException {
    try (AdminClient client = clusterOptions.openAdminClient()) {
      new LogOperations(client).prepareReplacement(name);
    }
    getOutput()
        .printf(
            "The other replicas hold the whole log. Stop %s, start it on an empty data directory"
                + " without 'log create', and wait for 'bilbrook status' to show it ready.%n",
            name);
  }

  @Command(
      name = "recover",
      description = "Show what a forced recovery would lose, after a majority of disks was lost.")
  void recoverCluster(
      @Mixin ClusterOptions clusterOptions,
      @Option(names = "--accept-data-loss", description = "Carry out the recovery.")
          boolean acceptsDataLoss)
      throws IOException {
    try (AdminClient client = clusterOptions.openAdminClient()) {
      var operations = new LogOperations(client);
      getOutput().println(operations.describeRecovery());
      getOutput()
          .println(
              acceptsDataLoss
                  ? "Recovered; " + operations.forceRecovery() + " leads."
                  : "Nothing was changed. Stop every ingress and relay, then repeat this with"
                      + " --accept-data-loss.");
    }
  }

  @Command(
      name = "accept-loss",
      description = "Start the history after a segment that no replica has undamaged.")
  void acceptLoss(
      @Mixin ClusterOptions clusterOptions,
      @Parameters(
              paramLabel = "SEGMENT",
              arity = "0..1",
              defaultValue = "",
              description = "The file name. Without it, the command only shows what is lost.")
          String segmentName)
      throws IOException {
    long segmentNumber = LogFiles.parseSegmentNumber(segmentName);
    if (segmentNumber < 0 && !segmentName.isEmpty()) {
      throw new IllegalArgumentException(
          "SEGMENT is '%s'; expected a name like %s"
              .formatted(segmentName, LogFiles.getSegmentName(1)));
    }
    try (AdminClient client = clusterOptions.openAdminClient()) {
      var loss = new SegmentLoss(client);
      getOutput().println(segmentNumber < 0 ? loss.describeLoss() : loss.acceptLoss(segmentNumber));
    }
  }

  @Command(name = "scrub", description = "Start to verify and repair the segments of all replicas.")
  void startScrub(@Mixin ClusterOptions clusterOptions) throws IOException {
    try (AdminClient client = clusterOptions.openAdminClient()) {
      getOutput().println("Scrubbing on " + new LogOperations(client).startScrub());
    }
  }

  @Command(
      name = "backup",
      description = "Copy and verify the log of a replica on this host, which may be running.")
  void createBackup(
      @Mixin ClusterOptions clusterOptions,
      @Parameters(paramLabel = "REPLICA") String name,
      @Parameters(paramLabel = "DIRECTORY", description = "New, or an earlier backup to extend.")
          Path backupDirectory)
      throws IOException {
    Path directory = getLogDirectory(clusterOptions, name);
    if (!Files.isDirectory(directory)) {
      throw new IllegalArgumentException(
          directory + " is not a readable directory; run this on the host of " + name);
    }
    LogNodeService.checkDurability(clusterOptions.loadCluster(), backupDirectory);
    copyLog(directory, backupDirectory, LogDirectory::createBackup);
  }

  @Command(
      name = "restore",
      description = "Copy and verify a backup into the empty log directory of a stopped replica.")
  void restoreBackup(
      @Mixin ClusterOptions clusterOptions,
      @Parameters(paramLabel = "REPLICA") String name,
      @Parameters(paramLabel = "DIRECTORY", description = "The backup.") Path backupDirectory)
      throws IOException {
    Path directory = getLogDirectory(clusterOptions, name);
    LogNodeService.checkDurability(clusterOptions.loadCluster(), directory);
    copyLog(backupDirectory, directory, LogDirectory::restoreBackup);
  }

  private static Path getLogDirectory(ClusterOptions clusterOptions, String name) {
    NodeConfig node = clusterOptions.loadCluster().getNode(name);
    if (node.role() != NodeRole.REPLICA) {
      throw new IllegalArgumentException("'" + name + "' is not a replica");
    }
    return node.getLogDirectory();
  }

  private void copyLog(Path source, Path directory, BiFunction<Path, Path, LogCopier.Result> copier)
      throws IOException {
    CompletenessCheck completeness = CompletenessCheck.awaitMarker(source);
    LogCopier.Result result = copier.apply(source, directory);
    SequenceRange range = SequenceRange.readRange(directory);
    getOutput()
        .printf(
            "Segments copied: %d. %s holds %s.%n", result.copiedSegmentCount(), directory, range);
    completeness.checkEnd(
        result.version().endPosition() - 1,
        range.next(),
        directory + " is usable, but may lack acknowledged orders");
    if (result.hasOmittedEntries()) {
      throw new IOException(
          directory
              + " is usable, but may lack the last acknowledged orders: the source ends in entries"
              + " that it does not show to be committed. Start the replicas, and back up one that"
              + " is ready");
    }
  }

  private PrintWriter getOutput() {
    return spec.commandLine().getOut();
  }
}
