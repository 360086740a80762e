package org.bilbrook.checker;

import static org.bilbrook.checker.History.MS;
import static org.bilbrook.checker.History.SECOND;
import static org.bilbrook.checker.History.START_NS;
import static org.bilbrook.checker.History.US;
import static org.bilbrook.checker.RunDescription.NEVER;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.bilbrook.checker.History.Batch;
import org.bilbrook.checker.History.Order;
import org.bilbrook.checker.RunDescription.Fault.Impairment;
import org.bilbrook.checker.report.Report;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each test plants misses in a run of 10 s, and expects a violation unless they have a cause. */
class CapacityDependentPromiseTest {
  private final History history = new History().addRegularBatches(1000, 0);

  @Test
  void judgesEveryPromiseWithoutMissesEvenOnStalledHost() {
    stallHost(0, 10, 1);

    assertVerdict(Set.of(), Set.of());
  }

  @Test
  void reportsSpreadJustAboveTarget() {
    delayLastParticipant(history.batches, 2 * MS + 1);

    assertBrokenUnlessHostStalls("spread");
  }

  @Test
  void reportsBatchesThatAreLateForEveryoneUnlessDiskIsSlow() {
    for (Batch batch : history.batches) {
      for (History.Delivery delivery : batch.deliveries) {
        delivery.timeNs += 3 * MS;
        delivery.isLate = true;
      }
    }
    assertBroken("spread");

    history.hostDelays.add(new HostDelay(START_NS, START_NS + 10 * SECOND, 0, 0.5, List.of()));

    assertUnjudged("spread");
  }

  @Test
  void requiresMissesInThreeSeconds() {
    delayLastParticipant(history.batches.subList(0, 200), 3 * MS);
    assertUnjudged("spread");

    delayLastParticipant(history.batches.subList(700, 720), 3 * MS);

    assertBroken("spread");
  }

  @Test
  void stallExplainsOnlyItsOwnTimeAndLength() {
    delayLastParticipant(history.batches, 3 * MS);
    stallHost(0, 5, 1);
    stallHost(5, 10, 0.09);

    assertBroken("spread");
  }

  @Test
  void reportsParticipantThatStaysLateAfterItsReturn() {
    history.participants.set(2, new RunDescription.Participant(false, List.of(START_NS)));
    delayLastParticipant(history.batches.subList(0, 699), 3 * MS);
    assertVerdict(Set.of(), Set.of());

    delayLastParticipant(history.batches, 3 * MS);

    assertBrokenUnlessHostStalls("spread");
  }

  @Test
  void doesNotJudgeSpreadOfParticipantWhoseRoundTripExceedsTarget() {
    delayLastParticipant(history.batches, 3 * MS);
    history.participants.set(1, new RunDescription.Participant(true, List.of(), false, 3 * MS));
    assertBroken("spread");

    history.participants.set(2, history.participants.get(1));

    assertUnjudged("spread");
  }

  @Test
  void reportsOnTimeDeliveriesBeyondTargetEvenOnStalledHost() {
    stallHost(0, 10, 1);
    Batch batch = history.batches.get(500);
    batch.deliveries[0].clockBoundNs = 50_000;
    batch.deliveries[2].timeNs = batch.deliveries[0].timeNs + 2 * MS;
    assertVerdict(Set.of(), Set.of());
    assertEquals(2000, history.checkHistory().maxOnTimeSpreadUs());

    batch.deliveries[2].timeNs++;

    assertVerdict(Set.of("on_time_spread"), Set.of("spread"));
    assertTrue(history.checkHistory().hasSafetyViolation());
  }

  @ParameterizedTest
  @CsvSource({
    "WINDOW_CLOSED,punctual_refusal",
    "CLOCK_OUT_OF_RANGE,punctual_refusal",
    "HALTED,halt"
  })
  void reportsRefusalOfOneOrderInTen(String reason, String expectedKey) {
    refuseOrders(reason, order -> order.gatewaySequence % 10 == 0);

    assertBroken(expectedKey);
    stallHost(-2, 10, 0.6);
    assertVoid(expectedKey);
  }

  @Test
  void reportsOverloadedUnlessLoadIsExcessiveAndBacklogExists() {
    refuseOrders("OVERLOADED", order -> order.gatewaySequence % 10 == 0);
    assertBroken("punctual_refusal");

    history.orders.stream()
        .filter(order -> order.outcome == History.Outcome.REFUSED)
        .forEach(order -> order.outcomeTimeNs += 30 * MS);
    assertBroken("punctual_refusal");

    history.orders.forEach(order -> order.outcomeTimeNs += 30 * MS);

    assertBroken("punctual_refusal");

    history.isOverloadAllowed = true;

    assertUnjudged("punctual_refusal");
  }

