package org.bilbrook.server.relay;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.bilbrook.protocol.sbe.feed.Status;
import org.bilbrook.server.node.admin.FirmRegistry;
import org.bilbrook.server.node.config.NodePorts;
import org.bilbrook.server.node.release.ChildRelays;
import org.bilbrook.server.node.release.TicketAcceptor;
import org.bilbrook.server.node.release.TreeNode;
import org.bilbrook.server.node.release.TreeTiming;
import org.bilbrook.transport.EventLoop;
import org.bilbrook.transport.ScheduledAgent;
import org.jspecify.annotations.Nullable;

/** One thread of an edge relay that admits participants and sends them the feed from the spool. */
public final class RelayWorker implements ScheduledAgent {
  private static final long TIMER_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(1);

  /** Every session's timers run within this many timer intervals. */
  private static final int TIMER_SLICE_COUNT = 25;

  private static final long MAX_IDLE_TIMEOUT_NS = EventLoop.getMaxIdleTimeoutNs();

  private final TreeNode node;
  private final WorkerContext context;
  private final Supplier<FirmRegistry> registry;
  private final FirmAcceptor acceptor;
  private final TicketAcceptor tickets;
  private final SendCapacity capacity;
  private final List<ParticipantSession> sessions = new ArrayList<>();
  private final ControlConnections connections;
  private FirmRegistry appliedRegistry = FirmRegistry.NOT_LOADED;
  private @Nullable KeyReleaser releaser;
  private long nextTimerTimeNs;
  private long nextStatusTimeNs;
  private int timerSessionIndex;
  private int workCount;
  private volatile WorkerStatus status = WorkerStatus.INITIAL;

  RelayWorker(
      TreeNode node,
      int workerIndex,
      Supplier<FirmRegistry> registry,
      RelayState state,
      BatchFetcher fetcher) {
    this.node = node;
    this.registry = registry;
    context = new WorkerContext(node, state, fetcher);
    NodePorts ports = node.config().ports();
    tickets = new TicketAcceptor(node, ports.getFirmDataPort(workerIndex));
    nextTimerTimeNs = node.getMonotonicTimeNs();
    nextStatusTimeNs = nextTimerTimeNs;
    capacity = new SendCapacity(node.settings().maxBatchIntervalNs(), nextTimerTimeNs);
    connections = new ControlConnections(context, tickets, capacity, sessions);
    acceptor =
        new FirmAcceptor(
            node, ports.getFirmPort(workerIndex), state, registry, connections::admitConnection);
  }

  /** Returns a recent status. Thread-safe. */
  public WorkerStatus getStatus() {
    return status;
  }

  @Override
  public int doWork() {
    Spool spool = context.state.spool;
    if (spool != null && (releaser == null || !releaser.getSpool().equals(spool))) {
      sessions.forEach(
          session -> session.writer.rejectSession(Status.UNAVAILABLE, "the epoch has changed"));
      sessions.clear();
      closeReleaser();
      releaser = new KeyReleaser(context, spool, sessions, capacity);
      connections.setSpool(spool);
    }
    workCount = releaser == null ? 0 : releaser.doWork();
    long nowNs = node.getMonotonicTimeNs();
    if (nowNs - nextTimerTimeNs >= 0 && (releaser == null || !releaser.isBusy())) {
      runSessionTimers(nowNs);
      connections.sendStatuses(nowNs);
      nextTimerTimeNs = nowNs + TIMER_INTERVAL_NS;
      if (nowNs - nextStatusTimeNs >= 0) {
        nextStatusTimeNs = nowNs + ChildRelays.HEARTBEAT_INTERVAL_NS;
        runPeriodicTasks(nowNs);
      }
    }
    return workCount;
  }

  @Override
  public long getIdleTimeoutNs() {
    long waitNs = releaser == null ? Long.MAX_VALUE : releaser.getWaitNs();
    return workCount > 0
        ? 0
        : Math.clamp(waitNs - KeyReleaser.POLLING_LEAD_NS, 0, MAX_IDLE_TIMEOUT_NS);
  }

  @Override
  public String roleName() {
    return "relay";
  }

  @Override
  public void onClose() {
    closeReleaser();
  }

  private void closeReleaser() {
    if (releaser != null) {
      releaser.recordUnfinishedPlans();
    }
  }

  WorkerContext getContext() {
    return context;
  }

  /** Thread-safe. */
  void wakeUp() {
    node.network().wakeup();
  }

  /** Takes a slice of the sessions, so that heartbeats to all of them cannot delay a key. */
  private void runSessionTimers(long nowNs) {
    long sliceCount =
        Math.min(TIMER_SLICE_COUNT, 1 + (nowNs - nextTimerTimeNs) / TIMER_INTERVAL_NS);
    for (long count = Math.ceilDiv(sliceCount * sessions.size(), TIMER_SLICE_COUNT);
        count > 0;
        count--) {
      timerSessionIndex = (timerSessionIndex + 1) % sessions.size();
      sessions.get(timerSessionIndex).runTimers(nowNs);
    }
  }

  private void runPeriodicTasks(long nowNs) {
    acceptor.closeExpired(nowNs);
    tickets.closeExpired(nowNs);
    FirmRegistry currentRegistry = registry.get();
    if (!currentRegistry.equals(appliedRegistry)) {
      appliedRegistry = currentRegistry;
      connections.revalidateFirms(currentRegistry);
    }
    connections.logLosses(nowNs);
    if (releaser != null) {

      List<ParticipantStatus> participants =
          sessions.stream().map(ParticipantSession::createStatus).toList();
      status =
          new WorkerStatus(
              releaser.getSpool().getReleasedBatchNumber(),
              participants.size(),
              connections.getLocalSessionCount(),
              connections.computeSessionCapacity(nowNs),
              participants,
              releaser.takeLagNs(),
              measureTiming());
    }
  }

  /** Participants that are behind count too, or shorter batches would keep them from returning. */
  private TreeTiming measureTiming() {
    long maxCompensationNs =
        sessions.stream().mapToLong(session -> session.path.getCompensationNs()).max().orElse(0);
    long keyCostNs = sessions.size() * capacity.getKeyCostNs();
    return new TreeTiming(
        0,
        0,
        maxCompensationNs,
        node.settings().trustedHold() ? 0 : keyCostNs,
        keyCostNs,
        sessions.size() * capacity.getWriteCostNs(0),
        maxCompensationNs + context.getClockLeadNs());
  }
}
