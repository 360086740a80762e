package org.bilbrook.checker;

import static org.bilbrook.checker.History.MS;
import static org.bilbrook.checker.History.SECOND;
import static org.bilbrook.checker.History.START_NS;
import static org.bilbrook.checker.History.US;
import static org.bilbrook.checker.RunDescription.NEVER;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.bilbrook.checker.History.Batch;
import org.bilbrook.checker.History.Order;
import org.bilbrook.checker.report.Report;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs of 10 s that break a promise, beside a stall or a clock event that does not explain it. */
class ExemptionLimitTest {
  private final History history = new History();

  @Test
  void runInWhichEveryBatchMissesSpreadDoesNotPass() {
    for (Batch batch : history.addRegularBatches(1000, 0).batches) {
      for (int index = 1; index < History.PARTICIPANT_COUNT; index++) {
        batch.deliveries[index].timeNs = batch.releaseTimeNs + 500 * MS;
        batch.deliveries[index].isLate = true;
      }
    }
    history.stallHost(0, 10, 0.5);

    Report report = history.checkHistory();

    assertNotEquals(0, report.computeExitStatus(true), "exit status with " + report.unjudged());
  }

  @Test
  void slowServiceThatRefusesFifthOfOrdersOnIdleHostFails() {
    history.addRegularBatches(1000, 0).refusalReason = "OVERLOADED";
    Predicate<Order> isRefused = order -> order.gatewaySequence % 5 == 0;
    history.batches.forEach(batch -> batch.orders.removeIf(isRefused));
    history.orders.stream().filter(isRefused).forEach(it -> it.outcome = History.Outcome.REFUSED);
    history.orders.forEach(order -> order.outcomeTimeNs += 30 * MS);

    Report report = history.checkHistory();

    assertEquals(1, report.computeExitStatus(true), "exit status with " + report.unjudged());
  }

  @Test
  void reportsFlagLongBeforeGatewaysClockEvent() {
    long eventTimeNs = START_NS + 9 * SECOND;
    var degradation = new RunDescription.Degradation(eventTimeNs, NEVER, false);
    history
        .addRegularBatches(1000, 0)
        .gateways
        .set(0, new RunDescription.Gateway(false, true, eventTimeNs, NEVER, List.of(degradation)));
    history.eventsBeforeOrders =
        recorder -> {
          recorder.onFlagChanged(0, true, START_NS + 2 * SECOND);
          recorder.onFlagChanged(0, false, START_NS + 3 * SECOND);
        };

    assertViolation("false_flag");
  }

  /** In each of these batches, participant 0 is 100 us ahead of participant 1. */
  @Test
  void reportsParticipantThatIsAlwaysFirstWithoutExactChecks() {
    history.addRegularBatches(FirstDeliveryCheck.MIN_BATCH_COUNT, 0).hasOneParticipantThread = true;

    assertViolation("first_delivery");
  }

  @Test
  void runInWhichOneGatewayWinsEveryRaceDoesNotPass() {
    for (int raceId = 0; raceId < 1000; raceId++) {
      Order winner = history.submitOrder(0, raceId * 10L * MS + (raceId % 2 == 0 ? 0 : 10_000));
      Order loser = history.submitOrder(1, raceId * 10L * MS + 5000);
      winner.raceId = raceId;
      loser.raceId = raceId;
      winner.correctedNs -= 20_000;
      history.releaseBatch(winner, loser);
    }

    Report report = history.checkHistory();

    assertNotEquals(
        0,
        report.computeExitStatus(true),
        "exit status with a win ratio of " + report.fairness().minWinRatio());
  }

