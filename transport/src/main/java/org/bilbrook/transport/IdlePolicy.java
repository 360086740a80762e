package org.bilbrook.transport;

/** What an {@link EventLoop} does when a duty cycle finds no work. */
public enum IdlePolicy {
  /**
   * For threads on the order path. Busy-polls while there is traffic and the thread has a core to
   * itself, and otherwise blocks briefly.
   */
  LOW_LATENCY,

  /**
   * Like {@link #LOW_LATENCY}, for a thread without timers below a millisecond. On a shared core it
   * blocks until the next event instead of sleeping briefly, which is both cheaper and faster.
   */
  EVENT_DRIVEN,

  /**
   * For all other threads. Blocks until a socket is ready or {@link Network#wakeup()} is called, or
   * for a timeout that grows from 1 ms to 10 ms without work, and by which timers can be late.
   */
  BLOCKING
}
