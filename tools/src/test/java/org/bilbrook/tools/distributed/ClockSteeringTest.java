package org.bilbrook.tools.distributed;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.SplittableRandom;
import org.bilbrook.tools.load.TrueClock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClockSteeringTest {
  /** The reference is 40 ms ahead and 60 ppm fast; queueing adds a mean of 500 us to each leg. */
  @ParameterizedTest
  @CsvSource({"300000, 300000, 60000", "100000, 500000, 260000"})
  void boundsItsErrorOnAnyPath(long uplinkNs, long downlinkNs, long maxErrorNs) {
    var clock = new TrueClock();
    var steering = new ClockSteering(clock, ClockSteering.OSCILLATOR_RATE_ERROR);
    var random = new SplittableRandom(1);
    long startHostNs = System.nanoTime();
    long startReferenceNs = clock.toTrueTimeNs(startHostNs) + 40_000_000;
    long largestErrorNs = 0;

    for (long sendNs = 0; sendNs < 60_000_000_000L; sendNs += 5_000_000) {
      long arrivalNs = sendNs + uplinkNs + (long) (500_000 * random.nextExponential());
      long receiveNs = arrivalNs + downlinkNs + (long) (500_000 * random.nextExponential());
      long referenceNs = startReferenceNs + (long) (arrivalNs * (1 + 60e-6));
      steering.addExchange(startHostNs + sendNs, referenceNs, 0, startHostNs + receiveNs);
      if (steering.isLocked()) {
        long errorNs = Math.abs(clock.toTrueTimeNs(startHostNs + arrivalNs) - referenceNs);
        largestErrorNs = Math.max(largestErrorNs, errorNs);
      }
    }

    assertTrue(steering.isLocked());
    assertTrue(largestErrorNs <= maxErrorNs, "error " + largestErrorNs);
    assertTrue(largestErrorNs <= steering.getUncertaintyNs());
    assertTrue(steering.getUncertaintyNs() < 800_000, "uncertainty " + steering.getUncertaintyNs());
  }

  /** From 20 s on the uplink queues for 3 ms, and the reference is steered at 80 ppm. */
  @Test
  void followsSteeredReferenceButNotCongestion() {
    var clock = new TrueClock();
    var steering = new ClockSteering(clock, ClockSteering.OSCILLATOR_RATE_ERROR);
    var random = new SplittableRandom(2);
    long startHostNs = System.nanoTime();
    long largestErrorNs = 0;

    for (long sendNs = 0; sendNs < 80_000_000_000L; sendNs += 5_000_000) {
      long congestedNs = Math.max(0, sendNs - 20_000_000_000L);
      long queueingNs = congestedNs > 0 ? 3_000_000 : 0;
      long arrivalNs = sendNs + 500_000 + queueingNs + (long) (500_000 * random.nextExponential());
      long receiveNs = arrivalNs + 500_000 + (long) (500_000 * random.nextExponential());
      long steeringNs = 1_800_000_000_000_000_000L + (long) (congestedNs * 80e-6);
      long referenceNs = (long) (arrivalNs * (1 - 30e-6)) + steeringNs;
      steering.addExchange(startHostNs + sendNs, referenceNs, steeringNs, startHostNs + receiveNs);
      if (steering.isLocked()) {
        long errorNs = Math.abs(clock.toTrueTimeNs(startHostNs + arrivalNs) - referenceNs);
        largestErrorNs = Math.max(largestErrorNs, errorNs);
      }
    }

    assertTrue(largestErrorNs <= 100_000, "error " + largestErrorNs);
  }

  /** Both legs queue for 30 ms from 20 s to 80 s, and the reference's rate changes at 50 s. */
  @ParameterizedTest
  @CsvSource({"0, 1000000", "8e-6, 1200000", "-90e-6, 10000000"})
  void boundsItsErrorAcrossCongestion(double rateChange, long maxUncertaintyNs) {
    var clock = new TrueClock();
    var steering = new ClockSteering(clock, ClockSteering.OSCILLATOR_RATE_ERROR);
    var random = new SplittableRandom(3);
    long startHostNs = System.nanoTime();
    long largestErrorNs = 0;

    for (long sendNs = 0; sendNs < 82_000_000_000L; sendNs += 10_000_000) {
      long legNs = sendNs > 20_000_000_000L && sendNs < 80_000_000_000L ? 30_500_000 : 500_000;
      long arrivalNs = sendNs + legNs + (long) (500_000 * random.nextExponential());
      long receiveNs = arrivalNs + legNs + (long) (500_000 * random.nextExponential());
      long referenceNs =
          1_800_000_000_000_000_000L
              + (long) (arrivalNs * (1 + 25e-6))
              + (long) (Math.max(0, arrivalNs - 50_000_000_000L) * rateChange);
      steering.addExchange(startHostNs + sendNs, referenceNs, 0, startHostNs + receiveNs);
      if (steering.isLocked()) {
        long errorNs = Math.abs(clock.toTrueTimeNs(startHostNs + arrivalNs) - referenceNs);
        largestErrorNs = Math.max(largestErrorNs, errorNs);
      }
    }

    long uncertaintyNs = steering.getUncertaintyNs();
    assertTrue(largestErrorNs <= uncertaintyNs, largestErrorNs + " exceeds " + uncertaintyNs);
    assertTrue(uncertaintyNs <= maxUncertaintyNs, "uncertainty " + uncertaintyNs);
  }
}
