package org.bilbrook.server.node.affinity;

import org.bilbrook.server.node.config.CpuLists;

/**
 * The table {@code [host]}.
 *
 * @param pinThreads whether nodes apply their {@code cpus} and {@code reservedCpus}
 * @param reservedCpus CPUs that nodes leave to other programs, such as a matching engine
 */
public record HostSettings(boolean pinThreads, String reservedCpus) {
  public static final HostSettings DEFAULTS = new HostSettings(true, "");

  /** Validates {@code reservedCpus}. */
  public HostSettings {
    CpuLists.parseCpus(reservedCpus);
  }
}
