package org.bilbrook.core.ordering;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.bilbrook.protocol.GatewayModel;
import org.bilbrook.protocol.Model;
import org.junit.jupiter.api.Test;

class CoarseMarginTest {
  /** Their differences lie around zero, a unit's edge and the end of the coarse table's range. */
  private static final int[] LOCATIONS_NS = {0, 1, 8, 9, 2032, 2033, 2040, 2041, 2049, 5000};

  @Test
  void coarseTableDecidesEveryGapLikeTheExactMargin() {
    int[] knotsNs = ResidualQuantiles.computeNormalQuantiles(10_000);
    Map<Integer, GatewayModel> entries = new HashMap<>();
    for (int locationNs : LOCATIONS_NS) {
      int[] shiftedNs = Arrays.stream(knotsNs).map(knotNs -> knotNs + locationNs).toArray();
      entries.put(entries.size(), new GatewayModel(0, 0, 0, shiftedNs));
    }
    PreparedModel model =
        PreparedModel.prepareModel(new Model(500_000, new GatewayModel(0, 0, 0, knotsNs), entries));

    assertEquals(5000, Math.abs(model.getMarginNs(0, LOCATIONS_NS.length - 1)));
    for (int earlier = 0; earlier < LOCATIONS_NS.length; earlier++) {
      for (int later = 0; later < LOCATIONS_NS.length; later++) {
        for (int gapNs = 0; gapNs < 5010; gapNs++) {
          assertEquals(
              gapNs < model.getMarginNs(earlier, later),
              model.isLaterKeyLikelierFirst(earlier, later, gapNs));
        }
      }
    }
  }
}
