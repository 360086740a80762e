package org.bilbrook.core.clock;

/**
 * Tells from a block's round trip which route it took. A change of the offset that comes with
 * another round trip is the path's: such blocks are ignored, and if they last, their route gets the
 * asymmetry under which the clock has not moved. Delays here are half round trips.
 */
final class RouteTracker {
  private static final int WINDOW_BLOCK_COUNT = 32;
  private static final int MIN_BLOCK_COUNT = 4;
  private static final double FLOOR_QUANTILE = 0.1;
  private static final double MIN_SCATTER_NS = 500;

  /** A block belongs to a route within this distance plus {@link #SCATTER_COUNT} scatters. */
  private static final double MIN_TOLERANCE_NS = 2_000;

  private static final double SCATTER_COUNT = 4;

  private final SampleWindow firstDelaysNs = new SampleWindow(WINDOW_BLOCK_COUNT);

  // Consecutive blocks that did not take the first route.
  private final SampleWindow otherDelaysNs = new SampleWindow(WINDOW_BLOCK_COUNT);
  private final SampleWindow otherInnovationsNs = new SampleWindow(WINDOW_BLOCK_COUNT);

  private final Route firstRoute = new Route();
  private final Route laterRoute = new Route();
  private boolean isRerouted;

  private static final class Route {
    double medianNs;
    double floorNs;
    double scatterNs;

    /** Relative to the first route. */
    double asymmetryNs;

    void measureDelays(SampleWindow delaysNs) {
      medianNs = delaysNs.getMedian();
      floorNs = delaysNs.getQuantile(FLOOR_QUANTILE);
      // Few blocks can agree by chance.
      scatterNs =
          (MIN_SCATTER_NS + medianNs - floorNs)
              * Math.sqrt((double) WINDOW_BLOCK_COUNT / delaysNs.getSize());
    }

    boolean containsDelay(double delayNs) {
      return Math.abs(delayNs - medianNs) <= MIN_TOLERANCE_NS + SCATTER_COUNT * scatterNs;
    }
  }

  void reset() {
    firstDelaysNs.clear();
    clearOtherBlocks();
    isRerouted = false;
  }

  /**
   * Adds a block, and returns whether it took a known route, to which the getters then apply.
   *
   * @param innovationNs the block's offset minus the predicted one
   */
  boolean addBlock(double delayNs, double innovationNs) {
    if (firstDelaysNs.getSize() < MIN_BLOCK_COUNT || firstRoute.containsDelay(delayNs)) {
      firstDelaysNs.addValue(delayNs);
      firstRoute.measureDelays(firstDelaysNs);
      clearOtherBlocks();
      isRerouted = false;
      return firstDelaysNs.getSize() >= MIN_BLOCK_COUNT;
    }
    otherDelaysNs.addValue(delayNs);
    otherInnovationsNs.addValue(innovationNs);
    if (otherDelaysNs.isFull()) {
      updateLaterRoute();
    }
    return isRerouted && laterRoute.containsDelay(delayNs);
  }

  /** Returns whether the first route was a queue: it was brief, or the later one is far better. */
  boolean wasFirstRouteCongested() {
    boolean isBetter =
        laterRoute.medianNs < firstRoute.medianNs
            && laterRoute.scatterNs < firstRoute.scatterNs / 2;
    return isRerouted && (isBetter || !firstDelaysNs.isFull());
  }

  /** Returns whether {@code delayNs} is too short for the route in use. */
  boolean isBelowRoute(double delayNs) {
    return firstDelaysNs.getSize() >= MIN_BLOCK_COUNT
        && delayNs < getFloorNs()
        && !getRoute().containsDelay(delayNs);
  }

  double getAsymmetryNs() {
    return getRoute().asymmetryNs;
  }

  /** Returns the standard deviation of the error of {@link #getAsymmetryNs()}. */
  double getAsymmetryDeviationNs() {
    return isRerouted ? laterRoute.scatterNs : 0;
  }

  /** Returns the route's median delay minus the first route's. */
  double getExtraDelayNs() {
    return getRoute().medianNs - firstRoute.medianNs;
  }

  double getFirstMedianNs() {
    return firstRoute.medianNs;
  }

  /** Returns the delay of the route's fastest blocks. */
  double getFloorNs() {
    return getRoute().floorNs;
  }

  /** Returns the typical queueing of a block. */
  double getScatterNs() {
    return getRoute().scatterNs;
  }

  private Route getRoute() {
    return isRerouted ? laterRoute : firstRoute;
  }

  private void updateLaterRoute() {
    boolean isSameRoute = isRerouted && laterRoute.containsDelay(otherDelaysNs.getMedian());
    double previousMedianNs = laterRoute.medianNs;
    laterRoute.measureDelays(otherDelaysNs);
    if (!isSameRoute || !laterRoute.containsDelay(previousMedianNs)) {
      laterRoute.asymmetryNs = otherInnovationsNs.getMedian();
    }
    isRerouted = true;
    clearOtherBlocks();
  }

  private void clearOtherBlocks() {
    otherDelaysNs.clear();
    otherInnovationsNs.clear();
  }
}
