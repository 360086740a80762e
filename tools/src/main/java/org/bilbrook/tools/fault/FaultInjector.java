package org.bilbrook.tools.fault;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.bilbrook.tools.load.LoadGenerator;
import org.bilbrook.tools.load.TrueClock;
import org.bilbrook.tools.network.ActiveFault;
import org.bilbrook.tools.scenario.Scenario.Fault;
import org.jspecify.annotations.Nullable;

/** Runs each fault of a plan on its own thread, so that a slow one does not delay another. */
public final class FaultInjector implements AutoCloseable {
  /** The leader is looked up this long before a fault, so that the fault itself is on time. */
  private static final long LEADER_LOOKUP_LEAD_NS = 150_000_000;

  /** A restarted replica needs several times that long for its first reply. */
  private static final long LOOKUP_WARM_UP_LEAD_NS = 1_200_000_000;

  /** Disk images are taken before a fault at time 0 looks up the leader. */
  private static final long IMAGE_TIME_NS = -2 * LEADER_LOOKUP_LEAD_NS;

  /** Learns the true time at which a fault on nodes starts, before it has any effect. */
  @FunctionalInterface
  public interface StartListener {
    void onFaultStart(int faultIndex, long startNs);
  }

  private final FaultPlan plan;
  private final TrueClock clock;
  private final long measurementStartNs;
  private final LoadGenerator load;
  private final @Nullable NodeFaults nodeFaults;
  private final StartListener startListener;
  private final Consumer<String> eventLog;
  private final ExecutorService executor =
      Executors.newThreadPerTaskExecutor(Thread.ofPlatform().name("fault-", 0).daemon().factory());
  private final Future<?> preparation;
  private final List<Future<?>> tasks = new ArrayList<>();

  /**
   * Schedules the faults on the clients of {@code load} and the nodes of {@code nodeFaults}.
   *
   * @param nodeFaults null if this process has started no node
   * @param eventLog receives one line for the start and the end of each fault
   */
  public FaultInjector(
      FaultPlan plan,
      TrueClock clock,
      long measurementStartNs,
      LoadGenerator load,
      @Nullable NodeFaults nodeFaults,
      StartListener startListener,
      Consumer<String> eventLog) {
    this.plan = plan;
    this.clock = clock;
    this.measurementStartNs = measurementStartNs;
    this.load = load;
    this.nodeFaults = nodeFaults;
    this.startListener = startListener;
    this.eventLog = eventLog;
    preparation =
        nodeFaults == null
            ? CompletableFuture.completedFuture(null)
            : submitPreparation(nodeFaults);
    tasks.add(preparation);
    for (int index = 0; index < plan.entries().size(); index++) {
      int faultIndex = index;
      Callable<Void> task =
          () -> {
            runFault(faultIndex);
            return null;
          };
      tasks.add(executor.submit(task));
    }
  }

  /**
   * Returns whether every fault has ended.
   *
   * @throws IOException if a fault could not be applied, which makes the run void
   */
  public boolean isFinished() throws IOException {
    for (Future<?> task : tasks) {
      if (task.state() == Future.State.FAILED) {
        throw new IOException(
            "cannot inject a fault: " + task.exceptionNow().getMessage(), task.exceptionNow());
      }
    }
    return tasks.stream().allMatch(Future::isDone);
  }

  /** Cancels the remaining faults; no node is started after this returns. */
  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }

  private Future<?> submitPreparation(NodeFaults faults) {
    return executor.submit(
        () -> {
          faults.connectToReplicas();
          sleepUntil(IMAGE_TIME_NS);
          faults.captureDiskImages(plan);
          return null;
        });
  }

  private void runFault(int faultIndex) throws Exception {
    FaultPlan.Entry entry = plan.entries().get(faultIndex);
    Fault fault = entry.fault();
    if (fault.target().isClient()) {
      runClientFault(entry);
    } else if (nodeFaults != null && nodeFaults.hasCandidate(fault.target())) {
      runNodeFault(entry, faultIndex, nodeFaults);
    }
  }

  private void runClientFault(FaultPlan.Entry entry) throws IOException, InterruptedException {
    Fault fault = entry.fault();
    Fault.Target peerTarget =
        fault.target() == Fault.Target.GATEWAY
            ? Fault.Target.ORDER_ENTRY_NODE
            : Fault.Target.FANOUT_NODE;
    if (fault.toward() != null && fault.toward() != peerTarget) {
      eventLog.accept("fault without a link to affect: " + entry.getDescription());
      return;
    }
    FaultVictims victims =
        (activeFault, isActive) ->
            entry
                .clientIndexes()
                .forEach(
                    index -> load.setFaultActive(fault.target(), index, activeFault, isActive));
    var activeFault = new ActiveFault(fault.kind(), fault.magnitude(), Set.of());
    sleepUntil(fault.startNs());
    victims.setFaultActive(activeFault, true);
    eventLog.accept("fault: " + entry.getDescription());
    maintainFault(victims, activeFault, fault.startNs(), fault.getEndNs());
    eventLog.accept("fault ends: " + entry.getDescription());
  }

  /** Keeps {@code fault} in force until {@code endNs}, and then ends it. */
  private void maintainFault(FaultVictims victims, ActiveFault fault, long startNs, long endNs)
      throws IOException, InterruptedException {
    victims.maintainFault(fault, clock, measurementStartNs + startNs, measurementStartNs + endNs);
    victims.setFaultActive(fault, false);
  }

  private void runNodeFault(FaultPlan.Entry entry, int faultIndex, NodeFaults faults)
      throws Exception {
    Fault fault = entry.fault();
    sleepUntil(fault.startNs() - LOOKUP_WARM_UP_LEAD_NS);
    faults.warmUpLookup(fault.target());
    faults.warmUpLookup(fault.toward());
    sleepUntil(fault.startNs() - LEADER_LOOKUP_LEAD_NS);
    List<String> victimNames = faults.resolveVictims(entry, faultIndex);
    List<FaultableNode> nodes = faults.selectOwnNodes(victimNames);
    if (nodes.isEmpty()) {
      return;
    }
    FaultVictims victims = FaultVictims.createForNodes(nodes);
    var activeFault =
        new ActiveFault(fault.kind(), fault.magnitude(), faults.resolvePeers(fault.toward()));
    String description = entry.getDescription() + " (" + String.join(", ", victimNames) + ")";
    preparation.get();
    sleepUntil(fault.startNs());
    // After waiting for an election the fault starts late, and still lasts its full duration.
    long startNs = clock.nanoTime() - measurementStartNs;
    startListener.onFaultStart(faultIndex, measurementStartNs + startNs);
    victims.setFaultActive(activeFault, true);
    eventLog.accept("fault: " + description);
    for (FaultableNode node : nodes) {
      node.damageDisk(fault.kind());
    }
    maintainFault(victims, activeFault, startNs, startNs + fault.durationNs());
    eventLog.accept("fault ends: " + description);
  }

  private void sleepUntil(long scenarioTimeNs) throws InterruptedException {
    clock.sleepUntil(measurementStartNs + scenarioTimeNs);
  }
}
