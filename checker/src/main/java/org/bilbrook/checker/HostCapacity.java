package org.bilbrook.checker;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * The stalls of the hosts and of the clients' own threads, which are the only excuse for a miss
 * outside a fault. Thread-safe. See journal/stall-evidence.md.
 */
final class HostCapacity {
  /** The estimates that a stall disturbs outlast it. */
  private static final long RECOVERY_DURATION_NS = 2 * RunPeriods.NANOS_PER_SECOND;

  /** The kernel accounts for steal time only when it ends. */
  private static final long ACCOUNTING_DELAY_NS = RunPeriods.NANOS_PER_SECOND / 2;

  /** A commit needs the syncs of several replicas, which can be slow at different times. */
  private static final int SLOW_COMMITS_PER_SLOW_SYNC = 2;

  private static final double MAX_STALL_SHARE = 0.25;
  private static final StallSeries NO_STALLS = new StallSeries();

  private final RunSeconds seconds;
  private final boolean hasAllFaults;
  private final double[] stallShares;
  private final double[] slowSyncShares;
  private final Map<String, StallSeries> seriesByName = new HashMap<>();
  private final List<StallSeries> hosts = new CopyOnWriteArrayList<>();
  private final AtomicReferenceArray<StallSeries> gateways;
  private final AtomicReferenceArray<StallSeries> participants;

  HostCapacity(RunDescription run) {
    seconds = new RunSeconds(run);
    hasAllFaults = run.hasAllFaults();
    stallShares = new double[seconds.getCount()];
    slowSyncShares = new double[seconds.getCount()];
    gateways = createEmptySeries(run.gateways().size());
    participants = createEmptySeries(run.participants().size());
  }

  /** Takes each host's intervals in time order. */
  synchronized void addDelay(HostDelay delay) {
    int firstIndex = seconds.getIndex(delay.startNs() - ACCOUNTING_DELAY_NS);
    int lastIndex = seconds.getIndex(delay.endNs() + RECOVERY_DURATION_NS - 1);
    for (int index = firstIndex; index <= lastIndex; index++) {
      stallShares[index] = Math.max(stallShares[index], delay.stallShare());
      slowSyncShares[index] = Math.max(slowSyncShares[index], delay.slowSyncShare());
    }
    for (HostDelay.Source source : delay.sources()) {
      StallSeries series = seriesByName.computeIfAbsent(source.name(), _ -> addSeries(source));
      source.stalls().forEach(series::addStall);
    }
  }

  /** Code is not compiled yet in the warm-up, and a fault that is not listed can stall anything. */
  boolean isObserved(long timeNs) {
    return isSecondObserved(seconds.getIndex(timeNs));
  }

  /** Returns the largest total delay of one host's stalls that overlap {@code [fromNs, toNs]}. */
  long getHostDelayNs(long fromNs, long toNs) {
    long delayNs = 0;
    for (int index = 0; index < hosts.size(); index++) {
      delayNs = Math.max(delayNs, hosts.get(index).sumDelayNs(fromNs, toNs));
    }
    return delayNs;
  }

  long getGatewayDelayNs(int gatewayId, long fromNs, long toNs) {
    return gateways.get(gatewayId).sumDelayNs(fromNs, toNs);
  }

  long getParticipantDelayNs(int participantIndex, long fromNs, long toNs) {
    return participants.get(participantIndex).sumDelayNs(fromNs, toNs);
  }

  /** Returns whether stalls explain that a gateway's orders queued in {@code [fromNs, toNs]}. */
  boolean hasBacklog(int gatewayId, long fromNs, long toNs) {
    boolean hasBacklog =
        !hasCapacity(seconds.getIndex(fromNs)) || gateways.get(gatewayId).hasBacklog(fromNs, toNs);
    for (int index = 0; index < hosts.size() && !hasBacklog; index++) {
      hasBacklog = hosts.get(index).hasBacklog(fromNs, toNs);
    }
    return hasBacklog;
  }

  /** Returns the share of a second's commits that a disk can have delayed. */
  synchronized double getSlowCommitShare(int secondIndex) {
    return SLOW_COMMITS_PER_SLOW_SYNC * slowSyncShares[secondIndex];
  }

  /** Returns whether no host stalled for a large share of the time around a second. */
  synchronized boolean hasCapacity(int secondIndex) {
    return isSecondObserved(secondIndex) && stallShares[secondIndex] < MAX_STALL_SHARE;
  }

  /** Also requires that of the gateway's own thread, whose delays disturb its clock's estimate. */
  boolean hasCapacity(int secondIndex, int gatewayId) {
    boolean hasCapacity = hasCapacity(secondIndex);
    for (long fromNs = seconds.getStartNs(secondIndex) - RECOVERY_DURATION_NS;
        fromNs <= seconds.getStartNs(secondIndex) && hasCapacity;
        fromNs += RunPeriods.NANOS_PER_SECOND) {
      long delayNs = getGatewayDelayNs(gatewayId, fromNs, fromNs + RunPeriods.NANOS_PER_SECOND);
      hasCapacity = delayNs < MAX_STALL_SHARE * RunPeriods.NANOS_PER_SECOND;
    }
    return hasCapacity;
  }

  /** Returns the evidence that accompanies a promise which is not judged. */
  String describeCapacity() {
    if (!hasAllFaults) {
      return "the cluster's hosts and faults were not observed";
    }
    double[] shares = listStallShares().stream().mapToDouble(share -> share).sorted().toArray();
    return String.format(
        Locale.ROOT,
        "hosts stalled for %.0f%% of the median second and %.0f%% of the worst",
        100 * shares[shares.length / 2],
        100 * shares[shares.length - 1]);
  }

  /** Returns the stall share that applies to each second of the measurement period. */
  synchronized List<Double> listStallShares() {
    return Arrays.stream(stallShares)
        .skip(seconds.getWarmUpCount())
        .mapToObj(share -> hasAllFaults ? share : 1)
        .toList();
  }

  private boolean isSecondObserved(int secondIndex) {
    return hasAllFaults && secondIndex >= seconds.getWarmUpCount();
  }

  private StallSeries addSeries(HostDelay.Source source) {
    var series = new StallSeries();
    if (source.isHost()) {
      hosts.add(series);
    }
    assignSeries(gateways, source.gatewayIds(), series);
    assignSeries(participants, source.participantIndexes(), series);
    return series;
  }

  private static void assignSeries(
      AtomicReferenceArray<StallSeries> target, List<Integer> indexes, StallSeries series) {
    indexes.stream()
        .filter(index -> index < target.length())
        .forEach(index -> target.set(index, series));
  }

  private static AtomicReferenceArray<StallSeries> createEmptySeries(int count) {
    var series = new StallSeries[count];
    Arrays.fill(series, NO_STALLS);
    return new AtomicReferenceArray<>(series);
  }
}
