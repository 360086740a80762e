package org.bilbrook.tools.load;

import java.util.List;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;
import org.agrona.concurrent.NanoClock;
import org.bilbrook.tools.network.ActiveFault;
import org.bilbrook.tools.network.ClientTimeline;
import org.bilbrook.tools.network.DedicatedNetwork;
import org.bilbrook.tools.network.ImpairedNetwork;
import org.bilbrook.tools.network.Peers;
import org.bilbrook.tools.network.SendThrottle;
import org.bilbrook.tools.network.TimerQueue;
import org.bilbrook.tools.scenario.Workload;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.NioNetwork;

/** What all clients of one load thread share. Confined to that thread once it has started. */
final class ThreadContext {
  private static final long MAX_LATENESS_NS = 100_000_000_000L;

  private final Histogram lateness = createLatenessHistogram();
  private final Workload workload;
  private final Network realNetwork;
  private final TimerQueue timerQueue;
  private final Consumer<String> clientErrorHandler;
  private final long warmupNs;
  private volatile long measurementStartNs = Long.MAX_VALUE;
  private volatile List<ActiveFault> dedicatedFaults = List.of();
  private boolean hasUnflushedEvents;

  /** The clock of {@code realNetwork} is the true clock. */
  ThreadContext(Workload workload, Network realNetwork, Consumer<String> clientErrorHandler) {
    this.workload = workload;
    this.realNetwork = realNetwork;
    this.clientErrorHandler = clientErrorHandler;
    timerQueue = new TimerQueue(realNetwork.getClock());
    warmupNs = workload.getScenario().warmupNs();
  }

  static Histogram createLatenessHistogram() {
    return new Histogram(MAX_LATENESS_NS, 2);
  }

  /** Records how long after it was due a gateway got its turn; warm-up is left out. */
  void recordLateness(long nowNs, long latenessNs) {
    if (nowNs >= measurementStartNs) {
      lateness.recordValue(Math.min(latenessNs, MAX_LATENESS_NS));
    }
  }

  Histogram copyLateness() {
    return lateness.copy();
  }

  Workload getWorkload() {
    return workload;
  }

  Network getRealNetwork() {
    return realNetwork;
  }

  NanoClock getTrueClock() {
    return realNetwork.getClock();
  }

  TimerQueue getTimerQueue() {
    return timerQueue;
  }

  ImpairedNetwork createNetwork(ClientTimeline timeline) {
    return new ImpairedNetwork(realNetwork, timerQueue, timeline);
  }

  /** Creates the network of a client that has this context and its thread to itself. */
  Network createDedicatedNetwork(ClientTimeline timeline) {
    return new DedicatedNetwork(
        new NioNetwork(getTrueClock()),
        timeline,
        Peers.UNKNOWN,
        new SendThrottle(),
        () -> dedicatedFaults);
  }

  /** Replaces the faults of the dedicated network. Thread-safe. */
  void setDedicatedFaults(List<ActiveFault> faults) {
    dedicatedFaults = faults;
  }

  void setMeasurementStartNs(long timeNs) {
    measurementStartNs = timeNs;
  }

  long getMeasurementStartNs() {
    return measurementStartNs;
  }

  /** Scenario time is paused at the start of warm-up while the clients log on. */
  long toScenarioTimeNs(long trueTimeNs) {
    return Math.max(trueTimeNs - measurementStartNs, -warmupNs);
  }

  /** Reports that a client has ended by itself. */
  void reportClientError(String message) {
    clientErrorHandler.accept(message);
  }

  void markUnflushedEvents() {
    hasUnflushedEvents = true;
  }

  /** Returns whether an event was recorded since the previous call. */
  boolean takeUnflushedEvents() {
    boolean hadEvents = hasUnflushedEvents;
    hasUnflushedEvents = false;
    return hadEvents;
  }
}
