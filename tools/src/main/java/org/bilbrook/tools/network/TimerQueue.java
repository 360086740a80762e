package org.bilbrook.tools.network;

import java.util.PriorityQueue;
import org.agrona.concurrent.NanoClock;

/** The pending timers of all impaired connections of one thread, earliest first. */
public final class TimerQueue {
  /** A reusable timer. Its action must tolerate a call that has nothing to do. */
  final class Timer {
    private final Runnable action;
    private long dueTimeNs;
    private boolean isScheduled;

    Timer(Runnable action) {
      this.action = action;
    }

    /** Makes the action run at {@code timeNs}, unless it is already scheduled to run earlier. */
    void schedule(long timeNs) {
      if (isScheduled) {
        if (dueTimeNs <= timeNs) {
          return;
        }
        timers.remove(this);
      }
      isScheduled = true;
      dueTimeNs = timeNs;
      timers.add(this);
    }
  }

  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>((first, second) -> Long.compare(first.dueTimeNs, second.dueTimeNs));
  private final MessagePool messagePool = new MessagePool();
  private final NanoClock clock;

  /** {@code clock} must be the clock of the thread's real network. */
  public TimerQueue(NanoClock clock) {
    this.clock = clock;
  }

  /** Creates a queue for messages that wait for a timer of this thread. */
  MessageQueue createMessageQueue() {
    return new MessageQueue(messagePool);
  }

  /** Returns the time until the next timer is due, or {@code Long.MAX_VALUE} without one. */
  public long getDelayNs() {
    if (timers.isEmpty()) {
      return Long.MAX_VALUE;
    }
    long nowNs = clock.nanoTime();
    return Math.max(nowNs, timers.peek().dueTimeNs) - nowNs;
  }

  /** Runs the timers that are due and returns their count. Never call it from a handler. */
  public int runDueTimers() {
    if (timers.isEmpty()) {
      return 0;
    }
    long nowNs = clock.nanoTime();
    int timerCount = 0;
    while (!timers.isEmpty() && timers.peek().dueTimeNs <= nowNs) {
      Timer timer = timers.remove();
      timer.isScheduled = false;
      timer.action.run();
      timerCount++;
    }
    return timerCount;
  }
}
