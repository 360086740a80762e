package org.bilbrook.bench.acceptance;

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
  /** Gateways restart or are fenced, and one participant pauses or restarts. */
  CLIENT,
  /** Gateways' clocks degrade, step or leave the window. */
  CLOCK
}
