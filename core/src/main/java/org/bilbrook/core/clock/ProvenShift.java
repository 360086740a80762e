package org.bilbrook.core.clock;

/**
 * The least movement of a clock that queueing cannot explain. A queue only lengthens a transit, so
 * a block's offset is within its excess delay of the offset without queueing. The clock has moved
 * only if that interval is disjoint from those of the earlier blocks. Delays here are half round
 * trips. See journal/bug-good-clocks-leave-reported-bounds.md.
 */
final class ProvenShift {
  private static final int PERIOD_BLOCK_COUNT = 64;

  /** The share of a lasting excess delay that each period attributes to the path. */
  private static final double PATH_GAIN = 0.1;

  /** An excess delay beyond this many times its own scatter is a new route, and not a queue. */
  private static final double MAX_QUEUE_IN_SCATTERS = 30;

  /** The share of a movement that the filter does not confirm and that each block discards. */
  private static final double DECAY_GAIN = 1.0 / 40;

  private final SampleWindow periodDelaysNs = new SampleWindow(PERIOD_BLOCK_COUNT);
  private double pathDelayNs = Double.POSITIVE_INFINITY;
  private double inheritedDelayNs = Double.POSITIVE_INFINITY;
  private double usualDelayNs = Double.POSITIVE_INFINITY;

  // The range of the offset without queueing and without the movement.
  private double minOffsetNs = Double.NEGATIVE_INFINITY;
  private double maxOffsetNs = Double.POSITIVE_INFINITY;
  private double shiftNs;
  private double commonShiftNs;
  private double commonTotalNs;
  private double previousUplinkNs = Double.POSITIVE_INFINITY;
  private double previousDownlinkNs = Double.POSITIVE_INFINITY;

  /** Starts from the previous session's delay, since a session often begins in congestion. */
  void inheritPathDelay(double delayNs) {
    inheritedDelayNs = delayNs > 0 ? delayNs : Double.POSITIVE_INFINITY;
    pathDelayNs = inheritedDelayNs;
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
    updatePathDelay(delayNs);
    double offsetNs = (downlinkNs - uplinkNs) / 2;
    double excessNs = delayNs - pathDelayNs;
    double lowNs = offsetNs - excessNs;
    double highNs = offsetNs + excessNs;
    double movementNs = Numbers.clamp(0, lowNs - maxOffsetNs, highNs - minOffsetNs);
    shiftNs += movementNs;
    minOffsetNs = Math.max(minOffsetNs + movementNs, lowNs);
    maxOffsetNs = Math.min(maxOffsetNs + movementNs, highNs);
  }

  /** Adds a movement that the transits do not show, such as a step of the stamping clock. */
  void addShift(double distanceNs) {
    shiftNs += distanceNs;
  }

  /** Sets the sum of the movements that the worker's firms have shared, and removes its change. */
  void setCommonTotal(double totalNs) {
    double distanceNs = totalNs - commonTotalNs;
    commonTotalNs = totalNs;
    shiftNs -= distanceNs;
    commonShiftNs += distanceNs;
  }

  /** Adds {@code distanceNs} to the offset of every block so far. */
  void moveOffset(double distanceNs) {
    minOffsetNs += distanceNs;
    maxOffsetNs += distanceNs;
    previousUplinkNs -= distanceNs;
    previousDownlinkNs += distanceNs;
  }

  /** Keeps the shift relative to a baseline that absorbs all but {@code filterShiftNs} of it. */
  void decayShift(double filterShiftNs) {
    shiftNs += DECAY_GAIN * (Numbers.clampToward(shiftNs, filterShiftNs, 0) - shiftNs);
    commonShiftNs -= DECAY_GAIN * commonShiftNs;
  }

  void clearShift() {
    shiftNs = 0;
    commonShiftNs = 0;
  }

  /** Returns the movement against the worker's other firms. */
  double getShiftNs() {
    return shiftNs;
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
    return Math.max(0, delayNs - Math.max(pathDelayNs, inheritedDelayNs));
  }

  /** Returns the movement that the path's usual queueing can hide. */
  double getResolutionNs() {
    return Double.isInfinite(usualDelayNs)
        ? usualDelayNs
        : 2 * Math.max(0, usualDelayNs - pathDelayNs);
  }

  private void updatePathDelay(double delayNs) {
    setPathDelay(Math.min(pathDelayNs, delayNs));
    periodDelaysNs.addValue(delayNs);
    if (!periodDelaysNs.isFull()) {
      return;
    }
    double minNs = periodDelaysNs.getQuantile(0);
    double medianNs = periodDelaysNs.getMedian();
    periodDelaysNs.clear();
    double queueNs =
        Math.min(
            (1 - PATH_GAIN) * (minNs - pathDelayNs), MAX_QUEUE_IN_SCATTERS * (medianNs - minNs));
    setPathDelay(minNs - queueNs);
    usualDelayNs = Math.min(medianNs, (1 - PATH_GAIN) * usualDelayNs + PATH_GAIN * medianNs);
  }

  /** The path's asymmetry can change by as much as its delay. */
  private void setPathDelay(double delayNs) {
    double changeNs = Math.abs(delayNs - pathDelayNs);
    minOffsetNs -= changeNs;
    maxOffsetNs += changeNs;
    pathDelayNs = delayNs;
  }
}
