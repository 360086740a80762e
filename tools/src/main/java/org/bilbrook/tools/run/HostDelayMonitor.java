package org.bilbrook.tools.run;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.CloseHelper;
import org.agrona.concurrent.NanoClock;
import org.bilbrook.checker.HostDelay;
import org.bilbrook.checker.Stall;
import org.bilbrook.server.node.affinity.ThreadPinner;
import org.bilbrook.tools.load.ClientStatus;
import org.bilbrook.tools.load.LoadGenerator;
import org.bilbrook.tools.load.LoadStatus;
import org.bilbrook.tools.load.StallTracker;
import org.jspecify.annotations.Nullable;

/**
 * Measures one {@link HostDelay} a second: the stalls of this host and of its clients' threads. It
 * reads nothing from the service's threads. See journal/stall-evidence.md.
 */
final class HostDelayMonitor implements AutoCloseable {
  private static final Path PROC_DIRECTORY = Path.of("/proc");
  private static final long INTERVAL_NS = 1_000_000_000;
  private static final long COUNTER_PERIOD_MS = 20;
  private static final long SYNC_INTERVAL_MS = 100;
  private static final long MAX_FAST_SYNC_NS = 4_000_000;

  /** The probe sleeps for this long, and a shorter delay is no stall. */
  private static final long RESOLUTION_NS = 1_000_000;

  /** The run's own threads do not delay the probe for this long, unlike a pause of the host. */
  private static final long MIN_PAUSE_NS = 50_000_000;

  private final ScheduledExecutorService scheduler =
      Executors.newScheduledThreadPool(
          3, Thread.ofPlatform().name("host-delay-", 0).daemon().factory());
  private final String namePrefix = UUID.randomUUID() + "/";
  private final List<Integer> cpus = ThreadPinner.getAllowedCpus();
  private final NanoClock trueClock;
  private final LoadGenerator load;
  private final LoadStatus threadedClients;
  private final Consumer<HostDelay> listener;
  private final @Nullable FileChannel probeFile;
  private final StallTracker probeStalls = new StallTracker();
  private final AtomicInteger fastSyncCount = new AtomicInteger();
  private final AtomicInteger slowSyncCount = new AtomicInteger();
  private final AtomicInteger intervalCount = new AtomicInteger();
  private final Future<?> sampling;

  // Confined to the sampling task.
  private final List<Stall> stealStalls = new ArrayList<>();
  private final List<Stall> threadedClientStalls = new ArrayList<>();
  private final Map<Long, Long> cpuNsByProcess = new HashMap<>();
  private List<Path> clientThreads;
  private StallCounters previousCounters;
  private StallCounters intervalStartCounters;

  /**
   * Starts the measurement.
   *
   * @param loadStartNs the time from which the clients were scheduled to send
   * @param dataDirectory a directory on the nodes' disk, or null without a node
   * @param listener is called on the monitor's thread
   */
  HostDelayMonitor(
      NanoClock trueClock,
      LoadGenerator load,
      long loadStartNs,
      @Nullable Path dataDirectory,
      Consumer<HostDelay> listener)
      throws IOException {
    this.trueClock = trueClock;
    this.load = load;
    this.listener = listener;
    threadedClients = load.getThreadedClients().getStatus();
    probeFile =
        dataDirectory == null
            ? null
            : FileChannel.open(
                Files.createTempFile(dataDirectory, "sync-probe-", ""),
                StandardOpenOption.WRITE,
                StandardOpenOption.DSYNC,
                StandardOpenOption.DELETE_ON_CLOSE);
    clientThreads = listClientThreads();
    var _ = takeOwnCpuNs();
    previousCounters = readCounters();
    intervalStartCounters = previousCounters;
    if (previousCounters.timeNs() > loadStartNs) {
      // Only a stall of this process delays the start of the measurement, and so of the load.
      probeStalls.recordDelay(loadStartNs, previousCounters.timeNs());
    }
    sampling =
        scheduler.scheduleWithFixedDelay(
            this::sampleCounters, COUNTER_PERIOD_MS, COUNTER_PERIOD_MS, MILLISECONDS);
    var _ = scheduler.scheduleWithFixedDelay(this::probeDisk, 0, SYNC_INTERVAL_MS, MILLISECONDS);
    scheduler.execute(this::probeScheduler);
  }

