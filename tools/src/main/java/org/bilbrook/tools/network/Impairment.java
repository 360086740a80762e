package org.bilbrook.tools.network;

import org.bilbrook.tools.scenario.Scenario.Fault;

/** The state of an {@link ImpairedNetwork}, in order of increasing severity. */
public enum Impairment {
  /** Path delays only. */
  NONE,

  /** Reads at a tenth of the rate at which bytes arrived before. */
  SLOW_READ,

  /** Reads nothing, like a stopped process. Messages in flight to the peer still arrive. */
  READ_PAUSED,

  /**
   * No message, connect or close passes in either direction, and neither side is told. As with TCP
   * retransmission, a connection that both sides keep open loses nothing when the partition ends.
   */
  PARTITIONED,

  /** Every connection is closed, and each new one fails. */
  DISCONNECTED;

  /** Returns what a fault of {@code kind} does to the network of a process that still exists. */
  public static Impairment forFault(Fault.Kind kind) {
    return switch (kind) {
      case SLOW_READ -> SLOW_READ;
      case PAUSE -> READ_PAUSED;
      case PARTITION -> PARTITIONED;
      case SLOW_CPU, SLOW_DISK, THROTTLE, DELAY, PACKET_LOSS ->
          throw new IllegalArgumentException("cannot inject " + kind);
      case DISCONNECT -> DISCONNECTED;
      case KILL, TERMINATE, WIPE_DISK, RESTORE_OLD_DISK -> NONE;
    };
  }
}
