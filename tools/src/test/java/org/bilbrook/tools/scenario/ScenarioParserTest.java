package org.bilbrook.tools.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.bilbrook.tools.scenario.TestScenarios.createText;
import static org.bilbrook.tools.scenario.TestScenarios.formatEvent;
import static org.bilbrook.tools.scenario.TestScenarios.formatFault;
import static org.bilbrook.transport.ParserFuzzer.fuzzParser;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.bilbrook.server.node.config.ConfigException;
import org.bilbrook.tools.scenario.Scenario.Fault;
import org.bilbrook.tools.scenario.Scenario.IntRange;
import org.bilbrook.tools.scenario.Scenario.Range;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScenarioParserTest {
  private static final String TEXT =
      createText(
          """
          basket_orders = [1, 4]
          [load.races]
          per_second = 0.5
          gateway_count = 4
          true_spread_us = 1.5
          [[load.surges]]
          at_s = 2.5
          duration_s = 0.05
          multiplier = 1.5
          """,
          "offset_us = [-5, 5.5]\njitter_us = 2\njitter_shape = \"skew_late\"",
          formatEvent("backdate", 1, 2, -300, false)
              + formatFault("wipe_disk", "follower", 2, 3, 1)
              + "[misbehaviour]\n"
              + "over_limit_ranks = [1]\n"
              + "idle_tls_per_second = 2.5\n"
              + "wrong_token_per_second = 0\n");

  @Test
  void readsEveryScenarioInTheRepository() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("..", "scenarios"))) {
      for (Path file : files.toList()) {
        assertEquals(
            file.getFileName().toString(), ScenarioParser.readScenario(file).name() + ".toml");
      }
    }
  }

  @Test
  void convertsUnitsAndAppliesDefaults() {
    Scenario scenario = ScenarioParser.parseScenario(TEXT, "test.toml");

    assertEquals(20_000_000_000L, scenario.durationNs());
    assertEquals(new IntRange(1, 4), scenario.load().basketOrders());
    assertEquals(new Scenario.Races(0.5, 4, 1_500, 10), scenario.load().races());
    assertEquals(
        List.of(new Scenario.Surge(2_500_000_000L, 50_000_000, 1.5)), scenario.load().surges());
    assertEquals(new Range(-5_000, 5_500), scenario.clockGroups().getFirst().offsetNs());
    assertEquals(new Range(2_000, 2_000), scenario.clockGroups().getFirst().jitterNs());
    assertEquals(new Range(0, 0), scenario.clockGroups().getFirst().uplinkDelayNs());
    assertEquals(
        List.of(
            new Fault(
                Fault.Kind.WIPE_DISK, Fault.Target.FOLLOWER, 3_000_000_000L, 1_000_000_000, 2)),
        scenario.faults());
    assertEquals(
        new Misbehaviour(List.of(1), 10, Map.of(Misbehaviour.Kind.IDLE_TLS, 2.5)),
        scenario.misbehaviour());
  }

  @Test
  void readsServiceTableAndFaultMagnitudes() {
    Scenario scenario =
        ScenarioParser.readScenario(Path.of("..", "scenarios", "grey-failures.toml"));

    assertEquals(new Scenario.Service(3, true, new Range(40_000, 120_000)), scenario.service());
    assertEquals(
        List.of(0.0, 0.0, 0.1, 2e6, 0.3, 8e7, 0.02, 1e7),
        scenario.faults().stream().map(Fault::magnitude).toList());
    assertEquals(Fault.Target.ORDER_ENTRY_NODE, scenario.faults().getFirst().toward());
    assertTrue(scenario.clockGroups().getFirst().slewsMonotonicClock());
  }

  @Test
  void drawsRandomFaultsThatLeaveAMajorityOfReplicas() {
    String text =
        createText("", "", "[random_faults]\nseed = 5\nmean_gap_s = 1\n")
            .replace("duration_s = 20", "duration_s = 300");

    List<Fault> faults = ScenarioParser.parseScenario(text, "test.toml").faults();

    assertEquals(faults, ScenarioParser.parseScenario(text, "test.toml").faults());
    List<Fault> replicaFaults =
        faults.stream().filter(fault -> fault.target().isReplica()).toList();
    for (int index = 1; index < replicaFaults.size(); index++) {
      assertTrue(replicaFaults.get(index).startNs() > replicaFaults.get(index - 1).getEndNs());
    }
    List<Fault.Kind> diskLosses = List.of(Fault.Kind.WIPE_DISK, Fault.Kind.RESTORE_OLD_DISK);
    assertEquals(1, replicaFaults.stream().map(Fault::kind).filter(diskLosses::contains).count());
    assertEquals(4, faults.stream().map(Fault::target).distinct().count());
  }

  @Test
  void parsesMutatedScenario() {
    fuzzParser(
        TEXT.getBytes(UTF_8),
        bytes -> ScenarioParser.parseScenario(new String(bytes, UTF_8), "test.toml"),
        ConfigException.class);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          seed = 3                 | seed = 3\\ncolour = 1             | colour: unknown key
          multiplier = 1.5         | multiplier = 1.5\\nshape = 1      | load.surges.shape: unknown key
          jitter_us = 2            | jiter_us = 2                      | clocks.jiter_us: unknown key
          warmup_s = 1             | warmpu_s = 1                      | warmpu_s
          duration_s = 20          | duration_s = -1                   | duration_s: expected a value in
          gateway_count = 10       | gateway_count = 10.5              | load.gateway_count: expected an integer
          payload_bytes = [24, 40] | payload_bytes = [24, 1025]        | load.payload_bytes: expected a value in [0, 1024]
          payload_bytes = [24, 40] | payload_bytes = [40, 24]          | load.payload_bytes: expected [low, high]
          offset_us = [-5, 5.5]    | offset_us = [1, 2, 3]             | clocks.offset_us: expected [low, high]
          offset_us = [-5, 5.5]    | offset_us = nan                   | clocks.offset_us: expected a finite number
          "skew_late"              | "cauchy"                          | clocks.jitter_shape: expected one of
          share = 1                | share = 0                         | clocks.share: at least one share
          gateway_count = 4        | gateway_count = 11                | load.races.gateway_count: expected an integer in [1, 10]
          gateway_ranks = [0]      | gateway_ranks = [10]              | clock_events.gateway_ranks: expected a value in [0, 9]
          gateway_ranks = [0]      | gateway_ranks = [0]\\ngateway_count = 1 | not both
          count = 2                | count = 3                         | faults.count: expected an integer in [1, 2]
          at_s = 3.0               | at_s = 21                         | faults.at_s: expected a value in [0, 20]
          over_limit_ranks = [1]   | over_limit_ranks = [10]           | misbehaviour.over_limit_ranks: expected a value in [0, 9]
          idle_tls_per_second      | idle_per_second                   | misbehaviour.idle_per_second: unknown key
          "wipe_disk"              | "melt"                            | faults.kind: expected one of
          "wipe_disk"              | "slow_disk"                       | delay_us
          "wipe_disk"              | "slow_cpu"\\nshare = 2            | faults.share: expected a value in [0, 1]
          "wipe_disk"              | "kill"\\nshare = 1                | faults.share: unknown key
          "wipe_disk"              | "kill"\\ntoward = "leader"        | faults.toward: expected a network fault
          """)
  void namesTheInvalidKey(String original, String replacement, String expectedMessage) {
    String text = TEXT.replace(original, replacement.replace("\\n", "\n"));

    var error =
        assertThrows(ConfigException.class, () -> ScenarioParser.parseScenario(text, "test.toml"));

    assertTrue(error.getMessage().startsWith("test.toml:"), error.getMessage());
    assertTrue(error.getMessage().contains(expectedMessage), error.getMessage());
  }
}
