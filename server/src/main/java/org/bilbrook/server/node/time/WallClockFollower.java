package org.bilbrook.server.node.time;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Relates market time to the replica hosts' real-time clocks. Market time takes its rate from their
 * median, and approaches its value only slowly: gateways' clocks are tracked against market time,
 * and any constant offset is harmless whereas a changing one is not.
 */
final class WallClockFollower {
  /** The largest rate at which market time approaches the hosts' median. */
  private static final double MAX_APPROACH_RATE = 20e-6;

  private static final double APPROACH_TIME_CONSTANT_NS = 30e9;
  private static final double DEADBAND_NS = 20_000;

  /** The largest oscillator error that Linux can correct. A faster change is a correction. */
  static final double MAX_HOST_SLEW = 500e-6;

  /** Per nanosecond. */
  private static final double MAX_SLEW_CHANGE = 2e-6 / 1e9;

  private static final long SAMPLE_INTERVAL_NS = 250_000_000;
  private static final int AVERAGED_SAMPLE_COUNT = 40;

  private final HostClock host;

  /**
   * By replica index, the slew of market time against that replica's oscillator, whose change is
   * limited. Market time takes the median, so that no single oscillator carries it along.
   */
  private final Map<Integer, Double> limitedSlews = new HashMap<>();

  private int replicaCount;
  private long sampleTimeNs;
  private long sampleOffsetNs;
  private int sampleCount;
  private double hostSlew;
  private double medianSlew;
  private long steeringStartNs;

  WallClockFollower(HostClock host, int replicaCount) {
    this.host = host;
    this.replicaCount = replicaCount;
    sampleOffsetNs = host.measureOffsetNs();
    sampleTimeNs = host.monotonicClock().nanoTime();
  }

  void setReplicaCount(int count) {
    replicaCount = count;
    limitedSlews.clear();
  }

  /** Returns the mean rate of this host's real-time clock against its oscillator, minus 1. */
  double measureHostSlew(long nowNs) {
    if (nowNs - sampleTimeNs >= SAMPLE_INTERVAL_NS) {
      long offsetNs = host.measureOffsetNs();
      double slew = (double) (offsetNs - sampleOffsetNs) / (double) (nowNs - sampleTimeNs);
      if (Math.abs(slew) <= MAX_HOST_SLEW) {
        sampleCount = Math.min(sampleCount + 1, AVERAGED_SAMPLE_COUNT);
        hostSlew += (slew - hostSlew) / sampleCount;
      }
      sampleTimeNs = nowNs;
      sampleOffsetNs = offsetNs;
    }
    return hostSlew;
  }

  /** Returns the nearest value that the hosts' median can have, whatever the missing hosts show. */
  long clampToMedianNs(long timeNs, List<PeerView> replicas) {
    double[] offsetsNs =
        replicas.stream().mapToDouble(it -> (double) (it.getHostTimeNs() - timeNs)).toArray();
    return timeNs + Math.round(RobustStatistics.clampToMedian(0, offsetsNs, replicaCount));
  }

  /**
   * Returns the value nearest to {@code slew} that the median of the hosts' rates can have. This
   * host's rate is measured without a network, so it is the median if all hosts agree with it.
   */
  double clampToMedianSlew(double slew, List<PeerView> replicas) {
    if (replicas.size() == replicaCount
        && replicas.stream()
            .allMatch(it -> Math.abs(it.getHostSlew() - hostSlew) <= it.rateBound())) {
      return hostSlew;
    }
    double[] slews = replicas.stream().mapToDouble(PeerView::getHostSlew).toArray();
    return RobustStatistics.clampToMedian(slew, slews, replicaCount);
  }

  /** Records that this node has become the reference while its mapping has {@code slew}. */
  void startSteering(double slew, long nowNs) {
    medianSlew = slew;
    steeringStartNs = nowNs;
    limitedSlews.clear();
  }

  /** Returns the reference's {@code mapping} with its slew adjusted after {@code elapsedNs}. */
  TimeMapping steerMapping(
      TimeMapping mapping, List<PeerView> replicas, long nowNs, long elapsedNs) {
    if (replicas.size() <= replicaCount / 2) {
      return mapping;
    }
    long timeNs = mapping.toMarketTimeNs(nowNs);
    double errorNs = (double) (clampToMedianNs(timeNs, replicas) - timeNs);
    errorNs -= Math.clamp(errorNs, -DEADBAND_NS, DEADBAND_NS);
    medianSlew = clampToMedianSlew(medianSlew, replicas);
    double targetSlew =
        medianSlew
            + Math.clamp(
                errorNs / APPROACH_TIME_CONSTANT_NS, -MAX_APPROACH_RATE, MAX_APPROACH_RATE);
    // Limiting the change would preserve a follower's approach rate, or an early estimate's error.
    if (nowNs - steeringStartNs < AVERAGED_SAMPLE_COUNT * SAMPLE_INTERVAL_NS) {
      return mapping.withSlew(nowNs, targetSlew);
    }
    double maxChange = MAX_SLEW_CHANGE * elapsedNs;
    limitedSlews.keySet().retainAll(replicas.stream().map(PeerView::index).toList());
    double[] slews = new double[replicas.size()];
    for (int index = 0; index < slews.length; index++) {
      PeerView replica = replicas.get(index);
      double slew =
          limitedSlews.getOrDefault(replica.index(), mapping.slew() - replica.rate())
              + replica.rate();
      slews[index] = Math.clamp(targetSlew, slew - maxChange, slew + maxChange);
      limitedSlews.put(replica.index(), slews[index] - replica.rate());
    }
    return mapping.withSlew(
        nowNs,
        RobustStatistics.clampToMedian(
            Math.clamp(targetSlew, mapping.slew() - maxChange, mapping.slew() + maxChange),
            slews,
            replicaCount));
  }
}
