package org.bilbrook.server.setup;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class RelayTreePlannerTest {
  @Test
  void connectsFewEdgesOfSmallMarketToTheLeader() {
    var relays = new RelayTreePlanner(50_000, 32, 100).planTree(3);

    assertEquals(3, relays.stream().filter(it -> it.isEdge() && it.parents().isEmpty()).count());
  }

  @Test
  void loadsRootsAndInnerRelaysEquallyAtFullScale() {
    var planner = new RelayTreePlanner(2_000_000, 32, 1000);

    var relays = planner.planTree(planner.computeMinHostCount());

    assertEquals(154, relays.size());
    assertEquals(99, relays.stream().filter(it -> it.isEdge() && it.parents().size() == 5).count());
    for (var parent : relays) {
      long stripeCount =
          relays.stream()
              .filter(
                  it ->
                      it.isEdge()
                          ? it.parents().contains(parent.name())
                          : it.parents().indexOf(parent.name()) == 0)
              .count();
      assertTrue(stripeCount * 22e6 <= 220e6, parent.name());
    }
  }

  @Test
  void namesTheHostsThatTheLoadNeeds() {
    var planner = new RelayTreePlanner(2_000_000, 32, 100);

    var error = assertThrows(IllegalArgumentException.class, () -> planner.planTree(3));

    assertEquals("this load needs 26 relay hosts, but got 3", error.getMessage());
  }
}
