package org.bilbrook.server.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.bilbrook.core.health.PeerHealth;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the ingresses by the round trip of the leader's status messages, whose replies queue
 * behind the fragments. No firm can lengthen it by holding a window open. A slow ingress is drained
 * only into measured spare capacity, and only while that helps. See journal/peer-health.md and
 * journal/overload-feedback.md.
 */
final class IngressHealth {
  private static final Logger LOG = LoggerFactory.getLogger(IngressHealth.class);
  private static final int TOLERANCES_PER_EVICTION_TIMEOUT = 64;

  /**
   * The commit time shows how slow and noisy the network and hosts are, whatever an ingress does.
   */
  private static final int TOLERANCE_IN_COMMIT_TIMES = 5;

  private static final long PEAK_TIME_CONSTANT_NS = 2_000_000_000;
  private static final long MIN_HOLD_DOWN_NS = 5_000_000_000L;
  private static final long DOUBTFUL_CLOCK_DELAY_NS = 1_000_000_000;

  private static final long USUAL_LOAD_PERIOD_NS = 20_000_000_000L;

  /** Only a drain can measure a link's capacity. A surge beyond this is presumed to exceed it. */
  private static final double CAPACITY_IN_USUAL_SHARES = 3;

  private static final double MIN_CAPACITY_BYTES_PER_NS = 0.001;

  /** The utilization at which a worker's frames start to queue. */
  private static final double MAX_UTILIZATION = 0.8;

  /** The burst of resent orders that follows a drain is shorter than this. */
  private static final int REVIEW_TIME_IN_WINDOWS = 4;

  /** For this long, a drain that did not help is not repeated at a similar load. */
  private static final long FAILED_DRAIN_MEMORY_NS = 60_000_000_000L;

  /** The workers of one ingress. */
  private static final class Ingress {
    final String name;
    final PeerHealth.Node node;
    final List<Source> sources = new ArrayList<>();
    double bytesPerNs;
    long peakDelayNs;
    long delayNs;

    /** For how long the leader has been reading from at least one worker. */
    long unpausedNs;

    boolean isConnected;
    boolean isDrained;

    /** Whether no worker is silent, disconnected or stopping. */
    boolean isAvailable;

    /** The sum over the workers. */
    double utilization;

    /** The recent peak of the delay at the start of the drain, which the others must stay below. */
    long drainDelayNs;

    long unhelpfulNs;
    double failedDrainBytesPerNs;
    long sinceFailedDrainNs = FAILED_DRAIN_MEMORY_NS;

    Ingress(String name, PeerHealth.Node node) {
      this.name = name;
      this.node = node;
    }

    boolean isClockDoubtful() {
      for (int index = 0; index < sources.size(); index++) {
        SourceLink link = sources.get(index).getOpenLink();
        if (link != null && link.isClockDoubtful()) {
          return true;
        }
      }
      return false;
    }

    String describeMeasurements() {
      return isConnected
          ? "%s lags by %d us at %d kB/s and a utilization of %d%%%s"
              .formatted(
                  name,
                  delayNs / 1000,
                  Math.round(bytesPerNs * 1e6),
                  Math.round(100 * utilization / sources.size()),
                  isClockDoubtful() ? " and doubts its clock" : "")
          : name + " is disconnected";
    }
  }

  private final PeerHealth health;
  private final SequencerCounters counters;
  private final List<Ingress> ingresses = new ArrayList<>();
  private final long windowNs;
  private double usualBytesPerNs;
  private double totalBytesPerNs;
  private boolean isAnyExcluded;
  private int doubtfulClockCount;

  IngressHealth(long evictionTimeoutNs, SequencerCounters counters) {
    this.counters = counters;
    windowNs = evictionTimeoutNs;
    health =
        new PeerHealth(
            evictionTimeoutNs / TOLERANCES_PER_EVICTION_TIMEOUT, windowNs, MIN_HOLD_DOWN_NS);
  }

  /** Adds a source that has resumed. Its earlier connection's lag no longer counts. */
  void addSource(Source source, String ingressName) {
    Ingress ingress =
        ingresses.stream().filter(it -> it.name.equals(ingressName)).findAny().orElse(null);
    if (ingress == null) {
      ingress = new Ingress(ingressName, health.addNode());
      ingresses.add(ingress);
    }
    ingress.sources.remove(source);
    ingress.sources.add(source);
    ingress.node.clearExclusion();
  }

