package org.bilbrook.transport;

/**
 * A {@link Connection} that can measure how long a message or datagram takes to leave this host.
 */
public interface SendTimer {
  /** Result of {@link #stopSendTimer} if the kernel has reported no packet. */
  long UNKNOWN_DELAY = -1;

  /** Starts the timer. */
  void startSendTimer();

  /** Returns the time from the start until the next write reached the network device's queue. */
  long stopSendTimer();
}
