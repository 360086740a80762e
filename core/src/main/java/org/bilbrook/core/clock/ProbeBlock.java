package org.bilbrook.core.clock;

/**
 * The fastest transit in each direction within one block of time. A transit time is the receiver's
 * time minus the sender's. Queueing only adds to it, and one probe is rarely fast both ways.
 */
final class ProbeBlock {
  static final long DURATION_NS = 50_000_000;

  private double uplinkNs = Double.POSITIVE_INFINITY;
  private double downlinkNs = Double.POSITIVE_INFINITY;

  void addUplink(double transitNs) {
    uplinkNs = Math.min(uplinkNs, transitNs);
  }

  void addDownlink(double transitNs) {
    downlinkNs = Math.min(downlinkNs, transitNs);
  }

  /** Returns whether both directions have a transit. */
  boolean isComplete() {
    return Double.isFinite(uplinkNs + downlinkNs);
  }

  /** Returns the remote clock's offset if both directions were equally fast. */
  double getOffsetNs() {
    return (downlinkNs - uplinkNs) / 2;
  }

  double getHalfRoundTripNs() {
    return (downlinkNs + uplinkNs) / 2;
  }

  void clear() {
    uplinkNs = Double.POSITIVE_INFINITY;
    downlinkNs = Double.POSITIVE_INFINITY;
  }
}
