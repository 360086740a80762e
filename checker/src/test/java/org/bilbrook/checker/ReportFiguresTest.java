package org.bilbrook.checker;

import static org.bilbrook.checker.History.MS;
import static org.bilbrook.checker.History.SECOND;
import static org.bilbrook.checker.History.START_NS;
import static org.bilbrook.checker.History.US;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.bilbrook.checker.History.Batch;
import org.bilbrook.checker.History.Order;
import org.bilbrook.checker.History.Outcome;
import org.bilbrook.checker.RunDescription.Fault.Effect;
import org.bilbrook.checker.report.HtmlReport;
import org.bilbrook.checker.report.Report;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares the report's figures with values that are known by construction. */
class ReportFiguresTest {
  private final History history = new History();

  @Test
  void measuresLatencySpreadAndLeadOverHealthyParticipantsAfterWarmUp() {
    history.participants.set(2, new RunDescription.Participant(false, List.of()));
    history.releaseBatch(history.submitOrder(0, -500 * MS)).deliveries[1].timeNs += 3 * MS;
    history.addRegularBatches(100, 0);

    Report report = history.checkHistory();

    assertEquals(2_400, report.latencyUs().p50(), 3);
    assertEquals(2_800, report.latencyUs().max(), 3);
    assertEquals(3_200, report.ackLatencyUs().max(), 4);
    assertEquals(100, report.spreadUs().max(), 0.2);
    assertEquals(50, report.maxLeadUs(), 0.5);
    assertEquals(80, report.ordersPerSecond());
    assertEquals(1.5, report.fairness().boundRatioP99(), 0.002);
    assertEquals(1, report.details().warmupOrders().acknowledged());
  }

  @Test
  void countsRefusalAsInfiniteLatencyOnlyIfHealthyAndOutsideFaultWindow() {
    history.gateways.set(
        3,
        new RunDescription.Gateway(
            false, false, RunDescription.NEVER, RunDescription.NEVER, List.of()));
    history.faults.add(createFault(5 * SECOND, false));
    history.addRegularBatches(10, 0);
    history.submitOrder(3, SECOND).outcome = Outcome.REFUSED;
    history.submitOrder(1, 6 * SECOND).outcome = Outcome.REFUSED;
    Report report = history.checkHistory();
    assertEquals(0, report.healthyRefusalShare());
    assertEquals(2_900, report.latencyUs().max(), 3);

    history.submitOrder(1, 9 * SECOND).outcome = Outcome.REFUSED;
    report = history.checkHistory();

    assertEquals(
        Map.of("WINDOW_CLOSED", 2L), report.details().faults().getFirst().refusedByReason());
    assertEquals(1.0 / 61, report.healthyRefusalShare(), 1e-12);
    assertEquals(1.0 / 21, report.maxGatewayRefusalShare(), 1e-12);
    assertEquals(1e12, report.latencyUs().max());
    assertEquals(1e12, report.latencyUs().worstSecondP99());
  }

  @Test
  void keepsOrderWhoseWaitReachesALaterFaultWindow() {
    history.faults.add(createFault(5 * SECOND, false));
    Batch batch = history.releaseBatch(history.submitOrder(0, 3 * SECOND));
    batch.deliveries[2].timeNs = START_NS + 6 * SECOND;
    assertEquals(2e6, history.checkHistory().latencyUs().max(), 2e3);

    batch.deliveries[2].timeNs = START_NS + 9 * SECOND;
    assertEquals(3e6, history.checkHistory().latencyUs().max(), 3e3);

    Order refused = history.submitOrder(1, 4 * SECOND);
    refused.outcome = Outcome.REFUSED;
    refused.outcomeTimeNs = START_NS + 6 * SECOND;
    Report report = history.checkHistory();
    assertEquals(1e12, report.latencyUs().max());
    assertEquals(0.5, report.healthyRefusalShare());
  }

  @Test
  void countsBackpressuredOrderAsInfiniteLatency() {
    history.addRegularBatches(1, 0);
    history.eventsAfterOrders = recorder -> recorder.onNotSubmitted(0, START_NS);

    assertEquals(1e12, history.checkHistory().latencyUs().max());
  }

