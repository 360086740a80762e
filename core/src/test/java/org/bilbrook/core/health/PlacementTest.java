package org.bilbrook.core.health;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import org.bilbrook.core.health.NodeReport.Condition;
import org.bilbrook.core.health.NodeReport.Lag;
import org.bilbrook.core.health.NodeReport.Load;
import org.bilbrook.core.health.Placement.Decision;
import org.bilbrook.core.health.PlacementAction.Kind;
import org.junit.jupiter.api.Test;

/** Feeds delays through a {@link LagDetector} into the function, and applies its actions. */
class PlacementTest {
  private static final long MILLISECOND_NS = 1_000_000;
  private static final int STEP_MS = 10;

  private final LagDetector detector =
      new LagDetector(3 * MILLISECOND_NS, 300 * MILLISECOND_NS, true);
  private final Map<String, LagDetector.Node> nodes = new LinkedHashMap<>();
  private final Set<String> drainedNames = new HashSet<>();
  private final List<String> actions = new ArrayList<>();
  private PlacementHistory history = PlacementHistory.EMPTY;
  private Load load = new Load(10, 10, 1000, 0.1, 1, false);
  private String objection = "";
  private long nowNs;

  @Test
  void drainsSlowNodeAndDoublesHoldDownAfterRelapse() {
    runWithDelays(300, 10, 1);
    assertEquals(List.of("DRAIN 0"), actions);
    runWithDelays(4990, 1, 1);
    assertEquals(Set.of("0"), drainedNames);
    runWithDelays(10, 1, 1);
    assertEquals(Set.of(), drainedNames);

    runWithDelays(300, 10, 1);
    runWithDelays(9000, 1, 1);
    assertEquals(Set.of("0"), drainedNames);
    runWithDelays(1000, 1, 1);
    assertEquals(Set.of(), drainedNames);
  }

  @Test
  void drainsNoMoreThanTheOthersCarry() {
    load = new Load(10, 11, 15, 0.1, 1, false);
    runWithDelays(1000, 50, 1, 1);
    assertEquals(List.of(), actions);
    assertEquals("the others have no spare capacity", objection);

    load = new Load(10, 10, 15, 0.1, 1, false);
    runWithDelays(10, 50, 1, 1);
    assertEquals(List.of("DRAIN 0"), actions);
  }

  @Test
  void drainsNoNodeWithoutClientsOrUnderSurge() {
    load = new Load(0, 0, 1000, 0.1, 1, false);
    runWithDelays(1000, 230, 1);
    load = new Load(10, 10, 1000, 0.1, 1, true);
    runWithDelays(1000, 230, 1);
    assertEquals(List.of(), actions);

    load = new Load(10, 10, 1000, 0.1, 1, false);
    runWithDelays(10, 230, 1);
    assertEquals(List.of("DRAIN 0"), actions);
  }

  @Test
  void drainsNothingWhileEveryNodeWaitsForCpu() {
    load = new Load(10, 10, 1000, 0.5, 1, false);
    runWithDelays(10_000, 50, 1);
    assertEquals(List.of(), actions);
  }

  @Test
  void readmitsNodeAtOnceWhenItsLastPeerFails() {
    runWithDelays(300, 10, 1);
    runWithDelays(10, 10, -1);
    assertEquals(List.of("DRAIN 0", "READMIT 0"), actions);
  }

  @Test
  void prefersDrainedNodeToSurvivorThatBecomesSlower() {
    runWithDelays(2000, 10, 1);
    runWithDelays(1500, 10, 500);
    assertEquals(List.of("DRAIN 0", "READMIT 0", "DRAIN 1"), actions);
  }

  @Test
  void undoesDrainWhoseLagFollowsTheClientsAndDoesNotRepeatItForOneMinute() {
    runWithDelays(300, 20, 1);
    load = new Load(20, 10, 1000, 0.1, 1, false);
    runWithDelays(1500, 1, 20);
    assertEquals(List.of("DRAIN 0", "UNDO 0"), actions);

    runWithDelays(59_000, 20, 1);
    assertEquals("a drain at a similar load did not help", objection);
    runWithDelays(2000, 20, 1);
    assertEquals(List.of("DRAIN 0", "UNDO 0", "DRAIN 0"), actions);
  }

