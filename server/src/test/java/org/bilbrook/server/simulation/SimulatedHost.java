package org.bilbrook.server.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.agrona.concurrent.NanoClock;
import org.bilbrook.transport.SimulatedNetwork;
import org.bilbrook.transport.Simulation;

/** A machine with its own clocks, which runs one node or client. Each network is one thread. */
abstract class SimulatedHost {
  static final long EPOCH_NS = 1_800_000_000_000_000_000L;

  private static final long MAX_UPTIME_NS = 1_000_000_000_000L;
  private static final double MAX_DRIFT = 30e-6;

  final SimulatedCluster cluster;
  final Simulation simulation;
  final Random random;
  final String name;
  final NanoClock monotonicClock;
  private final List<SimulatedNetwork> networks = new ArrayList<>();
  private long clockOffsetNs;
  private long clockErrorNs;
  private long monotonicStepNs;

  SimulatedHost(SimulatedCluster cluster, String name) {
    this.cluster = cluster;
    this.name = name;
    simulation = cluster.simulation;
    random = simulation.getRandom();
    long offsetNs = random.nextLong(-MAX_UPTIME_NS, MAX_UPTIME_NS);
    double rate = 1 + random.nextDouble(-MAX_DRIFT, MAX_DRIFT);
    monotonicClock = () -> offsetNs + monotonicStepNs + (long) (simulation.getTimeNs() * rate);
  }

  /** Starts a process that has no memory of earlier ones. */
  abstract void start();

  /** Returns the largest error that a fault may give the real-time clock. */
  abstract long getMaxClockErrorNs();

  void crash() {
    networks.forEach(SimulatedNetwork::close);
    networks.clear();
  }

  final boolean isRunning() {
    networks.removeIf(SimulatedNetwork::isClosed);
    return !networks.isEmpty();
  }

  void setPaused(boolean isPaused) {
    networks.forEach(network -> network.setPaused(isPaused));
  }

  final void pauseRandomThread() {
    if (isRunning()) {
      networks.get(random.nextInt(networks.size())).setPaused(true);
    }
  }

  /** Ends every fault of this host except the error of its clock. */
  void repair() {
    setPaused(false);
    if (!isRunning()) {
      start();
    }
  }

  /** Sets the part of the real-time clock's error that no step changes. */
  final void setClockOffsetNs(long clockOffsetNs) {
    this.clockOffsetNs = clockOffsetNs;
  }

  /** Steps the real-time clock to a random error. */
  final void stepClock() {
    long maxErrorNs = getMaxClockErrorNs();
    clockErrorNs = random.nextLong(-maxErrorNs, maxErrorNs + 1);
  }

  /** Changes the monotonic clock, as the migration of a paused virtual machine can. */
  final void stepMonotonicClock(long stepNs) {
    monotonicStepNs += stepNs;
  }

  final boolean hasMonotonicStep() {
    return monotonicStepNs != 0;
  }

  final long getRealTimeNs() {
    return EPOCH_NS + simulation.getTimeNs() + clockOffsetNs + clockErrorNs;
  }

  final SimulatedNetwork createNetwork() {
    networks.add(openNetwork());
    return networks.getLast();
  }

  SimulatedNetwork openNetwork() {
    return simulation.createNetwork(name, name, monotonicClock);
  }

  final Random createRandom() {
    return new Random(random.nextLong());
  }

  @Override
  public final String toString() {
    return name;
  }
}
