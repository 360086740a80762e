package org.bilbrook.server.simulation;

import static org.bilbrook.server.simulation.ScriptedRun.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.bilbrook.transport.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The replicas lose capacity at a steady load. */
class CapacityLossTest extends AbstractLoadTest {
  private static final long NEAR_CAPACITY_ORDERS_PER_SECOND = 240_000;

  /** Adds the seed of the expected failure to the default ones. */
  static LongStream listSeeds() {
    return System.getProperty("simulation.firstSeed") == null
        ? LongStream.concat(AbstractLoadTest.listSeeds(), LongStream.of(27))
        : AbstractLoadTest.listSeeds();
  }

  /** The replicas can then commit only a part of the normal load. */
  @Test
  @ExpectedFailure(value = "journal/bugs/overload-control-overshoots.md", invocation = "seed 27")
  void lossOfReplicaCpuIsAnsweredQuickly() {
    run.setReplicaCoreCount(0.04);
    run.runForMs(2000);
    long startNs = run.simulation.getTimeNs();
    run.runForMs(4000);
    long endNs = run.simulation.getTimeNs();
    run.setReplicaCoreCount(LoadedRun.CORE_COUNT);
    assertRecovery();

    long latencyNs = OrderLedger.findMaxLatencyNs(cluster.ledger.listEntries(startNs, endNs));
    assertTrue(latencyNs <= 500 * MILLISECOND_NS, run::describeTimeline);
  }

  /** One duty cycle of the sequencer then takes longer than a worker's timeout for the leader. */
  @Test
  @ExpectedFailure("journal/bugs/starved-leader-looks-silent.md")
  void severeLossOfReplicaCpuCausesNoAction() {
    run.setReplicaCoreCount(0.025);
    run.runForMs(2500);
    run.setReplicaCoreCount(LoadedRun.CORE_COUNT);
    run.runForMs(RECOVERY_MS);

    assertNoAction();
  }

  @Test
  void lossOfHalfTheCpuNearCapacityKeepsGoodputAndLatency() {
    run.setReplicaCoreCount(0.125);
    run.setLoad(0, LoadedRun.TRADER_COUNT, 170_000);
    run.runForMs(300);
    long measurementStartNs = run.simulation.getTimeNs();
    run.runForMs(1000);
    double remainingCapacity = measureGoodput(measurementStartNs, run.simulation.getTimeNs());
    limitReplicaCpu();
    run.setLoad(0, LoadedRun.TRADER_COUNT, NEAR_CAPACITY_ORDERS_PER_SECOND);
    run.runForMs(2 * RECOVERY_MS);

    long startNs = run.simulation.getTimeNs();
    run.setReplicaCoreCount(0.125);
    run.runForMs(4000);
    long endNs = run.simulation.getTimeNs();
    limitReplicaCpu();
    assertRecovery();

    List<OrderLedger.Entry> entries = cluster.ledger.listEntries(startNs, endNs);
    double goodput = measureGoodput(startNs, endNs);
    assertResults(entries, Set.of(OrderLedger.ACKNOWLEDGED, "OVERLOADED"));
    assertTrue(
        OrderLedger.findMaxLatencyNs(entries) <= 500 * MILLISECOND_NS, run::describeTimeline);
    assertTrue(goodput >= 0.9 * remainingCapacity, run::describeTimeline);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stallNearCapacityRefusesNothing(boolean isDiskStalled) {
    limitReplicaCpu();
    run.setLoad(0, LoadedRun.TRADER_COUNT, NEAR_CAPACITY_ORDERS_PER_SECOND);
    run.runForMs(1000);
    long startNs = run.simulation.getTimeNs();
    if (isDiskStalled) {
      cluster.replicas.forEach(host -> host.log.setWriteLatencyNs(350 * MILLISECOND_NS));
      run.runForMs(500);
      cluster.replicas.forEach(host -> host.log.setWriteLatencyNs(0));
    } else {
      run.setReplicaCoreCount(0);
      run.runForMs(400);
      limitReplicaCpu();
    }
    run.runForMs(RECOVERY_MS);

    assertResults(cluster.ledger.listEntries(startNs, Long.MAX_VALUE), ALL_ACKNOWLEDGED);
  }

  /** The commit time then contains a queue. The links carry two fifths of the load. */
  @Test
  void saturatedReplicationLinkIsShed() {
    run.setLoad(0, LoadedRun.TRADER_COUNT, NEAR_CAPACITY_ORDERS_PER_SECOND);
    run.runForMs(1000);
    List<String> names = cluster.replicas.stream().map(host -> host.name).toList();
    names.forEach(name -> run.simulation.impairLinks(name, names, 0, 8_500_000));
    run.runForMs(2000);
    long startNs = run.simulation.getTimeNs();
    run.runForMs(4000);
    long endNs = run.simulation.getTimeNs();
    run.runForMs(1000);
    run.setLoad(0, LoadedRun.TRADER_COUNT, ORDERS_PER_SECOND / 2);
    assertRecovery();

    long latencyNs = OrderLedger.findMaxLatencyNs(cluster.ledger.listEntries(startNs, endNs));
    assertTrue(latencyNs <= 1000 * MILLISECOND_NS, run::describeTimeline);
  }

  @Test
  void recoversFromRestartOfEveryReplica() {
    limitReplicaCpu();
    run.setLoad(0, LoadedRun.TRADER_COUNT, 200_000);
    run.runForMs(1000);
    cluster.replicas.forEach(ReplicaHost::crash);
    run.runForMs(1000);
    cluster.replicas.forEach(ReplicaHost::start);
    long restartNs = run.simulation.getTimeNs();
    run.runForMs(RECOVERY_MS);

    assertTrue(measureGoodput(restartNs, run.simulation.getTimeNs()) > 0, run::describeTimeline);
    assertRecovery();
  }
}
