package org.bilbrook.core.clock;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A large group of ordinary clocks beside a small group of precise ones. */
class GroupSkewTest {
  private final SimulatedMarket market = new SimulatedMarket(1, 1);

  /** The ordinary clocks' mean error of 5 us is within twice its standard error. */
  @ParameterizedTest
  @ValueSource(doubles = {-5, 5})
  void meanErrorOfLargestGroupIsNotTakenForSkewOfAnother(double meanErrorUs) {
    List<SimulatedGateway> ordinary =
        IntStream.range(0, 41)
            .mapToObj(index -> market.addGateway(0, meanErrorUs + 1.75 * (index - 20), 120, 83))
            .toList();
    List<SimulatedGateway> precise =
        IntStream.range(0, 21)
            .mapToObj(index -> market.addGateway(0, 0.1 * (index - 10), 15, 52))
            .toList();

    market.runFor(6);

    assertEquals(computeMeanResidualUs(precise), computeMeanResidualUs(ordinary), 2.5);
  }

  /** The same probes would come from right clocks whose uplink is 44 us longer. */
  @Test
  void nearGroupOfSlowClocksGetsNoLead() {
    List<SimulatedGateway> precise =
        IntStream.range(0, 41)
            .mapToObj(index -> market.addGateway(0, 0.1 * (index - 20), 15, 45))
            .toList();
    List<SimulatedGateway> slow =
        IntStream.range(0, 41)
            .mapToObj(index -> market.addGateway(0, -22 + 1.25 * (index - 20), 90, 80))
            .toList();

    market.runFor(6);

    assertEquals(computeMeanResidualUs(precise), computeMeanResidualUs(slow), 2.5);
  }

  private static double computeMeanResidualUs(List<SimulatedGateway> gateways) {
    return gateways.stream()
        .mapToDouble(it -> it.offsetUs.applyAsDouble(0) - it.estimator.getCorrectionNs() / 1e3)
        .average()
        .orElseThrow();
  }
}
