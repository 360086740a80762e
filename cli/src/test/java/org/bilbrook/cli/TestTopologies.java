package org.bilbrook.cli;

import org.bilbrook.server.setup.LocalTopology;

/** Topologies in which a busy test machine causes no failure that a test did not inject. */
final class TestTopologies {
  private TestTopologies() {}

  /** A stalled process causes neither a failover nor an eviction. */
  static LocalTopology createWithLongTimeouts() {
    return LocalTopology.createDefault()
        .withSetting("ingress.silence_timeout", "\"10s\"")
        .withSetting("sequencer.eviction_timeout", "\"10s\"");
  }

  /** Also refuses no order of a stalled gateway. */
  static LocalTopology createWithLongWindows() {
    return createWithLongTimeouts()
        .withSetting("clock.max_window", "\"1s\"")
        .withSetting("ingress.slack", "\"200ms\"");
  }
}
