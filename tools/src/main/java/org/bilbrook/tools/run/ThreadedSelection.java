package org.bilbrook.tools.run;

import java.util.List;
import java.util.stream.IntStream;
import org.bilbrook.tools.fault.FaultPlan;
import org.bilbrook.tools.load.LoadGenerator;
import org.bilbrook.tools.scenario.Scenario;
import org.bilbrook.tools.scenario.Scenario.Fault.Target;
import org.bilbrook.tools.scenario.Workload;

/** The clients of a run that are threaded: the last ones that no fault names. */
public record ThreadedSelection(List<Integer> gatewayIds, List<Integer> participantIndexes) {
  private static final int GATEWAY_COUNT = 4;
  private static final int PARTICIPANT_COUNT = 2;

  public static ThreadedSelection selectClients(Workload workload) {
    FaultPlan plan = FaultPlan.drawPlan(workload, List.of(), List.of());
    Scenario scenario = workload.getScenario();
    return new ThreadedSelection(
        selectIndexes(plan, Target.GATEWAY, scenario.load().gatewayCount(), GATEWAY_COUNT),
        selectIndexes(
            plan, Target.PARTICIPANT, scenario.participants().count(), PARTICIPANT_COUNT));
  }

  public LoadGenerator.Clients selectThreaded(LoadGenerator.Clients clients) {
    return clients.selectClients(gatewayIds::contains, participantIndexes::contains);
  }

  public LoadGenerator.Clients selectEmbedded(LoadGenerator.Clients clients) {
    return clients.selectClients(
        gatewayId -> !gatewayIds.contains(gatewayId), index -> !participantIndexes.contains(index));
  }

  private static List<Integer> selectIndexes(
      FaultPlan plan, Target target, int clientCount, int maxCount) {
    return IntStream.iterate(clientCount - 1, index -> index >= 0, index -> index - 1)
        .filter(index -> plan.getClientFaults(target, index).isEmpty())
        .limit(maxCount)
        .sorted()
        .boxed()
        .toList();
  }
}
