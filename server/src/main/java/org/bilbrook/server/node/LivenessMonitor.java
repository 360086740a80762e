package org.bilbrook.server.node;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes a node with a stalled thread not ready, and lets its watchdog expire. */
public final class LivenessMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(LivenessMonitor.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private final NodeRuntime runtime;
  private final Runnable watchdogReset;
  private volatile boolean isLive = true;

  LivenessMonitor(NodeRuntime runtime, Runnable watchdogReset) {
    this.runtime = runtime;
    this.watchdogReset = watchdogReset;
    runtime.addReadinessCheck("no thread is stalled", () -> isLive);
  }

  /** Starts a daemon thread that checks {@code runtime} and notifies systemd. */
  public static void start(NodeRuntime runtime) {
    Thread.ofPlatform()
        .name("liveness")
        .daemon()
        .start(() -> new LivenessMonitor(runtime, new SystemdNotifier()::notifyLive).runChecks());
  }

  void checkThreads() {
    List<String> stalledThreads = runtime.findStalledThreads();
    isLive = stalledThreads.isEmpty();
    if (isLive) {
      watchdogReset.run();
    } else {
      LOG.warn("these threads are stalled or stopped: {}", stalledThreads);
    }
  }

  private void runChecks() {
    while (true) {
      checkThreads();
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }
}