  @Test
  void reportsLightGatewayWhoseOrdersAreAllRefused() {
    history.orders.removeIf(order -> order.gatewayId == 3 && order.gatewaySequence % 20 != 0);
    history.batches.forEach(batch -> batch.orders.removeIf(order -> order.gatewayId == 3));
    history.orders.stream()
        .filter(order -> order.gatewayId == 3)
        .forEach(order -> order.gatewaySequence /= 20);
    refuseOrders("WINDOW_CLOSED", order -> order.gatewayId == 3);

    assertBroken("punctual_refusal");
  }

  @Test
  void reportsBurstOfRefusalsInFailoverUnlessFaultImpairsOrderEntry() {
    for (int index = 0; index < 11_000; index++) {
      history.submitOrder(0, 9995 * MS).outcome = History.Outcome.REFUSED;
    }
    addFault(9, Set.of());
    assertBroken("punctual_refusal");

    addFault(9, Set.of(Impairment.ORDER_ENTRY));

    assertUnjudged("punctual_refusal");
  }

  @Test
  void exemptsGatewayOnlyAroundItsOwnFault() {
    history.gateways.set(0, new RunDescription.Gateway(false, false, NEVER, NEVER, List.of()));
    history.eventsBeforeOrders =
        recorder -> {
          recorder.onAvailabilityChanged(0, false, START_NS);
          recorder.onAvailabilityChanged(0, true, START_NS + 2 * SECOND);
        };
    refuseOrders(
        "WINDOW_CLOSED", order -> order.gatewayId == 0 && order.trueTimeNs < START_NS + 5 * SECOND);
    assertVerdict(Set.of(), Set.of());

    refuseOrders("WINDOW_CLOSED", order -> order.gatewayId == 0);

    assertBroken("punctual_refusal");
  }

  @Test
  void reportsQuietlyDegradedClockWithoutFlag() {
    degradeClockQuietly();

    assertBrokenUnlessHostStalls("clock_flag");
  }

  @Test
  void requiresFlagWithinThreeSecondsAndUntilRecovery() {
    degradeClockQuietly();
    flagGateway(4900 * MS, 10 * SECOND);
    assertVerdict(Set.of(), Set.of());

    flagGateway(5 * SECOND, 10 * SECOND);
    assertBroken("clock_flag");

    flagGateway(2 * SECOND, 7 * SECOND);
    assertBroken("clock_flag");
  }

  @Test
  void requiresNoFlagWithinReportedBound() {
    degradeClockQuietly();
    history.orders.forEach(order -> order.reportedBoundNs = 500 * US);

    assertVerdict(Set.of(), Set.of());
  }

  @Test
  void reportsWindowThatExcludesQuietlyDegradedClock() {
    degradeClockQuietly();
    flagGateway(2 * SECOND, 10 * SECOND);
    refuseOrders("WINDOW_CLOSED", order -> order.stampNs != order.trueTimeNs);

    assertBroken("punctual_refusal");
  }

  @Test
  void reportsNoticeThatFlagsGoodClock() {
    flagGateway(2 * SECOND, 3 * SECOND);

    assertBrokenUnlessHostStalls("false_flag");
  }

  @Test
  void reportsPublishedFalseFlagThatOutlastsStall() {
    history.firstModel = History.createModel(500_000, Map.of(0, History.createEntry(0, 1, 0)));
    stallHost(0, 2, 1);

    assertBroken("false_flag");
  }

  @Test
  void reportsInversionBeyondReportedBoundsThatDeclaredBoundsCover() {
    history.orders.forEach(order -> order.declaredBoundNs = 200_000);
    history.batches.forEach(batch -> moveTrueTime(batch.orders.getFirst(), 140 * US));
    assertVerdict(Set.of(), Set.of());

    history.batches.forEach(batch -> moveTrueTime(batch.orders.getFirst(), 1));

    assertBrokenUnlessHostStalls("reported_bound");
  }

