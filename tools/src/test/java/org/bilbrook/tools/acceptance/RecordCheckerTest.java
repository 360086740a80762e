package org.bilbrook.tools.acceptance;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.bilbrook.protocol.GatewayModel;
import org.bilbrook.protocol.RefusalReason;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class RecordCheckerTest {
  private static final long RELEASE_NS = SyntheticRecord.RELEASE_TIME_NS;
  private static final long MARKET_RELEASE_NS = SyntheticRecord.MARKET_OFFSET_NS + RELEASE_NS;

  @TempDir Path directory;

  static Stream<Arguments> listDefects() {
    return Stream.of(
        createCase(
            "lost order",
            Violation.ACKNOWLEDGED_ORDER,
            record -> record.refused.results.set(0, 5L)),
        createCase(
            "moved order", Violation.ACKNOWLEDGED_ORDER, record -> record.third.results.set(0, 9L)),
        createCase("no outcome", Violation.OUTCOME, record -> record.first.results.clear()),
        createCase("two outcomes", Violation.OUTCOME, record -> record.first.results.add(1L)),
        createCase("two last outcomes", Violation.OUTCOME, record -> record.third.results.add(3L)),
        createCase(
            "refused result", Violation.OUTCOME, record -> record.result.results.set(0, -1L)),
        createCase(
            "refused order in the feed",
            Violation.REFUSED_ORDER,
            record -> record.secondBatch.add(1, record.refused)),
        createCase("altered payload", Violation.PAYLOAD, record -> record.second.payloadSeed++),
        createCase(
            "invented order",
            Violation.PAYLOAD,
            record -> record.secondBatch.add(1, new SyntheticRecord.Order(0, 3, 1_200_000, 4))),
        createCase(
            "duplicate order",
            Violation.GATEWAY_SEQUENCE,
            record -> record.secondBatch.add(1, record.third)),
        createCase(
            "exchanged orders",
            Violation.GATEWAY_SEQUENCE,
            record -> record.secondBatch.set(0, record.firstBatch.set(0, record.third))),
        createCase(
            "discarded order in the feed",
            Violation.PAYLOAD,
            record -> record.secondBatch.set(0, record.restartGateway())),
        createCase(
            "outcome of a discarded order",
            Violation.OUTCOME,
            record -> record.restartGateway().results.add(3L)),
        createCase(
            "changed outcome after a restart",
            Violation.OUTCOME,
            record -> {
              record.restartGateway();
              record.secondClientOrders.getFirst().results.set(0, -1L);
            }),
        createCase(
            "logon beyond the last order",
            Violation.OUTCOME,
            record -> record.restarts.add(new Manifest.Restart(0, 4))),
        createCase(
            "batch skipped at a resumption",
            Violation.FEED_DIFFERENCE,
            record ->
                record.deliveryChange =
                    rows -> {
                      rows.removeFirst();
                      rows.set(
                          0,
                          new DeliveryRow(
                              2,
                              rows.getFirst().fingerprint(),
                              true,
                              0,
                              RELEASE_NS,
                              0,
                              0,
                              true,
                              DeliveryRow.NO_PAIR));
                    }),
        createCase(
            "wrong probability",
            Violation.PUBLISHED_PROBABILITY,
            record ->
                record.deliveryChange =
                    rows ->
                        rows.set(
                            0,
                            new DeliveryRow(
                                1,
                                rows.getFirst().fingerprint(),
                                true,
                                0,
                                RELEASE_NS,
                                0,
                                0,
                                false,
                                500_000_000))),
        createCase("sequence gap", Violation.FEED_GAP, record -> record.secondFirstSequence++),
        createCase(
            "missing batch",
            Violation.FEED_DIFFERENCE,
            record -> record.deliveryChange = List::removeLast),
        createCase(
            "repeated batch",
            Violation.FEED_DIFFERENCE,
            record -> record.deliveryChange = rows -> rows.add(rows.getLast())),
        createCase(
            "different batch",
            Violation.FEED_DIFFERENCE,
            record ->
                record.deliveryChange =
                    rows ->
                        rows.set(0, new DeliveryRow(1, 0, true, 0, RELEASE_NS, 0, 0, false, 0))),
        createCase(
            "inversion by 1 ns",
            Violation.TRUE_TIME,
            record -> record.second.trueTimeNs = record.third.trueTimeNs + 40_001),
        createCase(
            "error beyond the bound",
            Violation.DECLARED_BOUND,
            record -> record.second.trueTimeNs += 50_000),
        createCase(
            "understated bound",
            Violation.DECLARED_BOUND,
            record -> record.first.acknowledgedBoundNs--),
        createCase(
            "unlikelier neighbour",
            Violation.NEIGHBOUR_ORDER,
            record -> record.second.correctedTimeNs = record.first.correctedTimeNs - 1),
        createCase(
            "overridden probability",
            Violation.THRESHOLD,
            record -> record.second.correctedTimeNs = record.first.correctedTimeNs - 5000),
        createCase(
            "understated threshold",
            Violation.THRESHOLD,
            record -> record.modelEntries.put(1, SyntheticRecord.createUniformEntry(5000))),
        createCase(
            "undercut horizon",
            Violation.BATCH_BOUNDARY,
            record -> record.third.correctedTimeNs = record.second.correctedTimeNs - 1),
        createCase(
            "unknown model", Violation.BATCH_BOUNDARY, record -> record.secondModelVersion = 2),
        createCase(
            "early acknowledgement",
            Violation.EARLY_RELEASE,
            record -> record.first.outcomeTimeNs = RELEASE_NS - 50_000),
        createCase(
            "early delivery",
            Violation.EARLY_RELEASE,
            record -> changeDelivery(record, false, MARKET_RELEASE_NS, RELEASE_NS - 50_000)),
        createCase(
            "early replay",
            Violation.EARLY_RELEASE,
            record -> changeDelivery(record, true, 0, RELEASE_NS - 50_000)),
        createCase(
            "unmarked replay",
            Violation.LATE_MARK,
            record -> changeDelivery(record, false, 0, RELEASE_NS + 100_000)),
        createCase(
            "unmarked delay",
            Violation.LATE_MARK,
            record -> changeDelivery(record, false, MARKET_RELEASE_NS, RELEASE_NS + 2_050_000)),
        createCase(
            "order after revocation",
            Violation.REVOCATION,
            record -> record.revokeFirm(1_200_000, 0, 1, 1)),
        createCase(
            "logon after revocation",
            Violation.REVOCATION,
            record -> record.revokeFirm(0, record.second.trueTimeNs + 1, 1, 1)),
        createCase(
            "batch after revocation",
            Violation.REVOCATION,
            record -> record.revokeFirm(0, 0, 2, 1)),
        createCase(
            "silent revocation", Violation.REVOCATION, record -> record.revokeFirm(0, 0, 1, 0)),
        createCase(
            "limited without a limit",
            Violation.RATE_LIMIT,
            record -> record.refused.results.set(0, (long) -RefusalReason.RATE_LIMITED.getCode())),
        createCase("client error", Violation.AVAILABILITY, record -> record.errors.add("failed")));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listDefects")
  void detectsDefect(String name, Violation expected, Consumer<SyntheticRecord> defect)
      throws IOException {
    Findings findings = checkRecord(directory, defect);
    assertTrue(
        findings.getViolationKinds().contains(expected), name + ": " + findings.formatReport());
  }

  @Test
  void acceptsCorrectRecordWithLateReplay() throws IOException {
    Findings findings =
        checkRecord(directory, record -> changeDelivery(record, true, 0, 1_000_000_000));
    assertEquals(Set.of(), findings.getViolationKinds());
    assertTrue(
        findings
            .formatReport()
            .contains("orders.acknowledged 3\norders.refused.WINDOW_CLOSED 1\n"));
  }

  @Test
  void acceptsRestartWithRepeatedOutcomeAndDiscardedOrder() throws IOException {
    Findings findings = checkRecord(directory, SyntheticRecord::restartGateway);
    assertEquals(Set.of(), findings.getViolationKinds());
    assertTrue(findings.formatReport().contains("outcomes_repeated_after_restart 1\n"));
  }

  @Test
  void acceptsRevocationAtItsDeadline() throws IOException {
    Findings findings =
        checkRecord(directory, record -> record.revokeFirm(0, record.second.trueTimeNs, 1, 1));
    assertEquals(Set.of(), findings.getViolationKinds());
  }

  @Test
  void requiresReplicaToHoldEveryAcknowledgedSequence() {
    assertTrue(ReplicaAudit.hasCompleteRange("data holds sequence numbers 1 to 70.", 70));
    assertFalse(ReplicaAudit.hasCompleteRange("data holds sequence numbers 1 to 69.", 70));
    assertFalse(ReplicaAudit.hasCompleteRange("data holds sequence numbers 11 to 70.", 70));
  }

  @Test
  void acceptsInversionWithinBounds() throws IOException {
    Findings findings =
        checkRecord(
            directory, record -> record.second.trueTimeNs = record.third.trueTimeNs + 40_000);
    assertFalse(findings.getViolationKinds().contains(Violation.TRUE_TIME));
  }

  @Test
  void acceptsExactlyOneOrderOfTie() throws IOException {
    Consumer<SyntheticRecord> tie =
        record -> record.second.correctedTimeNs = record.first.correctedTimeNs;
    Findings forward = checkRecord(directory.resolve("forward"), tie);
    Findings reversed =
        checkRecord(
            directory.resolve("reversed"),
            tie.andThen(
                record -> {
                  Collections.reverse(record.firstBatch);
                  record.first.results.set(0, 2L);
                  record.second.results.set(0, 1L);
                }));
    assertEquals(
        Set.of(Set.of(), Set.of(Violation.TIE_ORDER)),
        Set.of(forward.getViolationKinds(), reversed.getViolationKinds()));
  }

  @Test
  void rejectsOtherFormatVersion() throws IOException {
    new SyntheticRecord().writeRecord(directory);
    Files.write(Manifest.getOrderFile(directory, 0, 0), new byte[] {1, 1});
    IOException error = assertThrows(IOException.class, () -> RecordChecker.checkRecord(directory));
    assertTrue(error.getMessage().contains("format version 1"));
  }

  @Test
  void computesProbabilityOfUniformResiduals() {
    GatewayModel entry = SyntheticRecord.createUniformEntry(0);
    for (long gapNs = 0; gapNs <= 40_000; gapNs += 1234) {
      // The difference of two uniform residuals has a triangular distribution.
      double tail = Math.pow(Math.max(0, 1 - gapNs / 32_000.0), 2) / 2;
      assertEquals(1 - tail, RankingCheck.computeProbabilityFirst(entry, entry, gapNs), 1e-12);
      assertEquals(tail, RankingCheck.computeProbabilityFirst(entry, entry, -gapNs), 1e-12);
    }
  }

  private static Arguments createCase(
      String name, Violation expected, Consumer<SyntheticRecord> defect) {
    return Arguments.of(name, expected, defect);
  }

  private static void changeDelivery(
      SyntheticRecord record, boolean isLate, long releaseTimeNs, long timeNs) {
    record.deliveryChange =
        rows ->
            rows.set(
                0,
                new DeliveryRow(
                    1,
                    rows.getFirst().fingerprint(),
                    isLate,
                    releaseTimeNs,
                    timeNs,
                    0,
                    0,
                    false,
                    rows.getFirst().probabilityPpb()));
  }

  private static Findings checkRecord(Path target, Consumer<SyntheticRecord> change)
      throws IOException {
    var record = new SyntheticRecord();
    change.accept(record);
    record.writeRecord(Files.createDirectories(target));
    return RecordChecker.checkRecord(target);
  }
}
