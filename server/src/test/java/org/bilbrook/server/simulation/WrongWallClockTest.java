package org.bilbrook.server.simulation;

import static org.bilbrook.server.simulation.ScriptedRun.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No host's real-time clock decides anything permanent. */
class WrongWallClockTest {
  private static final long RESUME_TIMEOUT_MS = 9_800;

  private ScriptedRun run;
  private SimulatedCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    run = new ScriptedRun(directory);
    cluster = run.cluster;
  }

  @ParameterizedTest
  @CsvSource({"0, false", "28800000, false", "28800000, true"})
  void tradingResumesAfterRestartWithCorrectedReplicaClocks(long errorMs, boolean isSingleGateway) {
    selectGateways(isSingleGateway);
    restartServices(errorMs);
    run.runForMs(5000);
    restartServices(0);
    run.runForMs(errorMs == 0 ? 4_800 : RESUME_TIMEOUT_MS);

    run.assertTrading();
    run.assertPromisesKept();
  }

  @Test
  void tradingResumesWhenReplicaClocksThatStartedBehindAreCorrected() {
    restartServices(-200);
    run.runForMs(3000);
    cluster.replicas.forEach(replica -> replica.setClockOffsetNs(0));
    run.runForMs(RESUME_TIMEOUT_MS);

    run.assertTrading();
    run.assertPromisesKept();
  }

  @ParameterizedTest
  @CsvSource({"-50, true", "-1500, false"})
  void tradingResumesAfterEveryClockIsStepped(long stepMs, boolean isSingleGateway) {
    selectGateways(isSingleGateway);
    cluster.hosts.forEach(host -> host.setClockOffsetNs(stepMs * MILLISECOND_NS));
    run.runForMs(RESUME_TIMEOUT_MS);

    run.assertTrading();
  }

  @Test
  void stepOfAllReplicaClocksRefusesNoGateway() {
    long startNs = run.simulation.getTimeNs();
    cluster.replicas.forEach(replica -> replica.setClockOffsetNs(37_000 * MILLISECOND_NS));
    run.runForMs(5000);

    assertTrue(cluster.checker.getLastDegradationTimeNs() < startNs, cluster::describeState);
    run.assertTrading();
    run.assertPromisesKept();
  }

  /** With {@code isSingleGateway}, leaves one gateway running, which reports no bound. */
  private void selectGateways(boolean isSingleGateway) {
    if (isSingleGateway) {
      cluster.gateways.getFirst().stopReportingBound();
      cluster.gateways.stream().skip(1).forEach(GatewayHost::crash);
    }
  }

  private void restartServices(long replicaClockErrorMs) {
    cluster.services.forEach(SimulatedHost::crash);
    run.runForMs(2000);
    cluster.replicas.forEach(it -> it.setClockOffsetNs(replicaClockErrorMs * MILLISECOND_NS));
    cluster.services.forEach(SimulatedHost::start);
  }
}
