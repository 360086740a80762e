package org.bilbrook.server.replica.log;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.bilbrook.log.LogMembership;
import org.bilbrook.log.LogSettings;
import org.bilbrook.log.LogStatus;
import org.bilbrook.log.ReplicatedLog;
import org.bilbrook.log.replica.LogDirectory;
import org.bilbrook.log.replica.LogReplica;
import org.bilbrook.log.replica.LogService;
import org.bilbrook.log.storage.FileDisk;
import org.bilbrook.log.storage.LogVersion;
import org.bilbrook.server.node.NodeContext;
import org.bilbrook.server.node.admin.RegistrySubscriber;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodePorts;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.TlsMaterial;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts the log within a replica node, with its status, metrics and admin commands. */
public final class LogNodeService {
  static final String STATUS_COMMAND = "log.status";
  static final String TRANSFER_COMMAND = "log.transfer";
  static final String RECOVER_COMMAND = "log.recover";
  static final String SCRUB_COMMAND = "log.scrub";
  static final String RETENTION_COMMAND = "log.retention";
  static final String TARGET_ARGUMENT = "target";
  static final String EPOCH_ARGUMENT = "epoch";

  private static final Logger LOGGER = LoggerFactory.getLogger(LogNodeService.class);
  private static final long COMMAND_TIMEOUT_SECONDS = 5;

  /** Longer than an election, so that a failover does not change readiness. */
  private static final long LEADER_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

  private LogNodeService() {}

  /** Starts the log; {@code wakeup} wakes the thread that polls it when events are ready. */
  public static LogReplica start(NodeContext context, Runnable wakeup) {
    Path directory = context.getNode().getLogDirectory();
    checkDurability(context.getCluster(), directory);
    if (context.isCreatingCluster()) {
      createLog(context.getCluster(), context.getNode());
    }
    LogSettings settings = context.getSettings(LogSettings.DEFAULTS);
    var service =
        new LogService(
            directory,
            getFenceDirectory(context.getCluster()),
            createMembership(
                context.getCluster(), context.getNode().name(), context.getTlsMaterial()),
            settings.resolveExportDirectory(context.getCluster().getDirectory()),
            context::createNetwork,
            context::openDisk,
            wakeup,
            error -> context.failNode("log", error));
    context.closeOnShutdown(service);
    context.addPollingLoop(service.getConsensusLoop());
    service.getDiskThreadsByName().forEach(context::watchThread);

    LogReplica log = service.getLog();
    context.drainOnShutdown(service::startTransfer, service::isTransferComplete);
    context.addStatus("log", log::getStatus);
    context.addStatus(
        RegistrySubscriber.STATUS_SECTION,
        () ->
            log.getUnreachableNames().stream()
                .collect(Collectors.toMap(name -> name, _ -> "no connection to its log port")));
    context.addReadinessCheck("the replica has caught up", () -> log.getStatus().restored());
    context.addReadinessCheck(
        "a leader is reachable", () -> log.getLeaderlessNs() < LEADER_TIMEOUT_NS);
    context.addReadinessCheck(
        "the last change of the voters is committed and fenced",
        () -> log.describePendingChange().isEmpty());
    context.getTopology().setConfigurationSource(log::getConfiguration);
    context.getTopology().setLogEpochSource(log::getEpochState);
    addMetrics(context, log);
    context
        .getMetrics()
        .addHistogram(
            "log_sync_seconds",
            "Duration of a synchronous write of records",
            service.getSyncDurations());
    context.addAdminCommand(STATUS_COMMAND, _ -> log.getStatus());
    context.addAdminCommand(RETENTION_COMMAND, _ -> log.getRetentionReport());
    context.addAdminCommand(
        TRANSFER_COMMAND,
        arguments ->
            awaitStart(service.transferLeadership(arguments.getOrDefault(TARGET_ARGUMENT, ""))));
    context.addAdminCommand(
        RECOVER_COMMAND,
        arguments ->
            awaitStart(
                service.forceRecovery(
                    Long.parseLong(arguments.getOrDefault(EPOCH_ARGUMENT, "")),
                    new LogVersion(
                        Long.parseLong(
                            arguments.getOrDefault(LogOperations.KEPT_TERM_ARGUMENT, "")),
                        Long.parseLong(
                            arguments.getOrDefault(LogOperations.KEPT_POSITION_ARGUMENT, ""))))));
    ReplicaRequests.addCommands(context, service);
    context.addAdminCommand(
        SCRUB_COMMAND,
        _ -> {
          service.startScrub();
          return true;
        });
    return log;
  }

