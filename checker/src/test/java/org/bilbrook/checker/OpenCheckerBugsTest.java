package org.bilbrook.checker;

import static org.bilbrook.checker.History.MS;
import static org.bilbrook.checker.History.SECOND;
import static org.bilbrook.checker.History.START_NS;
import static org.bilbrook.checker.RunDescription.NEVER;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.function.Predicate;
import org.bilbrook.checker.History.Batch;
import org.bilbrook.checker.History.Order;
import org.bilbrook.checker.report.Report;
import org.bilbrook.transport.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** Runs of 10 s that break a promise, which an exemption of the checker excuses. */
class OpenCheckerBugsTest {
  private final History history = new History();

  @Test
  @ExpectedFailure("journal/bugs/stall-share-excuses-every-miss.md")
  void runInWhichEveryBatchMissesSpreadDoesNotPass() {
    for (Batch batch : history.addRegularBatches(1000, 0).batches) {
      for (int index = 1; index < History.PARTICIPANT_COUNT; index++) {
        batch.deliveries[index].timeNs = batch.releaseTimeNs + 500 * MS;
        batch.deliveries[index].isLate = true;
      }
    }
    history.hostDelays.add(new HostDelay(START_NS, START_NS + 10 * SECOND, 0.5, 0));

    Report report = history.checkHistory();

    assertNotEquals(0, report.computeExitStatus(true), "exit status with " + report.unjudged());
  }

  @Test
  @ExpectedFailure("journal/bugs/slowness-excuses-overload-refusals.md")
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
  @ExpectedFailure("journal/bugs/checker-omits-unfairness.md")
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
  @ExpectedFailure("journal/bugs/checker-omits-unfairness.md")
  void reportsParticipantThatIsAlwaysFirstWithoutExactChecks() {
    history.addRegularBatches(FirstDeliveryCheck.MIN_BATCH_COUNT, 0);

    assertViolation("first_delivery");
  }

  @Test
  @ExpectedFailure("journal/bugs/checker-omits-unfairness.md")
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

  private void assertViolation(String expectedKey) {
    var violations = history.findViolations();
    assertTrue(violations.containsKey(expectedKey), expectedKey + " is not in " + violations);
  }
}