  /**
   * Sets {@link Source#isExcluded}.
   *
   * @param wasLeaderIdle whether the leader has waited for input since the last call. Otherwise the
   *     lag is the leader's own
   */
  void updateSources(long elapsedNs, long usualCommitNs, boolean wasLeaderIdle) {

    isAnyExcluded = false;
    doubtfulClockCount = 0;
    for (int index = 0; index < ingresses.size(); index++) {
      isAnyExcluded |= ingresses.get(index).isConnected && ingresses.get(index).node.isExcluded();
      doubtfulClockCount += ingresses.get(index).isClockDoubtful() ? 1 : 0;
    }
    // The delays of taking over an ingress's gateways must not readmit it.
    health.setToleranceNs(
        Math.max(
                windowNs / TOLERANCES_PER_EVICTION_TIMEOUT,
                TOLERANCE_IN_COMMIT_TIMES * usualCommitNs)
            + (isAnyExcluded ? 0 : findSecondHighestPeakNs()));
    totalBytesPerNs = 0;
    boolean isAnyLagging = false;
    for (int index = 0; index < ingresses.size(); index++) {
      isAnyLagging |= measureIngress(ingresses.get(index), elapsedNs) > windowNs / 8;
      totalBytesPerNs += ingresses.get(index).bytesPerNs;
    }
    // A load that arrived together with the lag may be its cause, so it becomes usual only slowly.
    long periodNs = isAnyLagging ? USUAL_LOAD_PERIOD_NS : windowNs;
    usualBytesPerNs += (totalBytesPerNs - usualBytesPerNs) * elapsedNs / (periodNs + elapsedNs);
    health.updateNodes(wasLeaderIdle ? elapsedNs : 0);
    for (int index = 0; index < ingresses.size(); index++) {
      Ingress ingress = ingresses.get(index);
      ingress.sinceFailedDrainNs += elapsedNs;
      String objection =
          ingress.node.isExcluded() ? reviewDrain(ingress, wasLeaderIdle ? elapsedNs : 0) : null;
      if (objection != null) {
        ingress.node.revokeExclusion();
      }
      applyExclusion(ingress, objection);
    }
  }

  /** Returns why {@code ingress} must not be drained, or no longer; or null. */
  private @Nullable String reviewDrain(Ingress ingress, long elapsedNs) {
    int workerCount = 0;
    double utilization = 0;
    double bytesPerNs = 0;
    long delayNs = 0;
    for (int index = 0; index < ingresses.size(); index++) {
      Ingress other = ingresses.get(index);
      if (other.isAvailable && !other.node.isExcluded()) {
        workerCount += other.sources.size();
        utilization += other.utilization;
        bytesPerNs += other.bytesPerNs;
        delayNs = Math.max(delayNs, other.delayNs);
      }
    }
    if (workerCount == 0) {
      return "no other ingress is available";
    }
    if (hasClockFault(ingress)) {
      ingress.drainDelayNs = Long.MAX_VALUE;
      return null;
    }
    if (!ingress.isDrained && ingress.sources.stream().noneMatch(Source::isAvailable)) {
      return "it has failed, and is not slow";
    }
    if (!ingress.isDrained) {
      ingress.drainDelayNs = ingress.peakDelayNs;
      // The first estimate is too high if its host is slow, and the second if the others are idle.
      double movedUtilization =
          Math.min(
              ingress.utilization,
              utilization * ingress.bytesPerNs / Math.max(Double.MIN_NORMAL, bytesPerNs));
      boolean hasFailedBefore =
          ingress.sinceFailedDrainNs < FAILED_DRAIN_MEMORY_NS
              && totalBytesPerNs >= ingress.failedDrainBytesPerNs / 2;
      return hasFailedBefore || utilization + movedUtilization > MAX_UTILIZATION * workerCount
          ? "the others have no spare capacity"
          : null;
    }
    ingress.unhelpfulNs =
        Math.max(
            0, ingress.unhelpfulNs + (delayNs > ingress.drainDelayNs ? elapsedNs : -elapsedNs));
    if (ingress.unhelpfulNs < REVIEW_TIME_IN_WINDOWS * windowNs) {
      return null;
    }
    return "the others now lag by more than its " + ingress.drainDelayNs / 1000 + " us";
  }

