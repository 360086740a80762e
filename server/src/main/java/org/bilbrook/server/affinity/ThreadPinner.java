package org.bilbrook.server.affinity;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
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
import org.agrona.CloseHelper;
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
  private static final long PERIOD_MS = 250;
  private static final int MIN_CPU_COUNT = 16;

  /** At least one CPU in this many stays unclaimed, for all other threads of the host. */
  private static final int CPUS_PER_SHARED_CPU = 7;

  /** Unlike the temporary directory, this is not private to a systemd unit. */
  private static final Path CLAIM_FILE =
      Path.of("/dev/shm", "bilbrook-cpus-" + System.getProperty("user.name"));

  /** Guards all state, and every change of affinity. */
  private static final Object LOCK = new Object();

  private static @Nullable ThreadPinner active;

  private final ScheduledExecutorService scheduler =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("cpu-pinning").daemon().factory());
  private final Map<Integer, PinningPolicy> policiesByThreadId = new ConcurrentHashMap<>();
  private final Map<Integer, Integer> cpusByThreadId = new HashMap<>();
  private final BitSet allowedCpus;
  private final CpuClaims claims;

  private ThreadPinner(Path claimFile) throws IOException {
    allowedCpus = LinuxThreads.getAffinity(LinuxThreads.getCurrentThreadId());
    claims = new CpuClaims(claimFile);
  }

  /**
   * Starts to manage the threads of {@code loops}. Closing the result restores every thread's
   * affinity. Until then {@link Runtime#availableProcessors()} counts only the caller's CPUs.
   */
  public static AutoCloseable start(List<? extends Executor> loops) {
    boolean isSupported =
        Runtime.getRuntime().availableProcessors() >= MIN_CPU_COUNT
            && Files.exists(Path.of("/proc/thread-self/schedstat"));
    return isSupported ? start(loops, CLAIM_FILE) : () -> {};
  }

  static AutoCloseable start(List<? extends Executor> loops, Path claimFile) {
    synchronized (LOCK) {
      if (active != null) {
        return () -> {};
      }
      try {
        var pinner = new ThreadPinner(claimFile);
        active = pinner;
        loops.forEach(loop -> loop.execute(pinner::addCurrentThread));
        var _ =
            pinner.scheduler.scheduleWithFixedDelay(
                pinner::runPeriod, PERIOD_MS, PERIOD_MS, TimeUnit.MILLISECONDS);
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

  private void addCurrentThread() {
    policiesByThreadId.put(LinuxThreads.getCurrentThreadId(), new PinningPolicy());
  }

  private void runPeriod() {
    synchronized (LOCK) {
      try {
        if (!scheduler.isShutdown()) {
          updateAffinities();
        }
      } catch (IOException | RuntimeException e) {
        LOG.warn("Threads are no longer pinned: {}", e.toString());
        close();
      }
    }
  }

  private void updateAffinities() throws IOException {
    int minSharedCount = Math.ceilDiv(allowedCpus.cardinality(), CPUS_PER_SHARED_CPU);
    BitSet sharedCpus = claims.findUnclaimed(allowedCpus);
    for (int threadId : policiesByThreadId.keySet()) {
      Integer cpu = cpusByThreadId.get(threadId);
      boolean shouldPin = applyPolicy(threadId, cpu != null);
      // Processes that claim at the same moment can together take too many.
      if (cpu != null && (!shouldPin || sharedCpus.cardinality() < minSharedCount)) {
        cpusByThreadId.remove(threadId);
        claims.releaseClaim(cpu);
        sharedCpus.set(cpu);
      } else if (cpu == null && shouldPin && sharedCpus.cardinality() > minSharedCount) {
        pinThread(threadId, sharedCpus);
      }
    }
    confineUnpinnedThreads(sharedCpus.isEmpty() ? allowedCpus : sharedCpus);
  }

  private boolean applyPolicy(int threadId, boolean isPinned) throws IOException {
    PinningPolicy policy = policiesByThreadId.get(threadId);
    try {
      return policy != null
          && policy.shouldPin(
              isPinned, LinuxThreads.readSchedulerTimes(threadId), System.nanoTime());
    } catch (NoSuchFileException e) {
      policiesByThreadId.remove(threadId);
      return false;
    }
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

  /** Runs in every period, because a new thread inherits the affinity of its creator. */
  private void confineUnpinnedThreads(BitSet cpus) throws IOException {
    for (int threadId : LinuxThreads.listThreadIds()) {
      if (!cpusByThreadId.containsKey(threadId)
          && !LinuxThreads.getAffinity(threadId).equals(cpus)) {
        LinuxThreads.setAffinity(threadId, cpus);
      }
    }
  }
}