  /** Participant 2 misses the target by 1 ms, between 2 and 5 ms after each 10 ms. */
  @ParameterizedTest
  @CsvSource({"2,2000,1000,false", "1,2000,1000,true", "2,2000,999,true", "2,5001,3000,true"})
  void lateDeliveryNeedsLongOverlappingStallOfOwnThread(
      int stalledIndex, long offsetUs, long delayUs, boolean isBroken) {
    List<Stall> stalls = new ArrayList<>();
    for (Batch batch : history.addRegularBatches(1000, 0).batches) {
      batch.deliveries[2].timeNs = batch.releaseTimeNs + 3 * MS;
      batch.deliveries[2].isLate = true;
      long startNs = batch.releaseTimeNs - 2 * MS + offsetUs * US;
      stalls.add(new Stall(startNs, startNs + delayUs * US, delayUs * US));
    }
    addSource(new HostDelay.Source("thread", List.of(), List.of(stalledIndex), stalls));

    assertEquals(isBroken, history.findViolations().containsKey("spread"));
  }

  /** Gateway 0's first order of each 10 ms is refused. */
  @ParameterizedTest
  @CsvSource({
    "0,0,2500,WINDOW_CLOSED,false",
    "1,0,2500,WINDOW_CLOSED,true",
    "0,6000,2500,WINDOW_CLOSED,true",
    "0,0,2499,WINDOW_CLOSED,true",
    "0,0,2500,CLOCK_OUT_OF_RANGE,true"
  })
  void refusalNeedsOverlappingStallOfOwnThread(
      int stalledId, long offsetUs, long delayUs, String reason, boolean isBroken) {
    history.refusalReason = reason;
    List<Stall> stalls = new ArrayList<>();
    for (Batch batch : history.addRegularBatches(1000, 0).batches) {
      Order order = batch.orders.removeFirst();
      order.outcome = History.Outcome.REFUSED;
      long startNs = order.trueTimeNs + offsetUs * US;
      stalls.add(new Stall(startNs, startNs + delayUs * US, delayUs * US));
    }
    addSource(new HostDelay.Source("thread", List.of(stalledId), List.of(), stalls));

    assertEquals(isBroken ? 1 : 2, history.checkHistory().computeExitStatus(true));
  }

  @Test
  void backpressureFailsRunUnlessStallExplainsIt() {
    history.addRegularBatches(1000, 0).eventsAfterOrders =
        recorder -> {
          for (int index = 0; index < 100; index++) {
            recorder.onNotSubmitted(0, START_NS + SECOND + index * MS);
          }
        };
    assertViolation("punctual_refusal");

    var stall = new Stall(START_NS + SECOND, START_NS + SECOND + 50 * MS, 50 * MS);
    addSource(HostDelay.Source.forHost("host", List.of(stall)));

    assertEquals(2, history.checkHistory().computeExitStatus(true));
  }

  @Test
  void reportsFlagLongAfterRepairOfClock() {
    var events =
        new RunDescription.Gateway.ClockEvents(START_NS - 9 * SECOND, START_NS - 8 * SECOND);
    history
        .addRegularBatches(1000, 0)
        .gateways
        .set(
            0,
            new RunDescription.Gateway(
                false,
                true,
                NEVER,
                NEVER,
                NEVER,
                List.of(),
                false,
                RunDescription.Gateway.Role.TRADER,
                0,
                InjectedPath.DIRECT,
                events));
    history.eventsBeforeOrders = recorder -> recorder.onFlagChanged(0, true, START_NS);

    assertViolation("false_flag");
  }

  @Test
  void leavesMissesUnjudgedIfSpeedIsNotJudged() {
    history.addRegularBatches(1000, 0).isSpeedJudged = false;
    history.batches.forEach(batch -> batch.deliveries[2].isLate = true);
    history.orders.getFirst().acknowledgedSequenceError = 1;

    Report report = history.checkHistory();

    assertEquals(Set.of("spread"), report.unjudged().keySet());
    assertEquals(Set.of("moved"), report.details().violationExamples().keySet());
  }

  private void addSource(HostDelay.Source source) {
    history.hostDelays.add(new HostDelay(START_NS, START_NS + 10 * SECOND, 0, 0, List.of(source)));
  }

  private void assertViolation(String expectedKey) {
    var violations = history.findViolations();
    assertTrue(violations.containsKey(expectedKey), expectedKey + " is not in " + violations);
  }
}
