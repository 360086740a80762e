package org.bilbrook.tools.run;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.bilbrook.tools.run.MarketTimeSampler.Sample;
import org.junit.jupiter.api.Test;

class MarketTimeSamplerTest {
  @Test
  void limitsDelayedSamplesByTheirNeighboursAndTheSlew() {
    List<Sample> samples =
        List.of(
            new Sample(0, 9_000_000),
            new Sample(100_000_000, 50_000),
            new Sample(300_000_000, 7_000_000));

    assertEquals(70_000, MarketTimeSampler.computeMaxLeadNs(samples));
  }
}
