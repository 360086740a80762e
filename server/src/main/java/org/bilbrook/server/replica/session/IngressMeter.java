package org.bilbrook.server.replica.session;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.bilbrook.core.health.LagDetector;
import org.bilbrook.core.health.NodeGroup;
import org.bilbrook.core.health.NodeReport;
import org.bilbrook.core.health.NodeReport.Condition;

/**
 * Measures the ingresses for the placement function, and applies its drains to their sources. An
 * ingress's delay is the round trip of the leader's status messages, whose replies queue behind the
 * fragments. No firm can lengthen it by holding a window open. See journal/peer-health.md.
 */
public final class IngressMeter {
  private static final int TOLERANCES_PER_EVICTION_TIMEOUT = 64;

  /**
   * The commit time shows how slow and noisy the network and hosts are, whatever an ingress does.
   */
  private static final int TOLERANCE_IN_COMMIT_TIMES = 5;

  private static final long DOUBTFUL_CLOCK_DELAY_NS = 1_000_000_000;
  private static final long USUAL_LOAD_PERIOD_NS = 20_000_000_000L;

  /** The queues of an overload also run empty at times, but not for this long. */
  private static final long MIN_PUNCTUAL_PERIOD_NS = 2_000_000_000;

  /** Only a drain can measure a link's capacity. A surge beyond this is presumed to exceed it. */
  private static final double CAPACITY_IN_USUAL_SHARES = 3;

  private static final double SURGE_FACTOR = 1.25;
  private static final double MIN_CAPACITY_BYTES_PER_NS = 0.001;

  /** The workers of one ingress. */
  private static final class Ingress {
    final String name;
    final LagDetector.Node node;
    final List<Source> sources = new ArrayList<>();
    double bytesPerNs;
    double usualBytesPerNs;

    /** For how long the leader has been reading from at least one worker. */
    long unpausedNs;

    double busyWorkerCount;

    /** The workers that are neither silent, disconnected nor stopping. */
    int availableWorkerCount;

    int sessionCount;

    Ingress(String name, LagDetector.Node node) {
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
  }

  private final LagDetector detector;
  private final Predicate<String> isDrained;
  private final Consumer<List<NodeReport>> reportConsumer;
  private final List<Ingress> ingresses = new ArrayList<>();
  private final long windowNs;
  private double usualBytesPerNs;
  private int doubtfulClockCount;
  private long untilReportNs;
  private long sinceLagNs = MIN_PUNCTUAL_PERIOD_NS;

  /**
   * Creates the meter of one leadership.
   *
   * @param isDrained tells whether the log has a drain of the ingress with a given name
   */
  public IngressMeter(
      long evictionTimeoutNs,
      Predicate<String> isDrained,
      Consumer<List<NodeReport>> reportConsumer) {
    this.isDrained = isDrained;
    this.reportConsumer = reportConsumer;
    windowNs = evictionTimeoutNs;
    // Until every source has had the time to resume, a drained ingress could seem to be the last.
    untilReportNs = evictionTimeoutNs;
    detector = new LagDetector(windowNs / TOLERANCES_PER_EVICTION_TIMEOUT, windowNs, true);
  }

  /** Adds a source that has resumed. Its earlier connection's lag no longer counts. */
  public void addSource(Source source, String ingressName) {
    Ingress ingress =
        ingresses.stream().filter(it -> it.name.equals(ingressName)).findAny().orElse(null);
    if (ingress == null) {
      ingress = new Ingress(ingressName, detector.addNode());
      ingresses.add(ingress);
    }
    ingress.sources.remove(source);
    ingress.sources.add(source);
    ingress.node.clearLag();
    source.isExcluded = isDrained.test(ingressName);
  }

