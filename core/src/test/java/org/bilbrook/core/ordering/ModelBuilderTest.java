package org.bilbrook.core.ordering;

import static org.bilbrook.core.ordering.ResidualQuantiles.computeNormalQuantiles;
import static org.bilbrook.core.ordering.TestClocks.createSummary;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.bilbrook.core.clock.ClockHistory;
import org.bilbrook.core.clock.ClockStatus;
import org.bilbrook.core.clock.ClockSummary;
import org.bilbrook.core.clock.PathEvidence;
import org.bilbrook.protocol.GatewayModel;
import org.junit.jupiter.api.Test;

class ModelBuilderTest {
  private static final int GATEWAY_COUNT = 30;

  private final SplittableRandom random = new SplittableRandom(11);
  private final List<ClockSummary> summaries =
      new ArrayList<>(TestClocks.drawMarket(random, GATEWAY_COUNT, 2_000, 6_000));
  private final ModelBuilder builder = new ModelBuilder();
  private final PreparedModel first = buildNext(PreparedModel.createInitial());

  @Test
  void publishesNothingForSmallChanges() {
    summaries.replaceAll(summary -> shiftSummary(summary, 20));

    assertTrue(builder.buildModel(first, summaries).isEmpty());
  }

  @Test
  void publishesOneChangedShapeAndKeepsTheOthers() {
    summaries.set(7, shiftSummary(summaries.get(7), 4_000));

    PreparedModel next = buildNext(first);

    assertEquals(first.getShapeOffsetNs(7) + 4_000, next.getShapeOffsetNs(7), 100);
    assertEquals(first.getMedianTable().getShape(3), next.getMedianTable().getShape(3));
  }

  @Test
  void publishesAFlagAndItsRemovalEvenIfTheShapeIsUnchanged() {
    ClockSummary healthy = summaries.get(20);
    summaries.set(20, createSummary(20, ClockStatus.BOUND_REFUTED, healthy.jitterKnotsNs()));
    PreparedModel flagged = buildNext(first);
    summaries.set(20, healthy);
    PreparedModel recovered = buildNext(flagged);

    assertEquals(GatewayModel.FLAG_DEGRADED, flagged.getModel().getEntry(20).getFlags());
    assertEquals(0, recovered.getModel().getEntry(20).getFlags());
    assertEquals(0, recovered.getPenaltyNs(20));
  }

  @Test
  void penaltyGivesAWideClockAFairShareOfFirstPositions() {
    summaries.set(0, createSummary(0, ClockStatus.HIGH_DEVIATION, computeNormalQuantiles(500_000)));
    PreparedModel model = buildNext(first);

    int raceCount = 30_000;
    int winCount = 0;
    for (int race = 0; race < raceCount; race++) {
      double earliestNs =
          random
              .ints(RacePenalty.RACE_SIZE - 1, 1, GATEWAY_COUNT)
              .mapToDouble(gatewayId -> drawKeyNs(model, gatewayId))
              .min()
              .orElseThrow();
      winCount += drawKeyNs(model, 0) < earliestNs ? 1 : 0;
    }

    assertEquals(1.0 / RacePenalty.RACE_SIZE, (double) winCount / raceCount, 0.01);
    assertEquals(0, model.getPenaltyNs(1));
    assertTrue(model.getMovementBoundNs(1) < 1_000, "one wide clock must not loosen other bounds");
  }

  @Test
  void backdaterIsPenalizedByTheWholeExcessAsItGrows() {
    PreparedModel model = first;
    for (int excessNs : new int[] {100_000, 103_000}) {
      int[] knotsNs = computeNormalQuantiles(3_000);
      summaries.set(
          5,
          new ClockSummary(5, ClockStatus.BACKDATING, knotsNs, 0, 0, excessNs, PathEvidence.NONE));

      model = buildNext(model);

      assertTrue(model.getPenaltyNs(5) >= excessNs && model.getPenaltyNs(5) < excessNs + 3_000);
      assertEquals(
          GatewayModel.FLAG_DEGRADED | GatewayModel.FLAG_BACKDATING,
          model.getModel().getEntry(5).getFlags());
    }
  }

