package org.bilbrook.transport;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;

/** The cores of one machine, which its busy threads share equally. A thread uses at most one. */
public final class SimulatedCpu {
  private static final long MAX_STEAL_DURATION_NS = 20_000_000;

  /** A thread, which runs again once the CPU has supplied the time for its previous work. */
  interface Task {
    long getRemainingNs();

    void consumeTime(long durationNs);

    boolean isClosed();
  }

  private final List<Task> tasks = new ArrayList<>();
  private final Random random;
  private double coreCount;
  private double stealShare;
  private long stealStartNs;
  private long stealEndNs;
  private long lastTimeNs;
  private long busyNs;

  SimulatedCpu(double coreCount, Random random, long nowNs) {
    this.coreCount = coreCount;
    this.random = random;
    lastTimeNs = nowNs;
  }

  /** Sets the capacity; a fraction is what other processes leave of a core. */
  public void setCoreCount(double coreCount) {
    this.coreCount = coreCount;
  }

  /** Stops all threads for {@code stealShare} of the time, for up to 20 ms at once. */
  public void setStealShare(double stealShare) {
    this.stealShare = stealShare;
  }

  /** Returns the CPU time that all threads have used. */
  public long getBusyNs() {
    return busyNs;
  }

  void addTask(Task task) {
    tasks.add(task);
  }

  boolean isStolen() {
    return lastTimeNs >= stealStartNs && lastTimeNs < stealEndNs;
  }

  /** Divides the time since the last call among the threads, by max-min fairness. */
  void advanceTo(long nowNs) {
    long elapsedNs = isStolen() ? 0 : nowNs - lastTimeNs;
    lastTimeNs = nowNs;
    if (stealShare > 0 && nowNs >= stealEndNs) {
      long durationNs = random.nextLong(MAX_STEAL_DURATION_NS);
      stealStartNs = nowNs + (long) (durationNs * (1 - stealShare) / stealShare);
      stealEndNs = stealStartNs + durationNs;
    }
    tasks.removeIf(Task::isClosed);
    List<Task> busyTasks =
        tasks.stream()
            .filter(task -> task.getRemainingNs() > 0)
            .sorted(Comparator.comparingLong(Task::getRemainingNs))
            .toList();
    long availableNs = (long) (elapsedNs * coreCount);
    int waitingCount = busyTasks.size();
    for (Task task : busyTasks) {
      long shareNs = Math.min(elapsedNs, availableNs / waitingCount--);
      long usedNs = Math.min(shareNs, task.getRemainingNs());
      task.consumeTime(usedNs);
      availableNs -= usedNs;
      busyNs += usedNs;
    }
  }
}
