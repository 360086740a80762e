package org.bilbrook.tools.simulate;

import static org.junit.jupiter.api.Assertions.assertTrue;

import org.bilbrook.transport.ExpectedFailure;
import org.junit.jupiter.api.Test;

class UnevenPathCalibrationTest {
  @Test
  @ExpectedFailure("journal/bugs/probabilities-on-uneven-paths.md")
  void accurateClocksWithoutReportsGetCalibratedProbabilities() {
    var kind =
        new MarketKind(30, MarketKind.Clocks.ACCURATE, MarketKind.Bounds.NONE, 1000, 0, false, 0);

    double error = SweepResult.simulateKind(kind, 0, 1).calibrationError();

    assertTrue(error <= 0.08, "the calibration error is " + error);
  }

  /** The probes are also those of one clock that is 100 us wrong, which must be corrected. */
  @Test
  @ExpectedFailure("journal/bugs/probabilities-on-uneven-paths.md")
  void hiddenSkewOfOneGatewayKeepsAccuracyOfRawStamps() {
    var kind =
        new MarketKind(4, MarketKind.Clocks.ACCURATE, MarketKind.Bounds.NONE, 0, 200, true, 0);

    SweepResult result = SweepResult.simulateKind(kind, 0, 1);

    assertTrue(
        result.accuracy() >= result.rawAccuracy() - SweepResult.MAX_ACCURACY_LOSS,
        result.toString());
  }
}
