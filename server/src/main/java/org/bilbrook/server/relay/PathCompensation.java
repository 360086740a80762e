package org.bilbrook.server.relay;

import org.bilbrook.core.clock.PathDelayEstimator;
import org.bilbrook.core.clock.Probe;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.release.ReleaseSettings;

/**
 * How much earlier one participant's keys are sent. A firm can lengthen its measured delay at will,
 * so that counts only up to the median of the firm's zone.
 */
final class PathCompensation {
  static final int UNKNOWN_DELAY = -1;

  /** The first round trips include the logon's own queueing, and would overstate the path. */
  private static final int MIN_ECHO_COUNT = 8;

  private final ReleaseSettings settings;
  private final PathDelayEstimator estimator = new PathDelayEstimator();
  private int echoCount;
  private int compensationNs;
  private boolean isOutlier;

  PathCompensation(ReleaseSettings settings) {
    this.settings = settings;
  }

  void addProbe(Probe probe, long receiveTimeNs) {
    if (probe.getEchoNs() != Probe.NO_ECHO) {
      estimator.addProbe(probe, receiveTimeNs);
      echoCount = Math.min(MIN_ECHO_COUNT, echoCount + 1);
    }
  }

  void updateCompensation(Firm firm, RelayState.ZoneDelays zoneDelays) {
    long pinnedDelayNs = firm.limits().pinnedDelayNs();
    long zoneDelayNs = zoneDelays.getDelayNs(firm.zone());
    boolean isPinned = pinnedDelayNs != Firm.MEASURED_DELAY;
    compensationNs =
        Math.clamp(
            isPinned ? pinnedDelayNs : Math.min(getMeasuredDelayNs(), zoneDelayNs),
            0,
            (int) settings.maxPathCompensationNs());
    isOutlier =
        !isPinned
            && zoneDelayNs > 0
            && getMeasuredDelayNs() > 2 * zoneDelayNs + settings.spreadTargetNs() / 20;
  }

  /** Returns the measured one-way delay, or {@link #UNKNOWN_DELAY}. */
  int getMeasuredDelayNs() {
    return echoCount < MIN_ECHO_COUNT
        ? UNKNOWN_DELAY
        : Math.clamp(estimator.getDownlinkDelayNs(), 0, Integer.MAX_VALUE);
  }

  int getCompensationNs() {
    return compensationNs;
  }

  boolean isOutlier() {
    return isOutlier;
  }
}