  /**
   * Sets {@link Source#isExcluded} and {@link Source#isLagging}, and publishes the reports.
   *
   * @param wasLeaderIdle whether the leader has waited for input since the last call. Otherwise the
   *     lag is the leader's own
   */
  public void updateSources(long elapsedNs, long usualCommitNs, boolean wasLeaderIdle) {
    detector.setToleranceNs(
        Math.max(
            windowNs / TOLERANCES_PER_EVICTION_TIMEOUT, TOLERANCE_IN_COMMIT_TIMES * usualCommitNs));
    boolean isAnyLagging = false;
    doubtfulClockCount = 0;
    for (int index = 0; index < ingresses.size(); index++) {
      doubtfulClockCount += ingresses.get(index).isClockDoubtful() ? 1 : 0;
    }
    for (int index = 0; index < ingresses.size(); index++) {
      isAnyLagging |= measureIngress(ingresses.get(index), elapsedNs) > windowNs / 8;
    }
    // A load that arrived together with the lag may be its cause, so it becomes usual only slowly.
    sinceLagNs = isAnyLagging ? 0 : sinceLagNs + elapsedNs;
    long periodNs = sinceLagNs < MIN_PUNCTUAL_PERIOD_NS ? USUAL_LOAD_PERIOD_NS : windowNs;
    usualBytesPerNs = 0;
    detector.updateNodes(wasLeaderIdle ? elapsedNs : 0);
    for (int index = 0; index < ingresses.size(); index++) {
      Ingress ingress = ingresses.get(index);
      ingress.usualBytesPerNs +=
          (ingress.bytesPerNs - ingress.usualBytesPerNs) * elapsedNs / (periodNs + elapsedNs);
      usualBytesPerNs += ingress.usualBytesPerNs;
      applyState(ingress);
    }
    untilReportNs -= elapsedNs;
    if (untilReportNs <= 0) {
      untilReportNs = SourceLink.STATUS_INTERVAL_NS;
      reportConsumer.accept(ingresses.stream().map(this::createReport).toList());
    }
  }

  /** Returns the ingress's delay, or -1 if it is not connected. */
  private long measureIngress(Ingress ingress, long elapsedNs) {
    long delayNs = -1;
    long receivedLength = 0;
    boolean isPaused = true;
    ingress.busyWorkerCount = 0;
    ingress.availableWorkerCount = 0;
    ingress.sessionCount = 0;
    for (int index = 0; index < ingress.sources.size(); index++) {
      Source source = ingress.sources.get(index);
      SourceLink link = source.getOpenLink();
      if (link != null) {
        // The leader's flow control explains the rest of a round trip.
        delayNs =
            Math.max(
                delayNs, source.isPaused ? 0 : Math.min(ingress.unpausedNs, link.getRoundTripNs()));
        isPaused &= source.isPaused;
        ingress.busyWorkerCount += link.getUtilization();
      }
      ingress.availableWorkerCount += source.isAvailable() ? 1 : 0;
      ingress.sessionCount += source.sessionCount;
      receivedLength += source.receivedLength;
      source.receivedLength = 0;
    }
    ingress.unpausedNs = isPaused ? 0 : ingress.unpausedNs + elapsedNs;
    ingress.bytesPerNs = (ingress.bytesPerNs * windowNs + receivedLength) / (windowNs + elapsedNs);
    ingress.node.setClientCount(ingress.sessionCount);
    if (delayNs < 0) {
      ingress.node.clearDelay();
    } else {
      ingress.node.setDelayNs(hasClockFault(ingress) ? DOUBTFUL_CLOCK_DELAY_NS : delayNs);
    }
    return delayNs;
  }

  private void applyState(Ingress ingress) {
    boolean isExcluded = isDrained.test(ingress.name);
    ingress.node.setDrained(isExcluded);
    for (int index = 0; index < ingress.sources.size(); index++) {
      Source source = ingress.sources.get(index);
      source.isLagging = ingress.node.isLagging();
      source.isExcluded = isExcluded;
    }
  }

  private boolean hasClockFault(Ingress ingress) {
    return ingress.isClockDoubtful() && 2 * doubtfulClockCount <= ingresses.size();
  }

  private NodeReport createReport(Ingress ingress) {
    Condition condition = Condition.HEALTHY;
    if (ingress.availableWorkerCount == 0) {
      condition = Condition.UNAVAILABLE;
    } else if (ingress.node.isSlow()) {
      condition = hasClockFault(ingress) ? Condition.FAULTY : Condition.SLOW;
    }
    return new NodeReport(
        ingress.name,
        NodeGroup.INGRESS,
        condition,
        ingress.node.describeLag(),
        new NodeReport.Load(
            ingress.sessionCount,
            ingress.bytesPerNs,
            MIN_CAPACITY_BYTES_PER_NS
                + CAPACITY_IN_USUAL_SHARES * usualBytesPerNs / ingresses.size(),
            ingress.busyWorkerCount,
            Math.max(1, ingress.availableWorkerCount),
            ingress.bytesPerNs
                > Math.max(MIN_CAPACITY_BYTES_PER_NS, SURGE_FACTOR * ingress.usualBytesPerNs)),
        0,
        hasClockFault(ingress) ? "it doubts its clock" : "its replies to the leader are late");
  }
}