  @ParameterizedTest
  @CsvSource({"20000,0,1075000", "0,0,1000000", "0,400000,1500000", "20000,400000,1575000"})
  void reportsBoundsAQuarterAboveTheNarrowestProvable(
      long reportedBoundNs, long delayNs, int maxBoundNs) {
    var path = new InjectedPath(2 * delayNs, delayNs, 0, List.of());
    history.gateways.replaceAll(
        _ ->
            new RunDescription.Gateway(
                true,
                false,
                NEVER,
                NEVER,
                NEVER,
                List.of(),
                false,
                RunDescription.Gateway.Role.TRADER,
                0,
                path,
                null));
    for (Order order : history.orders) {
      order.reportedBoundNs = reportedBoundNs;
      order.declaredBoundNs = maxBoundNs;
    }
    assertVerdict(Set.of(), Set.of());

    history.orders.forEach(order -> order.declaredBoundNs++);

    assertBrokenUnlessHostStalls("loose_bound");
  }

  @Test
  void doesNotJudgeChecksThatTimeUncertaintyWidensTooFar() {
    history.timeUncertaintyNs = 100 * US;
    assertVerdict(Set.of(), Set.of());

    history.timeUncertaintyNs = SECOND;

    assertUnjudged(
        "true_time",
        "reported_bound",
        "late_accepted",
        "declared_bound",
        "loose_bound",
        "early_release",
        "unmarked_late",
        "spread",
        "on_time_spread");
  }

  private static void moveTrueTime(Order order, long shiftNs) {
    order.trueTimeNs += shiftNs;
    order.stampNs += shiftNs;
  }

  private static void delayLastParticipant(List<Batch> batches, long delayNs) {
    for (Batch batch : batches) {
      batch.deliveries[2].timeNs = batch.releaseTimeNs + delayNs;
      batch.deliveries[2].isLate = true;
    }
  }

  private void refuseOrders(String reason, Predicate<Order> filter) {
    history.refusalReason = reason;
    history.batches.forEach(batch -> batch.orders.removeIf(filter));
    history.orders.stream()
        .filter(filter)
        .forEach(order -> order.outcome = History.Outcome.REFUSED);
  }

  /** From 2 s on, gateway 0 stamps 500 µs early. */
  private void degradeClockQuietly() {
    long startNs = START_NS + 2 * SECOND;
    var degradation = new RunDescription.Degradation(startNs, NEVER, false);
    history.gateways.set(
        0, new RunDescription.Gateway(false, true, startNs, NEVER, List.of(degradation)));
    history.orders.stream()
        .filter(order -> order.gatewayId == 0 && order.trueTimeNs >= startNs)
        .forEach(order -> order.stampNs -= 500 * US);
  }

  private void flagGateway(long startOffsetNs, long endOffsetNs) {
    history.eventsBeforeOrders =
        recorder -> {
          recorder.onFlagChanged(0, true, START_NS + startOffsetNs);
          recorder.onFlagChanged(0, false, START_NS + endOffsetNs);
        };
  }

  private void addFault(int startSecond, Set<Impairment> impairments) {
    long startNs = START_NS + startSecond * SECOND;
    history.faults.add(
        new RunDescription.Fault(
            "fault",
            startNs,
            startNs + SECOND,
            startNs + 3 * SECOND,
            RunDescription.Fault.Effect.OTHER,
            impairments));
  }

  private void stallHost(int startSecond, int endSecond, double share) {
    history.stallHost(startSecond, endSecond, share);
  }

  private void assertBrokenUnlessHostStalls(String key) {
    assertBroken(key);
    stallHost(0, 10, 0.5);
    assertUnjudged(key);
  }

  private void assertBroken(String key) {
    assertVerdict(Set.of(key), Set.of());
  }

  private void assertUnjudged(String... keys) {
    assertVerdict(Set.of(), Set.of(keys));
  }

  private void assertVoid(String unjudgedKey) {
    assertVerdict(Set.of(), Set.of(unjudgedKey), 2);
  }

  private void assertVerdict(Set<String> brokenKeys, Set<String> unjudgedKeys) {
    assertVerdict(brokenKeys, unjudgedKeys, brokenKeys.isEmpty() ? 0 : 1);
  }

  private void assertVerdict(Set<String> brokenKeys, Set<String> unjudgedKeys, int exitStatus) {
    Report report = history.checkHistory();
    String summary = report.formatSummary();
    assertEquals(brokenKeys, report.details().violationExamples().keySet(), summary);
    assertEquals(unjudgedKeys, report.unjudged().keySet(), summary);
    assertEquals(exitStatus, report.computeExitStatus(true), summary);
    assertEquals(
        brokenKeys.isEmpty() && unjudgedKeys.isEmpty(),
        summary.contains("No promise was broken"),
        summary);
  }
}
