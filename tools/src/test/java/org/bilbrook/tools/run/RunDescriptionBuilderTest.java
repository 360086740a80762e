package org.bilbrook.tools.run;

import static org.bilbrook.tools.scenario.TestScenarios.createWorkload;
import static org.bilbrook.tools.scenario.TestScenarios.formatEvent;
import static org.bilbrook.tools.scenario.TestScenarios.formatFault;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.IntStream;
import org.bilbrook.checker.RunDescription;
import org.bilbrook.checker.RunDescription.Degradation;
import org.junit.jupiter.api.Test;

class RunDescriptionBuilderTest {
  private static final long SECOND_NS = 1_000_000_000;
  private static final long START_NS = 1_000 * SECOND_NS;

  @Test
  void excludesTheClientsOfANodeThatAFaultHits() {
    RunDescription description =
        describeRun(
            formatFault("kill", "order_entry_node", 1, 2, 1)
                + formatFault("pause", "fanout_node", 1, 4, 1));

    assertEquals(
        5, description.gateways().stream().filter(RunDescription.Gateway::healthy).count());
    assertEquals(
        List.of(List.of(START_NS + 4 * SECOND_NS), List.of(START_NS + 4 * SECOND_NS)),
        description.participants().stream()
            .filter(participant -> !participant.healthy())
            .map(RunDescription.Participant::returnTimesNs)
            .toList());
  }

  @Test
  void givesSuccessiveFaultsDifferentClients() {
    RunDescription description =
        describeRun(
            formatFault("kill", "gateway", 4, 2, 1) + formatFault("partition", "gateway", 5, 3, 1));

    assertEquals(
        1, description.gateways().stream().filter(RunDescription.Gateway::healthy).count());
    assertTrue(description.participants().stream().allMatch(RunDescription.Participant::healthy));
  }

  @Test
  void opensAFaultWindowOnlyForReplicasAndIngresses() {
    RunDescription description =
        describeRun(
            formatFault("partition", "leader", 1, 1, 5)
                + formatFault("kill", "all_replicas", 1, 8, 2)
                + formatFault("kill", "fanout_node", 1, 9, 2));

    assertEquals(
        List.of(4L, 17L, 9L),
        description.faults().stream()
            .map(fault -> (fault.windowEndNs() - START_NS) / SECOND_NS)
            .toList());
  }

  @Test
  void findsWhenTheErrorExceeds150Microseconds() {
    RunDescription.Gateway gateway =
        describeRun(
                formatEvent("offset_ramp", 2, 5, -500, false)
                    + formatEvent("offset_step", 9, 0, 0, true)
                    + formatEvent("jitter_ramp", 12, 1, 150, true))
            .gateways()
            .getFirst();

    assertFalse(gateway.healthy());
    assertEquals(START_NS + 2 * SECOND_NS, gateway.undeclaredEventStartNs());
    assertEquals(
        List.of(
            new Degradation(START_NS + 3_500_000_000L, START_NS + 8_999_000_000L, false),
            new Degradation(START_NS + 12_500_000_000L, RunDescription.NEVER, true)),
        gateway.degradations());
  }

  private static RunDescription describeRun(String tables) {
    var plan =
        new RunPlan(
            START_NS,
            IntStream.range(0, 10).mapToObj(gatewayId -> "ingress-" + gatewayId % 2).toList(),
            IntStream.range(0, 6).mapToObj(index -> "relay-" + index % 3).toList());
    return new RunDescriptionBuilder(createWorkload("", "", tables), plan)
        .describeRun(new RunDescription.Settings(2_000_000, 5_000_000), 0, 0);
  }
}
