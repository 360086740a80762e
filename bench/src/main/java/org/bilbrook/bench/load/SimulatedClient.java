package org.bilbrook.bench.load;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.bilbrook.bench.network.ClientTimeline;
import org.bilbrook.bench.network.ImpairedNetwork;
import org.bilbrook.bench.network.Impairment;
import org.bilbrook.bench.scenario.Scenario.Fault;
import org.jspecify.annotations.Nullable;

/**
 * A firm's process: one instance of the client library at a time, and the faults that apply to it.
 * Faults may overlap. A client has no disk, so a disk fault is a kill.
 */
abstract class SimulatedClient {
  final ThreadContext context;
  final ClientTimeline timeline;
  private final List<Fault.Kind> activeFaults = new ArrayList<>();
  private @Nullable ImpairedNetwork network;
  private boolean isRunning;

  SimulatedClient(ThreadContext context, ClientTimeline timeline) {
    this.context = context;
    this.timeline = timeline;
  }

  /** Does the work that is due at {@code trueClockNs}; returns 0 if no system call was made. */
  abstract int doWork(long trueClockNs);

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

  final void start() {
    applyActiveFaults();
  }

  final void setFaultActive(Fault.Kind kind, boolean isActive) {
    beforeFaultChange();
    if (isActive) {
      activeFaults.add(kind);
    } else {
      activeFaults.remove(kind);
    }
    applyActiveFaults();
    afterFaultChange();
  }

  /** Returns false while the process is killed or paused. */
  final boolean isRunning() {
    return isRunning;
  }

  final boolean hasActiveFault() {
    return !activeFaults.isEmpty();
  }

  private void applyActiveFaults() {
    if (activeFaults.stream().anyMatch(Fault.Kind::killsProcess)) {
      isRunning = false;
      if (network != null) {
        network.close();
        network = null;
        dropLibrary();
      }
      return;
    }
    isRunning = !activeFaults.contains(Fault.Kind.PAUSE);
    if (network == null) {
      network = context.createNetwork(timeline);
      startLibrary(network);
    }
    network.setImpairment(
        activeFaults.stream()
            .map(Impairment::forFault)
            .max(Comparator.naturalOrder())
            .orElse(Impairment.NONE));
  }
}
