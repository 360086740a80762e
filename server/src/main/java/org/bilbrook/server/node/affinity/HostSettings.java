package org.bilbrook.server.node.affinity;

/**
 * The table {@code [host]}.
 *
 * @param pinThreads whether a node runs a {@link ThreadPinner}. Turn it off where something else
 *     sets the affinity of single threads
 */
public record HostSettings(boolean pinThreads) {
  public static final HostSettings DEFAULTS = new HostSettings(true);
}