  @Test
  void undoesDrainThatHalvesThroughputBehindShorterQueue() {
    runWithDelays(300, 600, 1);
    runWithDelays(2000, 1, 250);
    assertEquals(List.of("DRAIN 0"), actions);

    load = new Load(20, 5, 1000, 0.1, 1, false);
    runWithDelays(10, 1, 250);
    assertEquals(List.of("DRAIN 0", "UNDO 0"), actions);
  }

  @Test
  void movesClientsBackOnceIfUndoneDrainLeftThemFarWorseOff() {
    runWithDelays(300, 20, 1);
    load = new Load(20, 10, 1000, 0.1, 1, false);
    runWithDelays(3000, 1, 3000);
    assertEquals(List.of("DRAIN 0", "UNDO 0", "DRAIN 1"), actions);

    load = new Load(30, 10, 1000, 0.1, 1, false);
    runWithDelays(50_000, 9000, 1);
    assertEquals(List.of("DRAIN 0", "UNDO 0", "DRAIN 1", "UNDO 1"), actions);
  }

  @Test
  void actsAlthoughLastActionLiesInTheFuture() {
    nowNs = 3_600_000 * MILLISECOND_NS;
    transferLeadership(Condition.SLOW, 1, 0);
    nowNs = 0;

    runWithDelays(300, 10, 1);

    assertEquals(List.of("TRANSFER leader", "DRAIN 0"), actions);
  }

  @Test
  void drainsOneNodeAtATimeWithinBudget() {
    IntToLongFunction delaysNs = index -> (index < 10 ? 100 + index : 1) * MILLISECOND_NS;
    runSteps(2000, 80, delaysNs);
    assertEquals(List.of("DRAIN 9"), actions);

    runSteps(57_000, 80, delaysNs);
    assertEquals(PlacementHistory.BUDGET, actions.size());
    assertTrue(objection.contains("budget"), objection);
    runSteps(15_000, 80, delaysNs);
    assertEquals(10, drainedNames.size());
  }

  /** Host speeds span a factor of eight, and each host also stalls at random. */
  @Test
  void staysQuietWith80NodesOfUnevenSpeedAndStillFindsFailedOne() {
    var random = new SplittableRandom(1);
    long[] stallsNs = new long[80];
    IntToLongFunction delaysNs =
        index -> {
          double slowness = Math.pow(8, index / 79.0);
          stallsNs[index] =
              random.nextInt(200) == 0
                  ? (long) (slowness * random.nextLong(10 * MILLISECOND_NS))
                  : stallsNs[index] * 9 / 10;
          return (long) (slowness * random.nextLong(3 * MILLISECOND_NS)) + stallsNs[index];
        };
    runSteps(600_000, 80, delaysNs);
    assertEquals(List.of(), actions);

    runSteps(1000, 80, index -> index == 5 ? 200 * MILLISECOND_NS : delaysNs.applyAsLong(index));
    assertEquals(List.of("DRAIN 5"), actions);
  }

  @Test
  void transfersOnceForEachCauseUnlessLeaderHasFailed() {
    assertEquals("follower", transferLeadership(Condition.SLOW, 0b01, 0));
    nowNs += 30_000 * MILLISECOND_NS;

    assertEquals(
        "the transfer from leader did not help", transferLeadership(Condition.SLOW, 0b01, 29_000));
    assertEquals(
        "the transfer from leader did not help", transferLeadership(Condition.SLOW, 0, 29_000));
    assertEquals(
        "the transfer from leader did not help", transferLeadership(Condition.SLOW, 0b11, 29_000));
    assertEquals("follower", transferLeadership(Condition.SLOW, 0b10, 29_000));
    assertEquals("follower", transferLeadership(Condition.FAULTY, 0b10, 0));
  }

  /** A successor can log no cause each time, and load would then move the leadership for good. */
  @Test
  void transferOfUnknownCauseBarsTransferForSimilarDelayOfAnyCause() {
    assertEquals("follower", transferLeadership(Condition.SLOW, 0, 0, 510));
    nowNs += 1000 * MILLISECOND_NS;

    assertEquals(
        "the transfer from leader did not help", transferLeadership(Condition.SLOW, 1, 500, 51));
    assertEquals("follower", transferLeadership(Condition.SLOW, 1, 500, 8));
  }

