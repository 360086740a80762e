package org.bilbrook.tools.run;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.bilbrook.checker.RunDescription;
import org.bilbrook.checker.RunDescription.Fault.Impairment;
import org.bilbrook.tools.scenario.Scenario.Fault;

/**
 * Selects what a fault of replicas or ingresses can impair. The service must mask the complete
 * failure of one such node at a time.
 */
public final class FaultImpairments {
  private FaultImpairments() {}

  /** Returns the impairments of a fault that hits {@code nodeCount} replicas or ingresses. */
  public static Set<Impairment> selectImpairments(
      Fault.Kind kind, Fault.Target target, int nodeCount) {
    boolean isCompleteFailure =
        kind.killsProcess()
            || kind == Fault.Kind.PAUSE
            || kind == Fault.Kind.PARTITION
            || kind == Fault.Kind.DISCONNECT;
    if (isCompleteFailure && nodeCount == 1 && target != Fault.Target.ALL_REPLICAS) {
      return Set.of();
    }
    return target == Fault.Target.ORDER_ENTRY_NODE
        ? EnumSet.of(Impairment.ORDER_ENTRY)
        : EnumSet.allOf(Impairment.class);
  }

  /**
   * Adds impairments to each fault with a window that starts before another such fault's recovery.
   */
  public static List<RunDescription.Fault> addOverlapImpairments(
      List<RunDescription.Fault> faults) {
    return faults.stream()
        .map(
            fault -> {
              long activeCount =
                  faults.stream()
                      .filter(
                          other ->
                              other.hasWindow()
                                  && other.overlapsWithRecovery(fault.startNs(), fault.startNs()))
                      .count();
              return fault.hasWindow() && activeCount > 1
                  ? new RunDescription.Fault(
                      fault.description(),
                      fault.startNs(),
                      fault.endNs(),
                      fault.windowEndNs(),
                      fault.effect(),
                      EnumSet.allOf(Impairment.class))
                  : fault;
            })
        .toList();
  }
}
