package org.bilbrook.log;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import org.bilbrook.log.consensus.ConsensusLimits;
import org.bilbrook.transport.Simulation;
import org.junit.jupiter.api.Test;

/** The peak rate over flows that each carry 42 MB/s, with a round trip of 3 ms, in virtual time. */
class ReplicationFlowTest {
  private static final List<String> NAMES = List.of("replica-0", "replica-1", "replica-2");
  private static final int SEGMENT_LENGTH = 4 << 20;
  private static final int ENTRY_LENGTH = 52_500;
  private static final long ENTRY_INTERVAL_NS = 500_000;
  private static final int ENTRY_COUNT = 600;

  @Test
  void defaultFlowsCarryPeakRate() {
    double rateBytes = measureCommitRateBytes(ConsensusLimits.DEFAULTS.flowCount());

    assertTrue(rateBytes > 100e6, "rateBytes is " + rateBytes);
  }

  @Test
  void oneFlowFallsBehind() {
    double rateBytes = measureCommitRateBytes(1);

    assertTrue(rateBytes < 45e6, "rateBytes is " + rateBytes);
  }

  private static double measureCommitRateBytes(int flowCount) {
    var simulation = new Simulation(1);
    simulation.setDelay(1_400_000, 200_000);
    simulation.setSocketBufferLength(64 << 10);
    var history = new CommitHistory();
    var applications = new ArrayList<TestApplication>();
    ConsensusLimits defaults = ConsensusLimits.DEFAULTS;
    for (String name : NAMES) {
      var replica =
          new SimulatedReplica(
              simulation, name, NAMES, SimulatedLogCluster.SETTINGS, SEGMENT_LENGTH);
      replica.setLimits(
          new ConsensusLimits(flowCount, defaults.fragmentLength(), defaults.demotionTimeoutNs()));
      applications.add(new TestApplication(history, replica.start(), simulation.getRandom()));
    }
    long timeoutNs = SimulatedLogCluster.toNanos(5000);
    simulation.runUntil(
        () -> {
          applications.forEach(TestApplication::poll);
          return history.getLeadershipCount() > 0;
        },
        timeoutNs);
    TestApplication leader =
        applications.stream().filter(TestApplication::isLeader).findFirst().orElseThrow();
    long startNs = simulation.getTimeNs();
    for (int proposedCount = 0; history.getCommitCount() < ENTRY_COUNT; simulation.runStep()) {
      long elapsedNs = simulation.getTimeNs() - startNs;
      assertTrue(elapsedNs < timeoutNs, "only " + history.getCommitCount() + " entries committed");
      if (elapsedNs >= proposedCount * ENTRY_INTERVAL_NS && leader.proposeEntry(ENTRY_LENGTH)) {
        proposedCount++;
      }
      applications.forEach(TestApplication::poll);
    }
    return 1e9 * ENTRY_COUNT * ENTRY_LENGTH / (simulation.getTimeNs() - startNs);
  }
}
