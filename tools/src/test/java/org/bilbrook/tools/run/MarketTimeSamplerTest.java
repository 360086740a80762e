package org.bilbrook.tools.run;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.stream.LongStream;
import org.bilbrook.tools.run.MarketTimeSampler.Sample;
import org.junit.jupiter.api.Test;

class MarketTimeSamplerTest {
  @Test
  void appliesLeadOnlyToNeighbouringSeconds() {
    List<Sample> samples =
        LongStream.range(0, 4)
            .mapToObj(second -> new Sample(second * 1_000_000_000, 300_000 - second * 100_000))
            .toList();

    assertEquals(
        List.of(300_000L, 300_000L, 200_000L, 150_000L),
        List.copyOf(
            MarketTimeSampler.computeLeadsByStartNs(
                    List.of(samples, List.of(new Sample(0, 150_000))))
                .values()));
  }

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
