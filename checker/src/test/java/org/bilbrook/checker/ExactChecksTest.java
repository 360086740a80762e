package org.bilbrook.checker;

import static org.bilbrook.checker.History.MS;
import static org.bilbrook.checker.History.SECOND;
import static org.bilbrook.checker.History.START_NS;
import static org.bilbrook.checker.History.US;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Collections;
import java.util.Map;
import java.util.Set;
import org.bilbrook.checker.History.Batch;
import org.bilbrook.checker.History.Order;
import org.bilbrook.protocol.GatewayModel;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test plants a violation that only {@link ExactChecks} detect. */
class ExactChecksTest {
  private final History history = new History().addRegularBatches(3, 0);
  private final Batch batch = history.batches.get(1);
  private final Order order = batch.orders.get(2);

  @BeforeEach
  void enableExactChecks() {
    history.exactChecks = new ExactChecks(true, Map.of(), null);
  }

  @Test
  void countsAcknowledgementOneNanosecondBeforeRelease() {
    order.outcomeTimeNs = batch.releaseTimeNs;
    assertViolations();

    order.outcomeTimeNs--;
    assertViolations("early_release");
  }

  @Test
  void countsCorrectedTimesThatNoOffsetExplains() {
    order.trueTimeNs += 60 * US;
    assertViolations();

    order.trueTimeNs += US;
    assertViolations("declared_bound");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void countsNeighboursInvertedByOneNanosecond(int secondGatewayId) {
    history.firstModel = History.createModel(550_000, Map.of());
    history.releaseBatch(
        history.submitOrder(0, SECOND + 1), history.submitOrder(secondGatewayId, SECOND));

    assertViolations("probability");
  }

  @Test
  void countsUnderstatedThresholdWithoutAnyClosePair() {
    history.firstModel = History.createModel(550_000, Map.of(1, History.createEntry(5_000, 0, 0)));

    assertViolations("probability");
  }

  @Test
  void countsKeyBelowEarlierBatch() {
    history.firstModel = History.createModel(550_000, Map.of());
    history.releaseBatch(history.submitOrder(0, SECOND + 1));
    history.releaseBatch(history.submitOrder(1, SECOND));

    assertViolations("late_accepted");
  }

  @Test
  void acceptsExactlyOneOrderOfTie() {
    Batch tie =
        history.releaseBatch(history.submitOrder(0, SECOND), history.submitOrder(1, SECOND));
    Set<String> forward = history.findViolations().keySet();
    Collections.reverse(tie.orders);

    assertEquals(
        Set.of(Set.of(), Set.of("probability")),
        Set.of(forward, history.findViolations().keySet()));
  }

  @Test
  void countsReplayWithoutLateMark() {
    batch.deliveries[1].isReplay = true;

    assertViolations("unmarked_late");
  }

  @ParameterizedTest
  @CsvSource({"-60,", "-100,early_release", "2000,", "2100,unmarked_late on_time_spread"})
  void comparesDeliveryWithInferredMarketTime(long delayUs, String expectedKey) {
    hideMarketTime();
    batch.deliveries[1].timeNs = batch.releaseTimeNs + delayUs * US;

    assertOptionalViolation(expectedKey);
  }

  @Test
  void comparesAcknowledgementWithInferredMarketTime() {
    hideMarketTime();
    order.outcomeTimeNs = batch.releaseTimeNs - 100 * US;

    assertViolations("early_release");
  }

  @ParameterizedTest
  @CsvSource({
    "1,100000,0,5000,",
    "0,0,0,0,clock_flag",
    "1,0,0,0,clock_flag",
    "1,100000,1,0,clock_flag",
    "1,100000,0,100000,clock_flag"
  })
  void requiresFlagAndPenaltyOnlyWhileClockIsDegraded(
      int flags, int penaltyNs, int laterFlags, int laterPenaltyNs, String expectedKey) {
    var degradation =
        new RunDescription.Degradation(START_NS + 10 * SECOND, START_NS + 20 * SECOND, true);
    history.exactChecks = new ExactChecks(true, Map.of(0, degradation), null);
    Map<Integer, GatewayModel> flagged = Map.of(0, History.createEntry(0, flags, penaltyNs));
    for (long offsetNs = SECOND; offsetNs < 40 * SECOND; offsetNs += 100 * MS) {
      Batch next = history.releaseBatch(history.submitOrder(0, offsetNs));
      if (offsetNs == 11 * SECOND) {
        next.model = History.createModel(500_000, flagged);
      } else if (offsetNs == 21 * SECOND) {
        next.model =
            History.createModel(
                500_000, Map.of(0, History.createEntry(0, laterFlags, laterPenaltyNs)));
      }
    }

    assertOptionalViolation(expectedKey);
  }

  @ParameterizedTest
  @CsvSource({"900,false,", "901,false,first_delivery", "99,false,first_delivery", "1000,true,"})
  void countsParticipantThatIsReliablyFirst(
      int firstCount, boolean isSecondLate, String expectedKey) {
    history.addRegularBatches(FirstDeliveryCheck.MIN_BATCH_COUNT - 3, SECOND);
    for (int index = 0; index < history.batches.size(); index++) {
      Batch each = history.batches.get(index);
      each.deliveries[0].timeNs += index < firstCount ? 0 : 150 * US;
      each.deliveries[1].isLate = isSecondLate;
      each.deliveries[2].isLate = true;
    }

    assertOptionalViolation(expectedKey == null ? "spread" : "spread " + expectedKey);
  }

  @ParameterizedTest
  @CsvSource({
    "0,0,2,1,",
    "1,0,2,1,revocation",
    "0,1,2,1,revocation",
    "0,0,3,1,revocation",
    "0,0,2,0,revocation"
  })
  void countsActivityOfRevokedFirmAfterItsDeadline(
      long orderDelayNs,
      long logonDelayNs,
      long lastBatchNumber,
      int rejectionCount,
      String expectedKey) {
    long deadlineNs = batch.orders.getLast().trueTimeNs;
    var revokedOrder = new Order();
    revokedOrder.gatewayId = history.gateways.size();
    revokedOrder.correctedNs = START_NS + 25 * MS;
    revokedOrder.payloadLength = Long.BYTES;
    revokedOrder.payloadPrefix = deadlineNs + orderDelayNs;
    history.gateways.add(RunDescription.Gateway.UNRECORDED);
    history.batches.getLast().orders.add(revokedOrder);
    var revocation =
        new ExactChecks.Revocation(
            revokedOrder.gatewayId,
            deadlineNs - ExactChecks.Revocation.TIMEOUT_NS,
            deadlineNs + logonDelayNs,
            lastBatchNumber,
            rejectionCount,
            rejectionCount);
    history.exactChecks = new ExactChecks(true, Map.of(), revocation);

    assertOptionalViolation(expectedKey);
  }

  /** Moves market time an hour ahead without telling the checker. */
  private void hideMarketTime() {
    history.hiddenMarketOffsetNs = 3600 * SECOND;
    history.orders.forEach(each -> each.reportedBoundNs = 0);
  }

  private void assertOptionalViolation(String expectedKey) {
    assertViolations(expectedKey == null ? new String[0] : expectedKey.split(" ", -1));
  }

  private void assertViolations(String... expectedKeys) {
    assertEquals(Set.of(expectedKeys), history.findViolations().keySet());
  }
}
