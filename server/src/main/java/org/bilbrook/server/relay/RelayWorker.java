package org.bilbrook.server.relay;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.Agent;
import org.bilbrook.protocol.sbe.feed.Status;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmRegistry;
import org.bilbrook.server.node.config.NodePorts;
import org.bilbrook.server.node.release.ChildRelays;
import org.bilbrook.server.node.release.TicketAcceptor;
import org.bilbrook.server.node.release.TreeNode;
import org.bilbrook.server.node.release.TreeTiming;
import org.bilbrook.transport.Connection;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One thread of an edge relay that admits participants and sends them the feed from the spool. */
public final class RelayWorker implements Agent {
  private static final Logger LOGGER = LoggerFactory.getLogger(RelayWorker.class);
  private static final long TIMER_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(1);

  /** Every session's timers run within this many timer intervals. */
  private static final int TIMER_SLICE_COUNT = 25;

  /** Heap memory that all participants of a relay may hold in send queues and fetched history. */
  private static final long MAX_RELAY_QUEUED_BYTES = 256 << 20;

  private static final int MAX_ENDPOINT_COUNT = 16;
  private static final long LOSS_LOG_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  private final TreeNode node;
  private final WorkerContext context;
  private final Supplier<FirmRegistry> registry;
  private final FirmAcceptor acceptor;
  private final TicketAcceptor tickets;
  private final SendCapacity capacity;
  private final List<ParticipantSession> sessions = new ArrayList<>();
  private final Int2ObjectHashMap<String> endpointsByFirmId = new Int2ObjectHashMap<>();
  private FirmRegistry appliedRegistry = FirmRegistry.NOT_LOADED;
  private @Nullable KeyReleaser releaser;
  private long nextTimerTimeNs;
  private long nextStatusTimeNs;
  private long nextLossLogTimeNs;
  private long loggedLossCount;
  private String lastLoss = "";
  private int timerSessionIndex;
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
    acceptor =
        new FirmAcceptor(node, ports.getFirmPort(workerIndex), state, registry, this::admitSession);
    nextTimerTimeNs = node.getMonotonicTimeNs();
    nextStatusTimeNs = nextTimerTimeNs;
    nextLossLogTimeNs = nextTimerTimeNs;
    capacity = new SendCapacity(nextTimerTimeNs);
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
    }
    int workCount = releaser == null ? 0 : releaser.doWork();
    long nowNs = node.getMonotonicTimeNs();
    if (nowNs - nextTimerTimeNs >= 0 && (releaser == null || !releaser.isBusy())) {
      runSessionTimers(nowNs);
      nextTimerTimeNs = nowNs + TIMER_INTERVAL_NS;
      if (nowNs - nextStatusTimeNs >= 0) {
        nextStatusTimeNs = nowNs + ChildRelays.HEARTBEAT_INTERVAL_NS;
        runPeriodicTasks(nowNs);
      }
    }
    return workCount;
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

  private void admitSession(Connection connection, Firm firm) {
    long firmSessionCount =
        sessions.stream().filter(session -> session.getFirm().id() == firm.id()).count();
    int participantCapacity = capacity.computeParticipantCapacity(node.getMonotonicTimeNs());
    // Further connections of one firm must not take the room of other firms' first ones.
    int sessionLimit = firmSessionCount == 0 ? participantCapacity : participantCapacity * 3 / 4;
    if (releaser == null) {
      FirmAcceptor.rejectConnection(
          connection, Status.UNAVAILABLE, "the relay has not heard from a leader");
    } else if (firmSessionCount >= node.settings().maxConnectionsPerFirm()) {
      FirmAcceptor.rejectConnection(
          connection,
          Status.TOO_MANY_CONNECTIONS,
          "firm %s has %d connections to this port".formatted(firm.name(), firmSessionCount));
    } else if (sessions.size() >= sessionLimit) {
      context.refusedParticipantCount.incrementAndGet();
      FirmAcceptor.rejectConnection(
          connection,
          Status.TOO_MANY_CONNECTIONS,
          "this worker has %d participants, and capacity for %d"
              .formatted(sessions.size(), participantCapacity));
    } else {
      var session =
          new ParticipantSession(
              context, releaser.getSpool(), connection, firm, this::removeSession);
      sessions.add(session);
      connection.setHandler(session);
      session.writer.writeLogonReply(
          tickets,
          releaser.getSpool().getEpoch(),
          endpointsByFirmId.computeIfAbsent(firm.id(), this::formatEndpoints));
    }
  }

  private String formatEndpoints(int firmId) {
    return node.cluster().getRelayEndpoints(firmId).stream()
        .limit(MAX_ENDPOINT_COUNT)
        .map(
            relay ->
                String.join(
                    " ", relay.node(), relay.zone(), relay.host(), String.valueOf(relay.port())))
        .collect(Collectors.joining("\n"));
  }

  private void removeSession(ParticipantSession session, String reason) {
    sessions.remove(session);
    context.lostParticipantCount.incrementAndGet();
    lastLoss = session.getFirm().name() + ": " + reason;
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
      sessions.forEach(session -> session.revalidateFirm(currentRegistry));
    }
    limitQueuedBytes();
    logLosses(nowNs);
    if (releaser != null) {

      List<ParticipantStatus> participants =
          sessions.stream().map(ParticipantSession::createStatus).toList();
      status =
          new WorkerStatus(
              releaser.getSpool().getReleasedBatchNumber(),
              participants.size(),
              capacity.computeParticipantCapacity(nowNs),
              participants,
              releaser.takeLagNs(),
              measureTiming());
    }
  }

  /** While the total is above its limit, closes the sessions that hold more than an equal share. */
  private void limitQueuedBytes() {
    long maxBytes = MAX_RELAY_QUEUED_BYTES / node.config().threadCount();
    long totalBytes = sessions.stream().mapToLong(RelayWorker::getHeldBytes).sum();
    for (int index = sessions.size() - 1; index >= 0 && totalBytes > maxBytes; index--) {
      ParticipantSession session = sessions.get(index);
      long heldBytes = getHeldBytes(session);
      if (heldBytes > maxBytes / sessions.size()) {
        totalBytes -= heldBytes;
        session.writer.close(
            "the participants of this worker hold more than " + maxBytes + " bytes");
      }
    }
  }

  private static long getHeldBytes(ParticipantSession session) {
    return session.writer.getQueuedBytes() + session.stream.getHistoryBytes();
  }

  private void logLosses(long nowNs) {
    long lossCount = context.lostParticipantCount.get();
    if (lossCount > loggedLossCount && nowNs - nextLossLogTimeNs >= 0) {
      LOGGER.info(
          "Lost {} participants, and {} remain; the last was {}",
          lossCount - loggedLossCount,
          sessions.size(),
          lastLoss);
      loggedLossCount = lossCount;
      nextLossLogTimeNs = nowNs + LOSS_LOG_INTERVAL_NS;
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