  /**
   * Creates the empty log of {@code replica} for a new cluster, and deletes the fence that an
   * earlier cluster has left beside the cluster file.
   *
   * @throws IllegalArgumentException if the replica already has a log
   */
  public static void createLog(ClusterConfig cluster, NodeConfig replica) {
    LogDirectory.createLog(replica.getLogDirectory());
    if (Files.isDirectory(getFenceDirectory(cluster))) {
      new FileDisk(getFenceDirectory(cluster)).deleteFile(replica.name());
    }
  }

  private static Path getFenceDirectory(ClusterConfig cluster) {
    return cluster.getDirectory().resolve("fences");
  }

  /**
   * Creates {@code directory}, and refuses it if its file system is in memory. A cluster whose
   * replicas are all on loopback is a trial that survives no loss of its host anyway, so it gets a
   * warning.
   */
  public static void checkDurability(ClusterConfig cluster, Path directory) {
    if (!FileDisk.createDirectory(directory).isInMemory()) {
      return;
    }
    String problem = directory + " is on a file system in memory, where fsync saves nothing";
    for (NodeConfig replica : cluster.getNodes(NodeRole.REPLICA)) {
      InetAddress address = new InetSocketAddress(replica.host(), 0).getAddress();
      if (address == null || !address.isLoopbackAddress()) {
        throw new IllegalArgumentException(problem + "; use a directory on a disk");
      }
    }
    LOGGER.warn("{}", problem);
  }

  /** Returns the replicas of {@code cluster}, as seen from {@code localName}. */
  public static LogMembership createMembership(
      ClusterConfig cluster, String localName, TlsMaterial material) {
    return new LogMembership(
        cluster.getName(),
        createMember(cluster.getNode(localName), true),
        cluster.getNodes(NodeRole.REPLICA).stream().map(node -> createMember(node, false)).toList(),
        Security.forMutualServer(material),
        peer ->
            Security.forPeer(
                material, peer.name(), peer.logAddress().getPort() - NodePorts.LOG_PORT_OFFSET));
  }

  static LogMembership.Member createMember(NodeConfig node, boolean isLocal) {
    IntFunction<InetSocketAddress> address = isLocal ? node::getBindAddress : node::getAddress;
    return new LogMembership.Member(
        node.name(),
        address.apply(node.ports().getLogPort()),
        address.apply(node.ports().getHistoryPort()));
  }

  private static void addMetrics(NodeContext context, ReplicatedLog log) {
    record Gauge(String name, String help, ToDoubleFunction<LogStatus> value) {}
    Gauge[] gauges = {
      new Gauge("log_term", "Current consensus term", LogStatus::term),
      new Gauge("log_commit_index", "Committed length of the log in bytes", LogStatus::commitIndex),
      new Gauge("log_first_index", "Position of the oldest readable byte", LogStatus::firstIndex),
      new Gauge("log_free_bytes", "Free space on the log's disk", LogStatus::freeBytes),
      new Gauge(
          "log_restored",
          "1 if the replica votes and holds the whole retained history",
          status -> status.restored() ? 1 : 0),
      new Gauge(
          "log_leader",
          "1 if the replica leads",
          status -> status.role() == LogStatus.Role.LEADER ? 1 : 0)
    };
    for (Gauge gauge : gauges) {
      context
          .getMetrics()
          .addGauge(gauge.name(), gauge.help(), () -> gauge.value().applyAsDouble(log.getStatus()));
    }
    context
        .getMetrics()
        .addCounter(
            "log_elections",
            "Elections in which the replica has stood",
            () -> log.getStatus().electionCount());
    context
        .getMetrics()
        .addLabeledGauge(
            "log_follower_lag_bytes",
            "Committed bytes that a follower does not hold; 0 unless this replica leads",
            "follower",
            () ->
                context.getTopology().getCluster().getNodes(NodeRole.REPLICA).stream()
                    .map(NodeConfig::name)
                    .toList(),
            name -> getLagBytes(log.getStatus(), name));
  }

  private static long getLagBytes(LogStatus status, String followerName) {
    return status.followers().stream()
        .filter(follower -> follower.name().equals(followerName))
        .mapToLong(follower -> status.commitIndex() - follower.matchIndex())
        .reduce(0, Math::max);
  }

  private static boolean awaitStart(CompletableFuture<Void> operation) throws Exception {
    try {
      operation.get(COMMAND_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      return true;
    } catch (ExecutionException e) {
      throw e.getCause() instanceof Exception cause ? cause : e;
    }
  }
}
