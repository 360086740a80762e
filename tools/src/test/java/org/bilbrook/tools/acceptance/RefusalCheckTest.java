package org.bilbrook.tools.acceptance;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;
import org.bilbrook.protocol.RefusalReason;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Gateway 0 submits one order in each millisecond for 20 s, and each outcome takes 1 ms. */
class RefusalCheckTest {
  private static final long MILLISECOND_NS = 1_000_000;
  private static final RefusalReason LIMITED = RefusalReason.RATE_LIMITED;
  private static final Timeline FULL_FROM_5_TO_10_S =
      createTimeline(
          List.of(new Timeline.FullDisk(5000 * MILLISECOND_NS, 10_000 * MILLISECOND_NS)),
          List.of());

  @Test
  void acceptsBurstOfOneSecondAndThenTheRate() {
    assertEquals(Set.of(), listViolations(createLimit(), timeMs -> limitAfter(1000, timeMs)));
  }

  @Test
  void detectsLargerBurst() {
    assertEquals(
        Set.of(Violation.RATE_LIMIT),
        listViolations(createLimit(), timeMs -> limitAfter(1020, timeMs)));
  }

  @Test
  void detectsRefusalWithinTheLimit() {
    assertEquals(
        Set.of(Violation.RATE_LIMIT),
        listViolations(createLimit(), timeMs -> limitAfter(980, timeMs)));
  }

  @Test
  void countsDiscardedOrdersAgainstTheLimit() {
    var findings = new Findings();
    var check = new RefusalCheck(createLimit(), findings);
    check.checkOutcome(0, 0, 0, null);
    for (int index = 1; index < 500; index++) {
      check.addDiscardedOrder(0);
    }
    check.checkOutcome(0, 0, 0, LIMITED);
    assertEquals(Set.of(), findings.getViolationKinds());
  }

  @Test
  void acceptsSecondBurstOnlyAfterMove() {
    LongFunction<@Nullable RefusalReason> reasons = timeMs -> limitAfter(1000, timeMs % 10_000);
    assertEquals(Set.of(), listViolations(createLimit(10_000 * MILLISECOND_NS), reasons));
    assertEquals(Set.of(Violation.RATE_LIMIT), listViolations(createLimit(), reasons));
  }

  @Test
  void detectsThirdBurstFromTwoIngresses() {
    assertEquals(
        Set.of(Violation.RATE_LIMIT),
        listViolations(
            createLimit(8000 * MILLISECOND_NS, 16_000 * MILLISECOND_NS),
            timeMs -> limitAfter(1000, timeMs % 8000)));
  }

  @Test
  void detectsLimitingOfFirmWithoutLimit() {
    assertEquals(
        Set.of(Violation.RATE_LIMIT),
        listViolations(createTimeline(List.of(), List.of()), timeMs -> limitAfter(1000, timeMs)));
  }

  @Test
  void acceptsHaltThatFollowsTheDisk() {
    assertEquals(Set.of(), listViolations(FULL_FROM_5_TO_10_S, haltBetween(7001, 12_000)));
  }

  @Test
  void detectsAcknowledgementWithFullDisk() {
    assertEquals(
        Set.of(Violation.FULL_DISK),
        listViolations(FULL_FROM_5_TO_10_S, haltBetween(7002, 12_000)));
  }

  @Test
  void detectsHaltWithFreeSpace() {
    assertEquals(
        Set.of(Violation.FULL_DISK),
        listViolations(FULL_FROM_5_TO_10_S, haltBetween(7001, 12_001)));
    assertEquals(
        Set.of(Violation.FULL_DISK),
        listViolations(FULL_FROM_5_TO_10_S, haltBetween(4998, 12_000)));
  }

  @Test
  void detectsFullDiskWithoutExplicitHalt() {
    assertEquals(
        Set.of(Violation.FULL_DISK),
        listViolations(FULL_FROM_5_TO_10_S, _ -> RefusalReason.WINDOW_CLOSED));
  }

  @Test
  void countsRefusalsForPrecedingFault() {
    List<Timeline.SingleFault> faults =
        List.of(
            new Timeline.SingleFault("kill_leader", 0),
            new Timeline.SingleFault("kill_relay", 5000 * MILLISECOND_NS),
            new Timeline.SingleFault("kill_leader", 9000 * MILLISECOND_NS));
    Findings findings =
        checkOrders(
            new Timeline(Timeline.FORMAT_VERSION, faults, null, List.of(), null),
            timeMs -> timeMs >= 4990 && timeMs < 5002 ? RefusalReason.OVERLOADED : null);
    assertEquals(
        """
        after.kill_leader.count 2
        after.kill_leader.count_with_refusals 1
        after.kill_leader.max_outcome_latency_ms 1
        after.kill_leader.refused.OVERLOADED 9
        after.kill_relay.count 1
        after.kill_relay.count_with_refusals 1
        after.kill_relay.max_outcome_latency_ms 1
        after.kill_relay.refused.OVERLOADED 3
        violations 0
        """,
        findings.formatReport());
  }

  /** At twice the limit, a burst of one second is used up after one second. */
  private static @Nullable RefusalReason limitAfter(long startMs, long timeMs) {
    return timeMs >= startMs && timeMs % 2 == 0 ? LIMITED : null;
  }

  private static LongFunction<@Nullable RefusalReason> haltBetween(long firstMs, long lastMs) {
    return timeMs -> timeMs >= firstMs && timeMs <= lastMs ? RefusalReason.HALTED : null;
  }

  private static Timeline createLimit(Long... moveTimesNs) {
    return createTimeline(
        List.of(), List.of(new Timeline.RateLimit(0, 500, 2, List.of(moveTimesNs), List.of())));
  }

  private static Timeline createTimeline(
      List<Timeline.FullDisk> fullDisks, List<Timeline.RateLimit> rateLimits) {
    return new Timeline(Timeline.FORMAT_VERSION, List.of(), fullDisks, rateLimits, null);
  }

  private static Set<Violation> listViolations(
      Timeline timeline, LongFunction<@Nullable RefusalReason> reasonsByTimeMs) {
    return checkOrders(timeline, reasonsByTimeMs).getViolationKinds();
  }

  private static Findings checkOrders(
      Timeline timeline, LongFunction<@Nullable RefusalReason> reasonsByTimeMs) {
    var findings = new Findings();
    var check = new RefusalCheck(timeline, findings);
    for (long timeMs = 0; timeMs < 20_000; timeMs++) {
      check.checkOutcome(
          0, timeMs * MILLISECOND_NS, (timeMs + 1) * MILLISECOND_NS, reasonsByTimeMs.apply(timeMs));
    }
    check.finishCheck();
    return findings;
  }
}