  @Test
  void measuresCoreFiguresAtThe90thPercentileOfParticipants() {
    history.participants.addAll(Collections.nCopies(17, history.participants.getFirst()));
    var statistics = new SpreadStatistics(history.describeRun());
    long[] timesNs = LongStream.range(0, 20).map(index -> START_NS + (19 - index) * MS).toArray();
    timesNs[0] = RunDescription.NEVER;

    assertEquals(
        new SpreadStatistics.Completion(
            START_NS + 9 * MS, START_NS + 17 * MS, RunDescription.NEVER, 0),
        statistics.recordBatch(timesNs));
    assertEquals(17_000, statistics.coreSpread.summarizeDurations().max(), 20);
    assertEquals(1e12, statistics.spread.summarizeDurations().max());
  }

  @Test
  void reportsThreadedClientsApart() {
    history.gateways.set(3, History.createGateway(RunDescription.Gateway.Role.TRADER, true, 0));
    history.participants.set(1, new RunDescription.Participant(true, List.of(), true));

    Report report = history.addRegularBatches(10, 0).checkHistory();

    assertEquals(2_900, report.coreLatencyUs().max(), 3);
    assertEquals(2_600, report.threadedClients().latencyUs().max(), 3);
    assertEquals(100, report.threadedClients().spreadUs().max(), 0.2);
  }

  @Test
  void computesAccuracyGainAndWinRatios() {
    for (int raceId = 0; raceId < 400; raceId++) {
      int trueWinnerId = raceId % 2;
      Order first = history.submitOrder(trueWinnerId, raceId * 10L * MS);
      Order second = history.submitOrder(1 - trueWinnerId, raceId * 10L * MS + 5 * US);
      for (Order order : List.of(first, second)) {
        order.raceId = raceId;
        order.meanErrorNs = order.gatewayId == 0 ? -10 * US : 0;
        order.stampNs += order.meanErrorNs;
      }
      // Gateway 0 takes a quarter of the races that gateway 1 should win.
      if (raceId % 8 == 1) {
        second.correctedNs = second.stampNs;
        history.releaseBatch(second, first);
      } else {
        history.releaseBatch(first, second);
      }
    }

    Report.Fairness fairness = history.checkHistory().fairness();

    assertEquals(0.875, fairness.accuracy());
    assertEquals(0.5, fairness.rawAccuracy());
    assertEquals(1, fairness.referenceAccuracy());
    assertEquals(0.75, fairness.gain());
    assertEquals(0.75, fairness.minWinRatio());
    assertEquals(1.25, fairness.maxWinRatio());
    assertNull(fairness.maxDegradedWinRatio());
  }

  @Test
  void doesNotJudgeFairnessIfTrueTimeIsUncertain() {
    history.timeUncertaintyNs = 10 * US;
    assertNull(history.checkHistory().fairness().unjudgedReason());

    history.timeUncertaintyNs = 10 * US + 1;

    String summary = history.checkHistory().formatSummary();
    assertTrue(
        summary.contains(
            "Not judged   accuracy, gain, win ratios and calibration: true time is uncertain by"
                + " 10001 ns, more than the limit of 10000 ns"),
        summary);
  }

  @Test
  void sharesExpectedWinsOfExactTiesAndDelaysDegradedRatios() {
    history.gateways.set(0, createDegradedGateway(SECOND));
    for (int raceId = 0; raceId < 800; raceId++) {
      Order degraded = history.submitOrder(0, raceId * 10L * MS);
      Order healthy = history.submitOrder(1, raceId * 10L * MS);
      degraded.raceId = raceId;
      healthy.raceId = raceId;
      boolean isDegradedFirst = raceId < 300 || raceId % 4 == 0;
      history.releaseBatch(
          isDegradedFirst ? degraded : healthy, isDegradedFirst ? healthy : degraded);
    }

    Report.Fairness fairness = history.checkHistory().fairness();

    assertNull(fairness.accuracy());
    assertEquals(0.5, fairness.minDegradedWinRatio());
    assertEquals(375 / 400.0, fairness.maxWinRatio());
  }

  @Test
  void findsCalibrationErrorOnlyIfPublishedDistributionIsWrong() {
    Report calibrated = createNoisyHistory(16_000).checkHistory();
    assertEquals(0, calibrated.fairness().calibrationError(), 0.03);
    // Gaps are uniform, so tenths 1 and 4 hold gaps of 11.8 to 17.7 and of 0 to 3.4 µs.
    List<Report.CalibrationBin> bins = calibrated.details().calibration();
    assertEquals(3.38 / 5.93, (double) bins.get(4).pairCount() / bins.get(1).pairCount(), 0.05);
    assertTrue(createNoisyHistory(4_000).checkHistory().fairness().calibrationError() > 0.2);
  }

