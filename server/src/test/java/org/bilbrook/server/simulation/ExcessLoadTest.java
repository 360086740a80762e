package org.bilbrook.server.simulation;

import static org.bilbrook.server.simulation.ScriptedRun.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A few gateways offer more than the replicas can commit. */
class ExcessLoadTest extends AbstractLoadTest {
  private static final int HEAVY_SENDER_COUNT = 6;

  @ParameterizedTest
  @ValueSource(longs = {0, 1000})
  void excessLoadAfterLoadNearCapacityIsRefusedQuickly(long gapMs) {
    limitReplicaCpu();
    run.setLoad(0, HEAVY_SENDER_COUNT, 280_000);
    run.runForMs(2000);
    run.setLoad(0, LoadedRun.TRADER_COUNT, ORDERS_PER_SECOND);
    run.runForMs(gapMs);
    List<OrderLedger.Entry> entries = offerExcessLoad();

    assertOnlyHeavySendersRefused(entries);
    long latencyNs = OrderLedger.findMaxLatencyNs(entries);
    assertTrue(latencyNs <= 500 * MILLISECOND_NS, run::describeTimeline);
  }

  @Test
  void excessLoadIsRefusedQuicklyAsOverloadedAndSparesLightSenders() {
    List<OrderLedger.Entry> entries = offerExcessLoad();

    assertOnlyHeavySendersRefused(entries);
    long latencyNs = OrderLedger.findMaxLatencyNs(entries);
    assertTrue(latencyNs <= 500 * MILLISECOND_NS, run::describeTimeline);
    assertNormalService();
    assertNoAction();
  }

  @Test
  void excessLoadKeepsGoodput() {
    double bestGoodput = measureBestGoodput();

    assertGoodput(offerExcessLoad(), 0.9 * bestGoodput);
  }

  @Test
  void commitDelayDoesNotLowerAdmittedRate() {
    double bestGoodput = measureBestGoodput();
    cluster.replicas.forEach(host -> host.log.setWriteLatencyNs(150 * MILLISECOND_NS));
    run.runForMs(3000);
    List<OrderLedger.Entry> entries = offerExcessLoad();
    cluster.replicas.forEach(host -> host.log.setWriteLatencyNs(0));

    assertOnlyHeavySendersRefused(entries);
    assertGoodput(entries, 0.9 * bestGoodput);
  }

  /** Returns the goodput of a load slightly above the replicas' capacity. */
  private double measureBestGoodput() {
    limitReplicaCpu();
    run.setLoad(0, HEAVY_SENDER_COUNT, 350_000);
    run.runForMs(500);
    long startNs = run.simulation.getTimeNs();
    run.runForMs(1500);
    double goodput = measureGoodput(startNs, run.simulation.getTimeNs());
    run.setLoad(0, LoadedRun.TRADER_COUNT, ORDERS_PER_SECOND);
    run.runForMs(1000);
    return goodput;
  }

  /** Offers over four times what the replicas can commit, and returns that period's orders. */
  private List<OrderLedger.Entry> offerExcessLoad() {
    limitReplicaCpu();
    run.setLoad(0, HEAVY_SENDER_COUNT, 1_800_000);
    long startNs = run.simulation.getTimeNs();
    run.runForMs(2500);
    long endNs = run.simulation.getTimeNs();
    run.setLoad(0, LoadedRun.TRADER_COUNT, ORDERS_PER_SECOND);
    run.runForMs(RECOVERY_MS);
    return cluster.ledger.listEntries(startNs, endNs);
  }

  /** Checks the goodput from the first outcome of {@code entries} to the last. */
  private void assertGoodput(List<OrderLedger.Entry> entries, double minGoodput) {
    var outcomeTimesNs =
        entries.stream().mapToLong(it -> it.submitTimeNs() + it.latencyNs()).summaryStatistics();
    double goodput = measureGoodput(outcomeTimesNs.getMin(), outcomeTimesNs.getMax());
    assertTrue(
        goodput >= minGoodput,
        () -> "goodput is " + goodput + ", expected " + minGoodput + run.describeTimeline());
  }

  private void assertOnlyHeavySendersRefused(List<OrderLedger.Entry> entries) {
    assertResults(entries, Set.of(OrderLedger.ACKNOWLEDGED, "OVERLOADED"));
    assertResults(
        entries.stream().filter(it -> it.gatewayId() >= HEAVY_SENDER_COUNT).toList(),
        ALL_ACKNOWLEDGED);
  }
}
