package org.bilbrook.server.node.affinity;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.agrona.CloseHelper;
import org.bilbrook.server.node.affinity.LinuxThreads.SchedulerTimes;
import org.bilbrook.transport.EventLoop;
import org.bilbrook.transport.Processors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pins each busy latency-critical thread of this process to a CPU of its own, and keeps all other
 * threads off the CPUs that any process has claimed. Otherwise Linux wakes compilers, collectors
 * and timers on a polling thread's CPU while other CPUs are idle. See journal/cpu-pinning.md.
 *
 * <p>It uses only the CPUs on which the process was started, and does nothing on a small host or on
 * another operating system. One instance at a time is active in a process.
 */
public final class ThreadPinner implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ThreadPinner.class);

  /** Short, because a new leader works off its backlog on the shared CPUs until it is pinned. */
  private static final long PERIOD_MS = 40;

  /** The unpinned threads are inspected once in this many periods. */
  private static final int PERIODS_PER_SCAN = 6;

  private static final int MIN_CPU_COUNT = 16;

  /** At least one CPU in this many stays unclaimed, for all other threads of the host. */
  private static final int CPUS_PER_SHARED_CPU = 7;

  /** Unlike the temporary directory, this is not private to a systemd unit. */
  private static final Path CLAIM_FILE =
      Path.of("/dev/shm", "bilbrook-cpus-" + System.getProperty("user.name"));

  /** Guards all state, and every change of affinity. */
  private static final Object LOCK = new Object();

  private static @Nullable ThreadPinner active;

  private record LoopThread(Executor loop, PinningPolicy policy) {
    /** Such a thread is off the order path, however busy it is. */
    boolean isOnStandby() {
      return loop instanceof EventLoop eventLoop && eventLoop.isOnStandby();
    }
  }

  private final ScheduledExecutorService scheduler =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("cpu-pinning").daemon().factory());
  private final Map<Integer, LoopThread> loopThreadsById = new ConcurrentHashMap<>();
  private final Map<Integer, Integer> cpusByThreadId = new HashMap<>();
  private final BitSet allowedCpus;
  private final CpuClaims claims;
  private final List<? extends Executor> loops;
  private final BooleanSupplier suspension;
  private final StarvationDetector starvation = new StarvationDetector(System.nanoTime());
  private int registeredLoopCount;
  private BitSet confinementCpus = new BitSet();
  private long periodCount;

  private ThreadPinner(List<? extends Executor> loops, BooleanSupplier suspension, Path claimFile)
      throws IOException {
    this.loops = loops;
    this.suspension = suspension;
    allowedCpus = LinuxThreads.getAffinity(LinuxThreads.getCurrentThreadId());
    claims = new CpuClaims(claimFile);
  }

  /**
   * Starts to confine this process's threads, and to pin those of {@code loops}. Closing the result
   * restores every thread's affinity. Until then {@link Runtime#availableProcessors()} counts only
   * the caller's CPUs, unlike {@link Processors#getCount()}.
   *
   * @param loops may grow, if it is thread-safe
   * @param suspension while it holds, no thread is pinned or confined
   */
  public static AutoCloseable start(List<? extends Executor> loops, BooleanSupplier suspension) {
    boolean isSupported =
        Processors.getCount() >= MIN_CPU_COUNT
            && Files.exists(Path.of("/proc/thread-self/schedstat"));
    return isSupported ? start(loops, suspension, CLAIM_FILE) : () -> {};
  }

  static AutoCloseable start(
      List<? extends Executor> loops, BooleanSupplier suspension, Path claimFile) {
    synchronized (LOCK) {
      if (active != null) {
        return () -> {};
      }
      try {
        var pinner = new ThreadPinner(loops, suspension, claimFile);
        active = pinner;
        var _ =
            pinner.scheduler.scheduleWithFixedDelay(
                pinner::runPeriod, 0, PERIOD_MS, TimeUnit.MILLISECONDS);
        return pinner;
      } catch (IOException e) {
        LOG.warn(
            "Threads are not pinned, because the claim file cannot be opened: {}", e.toString());
        return () -> {};
      }
    }
  }

  /** Starts a process on all of this process's CPUs; it would inherit the caller's. */
  public static Process startProcess(ProcessBuilder builder) throws IOException {
    synchronized (LOCK) {
      if (active != null) {
        LinuxThreads.setAffinity(LinuxThreads.getCurrentThreadId(), active.allowedCpus);
      }
      return builder.start();
    }
  }

  @Override
  public void close() {
    synchronized (LOCK) {
      if (scheduler.isShutdown()) {
        return;
      }
      scheduler.shutdown();
      active = null;
      cpusByThreadId.clear();
      CloseHelper.quietClose(claims);
      CloseHelper.quietClose(() -> confineUnpinnedThreads(allowedCpus));
    }
  }

  private void registerNewLoops() {
    while (registeredLoopCount < loops.size()) {
      Executor loop = loops.get(registeredLoopCount++);
      loop.execute(
          () ->
              loopThreadsById.put(
                  LinuxThreads.getCurrentThreadId(), new LoopThread(loop, new PinningPolicy())));
    }
  }

  private void runPeriod() {
    synchronized (LOCK) {
      try {
        if (!scheduler.isShutdown()) {
          registerNewLoops();
          updateAffinities();
        }
      } catch (IOException | RuntimeException e) {
        LOG.warn("Threads are no longer pinned: {}", e.toString());
        close();
      }
    }
  }

  private void updateAffinities() throws IOException {
    boolean isScanDue = periodCount++ % PERIODS_PER_SCAN == 0;
    if (isScanDue) {
      starvation.addSample(readUnpinnedTimes(), System.nanoTime());
    }
    boolean isSuspended = starvation.isStarved(System.nanoTime()) || suspension.getAsBoolean();
    int minSharedCount = Math.ceilDiv(allowedCpus.cardinality(), CPUS_PER_SHARED_CPU);
    BitSet sharedCpus = claims.findUnclaimed(allowedCpus);
    for (int threadId : loopThreadsById.keySet()) {
      Integer cpu = cpusByThreadId.get(threadId);
      boolean shouldPin = applyPolicy(threadId, cpu != null) && !isSuspended;
      // Processes that claim at the same moment can together take too many.
      if (cpu != null && (!shouldPin || sharedCpus.cardinality() < minSharedCount)) {
        cpusByThreadId.remove(threadId);
        claims.releaseClaim(cpu);
        sharedCpus.set(cpu);
      } else if (cpu == null && shouldPin && sharedCpus.cardinality() > minSharedCount) {
        pinThread(threadId, sharedCpus);
      }
    }
    BitSet cpus = isSuspended || sharedCpus.isEmpty() ? allowedCpus : sharedCpus;
    if (isScanDue || !cpus.equals(confinementCpus)) {
      confinementCpus = cpus;
      confineUnpinnedThreads(cpus);
    }
  }

  private Map<Integer, SchedulerTimes> readUnpinnedTimes() throws IOException {
    Map<Integer, SchedulerTimes> timesByThreadId = new HashMap<>();
    for (int threadId : LinuxThreads.listThreadIds()) {
      SchedulerTimes times = LinuxThreads.readSchedulerTimes(threadId);
      if (times != null && !cpusByThreadId.containsKey(threadId)) {
        timesByThreadId.put(threadId, times);
      }
    }
    return timesByThreadId;
  }

  private boolean applyPolicy(int threadId, boolean isPinned) {
    LoopThread thread = loopThreadsById.get(threadId);
    SchedulerTimes times = LinuxThreads.readSchedulerTimes(threadId);
    if (thread == null || times == null) {
      loopThreadsById.remove(threadId);
      return false;
    }
    return thread.policy().shouldPin(isPinned, times, System.nanoTime()) && !thread.isOnStandby();
  }

  /** The CPU is random, so that containers which cannot see each other's claims rarely collide. */
  private void pinThread(int threadId, BitSet sharedCpus) throws IOException {
    int[] candidates = sharedCpus.stream().toArray();
    int cpu = candidates[ThreadLocalRandom.current().nextInt(candidates.length)];
    if (claims.tryClaim(cpu)) {
      var mask = new BitSet();
      mask.set(cpu);
      LinuxThreads.setAffinity(threadId, mask);
      cpusByThreadId.put(threadId, cpu);
      sharedCpus.clear(cpu);
    }
  }

  /** Is repeated, because a new thread inherits the affinity of its creator. */
  private void confineUnpinnedThreads(BitSet cpus) throws IOException {
    for (int threadId : LinuxThreads.listThreadIds()) {
      if (!cpusByThreadId.containsKey(threadId)
          && !LinuxThreads.getAffinity(threadId).equals(cpus)) {
        LinuxThreads.setAffinity(threadId, cpus);
      }
    }
  }
}
