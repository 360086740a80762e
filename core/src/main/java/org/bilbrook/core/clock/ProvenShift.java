package org.bilbrook.core.clock;

/**
 * The least movement of a clock that queueing cannot explain. A queue only lengthens a transit, so
 * a block's offset is within its excess delay of the offset without queueing. The clock has moved
 * only if that interval is disjoint from those of the earlier blocks. Delays here are half round
 * trips. See journal/bug-good-clocks-leave-reported-bounds.md.
 */
final class ProvenShift {
  /** A delay that lasts this many blocks is the path's, as for {@link RouteTracker}. */
  private static final int WINDOW_BLOCK_COUNT = 32;

  /** A smaller lasting excess delay only hides a shift of that size. */
  private static final double MIN_PATH_CHANGE_NS = 15_000;

  /** For this many blocks, the path is taken to be the previous session's. */
  private static final int INHERITANCE_BLOCK_COUNT = 100;

  /** The floor of a path that is longer than an earlier one is uncertain by this many scatters. */
  private static final double MARGIN_IN_SCATTERS = 4;

  private static final double USUAL_EXCESS_GAIN = 1.0 / 640;

  /** The share of a movement that the filter does not confirm and that each block discards. */
  private static final double DECAY_GAIN = 1.0 / 40;

  /** A path's delay without queueing, and the range of the clock's present offset on that path. */
  private static final class Path {
    double delayNs = Double.POSITIVE_INFINITY;
    double minOffsetNs = Double.NEGATIVE_INFINITY;
    double maxOffsetNs = Double.POSITIVE_INFINITY;

    /** The part of {@link #delayNs} that may be queueing. */
    double marginNs;

    /** The asymmetry can change by as much as the delay. */
    void setDelay(double newDelayNs) {
      double changeNs = Math.abs(newDelayNs - delayNs);
      minOffsetNs -= changeNs;
      maxOffsetNs += changeNs;
      delayNs = newDelayNs;
    }

    /** Returns the movement nearest to {@code movementNs} that a block allows. */
    double clampMovement(double movementNs, double blockOffsetNs, double blockDelayNs) {
      double excessNs = blockDelayNs - delayNs + marginNs;
      return Numbers.clamp(
          movementNs,
          blockOffsetNs - excessNs - maxOffsetNs,
          blockOffsetNs + excessNs - minOffsetNs);
    }

    void moveOffset(double distanceNs) {
      minOffsetNs += distanceNs;
      maxOffsetNs += distanceNs;
    }

    void narrowRange(double blockOffsetNs, double blockDelayNs) {
      double excessNs = blockDelayNs - delayNs + marginNs;
      minOffsetNs = blockOffsetNs + Numbers.clampMagnitude(minOffsetNs - blockOffsetNs, excessNs);
      maxOffsetNs = blockOffsetNs + Numbers.clampMagnitude(maxOffsetNs - blockOffsetNs, excessNs);
    }
  }

  // A longer current path can be a standing queue, so the shortest one overrules it.
  private final Path currentPath = new Path();
  private final Path shortestPath = new Path();
  private final SampleWindow recentDelaysNs = new SampleWindow(WINDOW_BLOCK_COUNT);
  private long blockCount;
  private double inheritedDelayNs = Double.POSITIVE_INFINITY;
  private double usualExcessNs = Double.POSITIVE_INFINITY;
  private double shiftNs;

  /** What {@link #decayShift} has added to the shift since the shortest path was last in use. */
  private double decayedNs;

  private double commonShiftNs;
  private double commonTotalNs;
  private boolean hasCommonTotal;
  private double previousUplinkNs = Double.POSITIVE_INFINITY;
  private double previousDownlinkNs = Double.POSITIVE_INFINITY;

  /** Records the previous session's delay, since a session often begins in congestion. */
  void inheritPathDelay(double delayNs) {
    inheritedDelayNs = delayNs > 0 ? delayNs : Double.POSITIVE_INFINITY;
  }

  /** Adds a block's offset from market time and its delay. */
  void addBlock(double blockOffsetNs, double blockDelayNs) {
    // A clock that moves within one block shortens that block's round trip.
    double uplinkNs = Math.max(previousUplinkNs, blockDelayNs - blockOffsetNs);
    double downlinkNs = Math.max(previousDownlinkNs, blockDelayNs + blockOffsetNs);
    previousUplinkNs = blockDelayNs - blockOffsetNs;
    previousDownlinkNs = blockDelayNs + blockOffsetNs;
    double delayNs = (downlinkNs + uplinkNs) / 2;
    if (Double.isInfinite(delayNs)) {
      return;
    }
    if (isOnLongerPath() && blockDelayNs < currentPath.delayNs - MIN_PATH_CHANGE_NS) {
      // One block with a shorter round trip shows that the longer path was a standing queue.
      currentPath.setDelay(Math.max(blockDelayNs, shortestPath.delayNs));
      recentDelaysNs.addValue(currentPath.delayNs);
    }
    updatePathDelay(delayNs);
    double offsetNs = (downlinkNs - uplinkNs) / 2;
    double currentMovementNs = currentPath.clampMovement(0, offsetNs, delayNs);
    double movementNs = shortestPath.clampMovement(currentMovementNs, offsetNs, delayNs);
    // When the shortest path reverses a movement, the decay has already removed part of it.
    double reversedNs = Numbers.clampToward(movementNs - currentMovementNs, decayedNs, 0);
    decayedNs = isOnLongerPath() ? decayedNs - reversedNs : 0;
    shiftNs += movementNs - reversedNs;
    currentPath.moveOffset(movementNs);
    currentPath.narrowRange(offsetNs, delayNs);
    shortestPath.moveOffset(movementNs);
    shortestPath.narrowRange(offsetNs, delayNs);
  }