  @Test
  void revisedPenaltiesOrderLikeTheirPublishedModel() {
    int[] knotsNs = computeNormalQuantiles(300_000);
    List<ClockSummary> degraded =
        List.of(
            createSummary(5, ClockStatus.HIGH_DEVIATION, knotsNs),
            createSummary(900, ClockStatus.HIGH_DEVIATION, knotsNs));

    PreparedModel revised = ModelBuilder.revisePenalties(first, degraded);

    PreparedModel published = PreparedModel.prepareModel(revised.getModel());
    for (int gatewayId : new int[] {5, 900}) {
      assertEquals(290_000, revised.getPenaltyNs(gatewayId), 30_000);
      assertEquals(published.getMovementBoundNs(gatewayId), revised.getMovementBoundNs(gatewayId));
      for (int otherId = 0; otherId <= 901; otherId++) {
        assertEquals(
            published.getMarginNs(gatewayId, otherId), revised.getMarginNs(gatewayId, otherId));
        assertEquals(
            published.getMarginNs(otherId, gatewayId), revised.getMarginNs(otherId, gatewayId));
      }
    }
    assertEquals(revised, ModelBuilder.revisePenalties(revised, degraded));
  }

  @Test
  void publishedThresholdCoversRoundingOfNarrowShapes() {
    var random = new SplittableRandom(3);
    for (int trial = 0; trial < 4000; trial++) {
      List<ClockSummary> narrow = new ArrayList<>();
      for (int gatewayId = 0; gatewayId < 3; gatewayId++) {
        narrow.add(
            createSummary(gatewayId, ClockStatus.HEALTHY, TestClocks.drawKnots(random, 500)));
      }

      PreparedModel model = TestClocks.buildModel(narrow);

      double excess = model.computeMaxOverriddenProbability() - model.getModel().getThreshold();
      assertTrue(excess <= 0, "trial " + trial + " exceeds the threshold by " + excess);
    }
  }

  @Test
  void anySummariesStayWithinBoundLimits() {
    var random = new SplittableRandom(7);
    for (int trial = 0; trial < 200; trial++) {
      List<ClockSummary> extreme = new ArrayList<>();
      for (int gatewayId = 0; gatewayId < 5; gatewayId++) {
        int splitIndex = random.nextInt(ClockSummary.KNOT_COUNT + 1);
        int[] knotsNs = new int[ClockSummary.KNOT_COUNT];
        Arrays.setAll(knotsNs, i -> i + (i < splitIndex ? -1 : 1) * 2_000_000_000);
        extreme.add(
            new ClockSummary(
                gatewayId,
                ClockStatus.BACKDATING,
                knotsNs,
                random.nextInt(),
                1,
                random.nextInt(),
                PathEvidence.NONE));
      }

      PreparedModel model = TestClocks.buildModel(extreme);

      for (int gatewayId = 0; gatewayId < 5; gatewayId++) {
        assertTrue(model.getPenaltyNs(gatewayId) <= BoundLimits.MAX_PENALTY_NS);
        assertTrue(
            Math.abs(model.getShapeOffsetNs(gatewayId)) + model.getMovementBoundNs(gatewayId)
                <= BoundLimits.MAX_SHAPE_MOVEMENT_NS);
      }
    }
  }

  @Test
  void newBuilderKeepsTheEntriesOfGatewaysWithoutASummary() {
    summaries.set(0, createSummary(0, ClockStatus.HIGH_DEVIATION, computeNormalQuantiles(90_000)));
    PreparedModel logged = PreparedModel.prepareModel(buildNext(first).getModel());
    var newGateway = createSummary(900, ClockStatus.HEALTHY, computeNormalQuantiles(3_000));

    PreparedModel next = new ModelBuilder().buildModel(logged, List.of(newGateway)).orElseThrow();

    assertEquals(GATEWAY_COUNT + 1, next.getModel().getEntries().size());
    assertEquals(logged.getPenaltyNs(0), next.getPenaltyNs(0));
    assertEquals(GatewayModel.FLAG_DEGRADED, next.getModel().getEntry(0).getFlags());
  }

  @Test
  void cachedTablesEqualThoseThatAParticipantComputes() {
    summaries.set(9, createSummary(9, ClockStatus.HEALTHY, TestClocks.drawKnots(random, 30_000)));
    PreparedModel cached = buildNext(first);
    PreparedModel fresh = PreparedModel.prepareModel(cached.getModel());

    for (int row = 0; row <= GATEWAY_COUNT; row++) {
      assertEquals(fresh.getMovementBoundNs(row), cached.getMovementBoundNs(row));
      for (int column = 0; column <= GATEWAY_COUNT; column++) {
        assertEquals(
            fresh.getMedianTable().getMedianNs(row, column),
            cached.getMedianTable().getMedianNs(row, column),
            0);
      }
    }
    assertEquals(fresh.getModel().getThreshold(), fresh.computeMaxOverriddenProbability(), 2e-4);
  }

