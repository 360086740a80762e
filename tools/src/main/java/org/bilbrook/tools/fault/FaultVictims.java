package org.bilbrook.tools.fault;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.bilbrook.tools.load.TrueClock;
import org.bilbrook.tools.network.ActiveFault;
import org.bilbrook.tools.scenario.Scenario.Fault;

/** The nodes or clients that one fault hits. */
@FunctionalInterface
public interface FaultVictims {
  long SLOW_CPU_PERIOD_NS = 100_000_000;

  static FaultVictims createForNodes(List<FaultableNode> nodes) {
    return (fault, isActive) -> {
      for (FaultableNode node : nodes) {
        node.setFaultActive(fault, isActive);
      }
    };
  }

  void setFaultActive(ActiveFault fault, boolean isActive) throws IOException;

  /** Keeps the active {@code fault} in force from {@code startNs} until {@code endNs}. */
  default void maintainFault(ActiveFault fault, TrueClock clock, long startNs, long endNs)
      throws IOException, InterruptedException {
    if (fault.kind() == Fault.Kind.SLOW_CPU && fault.magnitude() < 1) {
      var pause = new ActiveFault(Fault.Kind.PAUSE, 0, Set.of());
      long pauseNs = Math.round(SLOW_CPU_PERIOD_NS * (1 - fault.magnitude()));
      for (long timeNs = startNs; timeNs < endNs; timeNs += SLOW_CPU_PERIOD_NS) {
        clock.sleepUntil(timeNs);
        setFaultActive(pause, true);
        clock.sleepUntil(Math.min(endNs, timeNs + pauseNs));
        setFaultActive(pause, false);
      }
    }
    clock.sleepUntil(endNs);
  }
}
