package org.bilbrook.tools.scenario;

import java.util.EnumSet;
import java.util.Set;
import org.bilbrook.tools.scenario.Scenario.Fault.Kind;
import org.bilbrook.tools.scenario.Scenario.Fault.Target;

/** The faults that a run can draw at random. {@link FaultSeries} draws those of nodes. */
public enum FaultKind {
  /** SIGKILL of a minority of replicas, an ingress or a relay. */
  KILL,
  /** SIGTERM of the same. */
  TERMINATE,
  /** SIGSTOP of the same. */
  PAUSE,
  /** The same run for 10 to 70% of every 100 ms. */
  SLOW_CPU,
  /**
   * The same lose all their links. Like the next five, it is off by default, because it runs the
   * nodes on the benchmark's network layer instead of the product's alone.
   */
  PARTITION,
  /** The connections of the same are closed, and new ones fail. */
  DISCONNECT,
  /** The same send at most 0.1 to 20 MB/s. */
  THROTTLE,
  /** What the same send is delayed by 1 to 400 ms. */
  DELAY,
  /** The same lose a fifth of their datagrams. */
  PACKET_LOSS,
  /** Each sync of a minority of replicas takes 1 to 100 ms longer. */
  SLOW_DISK,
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
    Set<FaultKind> kinds = EnumSet.range(KILL, PAUSE);
    if (!isOneAtATime) {
      kinds.addAll(EnumSet.range(WIPE, TAMPERING));
      kinds.remove(FULL_DISK);
    }
    return kinds;
  }

  boolean appliesTo(Target target) {
    return switch (this) {
      case KILL, TERMINATE, PAUSE, SLOW_CPU, PARTITION, DISCONNECT, THROTTLE, DELAY, PACKET_LOSS ->
          true;
      case WIPE -> target != Target.ORDER_ENTRY_NODE;
      case SLOW_DISK, OLD_DISK, KILL_ALL, KILL_ALL_AND_WIPE, KILL_CLUSTER, FULL_DISK ->
          target.isReplica();
      case CLIENT, CLOCK, REVOCATION, TAMPERING -> false;
    };
  }

  boolean damagesDisk() {
    return this == WIPE || this == OLD_DISK || this == KILL_ALL_AND_WIPE || this == FULL_DISK;
  }

  /** Returns what happens to the drawn nodes. The {@code KILL_} kinds also kill other nodes. */
  public Kind toScenarioKind() {
    return switch (this) {
      case KILL, KILL_ALL, KILL_CLUSTER -> Kind.KILL;
      case WIPE, KILL_ALL_AND_WIPE -> Kind.WIPE_DISK;
      case OLD_DISK -> Kind.RESTORE_OLD_DISK;
      case TERMINATE, PAUSE, SLOW_CPU, SLOW_DISK -> Kind.valueOf(name());
      case PARTITION, DISCONNECT, THROTTLE, DELAY, PACKET_LOSS -> Kind.valueOf(name());
      default -> throw new IllegalStateException(this + " has no kind in a scenario file");
    };
  }
}
