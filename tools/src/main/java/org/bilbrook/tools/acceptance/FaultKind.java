package org.bilbrook.tools.acceptance;

import java.util.EnumSet;
import java.util.Set;

/** The faults that a recording can inject. Those of nodes need a {@link LocalFaultRun}. */
public enum FaultKind {
  /** SIGKILL of a minority of replicas, an ingress or a relay. */
  KILL,
  /** SIGTERM of the same. */
  TERMINATE,
  /** SIGSTOP of the same. */
  PAUSE,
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
    return isOneAtATime ? EnumSet.range(KILL, PAUSE) : EnumSet.complementOf(EnumSet.of(FULL_DISK));
  }

  /** Returns the faults that can hit one node of {@code role}. */
  static Set<FaultKind> listNodeFaults(String role) {
    return EnumSet.range(
        KILL,
        switch (role) {
          case "ingress" -> PAUSE;
          case "relay" -> WIPE;
          default -> OLD_DISK;
        });
  }
}