  /** Adds a movement that the transits do not show, such as a step of the stamping clock. */
  void addShift(double distanceNs) {
    shiftNs += distanceNs;
  }

  /** Sets the sum of the movements that the worker's firms have shared, and removes its change. */
  void setCommonTotal(double totalNs) {
    // The first total precedes this session.
    double distanceNs = hasCommonTotal ? totalNs - commonTotalNs : 0;
    hasCommonTotal = true;
    commonTotalNs = totalNs;
    shiftNs -= distanceNs;
    commonShiftNs += distanceNs;
  }

  /** Adds {@code distanceNs} to the offset of every block so far. */
  void moveOffset(double distanceNs) {
    currentPath.moveOffset(distanceNs);
    shortestPath.moveOffset(distanceNs);
    previousUplinkNs -= distanceNs;
    previousDownlinkNs += distanceNs;
  }

  /** Keeps the shift relative to a baseline that absorbs all but {@code filterShiftNs} of it. */
  void decayShift(double filterShiftNs, double filterToleranceNs) {
    double decayNs =
        DECAY_GAIN * (Numbers.clampToward(shiftNs, filterShiftNs, filterToleranceNs) - shiftNs);
    shiftNs += decayNs;
    decayedNs += decayNs;
    commonShiftNs -= DECAY_GAIN * commonShiftNs;
  }

  void clearShift() {
    shiftNs = 0;
    decayedNs = 0;
    commonShiftNs = 0;
  }

  /** Returns the movement against the worker's other firms. */
  double getShiftNs() {
    return shiftNs;
  }

  /** Returns the movement of the worker's firms that {@link #getShiftNs()} is net of. */
  double getCommonShiftNs() {
    return commonShiftNs;
  }

  /** Returns the offset from market time on the shortest path, less the shift. */
  double getUnshiftedOffsetNs() {
    return (shortestPath.minOffsetNs + shortestPath.maxOffsetNs) / 2 - shiftNs;
  }

  /** Returns how far {@link #getUnshiftedOffsetNs()} can be wrong. */
  double getOffsetToleranceNs() {
    return (shortestPath.maxOffsetNs - shortestPath.minOffsetNs) / 2
        + (recentDelaysNs.isFull() ? getResolutionNs() : 0);
  }

  /** Returns the least delay of this session and the previous one, or 0 if there is none. */
  double getMinDelayNs() {
    double delayNs = Math.min(shortestPath.delayNs, inheritedDelayNs);
    return Double.isFinite(delayNs) ? delayNs : 0;
  }

  /** Returns whether the other firms have moved against market time, and this clock has not. */
  boolean havePeersMoved() {
    return Math.abs(shiftNs + commonShiftNs) < Math.abs(shiftNs) / 3;
  }

  /**
   * Returns the part of {@code delayNs} that exceeds the path delays of both this session and the
   * previous one.
   */
  double getQueueingNs(double delayNs) {
    double ownDelayNs = blockCount < INHERITANCE_BLOCK_COUNT ? 0 : shortestPath.delayNs;
    return Math.max(0, delayNs - Math.max(ownDelayNs, inheritedDelayNs));
  }

  /** Returns the movement that the path's usual queueing can hide. */
  double getResolutionNs() {
    return 2 * usualExcessNs;
  }

  private boolean isOnLongerPath() {
    return currentPath.delayNs - shortestPath.delayNs > MIN_PATH_CHANGE_NS;
  }

  private void updatePathDelay(double delayNs) {
    blockCount++;
    shortestPath.setDelay(Math.min(shortestPath.delayNs, delayNs));
    currentPath.setDelay(Math.min(currentPath.delayNs, delayNs));
    recentDelaysNs.addValue(delayNs);
    if (!recentDelaysNs.isFull()) {
      setMargins(Double.POSITIVE_INFINITY);
      return;
    }
    double minNs = recentDelaysNs.getQuantile(0);
    double medianNs = recentDelaysNs.getMedian();
    if (minNs - currentPath.delayNs > MIN_PATH_CHANGE_NS + medianNs - minNs) {
      currentPath.setDelay(minNs);
    }
    setMargins(MARGIN_IN_SCATTERS * (medianNs - minNs));
    double excessNs = medianNs - currentPath.delayNs;
    usualExcessNs =
        Math.min(excessNs, (1 - USUAL_EXCESS_GAIN) * usualExcessNs + USUAL_EXCESS_GAIN * excessNs);
  }

  private void setMargins(double maxMarginNs) {
    double minDelayNs = getMinDelayNs();
    currentPath.marginNs = Math.min(maxMarginNs, currentPath.delayNs - minDelayNs);
    shortestPath.marginNs = Math.min(maxMarginNs, shortestPath.delayNs - minDelayNs);
  }
}
