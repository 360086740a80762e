package org.bilbrook.server.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.bilbrook.core.clock.ClockStatus;
import org.bilbrook.core.clock.ClockSummary;
import org.bilbrook.core.clock.PathEvidence;
import org.bilbrook.protocol.GatewayModel;
import org.bilbrook.protocol.Model;
import org.bilbrook.server.replica.merge.ModelUpdater;
import org.junit.jupiter.api.Test;

/** The work of preparing a model is quadratic in the number of its entries. */
class ModelSizeTest {
  private static final int[] KNOTS_NS =
      IntStream.rangeClosed(-16, 16).map(index -> 1000 * index).toArray();

  @Test
  void removesGatewayWithoutSummariesUnlessItIsDegraded() {
    var fixture = new SequencerFixture(1, 1);
    ScriptedSource source = fixture.sources.getFirst();
    for (int gatewayId = 0; gatewayId < 3; gatewayId++) {
      // The logged session stays open after a logoff.
      fixture.logOn(source, gatewayId);
      ClockStatus status = gatewayId == 2 ? ClockStatus.BOUND_REFUTED : ClockStatus.HEALTHY;
      source.reportClockSummary(
          new ClockSummary(gatewayId, status, KNOTS_NS, 0, 0, 0, PathEvidence.NONE));
    }

    assertEquals(Set.of(0, 1, 2), readListedGatewaysAfter(fixture, 3));
    assertEquals(Set.of(0, 2), readListedGatewaysAfter(fixture, 11));
  }

  @Test
  void newLeaderKeepsOnlyDegradedEntriesOfLargeUnpreparedModel() {
    var healthy = new GatewayModel(0, 0, 0, KNOTS_NS);
    var degraded = new GatewayModel(GatewayModel.FLAG_DEGRADED, 0, 70_000, KNOTS_NS);
    Map<Integer, GatewayModel> entries = new HashMap<>();
    IntStream.range(0, 4_000).forEach(id -> entries.put(id, id == 9 ? degraded : healthy));
    var models = new ModelUpdater(Runnable::run, 1);

    models.adoptLoggedModel(new Model(500_000, healthy, entries).encode());

    Model adopted = models.getModel().prepared().getModel();
    assertEquals(1, adopted.getEntries().size());
    assertEquals(degraded, adopted.getEntry(9));
  }

  private static Set<Integer> readListedGatewaysAfter(SequencerFixture fixture, int durationS) {
    long endNs = fixture.getTimeNs() + durationS * 1_000_000_000L;
    while (fixture.getTimeNs() < endNs) {
      fixture
          .sources
          .getFirst()
          .reportClockSummary(
              new ClockSummary(0, ClockStatus.HEALTHY, KNOTS_NS, 0, 0, 0, PathEvidence.NONE));
      fixture.closeAllSlots();
    }
    fixture.sources.getFirst().addOrder(0, fixture.getTimeNs());
    fixture.closeAllSlots();
    return fixture.readModels().getLast().getEntries().keySet();
  }
}
