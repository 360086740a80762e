package org.bilbrook.local.node;

import java.io.IOException;
import java.io.PrintStream;
import java.security.Security;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.bilbrook.server.node.AsyncLogStream;
import org.bilbrook.server.node.LivenessMonitor;
import org.bilbrook.server.node.NodeRuntime;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.ConfigException;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one node as this whole process: it ends by a signal or by the failure of any thread. */
public final class NodeProcess {
  private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);
  private static final int FAILURE_EXIT_STATUS = 1;
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration READINESS_POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration READINESS_LOG_INTERVAL = Duration.ofSeconds(5);

  private static final Duration LOG_FLUSH_TIMEOUT = Duration.ofMillis(500);
  private static final AsyncLogStream LOG_STREAM = new AsyncLogStream(System.err);

  private NodeProcess() {}

  /**
   * Starts the node, and never returns normally. If it throws, the caller must exit the process.
   */
  public static void runNode(
      ClusterConfig cluster, NodeConfig node, boolean isCreatingCluster, NodeHost host)
      throws IOException {
    if (isCreatingCluster && node.role() != NodeRole.REPLICA) {
      throw new ConfigException("--create-cluster applies only to a replica, not " + node.name());
    }
    // The transport keeps the last address of each peer; the JVM's cache would hide a move for 30
    // s.
    Security.setProperty("networkaddress.cache.ttl", "1");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, cause) -> haltProcess(node, thread.getName(), cause));
    PrintStream standardError = System.err;
    System.setErr(new PrintStream(LOG_STREAM, true, standardError.charset()));
    JvmOutput.redirectOutput(System.err);
    try {
      logReadiness(startNode(cluster, node, isCreatingCluster, host));
    } finally {
      // The caller prints why the start failed and exits, which would discard a queued message.
      LOG_STREAM.awaitWritten(LOG_FLUSH_TIMEOUT);
      System.setErr(standardError);
    }
  }

  private static NodeRuntime startNode(
      ClusterConfig cluster, NodeConfig node, boolean isCreatingCluster, NodeHost host)
      throws IOException {
    var runtime =
        new NodeRuntime(
            cluster,
            node,
            isCreatingCluster,
            host::createNetwork,
            (component, cause) -> haltProcess(node, component, cause));
    runtime.setDiskDecorator(host.diskDecorator());
    runtime.pinThreads();
    NodeServices.startServices(runtime, host.clock());
    LivenessMonitor.start(runtime);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stopNode(runtime), "shutdown"));
    LOG.info(
        "{} started as {} of cluster {} on {} ports {}-{}",
        node.name(),
        node.role(),
        cluster.getName(),
        node.bindHost(),
        node.ports().basePort(),
        node.ports().basePort() + node.getPortCount() - 1);
    return runtime;
  }

  /** Logs each change of readiness, and periodically what a node that is not ready waits for. */
  private static void logReadiness(NodeRuntime runtime) {
    String name = runtime.getNode().name();
    boolean wasReady = false;
    long lastLogTimeNs = System.nanoTime();
    while (true) {
      LockSupport.parkNanos(READINESS_POLL_INTERVAL.toNanos());
      List<String> conditions = runtime.findUnmetConditions();
      boolean isLogDue = System.nanoTime() - lastLogTimeNs > READINESS_LOG_INTERVAL.toNanos();
      if (conditions.isEmpty() && !wasReady) {
        LOG.info("{} is ready", name);
      } else if (!conditions.isEmpty() && (wasReady || isLogDue)) {
        LOG.warn("{} is not ready; waiting until: {}", name, String.join("; ", conditions));
        lastLogTimeNs = System.nanoTime();
      }
      wasReady = conditions.isEmpty();
    }
  }

  /** Drains and closes the services, but does not let a hung disk keep the process alive. */
  private static void stopNode(NodeRuntime runtime) {
    try {
      runtime.drainServices();
      boolean isClosed = Thread.ofPlatform().daemon().start(runtime::close).join(SHUTDOWN_TIMEOUT);
      LOG.info("{} stopped{}", runtime.getNode().name(), isClosed ? "" : " after a timeout");
      LOG_STREAM.awaitWritten(LOG_FLUSH_TIMEOUT);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Skips shutdown hooks: after a failure the state is not trusted, and recovery is crash-safe. */
  private static void haltProcess(NodeConfig node, String component, Throwable cause) {
    try {
      LOG.error("{} exits because {} failed: {}", node.name(), component, cause.toString(), cause);
      LOG_STREAM.awaitWritten(LOG_FLUSH_TIMEOUT);
    } finally {
      Runtime.getRuntime().halt(FAILURE_EXIT_STATUS);
    }
  }
}
