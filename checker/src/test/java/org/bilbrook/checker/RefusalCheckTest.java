package org.bilbrook.checker;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;
import org.bilbrook.protocol.RefusalReason;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Gateway 0 submits one order in each millisecond for 20 s, and each outcome takes 1 ms. */
class RefusalCheckTest {
  private static final long MILLISECOND_NS = 1_000_000;
  private static final RefusalReason LIMITED = RefusalReason.RATE_LIMITED;

  private final ViolationLog violations = new ViolationLog();

  @Test
  void acceptsBurstOfOneSecondAndThenTheRate() {
    assertEquals(Set.of(), listViolations(createLimit(), timeMs -> limitAfter(1000, timeMs)));
  }

  @Test
  void detectsLargerBurst() {
    assertEquals(
        Set.of("rate_limit"), listViolations(createLimit(), timeMs -> limitAfter(1020, timeMs)));
  }

  @Test
  void detectsRefusalWithinTheLimit() {
    assertEquals(
        Set.of("rate_limit"), listViolations(createLimit(), timeMs -> limitAfter(980, timeMs)));
  }

  @Test
  void countsFencedOrdersAgainstTheLimit() {
    RefusalCheck check = createLimit();
    check.checkOutcome(0, 0, 0, null);
    for (int index = 1; index < 500; index++) {
      check.addFencedOrder(0);
    }
    check.checkOutcome(0, 0, 0, LIMITED.name());
    assertEquals(Set.of(), violations.getExamples().keySet());
  }

  @Test
  void acceptsSecondBurstOnlyAfterMove() {
    LongFunction<@Nullable RefusalReason> reasons = timeMs -> limitAfter(1000, timeMs % 10_000);
    assertEquals(Set.of(), listViolations(createLimit(10_000 * MILLISECOND_NS), reasons));
    assertEquals(Set.of("rate_limit"), listViolations(createLimit(), reasons));
  }

  @Test
  void detectsThirdBurstFromTwoIngresses() {
    assertEquals(
        Set.of("rate_limit"),
        listViolations(
            createLimit(8000 * MILLISECOND_NS, 16_000 * MILLISECOND_NS),
            timeMs -> limitAfter(1000, timeMs % 8000)));
  }

  @Test
  void detectsLimitingOfFirmWithoutLimit() {
    assertEquals(
        Set.of("rate_limit"),
        listViolations(createCheck(0, List.of()), timeMs -> limitAfter(1000, timeMs)));
  }

  @Test
  void acceptsHaltThatFollowsTheDisk() {
    assertEquals(Set.of(), listViolations(createHaltFrom5To10Seconds(), haltBetween(7001, 12_000)));
  }

  @Test
  void detectsAcknowledgementWithFullDisk() {
    assertEquals(
        Set.of("halt"), listViolations(createHaltFrom5To10Seconds(), haltBetween(7002, 12_000)));
  }

  @ParameterizedTest
  @CsvSource({"6500, 12000, 0", "6500, 12010, 1", "5900, 12000, 1"})
  void acceptsHaltOnlyAroundFaultOfEveryRelay(
      long firstHaltMs, long lastHaltMs, int expectedCount) {
    long startNs = 5000 * MILLISECOND_NS;
    var restart =
        new RunDescription.Fault(
            "kill_relays",
            startNs,
            startNs,
            startNs,
            RunDescription.Fault.Effect.OTHER,
            Set.of(RunDescription.Fault.Impairment.RELAY_REPORTS));

    assertEquals(
        expectedCount,
        listViolations(createCheck(0, List.of(restart)), haltBetween(firstHaltMs, lastHaltMs))
            .size());
  }

  @Test
  void detectsHaltWithoutFault() {
    assertEquals(
        Set.of("halt"), listViolations(createCheck(0, List.of()), haltBetween(6500, 12_000)));
  }

  @Test
  void detectsHaltWithFreeSpace() {
    assertEquals(
        Set.of("halt"), listViolations(createHaltFrom5To10Seconds(), haltBetween(7001, 12_001)));
  }

  @Test
  void detectsHaltBeforeDiskIsFull() {
    assertEquals(
        Set.of("halt"), listViolations(createHaltFrom5To10Seconds(), haltBetween(4998, 12_000)));
  }

  @Test
  void detectsFullDiskWithoutExplicitHalt() {
    assertEquals(
        Set.of("halt"),
        listViolations(createHaltFrom5To10Seconds(), _ -> RefusalReason.WINDOW_CLOSED));
  }

  /** At twice the limit, a burst of one second is used up after one second. */
  private static @Nullable RefusalReason limitAfter(long startMs, long timeMs) {
    return timeMs >= startMs && timeMs % 2 == 0 ? LIMITED : null;
  }

  private static LongFunction<@Nullable RefusalReason> haltBetween(long firstMs, long lastMs) {
    return timeMs -> timeMs >= firstMs && timeMs <= lastMs ? RefusalReason.HALTED : null;
  }

  private RefusalCheck createLimit(long... moveTimesNs) {
    RefusalCheck check = createCheck(500, List.of());
    check.recordMove(0, 0, 0);
    for (int index = 0; index < moveTimesNs.length; index++) {
      check.recordMove(0, (index + 1) % 2, moveTimesNs[index]);
    }
    return check;
  }

  private RefusalCheck createHaltFrom5To10Seconds() {
    long startNs = 5000 * MILLISECOND_NS;
    return createCheck(
        0,
        List.of(
            new RunDescription.Fault(
                "full_disk", startNs, 2 * startNs, startNs, RunDescription.Fault.Effect.HALT)));
  }

  private RefusalCheck createCheck(long rateLimit, List<RunDescription.Fault> faults) {
    return new RefusalCheck(describeRun(rateLimit, faults), violations);
  }

  private static RunDescription describeRun(long rateLimit, List<RunDescription.Fault> faults) {
    var gateway = History.createGateway(RunDescription.Gateway.Role.TRADER, false, rateLimit);
    return new RunDescription(
        "test", 0, 0, 1, List.of(gateway), List.of(), faults, History.SETTINGS, 0, 0, null);
  }

  private Set<String> listViolations(
      RefusalCheck check, LongFunction<@Nullable RefusalReason> reasonsByTimeMs) {
    for (long timeMs = 0; timeMs < 20_000; timeMs++) {
      RefusalReason reason = reasonsByTimeMs.apply(timeMs);
      check.checkOutcome(
          0,
          timeMs * MILLISECOND_NS,
          (timeMs + 1) * MILLISECOND_NS,
          reason == null ? null : reason.name());
    }
    check.finishCheck(new HostCapacity(describeRun(0, List.of())));
    return violations.getExamples().keySet();
  }
}
