package org.bilbrook.tools.load;

import java.util.ArrayList;
import java.util.List;
import org.bilbrook.tools.network.ActiveFault;
import org.bilbrook.tools.network.ClientTimeline;
import org.bilbrook.tools.network.ImpairedNetwork;
import org.bilbrook.tools.scenario.Scenario.Fault;
import org.jspecify.annotations.Nullable;

/**
 * A firm's process: one instance of the client library at a time, and the faults that apply to it.
 * Faults may overlap. A client has no disk, so a disk fault is a kill.
 */
abstract class SimulatedClient {
  private static final long MAX_DELAY_NS = 10_000_000;

  final ThreadContext context;
  final ClientTimeline timeline;
  private final List<ActiveFault> activeFaults = new ArrayList<>();
  private @Nullable ImpairedNetwork network;
  private Runnable wakeAction = () -> {};
  private boolean isRunning;

  SimulatedClient(ThreadContext context, ClientTimeline timeline) {
    this.context = context;
    this.timeline = timeline;
  }

  /** Does the work that is due at {@code trueClockNs}; returns 0 if no system call was made. */
  abstract int doWork(long trueClockNs);

  /** Returns when {@link #doWork} is next due on the true clock, unless an event occurs first. */
  final long getDueTimeNs(long trueClockNs) {
    long delayNs = isRunning ? computeDelayNs(timeline.advanceTo(trueClockNs)) : MAX_DELAY_NS;
    return trueClockNs + Math.min(MAX_DELAY_NS, delayNs);
  }

  /** Returns how long after the client's time {@code nowNs} a running client has work. */
  abstract long computeDelayNs(long nowNs);

  /** Returns the client's state at this moment. */
  abstract ClientStatus getStatus();

  /** Creates an instance of the client library without memory of an earlier one. */
  abstract void startLibrary(ImpairedNetwork newNetwork);

  /** Abandons the instance of the client library, whose network is closed. */
  abstract void dropLibrary();

  /** Called before the set of active faults changes. */
  void beforeFaultChange() {}

  /** Called after the set of active faults has changed. */
  void afterFaultChange() {}

  /** Starts the client; {@code newWakeAction} makes the thread call {@link #doWork} at once. */
  final void start(Runnable newWakeAction) {
    wakeAction = newWakeAction;
    applyActiveFaults();
  }

  final void setFaultActive(ActiveFault fault, boolean isActive) {
    beforeFaultChange();
    if (isActive) {
      activeFaults.add(fault);
    } else {
      activeFaults.remove(fault);
    }
    applyActiveFaults();
    afterFaultChange();
    wakeAction.run();
  }

  /** Returns false while the process is killed or paused. */
  final boolean isRunning() {
    return isRunning;
  }

  final boolean hasActiveFault() {
    return !activeFaults.isEmpty();
  }

  private void applyActiveFaults() {
    if (activeFaults.stream().anyMatch(fault -> fault.kind().killsProcess())) {
      isRunning = false;
      if (network != null) {
        network.close();
        network = null;
        dropLibrary();
      }
      return;
    }
    isRunning = activeFaults.stream().noneMatch(fault -> fault.kind() == Fault.Kind.PAUSE);
    if (network == null) {
      network = context.createNetwork(timeline);
      network.setEventListener(wakeAction);
      startLibrary(network);
    }
    network.setFaults(List.copyOf(activeFaults));
  }
}
