package org.bilbrook.tools.simulate;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CalibrationTest {
  @ParameterizedTest
  @CsvSource({
    "0.85, 600, 0.25, 0.25",
    "0.15, 400, 0.25, 0.25",
    "0.85, 950, 0.1, 0",
    "1, 1000, 0, 0"
  })
  void separatesOverconfidenceFromError(
      double probability, int earlierCount, double expectedError, double expectedOverconfidence) {
    Calibration calibration = createCalibration(probability, earlierCount);

    assertEquals(expectedError, calibration.computeError(), 1e-9);
    assertEquals(expectedOverconfidence, calibration.computeOverconfidence(), 1e-9);
  }

  @Test
  void oppositeErrorsOfTwoMarketsCancel() {
    Calibration calibration = createCalibration(0.75, 650);
    calibration.addPairs(createCalibration(0.75, 850));

    assertEquals(0, calibration.computeError(), 1e-9);
  }

  @Test
  void hasNoErrorWithoutFullBin() {
    assertEquals(Double.NaN, new Calibration().computeError());
    assertEquals(Double.NaN, new Calibration().computeOverconfidence());
  }

  private static Calibration createCalibration(double probability, int earlierCount) {
    var calibration = new Calibration();
    for (int index = 0; index < 1000; index++) {
      calibration.addPair(probability, index < earlierCount);
    }
    return calibration;
  }
}
