package org.bilbrook.log.consensus;

import org.bilbrook.log.Configuration;
import org.bilbrook.log.storage.LogTail;
import org.bilbrook.log.storage.LogVersion;

/** Gives a simulation the state of a replica's consensus, which its status shows only later. */
public record ConsensusProbe(Consensus consensus) {
  /** A planted bug: a restarted replica votes and confirms at once, as in plain Raft. */
  public void bypassGate() {
    consensus.getContext().gate().restrictVotes(LogVersion.EMPTY);
  }

  /** Returns null while the recovery gate is closed. */
  public LogVersion getFloor() {
    RecoveryGate gate = consensus.getContext().gate();
    return gate.getState() == RecoveryGate.State.CLOSED ? null : gate.getFloor();
  }

  public Configuration getConfiguration() {
    return consensus.getContext().getConfiguration();
  }

  public boolean hasReportOf(String name) {
    Peer peer = consensus.getContext().findPeer(name);
    return peer != null && peer.report != null;
  }

  public LogTail getTail() {
    return consensus.getContext().tail();
  }

  public long getTerm() {
    return consensus.getContext().state().getTerm();
  }
}
