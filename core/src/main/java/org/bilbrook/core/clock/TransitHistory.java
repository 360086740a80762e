package org.bilbrook.core.clock;

/** Minimum transit times in both directions, for the same blocks of time. */
record TransitHistory(MinimumHistory uplink, MinimumHistory downlink) {
  TransitHistory(int capacity) {
    this(new MinimumHistory(capacity), new MinimumHistory(capacity));
  }

  int getSize() {
    return uplink.getSize();
  }

  /** Keeps only the newest {@code blockCount} blocks. */
  void truncate(int blockCount) {
    uplink.truncate(blockCount);
    downlink.truncate(blockCount);
  }

  /** Returns half the sum of both directions' lowest transit times in the newest blocks. */
  double getHalfRoundTripNs(int blockCount, double rate) {
    return (uplink.getLowestNs(blockCount, -rate) + downlink.getLowestNs(blockCount, rate)) / 2;
  }
}