  @Test
  void transfersAgainOnlyIfThePreviousTransferCutTheDelayTenfold() {
    assertEquals("follower", transferLeadership(Condition.SLOW, 0b111, 0, 510));
    nowNs += 1000 * MILLISECOND_NS;

    String objection = "the transfer from leader did not help";
    assertEquals(objection, transferLeadership(Condition.SLOW, 0b10, 500, 51));
    assertEquals("follower", transferLeadership(Condition.SLOW, 0b10, 500, 8));
    assertEquals(objection, transferLeadership(Condition.SLOW, 0b10, 0, 8));
  }

  @Test
  void quadruplesTimeThatSuccessorMustLeadWellAfterRelapse() {
    transferLeadership(Condition.SLOW, 1, 0);
    nowNs += 5000 * MILLISECOND_NS;
    assertEquals("follower", transferLeadership(Condition.SLOW, 1, 0));

    nowNs += 19_000 * MILLISECOND_NS;
    assertEquals("the transfer from leader did not help", transferLeadership(Condition.SLOW, 1, 0));
    nowNs += 1000 * MILLISECOND_NS;
    assertEquals("follower", transferLeadership(Condition.SLOW, 1, 0));
  }

  /** Returns the successor, or the objection. */
  private String transferLeadership(Condition condition, int causeMask, long lagDurationMs) {
    return transferLeadership(condition, causeMask, lagDurationMs, 0);
  }

  private String transferLeadership(
      Condition condition, int causeMask, long lagDurationMs, long delayMs) {
    long delayNs = delayMs * MILLISECOND_NS;
    var lag = new Lag(delayNs, delayNs, delayNs, lagDurationMs * MILLISECOND_NS, 0, 0, 0);
    List<NodeReport> reports =
        List.of(
            new NodeReport("leader", NodeGroup.REPLICA, condition, lag, Load.NONE, causeMask, ""),
            new NodeReport(
                "follower", NodeGroup.REPLICA, Condition.HEALTHY, lag, Load.NONE, 0, ""));
    return applyDecision(reports).reason();
  }

  /** A negative delay is a failed node. */
  private void runWithDelays(int durationMs, int... delaysMs) {
    runSteps(durationMs, delaysMs.length, index -> delaysMs[index] * MILLISECOND_NS);
  }

  private void runSteps(int durationMs, int nodeCount, IntToLongFunction computeDelayNs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += STEP_MS) {
      nowNs += STEP_MS * MILLISECOND_NS;
      long[] delaysNs = new long[nodeCount];
      Arrays.setAll(delaysNs, computeDelayNs);
      for (int index = 0; index < nodeCount; index++) {
        String name = Integer.toString(index);
        LagDetector.Node node = nodes.computeIfAbsent(name, key -> detector.addNode());
        node.setDrained(drainedNames.contains(name));
        node.setClientCount(load.clientCount());
        if (delaysNs[index] < 0) {
          node.clearDelay();
        } else {
          node.setDelayNs(delaysNs[index]);
        }
      }
      detector.updateNodes(STEP_MS * MILLISECOND_NS);
      List<NodeReport> reports = new ArrayList<>();
      nodes.forEach(
          (name, node) -> {
            Condition condition =
                delaysNs[reports.size()] < 0
                    ? Condition.UNAVAILABLE
                    : node.isSlow() ? Condition.SLOW : Condition.HEALTHY;
            reports.add(
                new NodeReport(
                    name, NodeGroup.INGRESS, condition, node.describeLag(), load, 0, ""));
          });
      applyDecision(reports);
    }
  }

  private Decision applyDecision(List<NodeReport> reports) {
    Decision decision = new Placement(reports, drainedNames, history, nowNs).selectAction();
    PlacementAction action = decision == null ? null : decision.action();
    objection = decision != null && action == null ? decision.reason() : "";
    if (action != null) {
      history = history.addAction(action);
      actions.add(action.kind() + " " + action.name());
      drainedNames.remove(action.name());
      if (action.kind() == Kind.DRAIN) {
        drainedNames.add(action.name());
      }
    }
    return decision;
  }
}
