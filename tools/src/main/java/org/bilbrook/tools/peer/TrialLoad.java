package org.bilbrook.tools.peer;

import java.util.List;
import org.bilbrook.tools.scenario.Scenario;

/** What one run changes in the scenario. */
record TrialLoad(double ordersPerSecond, long durationNs, int gatewayCount, int participantCount) {
  TrialLoad withOneGateway() {
    return new TrialLoad(ordersPerSecond, durationNs, 1, participantCount);
  }

  TrialLoad withOneParticipant() {
    return new TrialLoad(ordersPerSecond, durationNs, gatewayCount, 1);
  }

  /** Returns {@code scenario} with this load and without faults. */
  Scenario applyTo(Scenario scenario) {
    Scenario.Load load = scenario.load();
    return new Scenario(
        scenario.name(),
        scenario.seed(),
        scenario.warmupNs(),
        durationNs,
        new Scenario.Load(
            ordersPerSecond,
            gatewayCount,
            load.zipfExponent(),
            load.payloadBytes(),
            load.basketOrders(),
            load.surges(),
            gatewayCount == load.gatewayCount() ? load.races() : new Scenario.Races(0, 1, 0, 1)),
        scenario.clockGroups(),
        gatewayCount == load.gatewayCount() ? scenario.clockEvents() : List.of(),
        new Scenario.Participants(participantCount, scenario.participants().useClockGroups()),
        List.of());
  }
}
