package org.bilbrook.client.clock;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import org.bilbrook.transport.HostClocks;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The host's real-time clock, with the bound that chrony or ClockBound reports for it.
 *
 * <p>A background thread queries the daemon, and between queries the bound grows at the daemon's
 * drift limit. While the daemon is unsynchronized, or once its last report has expired, no bound is
 * reported and the service relies on probes. Thread-safe.
 */
public final class DaemonClockSource implements ClockSource, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(DaemonClockSource.class);
  private static final Path DEFAULT_CLOCK_BOUND_FILE = Path.of("/var/run/clockbound/shm0");
  private static final long CHRONY_INTERVAL_MS = 1_000;
  private static final long CLOCK_BOUND_INTERVAL_MS = 50;

  private final HostClocks clocks;
  private final SystemClockSource systemSource;
  private final BoundReader reader;
  private volatile BoundReport report;
  private boolean isFailing;
  private @Nullable ScheduledExecutorService executor;

  DaemonClockSource(HostClocks clocks, BoundReader reader) throws IOException {
    this.clocks = clocks;
    this.reader = reader;
    systemSource = new SystemClockSource(clocks, NO_BOUND);
    report = reader.readReport(clocks.monotonicClock().nanoTime());
  }

  /** Follows the local chronyd through {@code chronyc}; throws if the first query fails. */
  public static DaemonClockSource openChrony() throws IOException {
    return openChrony(List.of("chronyc"));
  }

  /**
   * Follows a chronyd; throws if the first query fails.
   *
   * @param chronycCommand the program and its options, such as {@code chronyc -h SOCKET}
   */
  public static DaemonClockSource openChrony(List<String> chronycCommand) throws IOException {
    return startPolling(new ChronyReader(chronycCommand), CHRONY_INTERVAL_MS);
  }

  /** Follows a ClockBound 2 daemon at its default path; throws if the first read fails. */
  public static DaemonClockSource openClockBound() throws IOException {
    return openClockBound(DEFAULT_CLOCK_BOUND_FILE);
  }

  /** Follows a ClockBound segment of protocol version 2; throws if the first read fails. */
  public static DaemonClockSource openClockBound(Path segmentFile) throws IOException {
    return startPolling(new ClockBoundReader(segmentFile, VmClock.SYSTEM), CLOCK_BOUND_INTERVAL_MS);
  }

  @Override
  public long getTimeNs() {
    return systemSource.getTimeNs();
  }

  @Override
  public long getBoundNs() {
    return report.getBoundNs(clocks.monotonicClock().nanoTime());
  }

  @Override
  public int getStepCount() {
    return systemSource.getStepCount();
  }

  /** Stops querying the daemon. */
  @Override
  public void close() {
    if (executor != null) {
      executor.shutdown();
    }
  }

  /** Queries the daemon once. After a failure the last report stays in force until it expires. */
  void refreshReport() {
    try {
      report = reader.readReport(clocks.monotonicClock().nanoTime());
      isFailing = false;
    } catch (IOException failure) {
      if (!isFailing) {
        LOGGER.warn("Cannot read the clock error bound: {}", failure.getMessage());
      }
      isFailing = true;
    }
  }

  private static DaemonClockSource startPolling(BoundReader reader, long intervalMs)
      throws IOException {
    DaemonClockSource source = new DaemonClockSource(HostClocks.SYSTEM, reader);
    source.executor =
        Executors.newSingleThreadScheduledExecutor(
            task -> {
              Thread thread = new Thread(task, "bilbrook-clock-bound");
              thread.setDaemon(true);
              return thread;
            });
    ScheduledFuture<?> unused =
        source.executor.scheduleWithFixedDelay(
            source::refreshReport, intervalMs, intervalMs, TimeUnit.MILLISECONDS);
    return source;
  }
}
