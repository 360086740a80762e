package org.bilbrook.server.setup;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Map;
import org.bilbrook.server.setup.RelayTreePlanner.ParticipantLocation;
import org.bilbrook.server.setup.RelayTreePlanner.Plan;
import org.junit.jupiter.api.Test;

class RelayTreePlannerTest {
  private static final Map<String, String> FORWARDING = Map.of("release.edge_forwarding", "true");

  @Test
  void connectsFewEdgesOfSmallMarketToTheLeader() {
    var planner = new RelayTreePlanner(50_000, 32, 100, ParticipantLocation.REMOTE);

    assertEquals(2, planner.computeMinHostCount());
    assertEquals(new Plan(1, Map.of()), planner.planTree(3));
  }

  @Test
  void forwardsAmongMoreEdgesThanTheLeaderServes() {
    var planner = new RelayTreePlanner(50_000, 32, 100, ParticipantLocation.REMOTE);

    assertEquals(new Plan(2, FORWARDING), planner.planTree(9));
  }

  @Test
  void givesEachEdge13LocalParticipantsAtFullScale() {
    var planner = new RelayTreePlanner(2_000_000, 32, 1000, ParticipantLocation.LOCAL);

    assertEquals(78, planner.computeMinHostCount());
    assertEquals(new Plan(3, FORWARDING), planner.planTree(77));
    assertEquals(new Plan(6, FORWARDING), planner.planTree(41));
  }

  @Test
  void reservesUplinkForChildrenBeforeRemoteParticipants() {
    var planner = new RelayTreePlanner(2_000_000, 32, 100, ParticipantLocation.REMOTE);

    // 500 MB/s carry five stripes of 22 MB/s, and four feeds of 88 MB/s.
    assertEquals(1 + 100 / 4, planner.computeMinHostCount());
  }
}
