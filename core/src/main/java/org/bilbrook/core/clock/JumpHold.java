package org.bilbrook.core.clock;

/**
 * Decides when a movement of a session's transits can be one of this node's market time, so that
 * the session keeps its correction. See journal/bugs/unverified-jump-moves-clocks.md.
 */
final class JumpHold {
  /** After a jump, the worker's firms show within this many blocks whether they share it. */
  private static final int VOTE_BLOCK_COUNT = 2;

  /** A gateway that jumps more often cannot keep its correction again. */
  private static final int MIN_JUMP_INTERVAL_BLOCK_COUNT = 16;

  private final WorkerClocks worker;
  private final JumpVerification logonVerification = new JumpVerification();
  private final JumpVerification jumpVerification = new JumpVerification();
  private long jumpBlockNumber = -MIN_JUMP_INTERVAL_BLOCK_COUNT;
  private long voteStartBlockNumber = -VOTE_BLOCK_COUNT;

  /** Whether a jump has occurred since transits were last usable. */
  private boolean isVoteDeferred;

  JumpHold(WorkerClocks worker) {
    this.worker = worker;
  }

  /** Records the session's first probe, before {@link #addProbe}. */
  void recordLogon(long marketTimeNs) {
    logonVerification.startWaiting(
        worker.computeLogonVerifiedTimeNs(marketTimeNs), worker.getVerifiedTimeNs());
  }

  /** Records a probe, and whether it indicates a jump of either host's clocks. */
  void addProbe(boolean hasJumped, long marketTimeNs) {
    long blockNumber = worker.getBlockNumber();
    // No firm can cause overdue time probes, so these lift the limit on the rate of jumps.
    if (hasJumped
        && (blockNumber - jumpBlockNumber >= MIN_JUMP_INTERVAL_BLOCK_COUNT
            || worker.isVerificationOverdue(marketTimeNs))) {
      jumpBlockNumber = blockNumber;
      voteStartBlockNumber = blockNumber;
      isVoteDeferred = true;
      jumpVerification.startWaiting(worker.recordJump(marketTimeNs), worker.getVerifiedTimeNs());
    }
    isVoteDeferred |= hasJumped && worker.isMarketTimeBeingCorrected();
    logonVerification.recordVerifiedTime(worker.getVerifiedTimeNs(), marketTimeNs);
    jumpVerification.recordVerifiedTime(worker.getVerifiedTimeNs(), marketTimeNs);
    if (isVoteDeferred && areTransitsUsable()) {
      isVoteDeferred = false;
      voteStartBlockNumber = blockNumber;
    }
  }

  /** Returns false while market time can have an error that this node will correct. */
  boolean areTransitsUsable() {
    return isLogonVerified()
        && !jumpVerification.isPending()
        && !worker.isMarketTimeBeingCorrected();
  }

  /** Returns whether the session's last jump can be this node's, and be beyond the node's bound. */
  boolean isJumpUnverified() {
    return jumpVerification.isPending()
        || worker.getBlockNumber() - voteStartBlockNumber < VOTE_BLOCK_COUNT;
  }

  /** Returns false while there is a sign that market time has jumped before the first probe. */
  boolean isLogonVerified() {
    return !logonVerification.isPending();
  }
}