  @Test
  void relabellingGatewaysLeavesTheThresholdAndOffsetsUnchanged() {
    List<ClockSummary> reversed = new ArrayList<>();
    for (ClockSummary s : summaries) {
      reversed.add(
          new ClockSummary(
              100 - s.gatewayId(),
              s.status(),
              s.jitterKnotsNs(),
              s.offsetDeviationNs(),
              s.ordersPerSecond(),
              0,
              s.path()));
    }

    PreparedModel relabelled = TestClocks.buildModel(reversed);

    assertEquals(first.getModel().getThresholdPpm(), relabelled.getModel().getThresholdPpm());
    for (int gatewayId = 0; gatewayId < GATEWAY_COUNT; gatewayId++) {
      assertEquals(
          first.getShapeOffsetNs(gatewayId), relabelled.getShapeOffsetNs(100 - gatewayId), 1);
    }
  }

  /** {@code strict_reported_bounds} relies on this. */
  @Test
  void symmetricShapesMoveNoOrder() {
    List<ClockSummary> symmetric = new ArrayList<>();
    for (ClockSummary s : TestClocks.drawMarket(random, 300, 1_000, 50_000)) {
      int[] knotsNs = new int[ClockSummary.KNOT_COUNT];
      Arrays.setAll(
          knotsNs, i -> (s.jitterKnotsNs()[i] - s.jitterKnotsNs()[Shape.BIN_COUNT - i]) / 2);
      symmetric.add(
          new ClockSummary(
              s.gatewayId(),
              s.status(),
              s.status(),
              knotsNs,
              900,
              0,
              s.ordersPerSecond(),
              0,
              true,
              s.path(),
              s.history()));
    }

    PreparedModel model = TestClocks.buildModel(symmetric);

    for (int gatewayId = 0; gatewayId <= symmetric.size(); gatewayId++) {
      assertEquals(0, model.getShapeOffsetNs(gatewayId));
      assertEquals(0, model.getMovementBoundNs(gatewayId));
    }
  }

  @Test
  void extremeSummariesYieldAValidModelAndBarelyMoveOtherGateways() {
    int[] widestKnotsNs = new int[ClockSummary.KNOT_COUNT];
    Arrays.setAll(widestKnotsNs, i -> i < 20 ? Integer.MIN_VALUE + i : Integer.MAX_VALUE - 40 + i);
    int[] flatKnotsNs = new int[ClockSummary.KNOT_COUNT];
    int max = Integer.MAX_VALUE;
    var path = PathEvidence.NONE;
    summaries.add(
        new ClockSummary(
            40,
            ClockStatus.BACKDATING,
            ClockStatus.BACKDATING,
            widestKnotsNs,
            max,
            max,
            1e18,
            max,
            false,
            path,
            ClockHistory.NONE));
    summaries.add(new ClockSummary(41, ClockStatus.COLD, flatKnotsNs, -1, Double.NaN, -1, path));
    summaries.add(createSummary(42, ClockStatus.OFFSET_BEYOND_WINDOW, widestKnotsNs));
    summaries.add(createSummary(43, ClockStatus.HIGH_DEVIATION, widestKnotsNs));

    PreparedModel next = buildNext(first);

    assertTrue(next.computeMaxOverriddenProbability() <= next.getModel().getThreshold() + 1e-4);
    assertArrayEquals(new int[] {0, 0}, new int[] {next.getPenaltyNs(41), next.getPenaltyNs(42)});
    for (int gatewayId = 0; gatewayId < GATEWAY_COUNT; gatewayId++) {
      assertEquals(first.getShapeOffsetNs(gatewayId), next.getShapeOffsetNs(gatewayId), 1_000);
      assertTrue(next.getMovementBoundNs(gatewayId) < 2_000);
    }
  }

  private PreparedModel buildNext(PreparedModel current) {
    return builder.buildModel(current, summaries).orElseThrow();
  }

  private double drawKeyNs(PreparedModel model, int gatewayId) {
    return TestClocks.drawValueNs(random, model.getModel().getEntry(gatewayId).copyKnotsNs())
        + model.getPenaltyNs(gatewayId);
  }

  private static ClockSummary shiftSummary(ClockSummary summary, int shiftNs) {
    return new ClockSummary(
        summary.gatewayId(),
        summary.status(),
        Arrays.stream(summary.jitterKnotsNs()).map(knotNs -> knotNs + shiftNs).toArray(),
        summary.offsetDeviationNs(),
        summary.ordersPerSecond(),
        summary.backdatingExcessNs(),
        summary.path());
  }
}
