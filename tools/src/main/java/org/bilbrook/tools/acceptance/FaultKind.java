package org.bilbrook.tools.acceptance;

import java.util.EnumSet;
import java.util.Set;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.tools.network.ActiveFault;
import org.bilbrook.tools.scenario.Scenario.Fault.Kind;

/** The faults that a recording can inject. Those of nodes need a {@link LocalFaultRun}. */
public enum FaultKind {
  /** SIGKILL of a minority of replicas, an ingress or a relay. */
  KILL,
  /** SIGTERM of the same. */
  TERMINATE,
  /** SIGSTOP of the same. */
  PAUSE,
  /**
   * The same lose all their links. Like the next two, it is off by default, because it runs the
   * nodes on the benchmark's network layer instead of the product's alone.
   */
  PARTITION,
  /** What the same send is delayed by 20 ms. */
  DELAY,
  /** The same lose a fifth of their datagrams. */
  PACKET_LOSS,
  /** A minority of replicas, or a relay, restarts on an empty disk. */
  WIPE,
  /** A minority of replicas restarts on an earlier copy of its disk. */
  OLD_DISK,
  /** SIGKILL of all replicas. */
  KILL_ALL,
  /** SIGKILL of all replicas, of which a minority restarts on an empty disk. */
  KILL_ALL_AND_WIPE,
  /** SIGKILL of every node. */
  KILL_CLUSTER,
  /**
   * The replicas' free space falls below the reserve, which checks the halt of trading. It is off
   * by default because it briefly allocates a third of the disk's free space; select it on a disk
   * that no other program is filling or emptying. See journal/acceptance-check.md.
   */
  FULL_DISK,
  /** Gateways restart or are fenced, and one participant pauses or restarts. */
  CLIENT,
  /** Gateways' clocks degrade, step or leave the window. */
  CLOCK,
  /** A firm is revoked, and keeps trying to trade and to read the feed. */
  REVOCATION,
  /** A proxy drops, repeats, corrupts and forges one participant's ciphertexts. */
  TAMPERING;

  /** Returns the faults of a run that selects none. */
  public static Set<FaultKind> listDefaults(boolean isOneAtATime) {
    return isOneAtATime
        ? EnumSet.range(KILL, PAUSE)
        : EnumSet.complementOf(EnumSet.of(PARTITION, DELAY, PACKET_LOSS, FULL_DISK));
  }

  /** Returns the faults that can hit one node of {@code role}. */
  static Set<FaultKind> listNodeFaults(NodeRole role) {
    return EnumSet.range(
        KILL,
        switch (role) {
          case INGRESS -> PACKET_LOSS;
          case RELAY -> WIPE;
          case REPLICA -> OLD_DISK;
        });
  }

  /** Returns the fault injector's form of a fault of single nodes. */
  ActiveFault toActiveFault() {
    return switch (this) {
      case KILL -> new ActiveFault(Kind.KILL, 0, Set.of());
      case TERMINATE -> new ActiveFault(Kind.TERMINATE, 0, Set.of());
      case PAUSE -> new ActiveFault(Kind.PAUSE, 0, Set.of());
      case PARTITION -> new ActiveFault(Kind.PARTITION, 0, Set.of());
      case DELAY -> new ActiveFault(Kind.DELAY, 20e6, Set.of());
      case PACKET_LOSS -> new ActiveFault(Kind.PACKET_LOSS, 0.2, Set.of());
      case WIPE -> new ActiveFault(Kind.WIPE_DISK, 0, Set.of());
      case OLD_DISK -> new ActiveFault(Kind.RESTORE_OLD_DISK, 0, Set.of());
      default -> throw new IllegalStateException(this + " is no fault of single nodes");
    };
  }
}