  @Test
  void measuresDetectionTimeAndCountsFalseFlagsFromNoticesAndModels() {
    history.gateways.set(0, createDegradedGateway(SECOND));
    history.addRegularBatches(3, 0).batches.getLast().model =
        History.createModel(500_000, Map.of(2, History.createEntry(0, 1, 0)));
    history.eventsAfterOrders =
        recorder -> {
          recorder.onFlagChanged(0, true, START_NS + SECOND + 80 * MS);
          recorder.onFlagChanged(1, true, START_NS + SECOND);
        };

    Report report = history.checkHistory();

    assertEquals(80, report.maxDetectionMs());
    assertEquals(2, report.falseFlagCount());
  }

  @Test
  void reportsFullRestartApartFromOutage() {
    history.faults.add(createFault(SECOND, false));
    history.faults.add(createFault(5 * SECOND, true));
    Order duringFailover = history.submitOrder(0, SECOND);
    Order duringRestart = history.submitOrder(0, 5 * SECOND);
    history.releaseBatch(duringFailover);
    history.releaseBatch(duringRestart);
    duringFailover.outcomeTimeNs = START_NS + SECOND + 300 * MS;
    duringRestart.outcomeTimeNs = START_NS + 8 * SECOND;

    Report report = history.checkHistory();

    assertEquals(300, report.maxOutageMs());
    assertEquals(2_000, report.fullRestartMs());
  }

  @Test
  void reportsNoFullRestartDurationWithoutRecovery() {
    history.faults.add(createFault(5 * SECOND, true));
    history.releaseBatch(history.submitOrder(0, SECOND));
    history.submitOrder(0, 5 * SECOND).outcome = History.Outcome.NONE;
    history.submitOrder(0, 7 * SECOND).outcome = History.Outcome.NONE;

    Report report = history.checkHistory();

    assertEquals(2, report.orders().unresolved());
    assertNull(report.fullRestartMs());
  }

  @Test
  void measuresCatchUpUntilLateDeliveriesEnd() {
    history.participants.set(0, new RunDescription.Participant(false, List.of(START_NS)));
    history.addRegularBatches(10, 0);
    for (Batch batch : history.batches.subList(1, 5)) {
      batch.deliveries[0].isLate = true;
    }
    history.batches.getFirst().deliveries[1].isLate = true;

    Report report = history.checkHistory();

    assertEquals(52.7, report.maxCatchUpMs());
    assertEquals(0.05, report.healthyLateShare());
  }

  @Test
  void declaresStalledRunVoidBelow99PercentOffered() {
    history.stallHost(0, 10, 1);
    history.addRegularBatches(13, 0);
    history.eventsAfterOrders = recorder -> recorder.onNotSubmitted(0, START_NS);
    assertFalse(history.checkHistory().isVoid());

    history.eventsBeforeOrders = history.eventsAfterOrders;
    assertTrue(history.checkHistory().isVoid());
  }

  @Test
  void writesDocumentedKeysWithNullForMissingData(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("report.json");

    history.addRegularBatches(2, 0).checkHistory().writeJson(file);

    JsonNode root = new ObjectMapper().readTree(file.toFile());
    String expectedPointers =
        """
        scenario offered_share orders_per_second orders/submitted orders/acknowledged orders/refused
        orders/unresolved violations/lost violations/moved violations/duplicated violations/gap
        violations/divergent violations/gateway_sequence violations/true_time violations/probability
        violations/refused_but_sequenced violations/early_release violations/unmarked_late
        reported_bound_inversions healthy_refusal_share max_gateway_refusal_share latency_us/p50
        latency_us/p99 latency_us/p999 latency_us/max latency_us/worst_second_p99 ack_latency_us/p999
        spread_us/p999 max_lead_us healthy_late_share fairness/accuracy fairness/raw_accuracy
        fairness/reference_accuracy fairness/gain fairness/min_win_ratio fairness/max_win_ratio
        fairness/min_degraded_win_ratio fairness/max_degraded_win_ratio fairness/calibration_error
        fairness/max_threshold fairness/bound_ratio_p50 fairness/bound_ratio_p99 max_detection_ms
        false_flag_count max_outage_ms full_restart_ms max_catch_up_ms core_latency_us/p99
        core_spread_us/p99
        """;
    expectedPointers
        .lines()
        .flatMap(line -> List.of(line.split(" ", -1)).stream())
        .forEach(pointer -> assertFalse(root.at("/" + pointer).isMissingNode(), pointer));
    assertTrue(root.get("full_restart_ms").isNull());
  }

