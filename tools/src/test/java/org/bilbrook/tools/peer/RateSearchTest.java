package org.bilbrook.tools.peer;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RateSearchTest {
  @ParameterizedTest
  @ValueSource(doubles = {3e5, 1.9e6, 2e6, 9.5e6})
  void findsCapacityFromAboveAndBelow(double capacity) throws Exception {
    var search =
        new RateSearch(
            rate ->
                new TrialResult(
                    rate,
                    1,
                    rate <= capacity ? 1 : TrialResult.MAX_P99_US,
                    1,
                    0,
                    TrialResult.Outcome.COMPLETE),
            2e6);

    search.searchOnce();
    search.searchOnce();

    assertEquals(2, search.getHighestRates().size());
    for (double rate : search.getHighestRates()) {
      assertTrue(rate <= capacity && rate > capacity / 1.13, "found " + rate);
    }
  }

  @Test
  void invalidRunHoldsNoRate() throws Exception {
    var search =
        new RateSearch(
            rate -> new TrialResult(rate, 1, 1, 1, 0, TrialResult.Outcome.INCOMPLETE), 2e6);

    search.searchOnce();

    assertEquals(List.of(0.0), search.getHighestRates());
  }
}
