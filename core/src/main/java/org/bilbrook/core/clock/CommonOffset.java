package org.bilbrook.core.clock;

import java.util.OptionalLong;

/**
 * The slew that a worker's firms have shared, as far as it can be that of the worker's market time.
 * That differs from other workers' by at most its bound, so any further movement needs the
 * confirmation of a {@link MarketSlewTracker}. See journal/bugs/firms-outvote-their-worker.md.
 */
final class CommonOffset {
  /** The highest rate at which market time approaches the service hosts' wall clocks. */
  static final double MAX_MARKET_SLEW_RATE = 20e-6;

  /** A slew of the whole market is confirmed within this time, while there is a leader. */
  private static final long MAX_CONFIRMATION_DELAY_NS = 1_500_000_000;

  private static final double MAX_UNCONFIRMED_SLEW_NS =
      MAX_MARKET_SLEW_RATE * MAX_CONFIRMATION_DELAY_NS;

  /** Without a leader, market time can run on the oscillator of the host. */
  private static final double MAX_FREE_RUNNING_RATE = 100e-6;

  /** A node corrects a jump of its market time within about 3 s, which is 60 blocks. */
  private static final int JUMP_BLOCK_COUNT = 60;

  private static final double RETENTION = 1 - 1.0 / JUMP_BLOCK_COUNT;

  /** Firms that have a worker to themselves can feign a jump, but only once a minute. */
  private static final int MIN_JUMP_INTERVAL_BLOCK_COUNT = 1_200;

  /** A smaller movement in one block is a slew. */
  private static final double MIN_JUMP_NS = 40_000;

  private double offsetNs;

  /** The part of {@link #offsetNs} that only this worker's firms attest. */
  private double unconfirmedNs;

  /** The part of {@link #offsetNs} that a firm without peers has caused. */
  private double unsharedNs;

  /** The slew of the market that this worker's firms have not shown. */
  private double unusedConfirmationNs;

  private long confirmationTimeNs;
  private long blockTimeNs;

  /** The part of the last vote that exceeded the limit, and that the next one repeats. */
  private double rejectedNs;

  private double recentBoundNs;

  /** The lowest {@link #recentBoundNs} since the worker has had a voter. */
  private double minBoundNs;

  private int blockCountSinceJump = MIN_JUMP_INTERVAL_BLOCK_COUNT;
  private double netMovementNs;
  private double recentMovementNs;

  double getOffsetNs() {
    return offsetNs;
  }

  /** Returns the largest recent movement. */
  double getRecentMovementNs() {
    return recentMovementNs;
  }

  /** Returns whether the firms of the whole market can be slewing against market time. */
  boolean canMarketBeSlewing(long marketTimeNs) {
    return marketTimeNs - confirmationTimeNs > MAX_CONFIRMATION_DELAY_NS
        || Math.abs(unusedConfirmationNs) > MAX_UNCONFIRMED_SLEW_NS;
  }

  /** Adds a slew of market time that the service hosts' wall clocks have shown. */
  void addHostSlew(double slewNs) {
    offsetNs += slewNs;
    unusedConfirmationNs -= slewNs;
  }

  /**
   * Records how far most firms of the market have slewed since the last call. If that is unknown,
   * it can be as far as market time can slew.
   */
  void confirmSlew(OptionalLong slewNs, long marketTimeNs) {
    long ageNs = marketTimeNs - confirmationTimeNs;
    confirmationTimeNs = marketTimeNs;
    if (slewNs.isPresent() && ageNs <= MAX_CONFIRMATION_DELAY_NS) {
      unusedConfirmationNs += (double) slewNs.getAsLong();
    } else {
      acceptMovement(MAX_MARKET_SLEW_RATE * Math.min(ageNs, MAX_CONFIRMATION_DELAY_NS));
    }
  }

  /**
   * Ends a block in which the node was correcting its market time, so that no firm could vote. The
   * limits do not expire meanwhile, because the next vote can reverse an earlier one.
   */
  void skipBlock(double boundNs) {
    recentBoundNs = Math.max(boundNs, recentBoundNs);
  }

  /**
   * Ends a block, and returns the movement that it adds to the offset.
   *
   * @param voteNs the slew on which the block's {@code voterCount} firms agree
   * @param isFitOverdue keeps the recent movement from decaying
   */
  double addBlock(
      double voteNs, int voterCount, long marketTimeNs, double boundNs, boolean isFitOverdue) {
    if (marketTimeNs - confirmationTimeNs > MAX_CONFIRMATION_DELAY_NS) {
      acceptMovement(MAX_FREE_RUNNING_RATE * (marketTimeNs - blockTimeNs));
    }
    blockTimeNs = marketTimeNs;
    recentBoundNs = Math.max(boundNs, RETENTION * recentBoundNs);
    if (voterCount == 0 || recentBoundNs < minBoundNs) {
      // The baselines include the error that market time had under its wider bound.
      acceptMovement(Math.max(0, minBoundNs - recentBoundNs));
      minBoundNs = recentBoundNs;
    }
    double movementNs = voteNs;
    if (voterCount < 2) {
      movementNs = Numbers.clampMagnitude(unsharedNs + voteNs, boundNs) - unsharedNs;
      unsharedNs += movementNs;
    }
    double confirmedNs = Numbers.clampToward(unusedConfirmationNs, unconfirmedNs + movementNs);
    unusedConfirmationNs -= confirmedNs;
    unconfirmedNs -= confirmedNs;
    movementNs = limitMovement(movementNs, voterCount > 1);
    offsetNs += movementNs;
    unconfirmedNs += movementNs;
    double retention = isFitOverdue ? 1 : RETENTION;
    netMovementNs = retention * netMovementNs + movementNs;
    recentMovementNs =
        Math.max(
            retention * recentMovementNs, Math.max(Math.abs(netMovementNs), Math.abs(movementNs)));
    return movementNs;
  }

  /** A node's bound covers a jump of its clock only after its next time probes. */
  private double limitMovement(double movementNs, boolean hasPeers) {
    double limitNs = recentBoundNs + MAX_UNCONFIRMED_SLEW_NS;
    blockCountSinceJump = Math.min(blockCountSinceJump + 1, MIN_JUMP_INTERVAL_BLOCK_COUNT);
    if (hasPeers
        && blockCountSinceJump == MIN_JUMP_INTERVAL_BLOCK_COUNT
        && Math.abs(movementNs) - Math.abs(rejectedNs) > MIN_JUMP_NS
        && Math.abs(unconfirmedNs + movementNs) > limitNs) {
      blockCountSinceJump = 0;
    }
    double limitedNs =
        blockCountSinceJump < JUMP_BLOCK_COUNT
            ? movementNs
            : Numbers.clampMagnitude(unconfirmedNs + movementNs, limitNs) - unconfirmedNs;
    rejectedNs = movementNs - limitedNs;
    return limitedNs;
  }

  /** Confirms up to {@code maxMovementNs} of the movement in either direction. */
  private void acceptMovement(double maxMovementNs) {
    unconfirmedNs = Numbers.subtractMagnitude(unconfirmedNs, Math.max(0, maxMovementNs));
  }
}
