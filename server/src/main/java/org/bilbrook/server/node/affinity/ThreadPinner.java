package org.bilbrook.server.node.affinity;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.agrona.CloseHelper;
import org.bilbrook.server.node.config.ConfigException;
import org.bilbrook.transport.Processors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies a {@link CpuAssignment}: pins each polling thread of this process to its CPU, and keeps
 * all other threads off the host's dedicated CPUs. Otherwise Linux wakes compilers, collectors and
 * timers on a polling thread's CPU while other CPUs are idle. See journal/cpu-pinning.md.
 *
 * <p>It does nothing on another operating system. One instance at a time is active in a process.
 */
public final class ThreadPinner implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ThreadPinner.class);

  /** Short, because a new leader processes its backlog on the shared CPUs until it is pinned. */
  private static final long PERIOD_MS = 40;

  /** All threads are inspected once in this many periods. */
  private static final int PERIODS_PER_SCAN = 6;

  /** Guards all state, and every change of affinity. */
  private static final Object LOCK = new Object();

  private static @Nullable ThreadPinner active;

  private final ScheduledExecutorService scheduler =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("cpu-pinning").daemon().factory());

  private final BitSet allowedCpus = LinuxThreads.getAffinity(LinuxThreads.getCurrentThreadId());
  private final BitSet sharedCpus = new BitSet();
  private final List<Integer> ownCpus;
  private final Supplier<Map<String, Integer>> cpuIndexSource;
  private final Supplier<List<Integer>> extraCpuSource;

  private Map<String, BitSet> pinnedCpusByThreadName = Map.of();
  private long periodCount;

  private ThreadPinner(
      CpuAssignment assignment,
      Supplier<Map<String, Integer>> cpuIndexSource,
      Supplier<List<Integer>> extraCpuSource) {
    this.cpuIndexSource = cpuIndexSource;
    this.extraCpuSource = extraCpuSource;
    ownCpus = assignment.ownCpus();
    sharedCpus.or(allowedCpus);
    assignment.dedicatedCpus().forEach(sharedCpus::clear);
    if (sharedCpus.isEmpty() || !ownCpus.stream().allMatch(allowedCpus::get)) {
      throw new ConfigException(
          "this process may use CPUs %s, which must include its cpus %s and one that is not assigned"
              .formatted(allowedCpus, ownCpus));
    }
  }

  /** Returns the CPUs on which this process was started; none if threads cannot be pinned. */
  public static List<Integer> getAllowedCpus() {
    if (!Files.exists(Path.of("/proc/thread-self/comm"))) {
      return List.of();
    }
    synchronized (LOCK) {
      BitSet cpus =
          active == null
              ? LinuxThreads.getAffinity(LinuxThreads.getCurrentThreadId())
              : active.allowedCpus;
      return cpus.stream().boxed().toList();
    }
  }

  /**
   * Starts to confine this process's threads, and to pin some of them. Closing the result restores
   * every thread's affinity. Until then {@link Runtime#availableProcessors()} counts only the
   * caller's CPUs, unlike {@link Processors#getCount()}.
   *
   * @param cpuIndexSource maps the name of each thread to be pinned to an index of the own CPUs. A
   *     thread whose index is too high is not pinned
   * @param extraCpuSource the dedicated CPUs that the other threads may use at present
   * @throws ConfigException if this process may not use the CPUs of {@code assignment}
   */
  public static AutoCloseable start(
      CpuAssignment assignment,
      Supplier<Map<String, Integer>> cpuIndexSource,
      Supplier<List<Integer>> extraCpuSource) {
    // The count is cached at its first call, which must precede any change of affinity.
    var _ = Processors.getCount();
    synchronized (LOCK) {
      if (active != null || assignment.dedicatedCpus().isEmpty() || getAllowedCpus().isEmpty()) {
        return () -> {};
      }
      var pinner = new ThreadPinner(assignment, cpuIndexSource, extraCpuSource);
      active = pinner;
      var _ =
          pinner.scheduler.scheduleWithFixedDelay(
              pinner::runPeriod, 0, PERIOD_MS, TimeUnit.MILLISECONDS);
      return pinner;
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
      pinnedCpusByThreadName = Map.of();
      CloseHelper.quietClose(() -> applyAffinities(allowedCpus));
    }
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
    boolean isScanDue = periodCount++ % PERIODS_PER_SCAN == 0;

    Map<String, BitSet> pinnedCpus = new HashMap<>();
    cpuIndexSource
        .get()
        .forEach(
            (name, index) -> {
              if (index < ownCpus.size()) {
                pinnedCpus
                    .computeIfAbsent(LinuxThreads.truncateName(name), _ -> new BitSet())
                    .set(ownCpus.get(index));
              }
            });
    // The scan finds new threads, which inherit the affinity of their creator.
    if (isScanDue || !pinnedCpus.equals(pinnedCpusByThreadName)) {
      pinnedCpusByThreadName = pinnedCpus;
      BitSet unpinnedCpus = (BitSet) sharedCpus.clone();
      extraCpuSource.get().forEach(unpinnedCpus::set);
      applyAffinities(unpinnedCpus);
    }
  }

  private void applyAffinities(BitSet unpinnedCpus) throws IOException {
    for (int threadId : LinuxThreads.listThreadIds()) {
      BitSet cpus =
          pinnedCpusByThreadName.getOrDefault(LinuxThreads.readName(threadId), unpinnedCpus);
      if (!LinuxThreads.getAffinity(threadId).equals(cpus)) {
        LinuxThreads.setAffinity(threadId, cpus);
      }
    }
  }
}
