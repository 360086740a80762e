package org.bilbrook.core.clock;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A clock that is set right while its session's baseline is being taken. */
class EarlyClockCorrectionTest {
  @ParameterizedTest
  @CsvSource({"1e-9, false", "0.006, true", "0.1, true", "1, true", "1, false"})
  void clockIsHealthyAndUnbiasedAfterwards(double durationS, boolean isMonotonicDisciplined) {
    List<String> failures = new ArrayList<>();
    for (int index = 1; index <= 24; index++) {
      var market = new SimulatedMarket(index, 1);
      for (int peerIndex = 0; peerIndex < 8; peerIndex++) {
        market.addGateway(0, 0, 20, 60);
      }
      market.runFor(3);
      double startS = 3 + 0.06 * index;
      SimulatedGateway gateway = market.addGateway(0, 0, 20, 60);
      gateway.isMonotonicDisciplined = isMonotonicDisciplined;
      gateway.offsetUs = SimulatedGateway.createRamp(-500, 0, startS, durationS);
      gateway.reportedBoundUs = timeS -> timeS < startS + durationS + 0.01 ? 520 : 20;
      market.runFor(8);
      gateway.clearStatistics();
      market.runFor(3);
      if (gateway.getCorrectionErrorUs() > 15
          || !gateway.statuses.equals(Set.of(ClockStatus.HEALTHY))) {
        failures.add(index + ": " + Math.round(gateway.getCorrectionErrorUs()) + gateway.statuses);
      }
    }

    assertEquals(List.of(), failures);
  }
}
