package org.bilbrook.transport;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.agrona.CloseHelper;
import org.agrona.ErrorHandler;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.AgentTerminationException;
import org.agrona.concurrent.ManyToOneConcurrentArrayQueue;
import org.agrona.concurrent.NanoClock;

/**
 * A thread that repeats a duty cycle: poll the network, run submitted tasks, run each agent, flush.
 *
 * <p>An exception that escapes an agent or a task means that its state can no longer be trusted, so
 * it is passed to the error handler and the loop stops. An {@link AgentTerminationException} stops
 * the loop without an error. On stopping, the loop closes its agents and then its network.
 */
public final class EventLoop implements Executor, AutoCloseable {
  private static final int TASK_QUEUE_CAPACITY = 4096;

  /**
   * Set for the nodes of a local cluster on a few cores, which their idle wake-ups would otherwise
   * use up. Off elsewhere, because it makes timers later; see journal/small-host-restart.md.
   */
  private static final boolean IS_HOST_SHARED = Boolean.getBoolean("bilbrook.sharedHost");

  /** Maps each thread that waits in {@link #close} to the thread that it joins. Has no cycle. */
  private static final Map<Thread, Thread> JOIN_TARGETS = new HashMap<>();

  private final Network network;
  private final Agent[] agents;
  private final ErrorHandler errorHandler;
  private final IdlePolicy idlePolicy;
  private final Thread thread;
  private final ManyToOneConcurrentArrayQueue<Runnable> tasks =
      new ManyToOneConcurrentArrayQueue<>(TASK_QUEUE_CAPACITY);
  private volatile boolean isRunning = true;
  private volatile boolean isPassive;

  private EventLoop(
      String name,
      Network network,
      IdlePolicy idlePolicy,
      ErrorHandler errorHandler,
      List<? extends Agent> agents) {
    this.network = network;
    this.agents = agents.toArray(new Agent[0]);
    this.errorHandler = errorHandler;
    this.idlePolicy = idlePolicy;
    this.thread = new Thread(this::runLoop, name);
  }

  /** Starts the thread, which takes ownership of {@code network} and {@code agents}. */
  public static EventLoop start(
      String name,
      Network network,
      IdlePolicy idlePolicy,
      ErrorHandler errorHandler,
      List<? extends Agent> agents) {
    var loop = new EventLoop(name, network, idlePolicy, errorHandler, agents);
    loop.thread.start();
    return loop;
  }

  /**
   * Runs {@code task} on the loop's thread. Thread-safe.
   *
   * @throws RejectedExecutionException if the loop has stopped or its task queue is full
   */
  @Override
  public void execute(Runnable task) {
    if (!isRunning || !tasks.offer(task)) {
      throw new RejectedExecutionException(
          "event loop " + thread.getName() + (isRunning ? " has a full task queue" : " stopped"));
    }
    network.wakeup();
  }

  public String getName() {
    return thread.getName();
  }

  /** Returns whether a {@link PassiveAgent} was passive in the last duty cycle. Thread-safe. */
  public boolean isPassive() {
    return isPassive;
  }

  /**
   * Stops the loop and waits for its thread to end, unless that thread is the caller or waits for
   * the caller in another loop's {@code close}.
   */
  @Override
  public void close() {
    isRunning = false;
    network.wakeup();
    if (registerJoin()) {
      try {
        thread.join();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      } finally {
        synchronized (JOIN_TARGETS) {
          JOIN_TARGETS.remove(Thread.currentThread());
        }
      }
    }
  }

  /** Records that the caller joins {@link #thread}, or returns false if that would deadlock. */
  private boolean registerJoin() {
    synchronized (JOIN_TARGETS) {
      for (Thread target = thread; target != null; target = JOIN_TARGETS.get(target)) {
        if (target.equals(Thread.currentThread())) {
          return false;
        }
      }
      JOIN_TARGETS.put(Thread.currentThread(), thread);
      return true;
    }
  }

  private void runLoop() {
    try {
      for (Agent agent : agents) {
        agent.onStart();
      }
      runDutyCycles();
    } catch (AgentTerminationException e) {
      isRunning = false;
    } catch (Throwable e) {
      isRunning = false;
      errorHandler.onError(e);
    } finally {
      for (Agent agent : agents) {
        CloseHelper.close(errorHandler, agent::onClose);
      }
      CloseHelper.closeAll(errorHandler, network::flush, network);
    }
  }

  @SuppressWarnings("ThreadPriorityCheck")
  private void runDutyCycles() throws Exception {
    NanoClock clock = network.getClock();
    var controller = new IdleController(Processors.getCount(), IS_HOST_SHARED, clock.nanoTime());
    long timeoutNs = 0;
    while (isRunning) {
      int workCount = runDutyCycle(timeoutNs);
      timeoutNs = selectTimeoutNs(controller, workCount, clock.nanoTime());
      if (workCount == 0 && timeoutNs == 0) {
        // A thread that wakes on this CPU would otherwise wait for the end of this one's slice.
        Thread.yield();
      }
    }
  }

  /** Returns the longest time for which an idle loop on the order path blocks on this host. */
  public static long getMaxIdleTimeoutNs() {
    return new IdleController(Processors.getCount(), IS_HOST_SHARED, 0).getLongTimeoutNs();
  }

  private long selectTimeoutNs(IdleController controller, int workCount, long nowNs) {
    if (agents.length == 1 && agents[0] instanceof ScheduledAgent agent) {
      return idlePolicy == IdlePolicy.BLOCKING
          ? agent.getIdleTimeoutNs()
          : controller.selectScheduledTimeoutNs(workCount, agent.getIdleTimeoutNs(), nowNs);
    }
    if (idlePolicy == IdlePolicy.BLOCKING || updatePassiveState()) {
      return controller.selectBlockingTimeoutNs(workCount, nowNs);
    }
    return idlePolicy == IdlePolicy.EVENT_DRIVEN
        ? controller.selectScheduledTimeoutNs(workCount, Long.MAX_VALUE, nowNs)
        : controller.selectTimeoutNs(workCount, nowNs);
  }

  private boolean updatePassiveState() {
    boolean hasPassiveAgent = false;
    for (Agent agent : agents) {
      hasPassiveAgent |= agent instanceof PassiveAgent passiveAgent && passiveAgent.isPassive();
    }
    if (isPassive != hasPassiveAgent) {
      isPassive = hasPassiveAgent;
    }
    return hasPassiveAgent;
  }

  private int runDutyCycle(long timeoutNs) throws Exception {
    int workCount = timeoutNs == 0 ? network.poll() : network.awaitAndPoll(timeoutNs);
    workCount += tasks.drain(Runnable::run);
    for (Agent agent : agents) {
      workCount += agent.doWork();
    }
    network.flush();
    return workCount;
  }
}
