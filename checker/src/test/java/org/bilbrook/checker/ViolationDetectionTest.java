package org.bilbrook.checker;

import static org.bilbrook.checker.History.MS;
import static org.bilbrook.checker.History.SECOND;
import static org.bilbrook.checker.History.START_NS;
import static org.bilbrook.checker.History.US;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.bilbrook.checker.History.Batch;
import org.bilbrook.checker.History.Order;
import org.bilbrook.checker.History.Outcome;
import org.bilbrook.checker.RunDescription.Gateway.Role;
import org.bilbrook.checker.report.Report;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test plants one violation in a correct history, and expects exactly that counter. */
class ViolationDetectionTest {
  private final History history = new History().addRegularBatches(3, 0);
  private final Batch batch = history.batches.get(1);
  private final Order order = batch.orders.get(2);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 5, 6, 24, 1024})
  void acceptsCorrectHistoryWithRefusalsForAnyPayloadLength(int payloadLength) {
    history.payloadLength = payloadLength;
    history.submitOrder(1, 500 * MS).outcome = Outcome.REFUSED;
    history.addRegularBatches(200, SECOND);

    Report report = history.checkHistory();

    assertFalse(report.hasViolation(), report.formatSummary());
    assertEquals(203 * 8, report.orders().acknowledged());
    assertEquals(1, report.orders().refused());
  }

  @Test
  void countsAcknowledgedOrderThatIsNotInFeed() {
    batch.orders.remove(order);

    assertViolation("lost", 1);
  }

  @Test
  void countsLossInWarmUp() {
    var warmUp = new History().addRegularBatches(2, -500 * MS).addRegularBatches(200, 0);
    warmUp.batches.getFirst().orders.removeFirst();

    assertEquals(Map.of("lost", 1L), warmUp.findViolations());
  }

  @Test
  void countsAlteredPayloadAsLostOrderAndUnknownRecord() {
    order.isPayloadCorrupt = true;

    assertEquals(Map.of("lost", 1L, "duplicated", 1L), history.findViolations());
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 24})
  void countsOrderAtOtherSequenceThanAcknowledged(int payloadLength) {
    order.payloadLength = payloadLength;
    order.acknowledgedSequenceError = 1;

    assertViolation("moved", 1);
  }

  @Test
  void countsOrderThatIsInFeedTwice() {
    batch.orders.add(3, order);

    assertViolation("duplicated", 1);
  }

  @Test
  void countsSecondOutcome() {
    history.eventsAfterOrders =
        recorder -> recorder.onRefused(order.gatewayId, order.gatewaySequence, "HALTED", START_NS);

    assertViolation("duplicated", 1);
  }

  @Test
  void countsBatchDeliveredTwice() {
    batch.deliveries[1].copyCount = 2;

    assertViolation("duplicated", 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void countsFirstMiddleOrLastBatchThatParticipantMisses(int batchIndex) {
    history.batches.get(batchIndex).deliveries[1].copyCount = 0;

    assertViolation("gap", 1);
  }

  @Test
  void countsCopyWithOtherDigest() {
    batch.deliveries[1].digestError = 1;

    assertEquals(Map.of("divergent", 1L, "early_release", 1L), history.findViolations());
  }

  @Test
  void countsBatchThatItsSuccessorDoesNotName() {
    batch.previousHashError = 1;

    assertEquals(Map.of("divergent", 1L, "early_release", 1L), history.findViolations());
  }

  @Test
  void countsChangeOfEpoch() {
    history.batches.getLast().epoch++;

    assertViolation("divergent", 1);
  }

  @Test
  void countsGapInSequenceNumbers() {
    batch.sequenceError = 1;

    assertViolation("gap", 1 + History.PARTICIPANT_COUNT);
  }

  @Test
  void countsCutOffParticipantThatNeverReachesTheEnd() {
    history.participants.set(1, new RunDescription.Participant(false, List.of(START_NS)));
    history.batches.getLast().deliveries[1].copyCount = 0;

    assertViolation("gap", 1);
  }

  @Test
  void countsBatchUnderUnpublishedModel() {
    batch.modelVersionError = 1;

    assertViolation("probability", 1);
  }

  @Test
  void countsClientProbabilityThatIsNotTheModels() {
    Batch race =
        history.releaseBatch(
            history.submitOrder(0, SECOND), history.submitOrder(1, SECOND + 16 * US));
    // The difference of two uniform residuals of width 32 µs has a triangular distribution.
    race.deliveries[1].probabilityPpb = 875_000_000;
    assertEquals(Map.of(), history.findViolations());

    race.deliveries[1].probabilityPpb += 2;
    assertViolation("probability", 1);
  }

  @Test
  void countsOrderPlacedAfterItsWindowUnderAWideBound() {
    history.releaseBatch(history.submitOrder(0, SECOND + 6 * MS));
    Order late = history.submitOrder(1, SECOND);
    late.correctedNs += 6 * MS;
    late.declaredBoundNs += 6_000_000;
    history.releaseBatch(late);

    assertViolation("late_accepted", 1);

    delayGateway(0, SECOND);
    delayGateway(1, 2 * SECOND);
    assertViolation("late_accepted", 1);

    delayGateway(1, SECOND);
    assertEquals(Map.of(), history.findViolations());
  }

  /** The order waits under the old penalty, and the new model raises its key to the horizon. */
  @ParameterizedTest
  @CsvSource({"12, 0, 0", "4, 0, 1", "12, 1, 1"})
  void allowsPreviousPenaltyOnlyForKeyAtHorizonOfNewModel(
      int previousPenaltyMs, int keyOffsetNs, long expectedCount) {
    history.firstModel =
        History.createModel(
            500_000, Map.of(1, History.createEntry(0, 0, previousPenaltyMs * 1_000_000)));
    history.releaseBatch(history.submitOrder(0, SECOND + 11 * MS));
    Order delayed = history.submitOrder(1, SECOND);
    delayed.correctedNs += 11 * MS;
    delayed.declaredBoundNs += 11_000_000;
    Batch next = history.releaseBatch(delayed);
    next.model = History.createModel(500_000, Map.of());
    next.baseTimeNs = delayed.correctedNs - keyOffsetNs;

    assertEquals(expectedCount, history.findViolations().getOrDefault("late_accepted", 0L));
  }

  /** Injects a round trip of 2 ms for one second. */
  private void delayGateway(int gatewayId, long offsetNs) {
    var delay = new InjectedPath.Delay(START_NS + offsetNs, START_NS + offsetNs + SECOND, 2 * MS);
    history.gateways.set(
        gatewayId,
        new RunDescription.Gateway(
            false,
            false,
            RunDescription.NEVER,
            RunDescription.NEVER,
            RunDescription.NEVER,
            List.of(),
            false,
            Role.TRADER,
            0,
            new InjectedPath(0, 0, 0, List.of(delay)),
            null));
  }

  @Test
  void countsLooseBoundsOnlyIfTheyAreTypicalOfAGateway() {
    history.addRegularBatches(100, 6 * SECOND);
    List<Order> orders =
        history.orders.reversed().stream().filter(each -> each.gatewayId == 1).toList();
    orders.subList(0, 100).forEach(each -> each.declaredBoundNs = 6_000_000);
    assertEquals(Map.of(), history.findViolations());

    orders.get(100).declaredBoundNs = 6_000_000;
    assertViolation("loose_bound", 1);
  }

  @Test
  void limitsClockBoundToAQuarterOfTheSpreadTarget() {
    batch.deliveries[0].clockBoundNs = 1_000_000_000;
    batch.deliveries[0].timeNs = batch.releaseTimeNs - 500 * US;
    assertEquals(Map.of(), history.findViolations());

    batch.deliveries[0].timeNs--;
    assertViolation("early_release", 1);
  }

  @Test
  void limitsPathCompensationToTheSpreadTarget() {
    batch.deliveries[0].pathCompensationNs = 1_000_000_000;
    batch.deliveries[0].timeNs = batch.releaseTimeNs - 2 * MS - 51 * US;

    assertEquals(Map.of("early_release", 1L, "on_time_spread", 1L), history.findViolations());
  }

  @Test
  void countsRefusedOrMisplacedResult() {
    var published = new History();
    published.gateways.set(3, History.createGateway(Role.PUBLISHER, false, 0));
    Batch mixed =
        published.releaseBatch(published.submitOrder(0, SECOND), published.submitOrder(3, 0));
    mixed.resultCount = 1;
    assertEquals(Map.of(), published.findViolations());

    mixed.resultCount = 2;
    assertEquals(Map.of("result", 1L), published.findViolations());

    published.submitOrder(3, SECOND).outcome = Outcome.REFUSED;
    assertEquals(Map.of("result", 2L), published.findViolations());
  }

  @Test
  void countsSecondAcknowledgement() {
    history.eventsAfterOrders =
        recorder ->
            recorder.onAcknowledged(
                order.gatewayId,
                order.gatewaySequence,
                order.sequence,
                30 * US,
                order.outcomeTimeNs);

    assertViolation("duplicated", 1);
  }

  @Test
  void countsOutcomesThatChangeAfterRestart() {
    Order refused = history.submitOrder(order.gatewayId, SECOND);
    refused.outcome = Outcome.REFUSED;
    long nowNs = START_NS + 2 * SECOND;
    history.eventsAfterOrders =
        recorder -> {
          recorder.onRestarted(order.gatewayId, refused.gatewaySequence + 1, nowNs);
          recorder.onAcknowledged(
              order.gatewayId, order.gatewaySequence, order.sequence + 1, 30 * US, nowNs);
          recorder.onRefused(order.gatewayId, order.gatewaySequence + 1, "WINDOW_CLOSED", nowNs);
          recorder.onRefused(order.gatewayId, refused.gatewaySequence, "OVERLOADED", nowNs);
        };

    assertEquals(Map.of("moved", 1L, "duplicated", 2L), history.findViolations());
  }

  @Test
  void countsAcknowledgedOrderThatALogonFences() {
    Order last = history.orders.getLast();
    history.eventsAfterOrders =
        recorder -> recorder.onRestarted(last.gatewayId, last.gatewaySequence, START_NS + SECOND);

    assertEquals(1, history.findViolations().get("lost"));
  }

  @Test
  void countsLogonBeyondTheLastOrder() {
    Order last = history.orders.getLast();
    history.eventsAfterOrders =
        recorder ->
            recorder.onRestarted(last.gatewayId, last.gatewaySequence + 2, START_NS + SECOND);

    assertViolation("gateway_sequence", 1);
  }

  @Test
  void countsBoundThatDiffersBetweenAcknowledgementAndFeed() {
    order.acknowledgedBoundErrorNs = 1;

    assertViolation("divergent", 1);
  }

  @Test
  void countsGatewayOrdersSwappedInFeed() {
    Order first = history.submitOrder(0, SECOND);
    Order second = history.submitOrder(0, SECOND);
    history.releaseBatch(second, first);

    assertViolation("gateway_sequence", 1);
  }

  @Test
  void countsOutcomeThatOvertakesWaitingOrder() {
    order.outcome = Outcome.NONE;

    assertViolation("gateway_sequence", 1);
  }

  @Test
  void countsPairsBeyondDeclaredBoundsButNotAtThem() {
    Order late = history.submitOrder(0, SECOND + 60 * US + 1);
    late.correctedNs = START_NS + SECOND - US;
    Order firstBeyond = history.submitOrder(1, SECOND);
    Order secondBeyond = history.submitOrder(2, SECOND);
    Order atBounds = history.submitOrder(3, SECOND + 1);
    history.releaseBatch(late, firstBeyond);
    history.releaseBatch(secondBeyond, atBounds);

    assertViolation("true_time", 2);
    assertEquals(3, history.checkHistory().reportedBoundInversions());
  }

  @Test
  void countsInversionOfUndeclaredEventWithOrWithoutFlag() {
    history.gateways.set(
        0, new RunDescription.Gateway(false, true, START_NS, RunDescription.NEVER, List.of()));
    history.eventsBeforeOrders = recorder -> recorder.onFlagChanged(0, true, START_NS + 2 * SECOND);
    releaseEarlyStamp(SECOND);
    releaseEarlyStamp(3 * SECOND);

    Report report = history.checkHistory();

    assertEquals(2, report.violations().get("true_time"));
    assertEquals(0, report.exemptTrueTimeInversions());
    assertEquals(0, report.reportedBoundInversions());
  }

  @Test
  void exemptsGatewayOnlyWhileItBackdates() {
    long startNs = START_NS + 2 * SECOND;
    history.gateways.set(
        0,
        new RunDescription.Gateway(
            false,
            true,
            startNs,
            startNs,
            startNs + SECOND,
            List.of(),
            false,
            Role.TRADER,
            0,
            InjectedPath.DIRECT,
            null));
    releaseEarlyStamp(SECOND);
    releaseEarlyStamp(2 * SECOND);
    releaseEarlyStamp(3 * SECOND);

    Report report = history.checkHistory();

    assertEquals(2, report.violations().get("true_time"));
    assertEquals(1, report.exemptTrueTimeInversions());
  }

  /** Gateway 0 precedes an order of gateway 1 that is 500 µs earlier in true time. */
  private void releaseEarlyStamp(long offsetNs) {
    Order early = history.submitOrder(0, offsetNs + 500 * US);
    early.stampNs = START_NS + offsetNs - US;
    early.correctedNs = early.stampNs;
    history.releaseBatch(early, history.submitOrder(1, offsetNs));
  }

  @Test
  void countsNeighboursAgainstTheirLikelierOrder() {
    history.firstModel = History.createModel(750_000, Map.of());
    // For two uniform residuals of width 32 µs, 0.501 is reached at a gap of 32 ns.
    history.releaseBatch(history.submitOrder(0, SECOND + 30), history.submitOrder(1, SECOND));
    assertEquals(Map.of(), history.findViolations());

    history.releaseBatch(
        history.submitOrder(0, 2 * SECOND + 34), history.submitOrder(1, 2 * SECOND));
    assertViolation("probability", 1);
  }

  @Test
  void countsPairAboveThresholdAcrossBatchesButNotAcrossModels() {
    history.firstModel = History.createModel(600_000, Map.of());
    history.releaseBatch(history.submitOrder(0, SECOND + 10 * US));
    history.releaseBatch(history.submitOrder(1, SECOND + 8 * US));
    Batch last = history.releaseBatch(history.submitOrder(2, SECOND + 6 * US));
    assertViolation("probability", 1);

    last.model = history.firstModel;
    assertEquals(Map.of(), history.findViolations());
  }

  @Test
  void countsSortedPairWhenPublishedThresholdIsTooLow() {
    history.firstModel = History.createModel(500_000, Map.of(1, History.createEntry(9_000, 0, 0)));
    history.releaseBatch(history.submitOrder(0, SECOND));
    history.releaseBatch(history.submitOrder(1, SECOND + 8 * US));

    assertViolation("probability", 1);
  }

  @Test
  void appliesPenaltyBeforeProbabilityRule() {
    history.gateways.set(
        0,
        new RunDescription.Gateway(
            false, true, RunDescription.NEVER, RunDescription.NEVER, List.of()));
    history.firstModel = History.createModel(500_000, Map.of(0, History.createEntry(0, 1, 20_000)));
    Batch race =
        history.releaseBatch(
            history.submitOrder(1, SECOND + 10 * US), history.submitOrder(0, SECOND));
    assertEquals(Map.of(), history.findViolations());

    Collections.reverse(race.orders);
    assertTrue(history.findViolations().containsKey("probability"));
  }

  @Test
  void countsRefusedOrderInFeed() {
    order.outcome = Outcome.REFUSED;

    assertViolation("refused_but_sequenced", 1);
  }

  @Test
  void acceptsFencedOrdersAndRepeatedOutcomesAfterRestart() {
    Order acknowledged = history.batches.getLast().orders.getLast();
    Order fenced = history.submitOrder(3, SECOND);
    fenced.outcome = Outcome.NONE;
    history.eventsAfterOrders =
        recorder -> {
          recorder.onRestarted(3, fenced.gatewaySequence, START_NS + 2 * SECOND);
          recorder.onAcknowledged(
              3,
              acknowledged.gatewaySequence,
              acknowledged.sequence,
              30 * US,
              START_NS + 2 * SECOND);
        };

    Report report = history.checkHistory();

    assertFalse(report.hasViolation(), report.formatSummary());
    assertEquals(1, report.orders().fenced());
    assertEquals(0, report.orders().unresolved());

    history.releaseBatch(fenced);
    assertTrue(history.checkHistory().hasViolation());
  }

  @Test
  void countsDeliveryBeforeAllowanceUnlessTimeIsUncertain() {
    batch.deliveries[0].timeNs = batch.releaseTimeNs - 50 * US;
    assertEquals(Map.of(), history.findViolations());

    batch.deliveries[0].timeNs--;
    assertViolation("early_release", 1);

    history.timeUncertaintyNs = 1;
    assertEquals(Map.of(), history.findViolations());
  }

  /** The spread target is 2 ms. */
  @Test
  void capsStatedCompensationAtHalfAndClockBoundAtQuarterOfSpreadTarget() {
    batch.deliveries[0].pathCompensationNs = 1_000_000_000;
    batch.deliveries[0].clockBoundNs = 1_000_000_000;
    batch.deliveries[0].timeNs = batch.releaseTimeNs - 1500 * US;
    assertEquals(Map.of(), history.findViolations());

    batch.deliveries[0].timeNs--;
    assertViolation("early_release", 1);
  }

  @Test
  void countsAcknowledgementBeforeRelease() {
    order.outcomeTimeNs = batch.releaseTimeNs - 51 * US;

    assertViolation("early_release", 1);

    history.marketTimeLeadsNs.put(START_NS, US);
    assertEquals(Map.of(), history.findViolations());

    history.marketTimeLeadsNs.put(batch.releaseTimeNs, 0L);
    assertViolation("early_release", 1);
  }

  @Test
  void countsReplayBeforeRelease() {
    batch.deliveries[0].isReplay = true;
    batch.deliveries[0].isLate = true;
    batch.deliveries[0].timeNs = batch.releaseTimeNs - 51 * US;

    assertViolation("early_release", 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void countsLateDeliveryOnlyWithoutMark(boolean isHealthy) {
    history.participants.set(2, new RunDescription.Participant(isHealthy, List.of()));
    batch.deliveries[2].timeNs = batch.deliveries[0].timeNs + 4 * MS + 1;
    assertEquals(Map.of("unmarked_late", 1L, "on_time_spread", 1L), history.findViolations());

    batch.deliveries[2].isLate = true;
    assertEquals(Map.of(), history.findViolations());
  }

  private void assertViolation(String key, long expectedCount) {
    assertEquals(Map.of(key, expectedCount), history.findViolations());
  }
}
