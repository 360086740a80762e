package org.bilbrook.tools.run;

import org.bilbrook.tools.run.ReplicaSampler.Sample;

/**
 * What replicas did over a period. The last three values cover only their time as the leader.
 *
 * @param hostSentBytes sent by the leader's host on its busiest interface other than loopback
 */
public record ReplicaActivity(
    long evictionCount,
    long drainCount,
    long treeChangeCount,
    long leadershipCount,
    long recordCount,
    long logBytes,
    long hostSentBytes) {
  public static final ReplicaActivity NONE = new ReplicaActivity(0, 0, 0, 0, 0, 0, 0);

  /** Returns the activity between two samples of one replica, which may have restarted. */
  static ReplicaActivity computeIncrease(Sample previous, Sample current) {
    boolean hasLed =
        previous.getMetric("log_leader") == 1
            && current.getMetric("log_leader") == 1
            && previous.getMetric("log_term") == current.getMetric("log_term");
    return new ReplicaActivity(
        countIncrease(previous, current, "sequencer_evictions_total"),
        countIncrease(previous, current, "sequencer_ingress_drains_total")
            + countIncrease(previous, current, "release_relay_drains_total"),
        countIncrease(previous, current, "release_tree_changes_total"),
        countIncrease(previous, current, "sequencer_leaderships_total"),
        hasLed ? countIncrease(previous, current, "sequencer_committed_sequence") : 0,
        hasLed ? countIncrease(previous, current, "log_commit_index") : 0,
        hasLed
            ? HostUsage.Counters.findMaxIncrease(
                previous.hostCounters().sentBytes(), current.hostCounters().sentBytes())
            : 0);
  }

  ReplicaActivity add(ReplicaActivity other) {
    return new ReplicaActivity(
        evictionCount + other.evictionCount,
        drainCount + other.drainCount,
        treeChangeCount + other.treeChangeCount,
        leadershipCount + other.leadershipCount,
        recordCount + other.recordCount,
        logBytes + other.logBytes,
        hostSentBytes + other.hostSentBytes);
  }

  /** A counter that has fallen was reset by a restart. */
  private static long countIncrease(Sample previous, Sample current, String name) {
    long increase = current.getMetric(name) - previous.getMetric(name);
    return increase < 0 ? current.getMetric(name) : increase;
  }
}
