package org.bilbrook.server.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import org.bilbrook.log.LogStatus;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.transport.Simulation;

/** A trading cluster with default settings, into which a test injects its own faults. */
final class ScriptedRun {
  static final long MILLISECOND_NS = 1_000_000;
  private static final long STEP_NS = 250_000;

  final Simulation simulation;
  final SimulatedCluster cluster;

  ScriptedRun(Path directory) throws IOException {
    this(
        ClusterTemplate.create(directory, LocalTopology.createDefault()),
        900_001,
        RunLimits.DEFAULTS);
  }

  ScriptedRun(ClusterTemplate template, long seed, RunLimits limits) {
    simulation = new Simulation(seed);
    simulation.setTickNs(1);
    cluster = new SimulatedCluster(simulation, template, limits, PlantedBug.NONE);
    runForMs(4000);
    assertTrading();
  }

  ReplicaHost findLeader() {
    return cluster.replicas.stream()
        .filter(it -> it.isRunning() && it.log.getLog().getStatus().role() == LogStatus.Role.LEADER)
        .max(Comparator.comparingLong(it -> it.log.getLog().getStatus().term()))
        .orElseThrow(() -> new AssertionError("no leader\n" + cluster.describeState()));
  }

  long getTerm() {
    return findLeader().log.getLog().getStatus().term();
  }

  void runForMs(long durationMs) {
    long endNs = simulation.getTimeNs() + durationMs * MILLISECOND_NS;
    while (simulation.getTimeNs() < endNs) {
      runStep();
    }
  }

  void runStep() {
    simulation.runStep();
    simulation.advanceTime(STEP_NS);
  }

  /**
   * Runs for 200 ms, in which every running client must trade without a refusal or a late batch.
   */
  void assertTrading() {
    long startNs = simulation.getTimeNs();
    assertTrue(
        checkTrading(),
        () -> "no steady trading since " + startNs + " ns\n" + cluster.describeState());
  }

  /** Returns whether a period of {@link #assertTrading} begins within {@code timeoutMs}. */
  boolean awaitTrading(long timeoutMs) {
    long deadlineNs = simulation.getTimeNs() + timeoutMs * MILLISECOND_NS;
    while (simulation.getTimeNs() <= deadlineNs) {
      if (checkTrading()) {
        return true;
      }
    }
    return false;
  }

  private boolean checkTrading() {
    long startNs = simulation.getTimeNs();
    runForMs(200);
    return cluster.hasTradedSince(startNs) && cluster.checker.getLastDegradationTimeNs() < startNs;
  }

  void assertPromisesKept() {
    cluster.gateways.forEach(GatewayHost::stopSubmitting);
    runForMs(1000);
    cluster.checker.verifyHistory();
    assertEquals(List.of(), simulation.getHandlerErrors());
    assertEquals(List.of(), cluster.checker.getViolations());
  }
}
