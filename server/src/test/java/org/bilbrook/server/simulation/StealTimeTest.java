package org.bilbrook.server.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Map;
import org.junit.jupiter.api.Test;

/** Every host loses 30% of its CPU time in short stalls. */
class StealTimeTest extends AbstractLoadTest {
  @Test
  void stealTimeRefusesNoOrderAndMovesNoGateway() {
    long startNs = run.simulation.getTimeNs();
    run.cpusByMachine.values().forEach(cpu -> cpu.setStealShare(0.3));
    run.runForMs(10_000);
    run.cpusByMachine.values().forEach(cpu -> cpu.setStealShare(0));

    assertRecovery();
    assertResults(cluster.ledger.listEntries(startNs, Long.MAX_VALUE), ALL_ACKNOWLEDGED);
    assertNoAction();
  }

  /** The drain needs a rare sequence of stalls, so this run is long and has a light load. */
  @Test
  void stealTimeCausesNoAction() {
    run.setLoad(0, LoadedRun.TRADER_COUNT, 10_000);
    run.cpusByMachine.values().forEach(cpu -> cpu.setStealShare(0.3));
    for (int second = 1; second <= 300; second++) {
      run.runForMs(1000);
      assertEquals(Map.of(), run.countActions(), "after " + second + " s");
    }
  }
}
