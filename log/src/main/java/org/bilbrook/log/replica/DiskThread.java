package org.bilbrook.log.replica;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.locks.LockSupport;
import org.agrona.ErrorHandler;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.ManyToOneConcurrentArrayQueue;

/**
 * Runs agents that block on the disk, and parks when they are idle. Unlike Agrona's runner it stops
 * at the first exception and never interrupts, which would close the file being written.
 */
final class DiskThread implements Executor, AutoCloseable {
  private static final int TASK_QUEUE_CAPACITY = 256;
  private static final long CLOSE_TIMEOUT_MS = 2000;
  private static final long MAX_IDLE_PARK_NS = 20_000_000;
  private static final int IDLE_TIME_PER_PARK = 8;

  private final ManyToOneConcurrentArrayQueue<Runnable> tasks =
      new ManyToOneConcurrentArrayQueue<>(TASK_QUEUE_CAPACITY);
  private final Thread thread;
  private final long minParkNs;
  private final ErrorHandler errorHandler;
  private Runnable startAction = () -> {};
  private Agent[] agents = {};
  private volatile boolean isRunning = true;

  /**
   * Creates a thread that looks for work every {@code minParkNs} unless it is woken earlier, and
   * less often after a long time without work.
   */
  DiskThread(String name, long minParkNs, ErrorHandler errorHandler) {
    this.minParkNs = minParkNs;
    this.errorHandler = errorHandler;
    thread = Thread.ofPlatform().name(name).daemon().unstarted(this::runAgents);
  }

  /** Starts the thread, which runs {@code action} once and then the agents. */
  void start(Runnable action, List<Agent> agentList) {
    startAction = action;
    agents = agentList.toArray(Agent[]::new);
    thread.start();
  }

  String getName() {
    return thread.getName();
  }

  /** Runs {@code task} between two steps of the agents. Thread-safe. */
  @Override
  public void execute(Runnable task) {
    if (!isRunning || !tasks.offer(task)) {
      throw new RejectedExecutionException(
          "thread " + getName() + " has stopped or has a full task queue");
    }
    wakeUp();
  }

  void wakeUp() {
    LockSupport.unpark(thread);
  }

  /** Stops the thread, without waiting long for a hung disk. */
  @Override
  public void close() {
    isRunning = false;
    wakeUp();
    try {
      thread.join(CLOSE_TIMEOUT_MS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void runAgents() {
    try {
      startAction.run();
      long lastWorkTimeNs = System.nanoTime();
      while (isRunning) {
        tasks.drain(Runnable::run);
        int workCount = 0;
        for (Agent agent : agents) {
          workCount += agent.doWork();
        }
        if (workCount > 0) {
          lastWorkTimeNs = System.nanoTime();
        } else {
          long idleParkNs = (System.nanoTime() - lastWorkTimeNs) / IDLE_TIME_PER_PARK;
          LockSupport.parkNanos(Math.max(minParkNs, Math.min(MAX_IDLE_PARK_NS, idleParkNs)));
        }
      }
      for (Agent agent : agents) {
        agent.onClose();
      }
    } catch (Throwable e) {
      errorHandler.onError(e);
    }
  }
}
