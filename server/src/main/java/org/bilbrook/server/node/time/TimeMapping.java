package org.bilbrook.server.node.time;

/**
 * A linear map from one kernel's monotonic clock to market time.
 *
 * @param slew the slope minus 1
 */
record TimeMapping(long anchorMonotonicNs, long anchorMarketNs, double slew) {
  long toMarketTimeNs(long monotonicNs) {
    long elapsedNs = monotonicNs - anchorMonotonicNs;
    return anchorMarketNs + elapsedNs + (long) (elapsedNs * slew);
  }

  /** Returns a mapping that continues this one from {@code monotonicNs} with another slew. */
  TimeMapping withSlew(long monotonicNs, double newSlew) {
    return newSlew == slew
        ? this
        : new TimeMapping(monotonicNs, toMarketTimeNs(monotonicNs), newSlew);
  }
}
