package org.bilbrook.core.clock;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The backward step by which strict_reported_bounds may lower a frame's stamps. */
class RepairStepTest {
  @ParameterizedTest
  @CsvSource({"80, 1", "80, 2", "80, 100", "400, 1", "400, 3"})
  void signalledJitterIsNoRepair(double jitterUs, int framesPerSignal) {
    var gateway = new SimulatedGateway(7, new ClockSettings(60_000, 5_000_000, true));
    gateway.isFitted = true;
    gateway.offsetUs = timeS -> 0;
    gateway.jitterUs = timeS -> jitterUs;
    gateway.jitterShape = random -> 2 * random.nextDouble() - 1;
    gateway.reportedBoundUs = timeS -> 1.05 * jitterUs;

    int repairCount = 0;
    for (int frame = 0; frame < 5000; frame++) {
      gateway.stepCount += frame % framesPerSignal == 0 ? 1 : 0;
      gateway.runUntil(gateway.getTimeS() + 0.0005);
      repairCount += gateway.estimator.getRepairStepNs() > 0 ? 1 : 0;
    }

    assertEquals(0, repairCount);
  }

  @ParameterizedTest
  @CsvSource({"3, 100", "20, 400"})
  void signalledStepBeyondJitterIsRepair(double jitterUs, double stepUs) {
    var gateway = new SimulatedGateway(7, new ClockSettings(60_000, 5_000_000, true));
    gateway.isFitted = true;
    gateway.offsetUs = timeS -> stepUs;
    gateway.jitterUs = timeS -> jitterUs;
    gateway.jitterShape = random -> 2 * random.nextDouble() - 1;
    gateway.reportedBoundUs = timeS -> stepUs + 2 * jitterUs;
    gateway.runUntil(4);

    gateway.offsetUs = timeS -> 0;
    gateway.stepCount++;
    gateway.runUntil(gateway.getTimeS() + 0.0005);

    assertEquals(1e3 * stepUs, (double) gateway.estimator.getRepairStepNs(), 2e3 * jitterUs);
  }
}