  /** Completes the current interval, since a short one has imprecise shares. */
  void finishSampling() throws InterruptedException {
    int startCount = intervalCount.get();
    while (intervalCount.get() == startCount) {
      if (sampling.isDone()) {
        throw new IllegalStateException(
            "the measurement of host delays failed", sampling.exceptionNow());
      }
      Thread.sleep(COUNTER_PERIOD_MS);
    }
  }

  @Override
  public void close() {
    scheduler.close();
    CloseHelper.close(probeFile);
  }

  private List<Path> listClientThreads() {
    return StallCounters.listClientThreads(
        PROC_DIRECTORY, load.getThreadedClients().getProcessId());
  }

  private StallCounters readCounters() {
    return StallCounters.readCounters(PROC_DIRECTORY, cpus, clientThreads, trueClock.nanoTime());
  }

  private void sampleCounters() {
    StallCounters counters = readCounters();
    addStall(stealStalls, counters, counters.computeStealNsSince(previousCounters));
    addStall(threadedClientStalls, counters, counters.computeWaitNsSince(previousCounters));
    previousCounters = counters;
    if (counters.timeNs() - intervalStartCounters.timeNs() >= INTERVAL_NS) {
      listener.accept(completeInterval(counters));
      intervalCount.incrementAndGet();
      intervalStartCounters = counters;
      clientThreads = listClientThreads();
    }
  }

  /** The kernel accounts for a delay when it ends, which was after the previous reading. */
  private void addStall(List<Stall> stalls, StallCounters counters, long delayNs) {
    if (delayNs >= RESOLUTION_NS / 2) {
      stalls.add(new Stall(previousCounters.timeNs() - delayNs, counters.timeNs(), delayNs));
    }
  }

  private HostDelay completeInterval(StallCounters counters) {
    // Without other programs the probe waits for the run's own threads, which excuses nothing.
    boolean isHostBusy = counters.hasForeignLoadSince(intervalStartCounters, takeOwnCpuNs());
    List<Stall> lateWakeUps =
        probeStalls.takeStalls().stream()
            .filter(stall -> isHostBusy || stall.delayNs() >= MIN_PAUSE_NS)
            .toList();
    List<HostDelay.Source> sources = new ArrayList<>(load.takeStalls(namePrefix));
    sources.add(HostDelay.Source.forHost(namePrefix + "steal", List.copyOf(stealStalls)));
    sources.add(HostDelay.Source.forHost(namePrefix + "probe", lateWakeUps));
    if (!threadedClientStalls.isEmpty()) {
      sources.add(
          new HostDelay.Source(
              namePrefix + "threaded",
              load.toServiceIds(listIndexes(threadedClients.gateways())),
              listIndexes(threadedClients.participants()),
              List.copyOf(threadedClientStalls)));
    }
    stealStalls.clear();
    threadedClientStalls.clear();
    long stallNs =
        counters.computeStealNsSince(intervalStartCounters)
            + lateWakeUps.stream().mapToLong(Stall::delayNs).sum();
    int fastCount = fastSyncCount.getAndSet(0);
    int slowCount = slowSyncCount.getAndSet(0);
    long startNs = intervalStartCounters.timeNs();
    return new HostDelay(
        startNs,
        counters.timeNs(),
        Math.min(1, (double) stallNs / (counters.timeNs() - startNs)),
        // An interval without a completed sync had one that lasted throughout.
        fastCount == 0 ? 1 : (double) slowCount / (fastCount + slowCount),
        sources);
  }

  /** Returns the CPU time of this process and its descendants since the previous call. */
  private long takeOwnCpuNs() {
    ProcessHandle root = ProcessHandle.current();
    long totalNs = 0;
    for (ProcessHandle process : Stream.concat(Stream.of(root), root.descendants()).toList()) {
      long cpuNs = process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
      totalNs += Math.max(0, cpuNs - cpuNsByProcess.getOrDefault(process.pid(), 0L));
      cpuNsByProcess.put(process.pid(), cpuNs);
    }
    return totalNs;
  }

  private static List<Integer> listIndexes(List<ClientStatus> clients) {
    return clients.stream().map(ClientStatus::index).toList();
  }

  /** A thread that needs no CPU time wakes late only if the host is paused or has no free CPU. */
  private void probeScheduler() {
    while (!scheduler.isShutdown()) {
      long dueNs = trueClock.nanoTime() + RESOLUTION_NS;
      LockSupport.parkNanos(RESOLUTION_NS);
      long nowNs = trueClock.nanoTime();
      if (nowNs - dueNs >= RESOLUTION_NS) {
        probeStalls.recordDelay(dueNs, nowNs);
      }
    }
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
