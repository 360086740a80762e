package org.bilbrook.checker;

import java.util.AbstractList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * The faults of a run at the times at which they are injected. A fault on the leader or a follower
 * starts late if there is no leader at its scheduled time, and its window then moves with it.
 * Thread-safe.
 */
public final class FaultTimeline extends AbstractList<RunDescription.Fault> {
  private final List<RunDescription.Fault> scheduledFaults;
  private final AtomicReferenceArray<RunDescription.Fault> faults;

  /** A fault that has a window covers no time until {@link #recordStart}. */
  public FaultTimeline(List<RunDescription.Fault> scheduledFaults) {
    this.scheduledFaults = List.copyOf(scheduledFaults);
    faults = new AtomicReferenceArray<>(scheduledFaults.size());
    for (int index = 0; index < scheduledFaults.size(); index++) {
      RunDescription.Fault fault = scheduledFaults.get(index);
      long latestStartNs =
          RunDescription.NEVER - (Math.max(fault.endNs(), fault.windowEndNs()) - fault.startNs());
      faults.set(index, fault.hasWindow() ? moveFault(fault, latestStartNs) : fault);
    }
  }

  /** Must precede the fault's first effect, so that the checker sees no effect without a window. */
  public void recordStart(int faultIndex, long startNs) {
    faults.set(faultIndex, moveFault(scheduledFaults.get(faultIndex), startNs));
  }

  @Override
  public RunDescription.Fault get(int index) {
    return faults.get(index);
  }

  @Override
  public int size() {
    return faults.length();
  }

  private static RunDescription.Fault moveFault(RunDescription.Fault fault, long startNs) {
    long delayNs = startNs - fault.startNs();
    return new RunDescription.Fault(
        fault.description(),
        startNs,
        fault.endNs() + delayNs,
        fault.windowEndNs() + delayNs,
        fault.effect(),
        fault.impairments());
  }
}
