package org.bilbrook.log.consensus;

import org.bilbrook.log.storage.LogVersion;

/** A planted bug: a restarted replica votes and confirms at once, as in plain Raft. */
public final class GateBypass {
  private GateBypass() {}

  public static void openGate(Consensus consensus) {
    consensus.getGate().restrictVotes(LogVersion.EMPTY);
  }
}
