package org.bilbrook.tools.load;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.agrona.ErrorHandler;
import org.agrona.concurrent.Agent;
import org.bilbrook.checker.Stall;
import org.bilbrook.transport.EventLoop;
import org.bilbrook.transport.IdlePolicy;
import org.bilbrook.transport.ScheduledAgent;

/** One thread that drives many simulated clients over one real network. */
final class LoadThread<C extends SimulatedClient> implements AutoCloseable {
  /** The network is polled after this many clients have sent, so that reads stay timely. */
  private static final int MAX_SENDS_PER_POLL = 2;

  private static final long IDLE_TIMEOUT_NS = 1_000_000;

  /** After {@link #IDLE_TIMEOUT_NS}, a longer duty cycle has delayed its clients' input. */
  private static final long MAX_CYCLE_DURATION_NS = 1_500_000;

  /** Half of the default {@code slack}, by which a frame may be late. */
  private static final long MAX_LATENESS_NS = 500_000;

  private final StallTracker stalls = new StallTracker();
  private final ThreadContext context;
  private final List<C> clients;
  private final EventLoop eventLoop;
  private Runnable recorderFlusher = () -> {};

  /** Starts the thread, on which the clients start to log on. */
  LoadThread(
      String name,
      ThreadContext context,
      List<C> clients,
      IdlePolicy idlePolicy,
      ErrorHandler errorHandler) {
    this.context = context;
    this.clients = List.copyOf(clients);
    eventLoop =
        EventLoop.start(
            name,
            context.getRealNetwork(),
            idlePolicy,
            errorHandler,
            List.of(
                idlePolicy == IdlePolicy.BLOCKING
                    ? new BlockingDutyCycle(name)
                    : new DutyCycle(name)));
  }

  /** Returns the clients, which only a task passed to {@link #executeTask} may use. */
  List<C> getClients() {
    return clients;
  }

  String getName() {
    return eventLoop.getName();
  }

  /** Returns the times since the previous call at which this thread kept its clients waiting. */
  List<Stall> takeStalls() {
    return stalls.takeStalls();
  }

  /** Sets the action that publishes recorded events. */
  void setRecorderFlusher(Runnable flusher) {
    executeTask(() -> recorderFlusher = flusher);
  }

  void setMeasurementStartNs(long timeNs) {
    executeTask(() -> context.setMeasurementStartNs(timeNs));
  }

  void executeTask(Runnable task) {
    eventLoop.execute(task);
  }

  CompletableFuture<List<ClientStatus>> requestStatuses() {
    return CompletableFuture.supplyAsync(
        () -> clients.stream().map(SimulatedClient::getStatus).toList(), eventLoop);
  }

  CompletableFuture<Histogram> requestLateness() {
    return CompletableFuture.supplyAsync(context::copyLateness, eventLoop);
  }

  @Override
  public void close() {
    eventLoop.close();
  }

  private class DutyCycle implements Agent {
    private final String name;
    private final SimulatedClient[] clientArray = clients.toArray(new SimulatedClient[0]);

    /** Compact, because visiting each idle client would take microseconds of cache misses. */
    private final long[] dueTimesNs = new long[clientArray.length];

    /** Participants have no due times: their input waits for as long as the thread stays busy. */
    private final boolean isInputDriven =
        clients.stream().anyMatch(SimulatedParticipant.class::isInstance);

    private long cycleStartNs = context.getTrueClock().nanoTime();
    private long busyStartNs = cycleStartNs;
    private boolean hasHadInput;

    /** How much longer than {@link #IDLE_TIMEOUT_NS} this cycle may have blocked. */
    private long extraTimeoutNs;

    DutyCycle(String name) {
      this.name = name;
    }

    @Override
    public void onStart() {
      IntStream.range(0, clientArray.length)
          .forEach(index -> clientArray[index].start(() -> wakeClient(index)));
    }

    /** A woken client follows the overdue ones, which events for others would otherwise starve. */
    private void wakeClient(int index) {
      dueTimesNs[index] = Math.min(dueTimesNs[index], cycleStartNs);
      if (extraTimeoutNs > 0) {
        extraTimeoutNs = Math.min(extraTimeoutNs, context.getTrueClock().nanoTime() - cycleStartNs);
      }
      hasHadInput = true;
    }

    @Override
    public int doWork() {
      int workCount = context.getTimerQueue().runDueTimers();
      long nowNs = context.getTrueClock().nanoTime();
      measureCycle(nowNs);
      cycleStartNs = nowNs;
      int sendCount = 0;
      for (int count = dueTimesNs.length; count > 0 && sendCount < MAX_SENDS_PER_POLL; count--) {
        int index = findEarliestIndex();
        if (dueTimesNs[index] > nowNs) {
          break;
        }
        if (!isInputDriven
            && dueTimesNs[index] != 0
            && nowNs - dueTimesNs[index] > MAX_LATENESS_NS) {
          stalls.recordDelay(dueTimesNs[index], nowNs);
        }
        SimulatedClient client = clientArray[index];
        if (client.doWork(nowNs) > 0) {
          sendCount++;
          nowNs = context.getTrueClock().nanoTime();
        }
        dueTimesNs[index] = Math.max(nowNs + 1, client.getDueTimeNs(nowNs));
      }
      if (context.takeUnflushedEvents()) {
        recorderFlusher.run();
      }
      return workCount + sendCount;
    }

    /** Returns the time until a client or a delayed message is due, for which the thread blocks. */
    final long selectTimeoutNs() {
      long nowNs = context.getTrueClock().nanoTime();
      long timeoutNs =
          Math.min(
              Math.max(nowNs, dueTimesNs[findEarliestIndex()]) - nowNs,
              context.getTimerQueue().getDelayNs());
      extraTimeoutNs = Math.max(0, timeoutNs - IDLE_TIMEOUT_NS);
      return timeoutNs;
    }

    private void measureCycle(long nowNs) {
      if (extraTimeoutNs > 0) {
        cycleStartNs = Math.min(nowNs, cycleStartNs + extraTimeoutNs);
        busyStartNs = cycleStartNs;
        extraTimeoutNs = 0;
      }
      boolean isBusy =
          isInputDriven && (hasHadInput || nowNs - cycleStartNs > MAX_CYCLE_DURATION_NS);
      long startNs = isBusy ? busyStartNs : cycleStartNs;
      if (nowNs - startNs > MAX_CYCLE_DURATION_NS) {
        stalls.recordDelay(startNs, nowNs);
      }
      if (!isBusy || nowNs - busyStartNs > StallTracker.MAX_DURATION_NS) {
        busyStartNs = nowNs;
      }
      hasHadInput = false;
    }

    /** Any other order lets a busy thread delay some client by a whole pass over the others. */
    private int findEarliestIndex() {
      int earliestIndex = 0;
      long earliestNs = dueTimesNs[0];
      for (int index = 1; index < dueTimesNs.length; index++) {
        if (dueTimesNs[index] < earliestNs) {
          earliestNs = dueTimesNs[index];
          earliestIndex = index;
        }
      }
      return earliestIndex;
    }

    @Override
    public void onClose() {
      recorderFlusher.run();
    }

    @Override
    public String roleName() {
      return name;
    }
  }

  private final class BlockingDutyCycle extends DutyCycle implements ScheduledAgent {
    BlockingDutyCycle(String name) {
      super(name);
    }

    @Override
    public long getIdleTimeoutNs() {
      return selectTimeoutNs();
    }
  }
}