  @Test
  void writesSelfContainedPageWithEscapedText(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("report.html");
    HtmlReport.writeReport(history.checkHistory(), file);
    assertTrue(Files.readString(file).contains("Void run"));
    history.faults.add(
        new RunDescription.Fault("<script>", START_NS, START_NS + MS, START_NS, Effect.OTHER));
    history.addRegularBatches(300, 0).batches.getLast().orders.removeLast();
    history.submitOrder(0, 5 * SECOND).outcome = Outcome.REFUSED;

    HtmlReport.writeReport(history.checkHistory(), file);

    String page = Files.readString(file);
    assertTrue(page.contains("A promise was broken"));
    assertTrue(page.contains("aria-label='Latency'"));
    assertTrue(page.contains("&lt;script&gt;"));
    for (String text : List.of("<script", "http", "NaN", "Infinity")) {
      assertFalse(page.contains(text), text);
    }
  }

  @Test
  void samplesMeasuredRacesAndConsecutiveOrders(@TempDir Path directory) throws IOException {
    history.sampleFile = directory.resolve("sample.csv");
    for (long offsetNs = -SECOND; offsetNs < 10 * SECOND; offsetNs += 10 * MS) {
      var orders = new Order[400];
      for (int i = 0; i < orders.length; i++) {
        orders[i] = history.submitOrder(i % History.GATEWAY_COUNT, offsetNs + i * 25L * US);
      }
      orders[0].raceId = history.batches.size();
      history.releaseBatch(orders);
    }

    history.checkHistory();

    List<String> lines = Files.readAllLines(history.sampleFile);
    assertEquals(SampleWriter.HEADER, lines.getFirst() + "\n");
    assertEquals(
        "40001,0,10001,100,1,%d,%<d,0,20000,30000,%<d,0,1".formatted(START_NS), lines.get(1));
    List<Long> baseLoadSequences =
        lines.stream()
            .filter(line -> line.contains(",,"))
            .map(line -> Long.parseLong(line.substring(0, line.indexOf(','))))
            .toList();
    assertEquals(200_000, baseLoadSequences.size());
    assertEquals(1 + 200_000 + 1_000, lines.size());
    assertEquals(200_501, (double) (baseLoadSequences.getLast() - baseLoadSequences.getFirst()), 1);
    assertEquals(240_000, baseLoadSequences.get(100_000).doubleValue(), 5_000);
  }

  /** Corrected times are off by up to {@code maxErrorNs}; the model always says 16 µs. */
  private static History createNoisyHistory(int maxErrorNs) {
    var noisy = new History();
    var random = new Random(1);
    for (int batchIndex = 0; batchIndex < 20_000; batchIndex++) {
      List<Order> orders = new ArrayList<>();
      for (int gatewayId = 0; gatewayId < History.GATEWAY_COUNT; gatewayId++) {
        Order order =
            noisy.submitOrder(gatewayId, batchIndex * 450L * US + random.nextInt(200_000));
        order.trueTimeNs -= random.nextInt(-maxErrorNs, maxErrorNs);
        orders.add(order);
      }
      orders.sort(Comparator.comparingLong(order -> order.correctedNs));
      noisy.releaseBatch(orders.toArray(Order[]::new));
    }
    return noisy;
  }

  private static RunDescription.Gateway createDegradedGateway(long offsetNs) {
    var degradation =
        new RunDescription.Degradation(START_NS + offsetNs, RunDescription.NEVER, false);
    return new RunDescription.Gateway(
        false, true, START_NS, RunDescription.NEVER, List.of(degradation));
  }

  private static RunDescription.Fault createFault(long offsetNs, boolean isFullRestart) {
    long startNs = START_NS + offsetNs;
    long windowNs = isFullRestart ? 8 * SECOND : 3 * SECOND;
    return new RunDescription.Fault(
        "kill",
        startNs,
        startNs + SECOND,
        startNs + windowNs,
        isFullRestart ? Effect.FULL_RESTART : Effect.OTHER);
  }
}
