package org.bilbrook.tools.run;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.agrona.CloseHelper;
import org.agrona.concurrent.NanoClock;
import org.bilbrook.checker.HostDelay;
import org.jspecify.annotations.Nullable;

/** Measures one {@link HostDelay} a second, for this process and its descendants. */
final class HostDelayMonitor implements AutoCloseable {
  private static final long SAMPLE_INTERVAL_MS = 1000;
  private static final long SYNC_INTERVAL_MS = 100;
  private static final long MAX_FAST_SYNC_NS = 4_000_000;

  private final ScheduledExecutorService scheduler =
      Executors.newScheduledThreadPool(
          2, Thread.ofPlatform().name("host-delay-", 0).daemon().factory());
  private final NanoClock trueClock;
  private final Supplier<Map<String, Long>> lagSource;
  private final @Nullable FileChannel probeFile;
  private final List<HostDelay> delays = new CopyOnWriteArrayList<>();
  private final AtomicInteger fastSyncCount = new AtomicInteger();
  private final AtomicInteger slowSyncCount = new AtomicInteger();
  private final Future<?> sampling;
  private StallCounters previousCounters;

  /**
   * Starts the measurement.
   *
   * @param lagSource returns each load thread's cumulative lag in nanoseconds
   * @param dataDirectory a directory on the nodes' disk, or null without a node
   */
  HostDelayMonitor(
      NanoClock trueClock, Supplier<Map<String, Long>> lagSource, @Nullable Path dataDirectory)
      throws IOException {
    this.trueClock = trueClock;
    this.lagSource = lagSource;
    probeFile =
        dataDirectory == null
            ? null
            : FileChannel.open(
                Files.createTempFile(dataDirectory, "sync-probe-", ""),
                StandardOpenOption.WRITE,
                StandardOpenOption.DSYNC,
                StandardOpenOption.DELETE_ON_CLOSE);
    previousCounters = readCounters();
    sampling =
        scheduler.scheduleWithFixedDelay(
            this::addSample, SAMPLE_INTERVAL_MS, SAMPLE_INTERVAL_MS, MILLISECONDS);
    var _ = scheduler.scheduleWithFixedDelay(this::probeDisk, 0, SYNC_INTERVAL_MS, MILLISECONDS);
  }

  /**
   * Completes the current interval, since a short one has imprecise shares, and returns all
   * samples.
   */
  List<HostDelay> finishSampling() throws InterruptedException {
    int sampleCount = delays.size();
    while (delays.size() == sampleCount) {
      if (sampling.isDone()) {
        throw new IllegalStateException(
            "the measurement of host delays failed", sampling.exceptionNow());
      }
      Thread.sleep(SYNC_INTERVAL_MS);
    }
    return List.copyOf(delays);
  }

  @Override
  public void close() {
    scheduler.close();
    CloseHelper.close(probeFile);
  }

  private StallCounters readCounters() {
    ProcessHandle process = ProcessHandle.current();
    return StallCounters.readCounters(
        Path.of("/proc"),
        Stream.concat(Stream.of(process), process.descendants()).map(ProcessHandle::pid).toList(),
        lagSource.get(),
        trueClock.nanoTime());
  }

  private void addSample() {
    StallCounters counters = readCounters();
    int fastCount = fastSyncCount.getAndSet(0);
    int slowCount = slowSyncCount.getAndSet(0);
    // An interval without a completed sync had one that lasted throughout.
    double slowSyncShare = fastCount == 0 ? 1 : (double) slowCount / (fastCount + slowCount);
    delays.add(
        new HostDelay(
            previousCounters.timeNs(),
            counters.timeNs(),
            counters.computeStallShareSince(previousCounters),
            slowSyncShare));
    previousCounters = counters;
  }

  private void probeDisk() {
    long startNs = trueClock.nanoTime();
    try {
      if (probeFile != null) {
        probeFile.write(ByteBuffer.allocate(1), 0);
      }
      boolean isFast = trueClock.nanoTime() - startNs <= MAX_FAST_SYNC_NS;
      (isFast ? fastSyncCount : slowSyncCount).incrementAndGet();
    } catch (IOException _) {
      slowSyncCount.incrementAndGet();
    }
  }
}
