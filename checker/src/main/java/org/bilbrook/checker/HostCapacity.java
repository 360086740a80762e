package org.bilbrook.checker;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** The largest {@link HostDelay} of any host around each of the {@link RunSeconds}. */
final class HostCapacity {
  /** The backlog and the estimates that a stall disturbs outlast it. */
  private static final long RECOVERY_DURATION_NS = 2 * RunPeriods.NANOS_PER_SECOND;

  /** The kernel accounts for a wait only when it ends. */
  private static final long ACCOUNTING_DELAY_NS = RunPeriods.NANOS_PER_SECOND / 2;

  /** Several threads handle an order or a batch, and they can stall at different times. */
  private static final int MISS_SHARE_PER_STALL_SHARE = 2;

  private static final double MAX_STALL_SHARE = 0.25;

  private final RunSeconds seconds;
  private final boolean hasAllFaults;
  private final double[] stallShares;
  private final double[] slowSyncShares;

  HostCapacity(RunDescription run, List<HostDelay> delays) {
    seconds = new RunSeconds(run);
    hasAllFaults = run.hasAllFaults();
    stallShares = new double[seconds.getCount()];
    slowSyncShares = new double[seconds.getCount()];
    // Code is not compiled yet in the warm-up, and a fault that is not listed can stall anything.
    Arrays.fill(stallShares, 0, hasAllFaults ? seconds.getWarmUpCount() : seconds.getCount(), 1);
    for (HostDelay delay : delays) {
      int firstIndex = seconds.getIndex(delay.startNs() - ACCOUNTING_DELAY_NS);
      int lastIndex = seconds.getIndex(delay.endNs() + RECOVERY_DURATION_NS - 1);
      for (int index = firstIndex; index <= lastIndex; index++) {
        stallShares[index] = Math.max(stallShares[index], delay.stallShare());
        slowSyncShares[index] = Math.max(slowSyncShares[index], delay.slowSyncShare());
      }
    }
  }

  /** Returns the share of a second's orders or batches that stalls can have delayed. */
  double getDelayedShare(int secondIndex) {
    return MISS_SHARE_PER_STALL_SHARE * stallShares[secondIndex];
  }

  /** Returns the share of a second's commits that a disk can have delayed. */
  double getSlowCommitShare(int secondIndex) {
    return MISS_SHARE_PER_STALL_SHARE * slowSyncShares[secondIndex];
  }

  boolean hasCapacity(int secondIndex) {
    return stallShares[secondIndex] < MAX_STALL_SHARE;
  }

  /** Returns the evidence that accompanies a promise which is not judged. */
  String describeCapacity() {
    if (!hasAllFaults) {
      return "the cluster's hosts and faults were not observed";
    }
    double[] shares = listStallShares().stream().mapToDouble(share -> share).sorted().toArray();
    return String.format(
        Locale.ROOT,
        "threads stalled for %.0f%% of the median second and %.0f%% of the worst",
        100 * shares[shares.length / 2],
        100 * shares[shares.length - 1]);
  }

  /** Returns the stall share that applies to each second of the measurement period. */
  List<Double> listStallShares() {
    return Arrays.stream(stallShares).skip(seconds.getWarmUpCount()).boxed().toList();
  }
}