  private boolean hasClockFault(Ingress ingress) {
    return ingress.isClockDoubtful() && 2 * doubtfulClockCount <= ingresses.size();
  }

  /**
   * A delay that two ingresses have recently had, as while their code is cold, is not one's fault.
   */
  private long findSecondHighestPeakNs() {
    long highestNs = 0;
    long secondHighestNs = 0;
    for (int index = 0; index < ingresses.size(); index++) {
      long peakNs = ingresses.get(index).peakDelayNs;
      secondHighestNs = Math.max(secondHighestNs, Math.min(highestNs, peakNs));
      highestNs = Math.max(highestNs, peakNs);
    }
    return secondHighestNs;
  }

  /** Returns the ingress's delay, or -1 if it is not connected. */
  private long measureIngress(Ingress ingress, long elapsedNs) {
    long delayNs = -1;
    long receivedLength = 0;
    boolean isPaused = true;
    ingress.isAvailable = true;
    ingress.utilization = 0;
    for (int index = 0; index < ingress.sources.size(); index++) {
      Source source = ingress.sources.get(index);
      SourceLink link = source.getOpenLink();
      if (link != null) {
        // The leader's flow control explains the rest of a round trip.
        delayNs =
            Math.max(
                delayNs, source.isPaused ? 0 : Math.min(ingress.unpausedNs, link.getRoundTripNs()));
        isPaused &= source.isPaused;
        ingress.utilization += link.getUtilization();
      }
      ingress.isAvailable &= source.isAvailable();
      receivedLength += source.receivedLength;
      source.receivedLength = 0;
    }
    ingress.isConnected = delayNs >= 0;
    ingress.delayNs = delayNs;
    ingress.unpausedNs = isPaused ? 0 : ingress.unpausedNs + elapsedNs;
    ingress.peakDelayNs =
        Math.max(
            delayNs, ingress.peakDelayNs - ingress.peakDelayNs * elapsedNs / PEAK_TIME_CONSTANT_NS);
    if (!ingress.isConnected) {
      ingress.node.clearDelay();
    } else if (hasClockFault(ingress)) {
      ingress.node.setDelayNs(DOUBTFUL_CLOCK_DELAY_NS);
    } else if (isAnyExcluded && !ingress.node.isExcluded() && delayNs < 2 * windowNs) {
      // The lag that taking over gateways causes must not move them again.
      ingress.node.setDelayNs(0);
    } else {
      ingress.node.setDelayNs(delayNs);
    }
    ingress.bytesPerNs = (ingress.bytesPerNs * windowNs + receivedLength) / (windowNs + elapsedNs);
    // Nor must the burst of their resent orders end the exclusion.
    ingress.node.setLoad(
        isAnyExcluded ? 0 : ingress.bytesPerNs,
        MIN_CAPACITY_BYTES_PER_NS + CAPACITY_IN_USUAL_SHARES * usualBytesPerNs / ingresses.size());
    return delayNs;
  }

  private void applyExclusion(Ingress ingress, @Nullable String objection) {
    if (ingress.isDrained != ingress.node.isExcluded()) {
      ingress.isDrained = ingress.node.isExcluded();
      if (!ingress.isDrained && ingress.unhelpfulNs >= windowNs) {
        ingress.sinceFailedDrainNs = 0;
        ingress.failedDrainBytesPerNs = totalBytesPerNs;
      }
      ingress.unhelpfulNs = 0;
      (ingress.isDrained ? counters.drainCount : counters.readmissionCount).incrementAndGet();
      LOG.warn(
          "{} ingress {}: {}{}",
          ingress.isDrained ? "Draining" : "Readmitting",
          ingress.name,
          objection == null ? "" : objection + "; ",
          ingresses.stream().map(Ingress::describeMeasurements).collect(Collectors.joining("; ")));
    }
    for (int index = 0; index < ingress.sources.size(); index++) {
      Source source = ingress.sources.get(index);
      source.isLagging = ingress.node.isLagging();
      source.isExcluded = ingress.isDrained;
    }
  }
}
