package org.bilbrook.tools.run;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import org.bilbrook.tools.scenario.ScenarioParser;
import org.bilbrook.tools.scenario.Workload;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ThreadLayoutTest {
  @ParameterizedTest
  @ValueSource(strings = {"peak", "fanout", "full-scale", "many-gateways", "high-rate"})
  void leavesCoresForTheReplicasAndTheChecker(String scenarioName) {
    for (int coreCount = 16; coreCount <= 128; coreCount++) {
      ThreadLayout layout = ThreadLayout.computeLayout(readWorkload(scenarioName), coreCount);

      int busyCount =
          layout.gatewayThreadCount()
              + layout.ingressWorkerCount()
              + layout.relayWorkerCount()
              + layout.participantThreadCount();
      assertTrue(busyCount + 6 <= coreCount, layout + " on " + coreCount + " cores");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"fanout", "quiet", "many-participants"})
  void givesLargeAudienceEightRelayWorkers(String scenarioName) {
    ThreadLayout layout = ThreadLayout.computeLayout(readWorkload(scenarioName), 32);

    assertEquals(8, layout.relayWorkerCount(), layout::toString);
  }

  @Test
  void keepsGatewayThreadsBelowSaturationBesideLargeAudience() {
    assertEquals(
        new ThreadLayout(3, 2, 8, 9), ThreadLayout.computeLayout(readWorkload("fanout"), 32));
  }

  @Test
  void leavesACpuForTheTreeThreadsAtThePeakRate() {
    assertEquals(
        new ThreadLayout(6, 4, 4, 6), ThreadLayout.computeLayout(readWorkload("peak"), 32));
  }

  @Test
  void usesTheSmallestRedundantLayoutOnTwoCores() throws IOException {
    var expected = new ThreadLayout(1, 2, 2, 1);

    assertEquals(expected, ThreadLayout.computeLayout(readWorkload("smoke"), 2));
    assertEquals(
        expected, ThreadLayout.computeLayout(new Workload(DemoScenario.createScenario(2)), 2));
  }

  @Test
  void givesManyGatewaysAThirdOfASmallHost() {
    assertEquals(3, ThreadLayout.computeLayout(readWorkload("peak"), 10).gatewayThreadCount());
  }

  @Test
  void leavesCoresForCheckerThatRunsDuringTheLoad() {
    assertEquals(
        new ThreadLayout(6, 4, 4, 4), ThreadLayout.computeLayout(readWorkload("peak"), 32, true));
  }

  @Test
  void checksFromTheStartOnlyIfRecordingExceedsMemory() {
    assertFalse(
        RecordingPlan.createPlan(readWorkload("peak").getScenario(), 30L << 30)
            .isCheckedDuringLoad());
    assertTrue(
        RecordingPlan.createPlan(readWorkload("peak").getScenario(), 2L << 30)
            .isCheckedDuringLoad());
  }

  @Test
  void sizesForTheBusiestSecond() {
    Workload surge = readWorkload("surge");

    assertEquals(2_750_000, surge.getScenario().withPeakLoad().load().ordersPerSecond(), 1);
    assertTrue(ThreadLayout.computeLayout(surge, 32).relayWorkerCount() >= 4);
  }

  private static Workload readWorkload(String name) {
    return new Workload(ScenarioParser.readScenario(Path.of("..", "scenarios", name + ".toml")));
  }
}
